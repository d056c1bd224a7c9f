// Rebuilding one trade from dealers who may lie (docs/spec/reading.md).
//
// A reader stops at the first rung that proves its result:
//
//  1. Bare shares and pieces. They are right if the trade opens and its commitment vouches for them.
//  2. Vault shares with proofs, and pieces with paths to the batch's column roots.
//  3. Whole checked columns. Their codeword is what was saved, so if it does not open, its author is to blame.

import { auditKeyAt } from "./audit.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Disclosure, encodeQuery, provesShare, publicShare, readDisclosure, Secret, Text, unseal, Verdict } from "./answer.js";
import { checkManifest, holders, pieceOfColumn, pieceOfRun, span } from "./batch.js";
import { pieceSize, type Scope } from "./commitment.js";
import type { Trade } from "./draft.js";
import { decodeRows, encodeRows } from "./erasure.js";
import { Fn, G, IDENTITY, lagrange, parsePoint, parseScalar, type Point, quorum, scalarOfHash, threshold, times } from "./group.js";
import { type Access, Role } from "./keys.js";
import { open, vaultOf } from "./share.js";
import type { Committee } from "./committees.js";
import type { Proof, Verifier } from "./verifier.js";
import { type Bytes, checking, decode, ensure, equal, H, hex, isZero, range, SealedError } from "./wire.js";

/** A way to a trade's key. Key shares carry no proof, so one liar can block "keys"; "any" then takes the vault. */
export type Road = "any" | "keys" | "vault";

/** One way to the dealers. Nothing that it returns is trusted. */
export interface Source {
  /** Returns the proven committee of an epoch. */
  committee(epoch: number): Promise<Committee>;
  ask(query: Bytes, want: number, seats: number[]): Promise<Map<number, Bytes>>;
  manifest(height: number, entry: number): Promise<Bytes>;
}

// How long a dealer is asked last. Only a dealer can seal a lie, whereas a useless answer may be the gateway's doing.
const AFTER_USELESS_MS = 5_000;
const AFTER_LIE_MS = 300_000;

// How long after the closing block the ex-dealers are still asked first. They keep their key shares for a short grace only.
const KEY_SHARES_LAST_MS = 15_000;

// The size past which a gateway returns the answers so far to a query for no columns.
const PIECE_BUDGET = 128 << 10;

// The most runs that may be lacking when lenders are asked again. Liars can fill a response with copies of one run, so each can cost that budget.
const FEW_RUNS = 8;

// How long liars may answer for key shares a few at a time, before all dealers are asked at once.
const KEY_SHARES_PATIENCE_MS = 2_000;

/**
 * The dealers that are asked last. Only reads under a grant may share one, since the grant's key links those anyway.
 * Dealers could otherwise lie to one member about a bait, and know its later reads by which of them it avoids.
 */
export class Memory {
  readonly #until = new Map<string, number>();

  suspect(c: Committee, seat: number, forMs: number) {
    const dealer = hex(c.seats[seat].identity);
    this.#until.set(dealer, Math.max(this.#until.get(dealer) ?? 0, Date.now() + forMs));
  }

  /** No more than may be faulty, the worst first, so that a gateway that garbles everything cannot hide real liars. */
  suspects(c: Committee): number[] {
    const until = c.seats.map((seat) => this.#until.get(hex(seat.identity)) ?? 0);
    const seats = range(until.length).filter((seat) => until[seat] > Date.now());
    return seats.sort((a, b) => until[b] - until[a]).slice(0, threshold(until.length) - 1);
  }
}

/** One kind of secret and one kind of text, from one committee. */
class Rung {
  readonly shares = new Map<number, Bytes>();
  readonly pieces = new Map<number, Bytes>();
  /** Who sent each seat's piece. */
  readonly givers = new Map<number, number>();
  /** Dealers that found no right to the trade, and those of them that were sure. */
  readonly withheld = new Set<number>();
  readonly denials = new Set<number>();

  constructor(
    readonly dealers: Committee,
    readonly secret: Secret,
    readonly text: Text,
  ) {}
}

/** One attempt to rebuild a trade whose receipt has been checked. */
export class Climb {
  readonly #sitting: Committee;
  readonly #vault: Point[];
  readonly #scope: Scope;
  readonly #t: number;
  readonly #ephemeral = scalarOfHash(randomBytes(32));
  readonly #rungs: Rung[] = [];
  /** Sitting dealers that did not answer on an earlier rung. */
  readonly #silent: number[] = [];
  #classes: Bytes = new Uint8Array();
  /** The vault is yet to be tried, so stragglers' key shares are not worth a wait. */
  #hasty = false;
  #leftKeyShares = false;

  #text = Text.None;
  #ciphertext?: Bytes;
  /** r·X, unless opening shows otherwise. */
  #shared?: Bytes;
  /** That point is beyond doubt. */
  #proven = false;
  /** Bare shares have failed once. */
  #misled = false;
  #opened: ReturnType<typeof open>;
  /** Trade or refusal, this is what every other reader finds too. */
  #verdict?: Trade | SealedError;

  constructor(
    verifier: Verifier,
    private readonly memory: Memory,
    private readonly source: Source,
    private readonly proof: Proof,
    private readonly access: Access,
    /** Gives the secret of an audit key. What it throws ends the read, and blames no author. */
    private readonly auditSecret: (key: Bytes) => Promise<bigint>,
  ) {
    this.#sitting = verifier.latest;
    this.#vault = this.#sitting.vault.map(point);
    this.#scope = verifier.scope(proof.header.epoch);
    this.#t = threshold(this.#scope.seats);
  }

  /** Returns the verdict. What it throws is about this source and this moment. */
  async run(road: Road): Promise<Trade | SealedError> {
    const { epoch } = this.#scope;
    // An earlier committee would not know the audit key of this epoch.
    ensure(epoch <= this.#sitting.epoch, "unavailable", "the trade's committee is not known to sit yet");
    // Which committee is asked first depends only on the ledger and the clock, or it would tell members apart.
    const sits = epoch === this.#sitting.epoch;
    const previous = road === "any" && epoch + 1 === this.#sitting.epoch;
    const keysFirst = road === "keys" || (road === "any" && sits) || (previous && Date.now() - this.#sitting.namedMs! < KEY_SHARES_LAST_MS);
    const askOwnDealers = async () => this.#climb(await this.source.committee(epoch), Secret.KeyShares, Text.Pieces);
    if (keysFirst) {
      this.#hasty = road === "any";
      await askOwnDealers().catch((err) => {
        if (sits || err.code !== "stale_epoch") throw err;
      });
      this.#hasty = false;
    }
    await this.#askSittingDealers(road).catch(async (err) => {
      // While the new committee has yet to start, the old one still has its key shares.
      if (previous && (!keysFirst || this.#leftKeyShares) && err.code === "unavailable")
        await askOwnDealers().catch((own) => {
          if (own.code === "no_audit_key") throw own; // otherwise err says more
        });
      if (!this.#verdict) throw err;
    });
    if (this.#rungs.length > 1) this.#blame();
    return this.#verdict!;
  }

  async #askSittingDealers(road: Road) {
    const [bare, proven] = road === "keys" ? [Secret.None, Secret.None] : [Secret.VaultShares, Secret.ProvenVaultShares];
    await this.#climb(this.#sitting, bare, Text.Pieces);
    await this.#climb(this.#sitting, proven, Text.ProvenPieces);
    await this.#climb(this.#sitting, proven, Text.Columns);
    ensure(this.#verdict, "unavailable", `fewer than ${this.#t} dealers gave what it takes to rebuild the trade`);
  }

  /** Asks only for what is still lacking, so in the usual case every rung but the first asks for nothing. */
  async #climb(dealers: Committee, secret: Secret, text: Text) {
    const hasKey = this.#shared && (this.#proven || secret !== Secret.ProvenVaultShares);
    if (hasKey || (this.#misled && secret !== Secret.ProvenVaultShares)) secret = Secret.None;
    if (text <= this.#text) text = Text.None;
    if (this.#verdict || (!secret && !(hasKey && text))) return;

    if (text === Text.Columns) {
      const manifest = await this.source.manifest(this.proof.header.height, this.proof.entryIndex);
      this.#classes = checking("bad_batch", () => checkManifest(this.#scope, this.proof.batch, manifest));
    }
    const rung = new Rung(dealers, secret, text);
    await this.#gather(rung);
    this.#rungs.push(rung);
    if (rung.pieces.size >= this.#t) [this.#text, this.#ciphertext] = [text, decodeRows(this.#scope.seats, rung.pieces)];
    if (rung.shares.size >= this.#t) this.#combine(rung);
    await this.#judge(rung);
  }

  /** Asks until nothing is lacking or nobody is left to ask. Doubts about a dealer only ever put it last. */
  async #gather(rung: Rung) {
    const { dealers } = rung;
    const n = dealers.seats.length;
    let unasked = range(n).filter((seat) => !isZero(dealers.seats[seat].delivery));
    const doubted = [...this.memory.suspects(dealers), ...this.#silent];
    if (rung.secret === Secret.KeyShares) doubted.push(...without(unasked, holders(this.proof.entry.certificate, this.proof.index)));

    const heard = new Set<number>();
    // Dealers that last answered with another seat's run or column, and may have more.
    const lenders: number[] = [];
    const began = Date.now();

    // Asking for more and more spares keeps liars from costing a round trip each.
    for (let spare = 0; rung.denials.size < quorum(n); spare = Math.min(2 * spare + 1, n)) {
      const secret = rung.shares.size < this.#t ? rung.secret : Secret.None;
      const text = rung.pieces.size < this.#t ? rung.text : Text.None;
      const lacking = Math.max(secret && this.#t - rung.shares.size, text && this.#t - rung.pieces.size);
      if (lacking === 0) return;
      if (unasked.length === 0) {
        // Higher rungs cure lies, not silence, and would add to the load that may have caused it.
        return ensure(
          heard.size >= this.#t || dealers !== this.#sitting,
          "unavailable",
          `${heard.size} dealers answered, and it takes ${this.#t}`,
        );
      }
      const trusted = without(unasked, doubted);
      const seats = trusted.length >= lacking ? trusted : unasked;
      const want = Math.min(lacking + spare, seats.length);
      const [columnSize, held] = [text === Text.Columns ? span(this.proof.batch, this.#classes) : 0, [...rung.pieces.keys()]];
      const query = encodeQuery(
        dealers.epoch,
        this.proof,
        times(this.access.key, G),
        times(this.#ephemeral, G),
        secret,
        text,
        columnSize,
        held,
      );
      const answers = await this.source.ask(query, want, seats);

      const answered = seats.filter((seat) => answers.has(seat));
      if (answered.length < want) doubted.push(...seats); // rather than wait for the same seats a second time
      if (answered.length === 0 && dealers === this.#sitting) this.#silent.push(...seats);
      const allHadTime = seats.length === unasked.length && answered.length > 0 && answered.length < want;
      unasked = without(unasked, answered.length > 0 ? answered : seats);
      for (const seat of answered) heard.add(seat);
      const digest = H("query", this.#scope.ledger, query);
      for (const seat of answered) {
        const plain = unseal(this.access.key, this.#ephemeral, point(dealers.seats[seat].delivery), digest, seat, answers.get(seat)!);
        try {
          const d = plain && decode(plain, readDisclosure);
          const useful = d && this.#take(rung, secret, text, digest, seat, d);
          if (!useful) this.memory.suspect(dealers, seat, AFTER_USELESS_MS);
          // A dealer whose root was forged lends a few runs or one column at a time. It is asked again only if one was lacking.
          const texts = text === Text.Columns ? d?.columns : text === Text.ProvenPieces ? d?.pieces : undefined;
          if (texts?.some((lent) => lent.seat !== seat && !held.includes(lent.seat))) lenders.push(seat);
        } catch (err) {
          if (!(err instanceof SealedError)) throw err;
          this.memory.suspect(dealers, seat, AFTER_LIE_MS);
        }
      }
      const textsLacking = this.#t - rung.pieces.size;
      if (textsLacking > 0 && (text === Text.Columns || textsLacking <= FEW_RUNS)) unasked.push(...lenders.splice(0));
      // Liars can keep a response from coming back short, by giving just as many answers as are wanted.
      if (rung.secret === Secret.KeyShares && this.#hasty && answered.length === want && Date.now() - began >= KEY_SHARES_PATIENCE_MS) {
        doubted.push(...unasked);
        spare = n;
      }
      // Liars could now answer one at a time, each at the last moment. The vault costs less than that.
      if (allHadTime && rung.secret === Secret.KeyShares && this.#hasty && heard.size >= this.#t) {
        this.#leftKeyShares = true;
        return;
      }
      // So could they if dealers with forged roots had room for too few runs.
      // A response that reached its budget is short for that reason, and liars must not gain the cost of columns by it.
      const size = answered.reduce((sum, seat) => sum + answers.get(seat)!.length, 0);
      const hasShares = !rung.secret || rung.shares.size >= this.#t;
      if (allHadTime && size < PIECE_BUDGET && heard.size >= this.#t && hasShares && rung.text === Text.ProvenPieces) return;
    }
  }

  /** Keeps what a dealer disclosed, and says whether that was all that was asked for. It throws at a lie. */
  #take(rung: Rung, secret: Secret, text: Text, digest: Bytes, seat: number, d: Disclosure): boolean {
    const { batch, index, commitment } = this.proof;
    if (secret === Secret.ProvenVaultShares && d.share) {
      ensure(provesShare(digest, publicShare(this.#vault, seat), point(commitment.R), d), "bad_share", "a vault share fails its proof");
    }

    // A dealer sends its own piece, or others' if the batch's root for its own was forged.
    const keep = (owner: number, checked: () => Bytes | undefined) => {
      if (rung.pieces.has(owner) || rung.pieces.size >= this.#t) return;
      const [piece, n] = [checked(), this.#scope.seats];
      ensure(owner < n && piece?.length === pieceSize(commitment, commitment.sizeClass, n), "bad_share", "a piece has the wrong shape");
      rung.pieces.set(owner, piece);
      rung.givers.set(owner, seat);
    };
    if (text === Text.Columns) {
      for (const c of d.columns) keep(c.seat, () => pieceOfColumn(this.#scope.ledger, batch, this.#classes, c.seat, index, c.pieces));
    } else if (text) {
      for (const p of d.pieces) keep(p.seat, () => (text === Text.Pieces ? p.bare : p.run && pieceOfRun(batch, p.seat, index, p.run)));
    }

    if (secret && d.share) rung.shares.set(seat, d.share);
    const withheld = d.verdict === Verdict.Denied || d.verdict === Verdict.Unsure;
    if (withheld) rung.withheld.add(seat);
    if (d.verdict === Verdict.Denied) rung.denials.add(seat);
    // A dealer that never said that it holds key shares is no less use on the next rung for lacking them.
    const owesShare = secret && (secret !== Secret.KeyShares || holders(this.proof.entry.certificate, this.proof.index).includes(seat));
    return withheld || ((!owesShare || !!d.share) && (!text || d.pieces.length + d.columns.length > 0));
  }

  /** A share that is no scalar or no point counts as zero, and is caught like any other lie. */
  #combine(rung: Rung) {
    const chosen = [...rung.shares].slice(0, this.#t);
    const weights = lagrange(chosen.map(([seat]) => seat));
    if (rung.secret === Secret.KeyShares) {
      const r = chosen.reduce((sum, [, share], k) => Fn.create(sum + weights[k] * (parseScalar(share) ?? 0n)), 0n);
      this.#proven = equal(times(r, G), this.proof.commitment.R);
      this.#misled = !this.#proven;
      this.#shared = this.#proven ? times(r, this.#vault[0]) : undefined;
    } else {
      this.#shared = chosen.reduce((sum, [, share], k) => sum.add(point(share).multiplyUnsafe(weights[k])), IDENTITY).toBytes();
      this.#proven = rung.secret === Secret.ProvenVaultShares;
    }
  }

  /** Gives a verdict only if every other reader must reach it too. That takes the true key and the true ciphertext. */
  async #judge(rung: Rung) {
    // Only a quorum can deny. Fewer may be the liars and honest dealers that never saw a grant's block.
    const q = quorum(this.#scope.seats);
    if (rung.denials.size >= q) {
      this.#verdict = new SealedError("not_authorized", "neither a party to the trade, nor covered by a grant");
      return;
    }
    if (rung.secret >= Secret.VaultShares && rung.shares.size < this.#t && rung.withheld.size >= this.#t) {
      const words = `${rung.withheld.size} dealers know of no right to the trade, but it takes ${q} that vote to rule out a new grant`;
      throw new SealedError("unconfirmed", words);
    }
    if (!this.#shared || !this.#ciphertext) return;

    const { commitment } = this.proof;
    const auditKey = auditKeyAt(this.#sitting.auditEras, this.#scope.epoch);
    const { role } = this.access;
    const secret = auditKey && role === Role.Auditor ? await this.auditSecret(auditKey) : this.access.secret;
    const opened = (this.#opened = open(
      this.#scope,
      vaultOf(this.#sitting.vault[0], auditKey),
      commitment,
      this.#shared,
      this.#ciphertext,
      { role, secret },
    ));
    this.#proven ||= !!opened;
    if (!this.#proven) {
      [this.#shared, this.#misled] = [undefined, true];
    } else if (this.#text === Text.Columns || opened?.keyShares) {
      this.#verdict =
        opened?.trade ?? new SealedError("malformed_trade", "the trade is saved, but its author did not make it by the rules");
    }
  }

  /** Holds what was said without proof against the truth. Otherwise one who lies only when unchecked would cost every read a rung. */
  #blame() {
    if (!this.#opened?.keyShares || !this.#ciphertext) return;
    const { r, keyShares } = this.#opened;
    const pieces = encodeRows(this.#scope.seats, this.#ciphertext);
    for (const rung of this.#rungs) {
      const lied = (seat: number) => this.memory.suspect(rung.dealers, seat, AFTER_LIE_MS);
      for (const [seat, share] of this.#misled ? rung.shares : []) {
        if (rung.secret === Secret.KeyShares && !equal(share, keyShares[seat])) lied(seat);
        if (rung.secret === Secret.VaultShares && !equal(share, times(r, publicShare(this.#vault, seat)))) lied(seat);
      }
      for (const [seat, piece] of rung.text === Text.Pieces ? rung.pieces : []) {
        if (!equal(piece, pieces[seat])) lied(rung.givers.get(seat)!);
      }
    }
  }
}

const point = (encoded: Bytes) => parsePoint(encoded) ?? IDENTITY;
const without = (seats: number[], others: number[]) => seats.filter((seat) => !others.includes(seat));
