// Committees, successions and receipts, checked from genesis on (docs/spec/ledger.md).

import { checkCertificate, has, holders, readBatchHeader, readBitmap, readCertificate } from "./batch.js";
import type { Genesis } from "./genesis.js";
import { quorum, verify } from "./group.js";
import { checkSeal, readSeal, type Seal } from "./seal.js";
import { commitmentDigest, readCommitment, type Scope, tradeId } from "./share.js";
import { base64, type Bytes, checking, decode, type Decoder, ensure, equal, H, hex, join, list, pathRoot, range } from "./wire.js";
import { u32, u64, unbase64, VERSION } from "./wire.js";

/** The highest version of the protocol that this SDK supports. */
export const PROTOCOL_VERSION = 1;

/** Throws too_old if this SDK lacks the rules of an epoch. The caller has verified the version, since anyone can claim one. */
export function ensureSupported({ version, epoch }: { version: number; epoch: number }) {
  ensure(
    version <= PROTOCOL_VERSION,
    "too_old",
    `the ledger runs version ${version} of the protocol in epoch ${epoch}, and this SDK supports versions up to ${PROTOCOL_VERSION}; ` +
      `install a release of it that supports version ${version}`,
  );
}

export interface Committee {
  /** Of the protocol. */
  version: number;
  epoch: number;
  /** The height of its first block. */
  first: number;
  /** The time of the block that named it, in Unix milliseconds. The founders have none. */
  namedMs?: number;
  /** A seat that has no keys yet has a delivery key of zeros. */
  seats: { identity: Bytes; signing: Bytes; delivery: Bytes }[];
  /** Commitments to the vault key's polynomial, the key first. */
  vault: Bytes[];
}

/** Version 1 of the protocol has one era, which begins at 0. */
function readEra(d: Decoder): Bytes[] {
  const firstBirth = d.u64();
  const vault = d.list(64, d.hash);
  ensure(firstBirth === 0 && vault.length > 0, "malformed", "the first era has no key, or does not begin at 0");
  return vault;
}

const readCommittee = (d: Decoder) =>
  d.keep(() => ({
    version: d.u32(),
    epoch: d.u64(),
    round: d.u64(),
    first: d.u64(),
    seed: d.hash(),
    seats: d.list(64, () => ({
      name: d.bytes(255),
      operator: d.bytes(255),
      address: d.bytes(255),
      identity: d.hash(),
      operatorKey: d.hash(),
      signing: d.hash(),
      delivery: d.hash(),
    })),
    vault: d.list(1, () => readEra(d))[0] ?? [],
    draw: d.list(64, d.hash),
    nextDraw: d.list(0, d.hash),
  }));

/** The hash of a committee is that of its summary, whose layout never changes. */
function committeeHash(c: ReturnType<typeof readCommittee>): Bytes {
  const none = new Uint8Array(32);
  const votingKeys = H("voting-keys", join(...c.seats.map((seat) => seat.signing)));
  const whole = H("committee-whole", c.encoded);
  return H("committee", u32(c.version), u64(c.epoch), u64(c.first), c.draw[0] ?? none, none, votingKeys, whole);
}

const readHeader = (d: Decoder) =>
  d.keep(() => ({
    version: d.version(),
    epoch: d.u64(),
    height: d.u64(),
    timeMs: d.u64(),
    previous: d.hash(),
    turn: d.fixed(18), // only dealers read it
    first: d.u64(),
    trades: d.u32(),
    entries: d.u32(256),
    entriesRoot: d.hash(),
    body: d.hash(),
    next: d.hash(),
    registry: d.hash(),
    roster: { number: d.u64(), digest: d.hash() },
  }));

const readSuccession = (d: Decoder) => d.keep(() => ({ header: readHeader(d), seal: readSeal(d), next: readCommittee(d) }));

/** The registry's record without its pools. A member needs only the write-offs, but the digest covers it all. */
const readRecord = (d: Decoder) =>
  d.keep(() => ({
    version: d.version(),
    decrees: d.u64(),
    link: { height: d.u64(), digest: d.hash() },
    poolsDigest: d.hash(),
    pools: d.u32(0),
    gateways: d.list(1024, () => ({ name: d.bytes(255), address: d.bytes(255), key: d.hash() })),
    grants: d.list(1024, () => ({ key: d.hash(), span: d.fixed(16) })),
    writtenOff: d.list(1024, () => ({ first: d.u64(), last: d.u64() })),
  }));

const readRegistryProof = (d: Decoder) => ({ header: readHeader(d), seal: readSeal(d), record: readRecord(d) });

const readPlacement = (d: Decoder) => ({
  header: readHeader(d),
  seal: readSeal(d),
  entryIndex: d.u32(),
  first: d.u64(),
  entry: d.keep(() => ({ certificate: readCertificate(d), counted: readBitmap(d) })),
  entryPath: d.path(),
  batch: readBatchHeader(d),
});

const readProof = (d: Decoder) =>
  d.keep(() => ({
    version: d.version(),
    ...decode(d.bytes(32 << 10), readPlacement),
    index: d.u32(),
    commitment: readCommitment(d),
    path: d.path(),
  }));

/** A receipt in the ledger's own encoding. */
export type Proof = ReturnType<typeof readProof>;

export const parseProof = (data: Bytes): Proof => checking("bad_receipt", () => decode(data, readProof));

const readAbsence = (d: Decoder) => ({
  version: d.version(),
  epoch: d.u64(),
  denials: d.list(64, () => ({ seat: d.u32(63), signature: d.fixed(64) })),
});

export const parseAbsence = (data: Bytes) => checking("bad_receipt", () => decode(data, readAbsence));

/** Proves that a trade is saved: a quorum signed the block that gives it its position, and a quorum hold valid shares of it. */
export interface Receipt {
  /** In hexadecimal. */
  readonly id: string;
  readonly position: number;
  readonly epoch: number;
  readonly height: number;
  /** Of its block. */
  readonly time: Date;
  readonly proof: Bytes;
  /** What JSON.stringify writes. It verifies against genesis alone. */
  toJSON(): Record<string, unknown>;
}

export class Verifier {
  readonly ledger: Bytes;
  readonly committees: Committee[];
  /** By the epoch that they close. */
  readonly #successions: Bytes[] = [];

  /** The checkpoint is trusted. One that is damaged or of another ledger only costs time. */
  constructor({ id, founders }: Genesis, checkpoint: Bytes = new Uint8Array()) {
    this.ledger = id;
    const seats = founders.map((keys) => ({ ...keys, delivery: new Uint8Array(32) }));
    this.committees = [{ version: 1, epoch: 0, first: 1, seats, vault: [] }];
    const [content, sum] = [checkpoint.subarray(0, -32), checkpoint.subarray(-32)];
    if (equal(H("checkpoint", content), sum) && equal(content.subarray(0, 33), join(VERSION, id))) {
      decode(content.subarray(33), (d) => d.list(content.length, readSuccession)).forEach((s) => this.#learn(s));
    }
  }

  get latest(): Committee {
    return this.committees[this.committees.length - 1];
  }

  scope(epoch: number): Scope {
    return { ledger: this.ledger, epoch, seats: this.latest.seats.length };
  }

  checkpoint(): Bytes {
    const content = join(VERSION, this.ledger, list(this.#successions));
    return join(content, H("checkpoint", content));
  }

  #learn(s: ReturnType<typeof readSuccession>) {
    this.#successions.push(s.encoded);
    this.committees.push({ ...s.next, namedMs: s.header.timeMs });
  }

  /** Returns the keys of the committee that sealed the block. */
  #checkSeal({ epoch, height, encoded }: Proof["header"], seal: Seal): Bytes[] {
    const c = this.committees[epoch];
    ensureSupported(c ?? this.latest);
    ensure(c, "bad_block", `no proof of the committee of epoch ${epoch}`);
    ensure(height >= c.first, "bad_block", `block ${height} is not of epoch ${epoch}`);
    ensure(height < (this.committees[epoch + 1]?.first ?? Infinity), "bad_block", `epoch ${epoch} closed before block ${height}`);
    const keys = c.seats.map((seat) => seat.signing);
    checkSeal(this.ledger, epoch, keys, height, encoded, seal);
    return keys;
  }

  /** Checks the succession that closes an epoch, and learns the next committee if it is new. */
  extend(epoch: number, encoded: Bytes) {
    if (this.#successions[epoch] && equal(this.#successions[epoch], encoded)) return;
    ensureSupported(this.committees[epoch] ?? this.latest);
    checking("bad_block", () => {
      const s = decode(encoded, readSuccession);
      const follows = s.header.epoch === epoch && s.next.epoch === epoch + 1 && s.next.seats.length === this.latest.seats.length;
      ensure(follows && equal(s.header.next, committeeHash(s.next)), "bad_block", `a forged successor to epoch ${epoch}`);
      this.#checkSeal(s.header, s.seal);
      if (epoch === this.latest.epoch) this.#learn(s);
    });
  }

  /** Checks a proof of the registry, and reports whether it shows a position as written off. No decree takes that back, so any age will do. */
  writtenOff(encoded: Bytes, position: number): boolean {
    return checking("bad_block", () => {
      const { header, seal, record } = decode(encoded, readRegistryProof);
      ensure(equal(header.registry, H("registry", record.encoded)), "bad_block", "the registry is not the one that its block names");
      this.#checkSeal(header, seal);
      return record.writtenOff.some(({ first, last }) => first <= position && position <= last);
    });
  }

  /** Checks a proof. The caller must still see that it is for the trade that it asked about. */
  receipt(proof: Proof): Receipt {
    const { header, entry, batch, index, commitment } = proof;
    const scope = this.scope(header.epoch);
    const step = (holds: boolean, reason: string) => ensure(holds, "bad_receipt", reason);
    checking("bad_receipt", () => {
      const entryLeaf = H("entry", u64(proof.first), entry.encoded);
      step(
        equal(pathRoot(entryLeaf, proof.entryPath, proof.entryIndex, header.entries), header.entriesRoot),
        "the entry is not in the block",
      );
      step(
        equal(pathRoot(commitmentDigest(scope, commitment.encoded), proof.path, index, batch.count), batch.manifestRoot),
        "the commitment is not in the batch",
      );
      step(has(entry.counted, index), "the block gives the trade no position");
      checkCertificate(scope, this.#checkSeal(header, proof.seal), batch, entry.certificate);
      step(holders(entry.certificate, index).length >= quorum(scope.seats), "too few dealers hold valid shares");
    });

    const position = proof.first + range(index).filter((j) => has(entry.counted, j)).length;
    const facts = { id: hex(tradeId(commitment)), position, epoch: header.epoch, height: header.height };
    const toJSON = () => ({
      version: 1,
      ledger: hex(this.ledger),
      ...facts,
      time: new Date(header.timeMs).toISOString().replace(/\.?0*Z$/, "Z"),
      proof: base64(proof.encoded),
      successions: this.#successions.slice(0, header.epoch).map(base64),
    });
    return { ...facts, time: new Date(header.timeMs), proof: proof.encoded, toJSON };
  }

  /** Checks that a quorum denied a trade in answer to this challenge (docs/spec/attestation.md). */
  absence({ epoch, denials }: ReturnType<typeof readAbsence>, id: Bytes, challenge: Bytes) {
    ensure(epoch >= this.latest.epoch, "unavailable", `the proof is by the dealers of epoch ${epoch}, who have left`);
    const seats = this.committees[epoch]?.seats;
    ensure(seats, "bad_receipt", `no proof of the committee of epoch ${epoch}`);
    const signed = H("trade-denial", this.ledger, u64(epoch), id, challenge);
    for (const { seat, signature } of denials) {
      ensure(seat < seats.length && verify(seats[seat].signing, signed, signature), "bad_receipt", `seat ${seat} did not deny the trade`);
    }
    ensure(new Set(denials.map(({ seat }) => seat)).size >= quorum(seats.length), "bad_receipt", "too few dealers deny the trade");
  }

  /** Checks a receipt in JSON, with no network. */
  receiptFile(json: string): Receipt {
    return checking("bad_receipt", () => {
      const file = JSON.parse(json);
      ensure(file.ledger === hex(this.ledger), "bad_receipt", "the receipt is not of the ledger that this genesis founded");
      const successions: Bytes[] = file.successions.map(unbase64);
      successions.forEach((s, k) => this.extend(file.epoch - successions.length + k, s));
      ensureSupported(this.committees[file.epoch] ?? this.latest); // a newer version's proof may not even parse
      const receipt = this.receipt(parseProof(unbase64(file.proof)));

      // Nothing that a person could be shown may go beyond the proof, and parsers differ on a field that comes twice.
      const names = json.match(/"[^"\\]*(?:\\.[^"\\]*)*"\s*:?/g)!.filter((token) => token.endsWith(":"));
      ensure(names.length === Object.keys(file).length, "bad_receipt", "a field is repeated");
      const proven: Record<string, unknown> = { ...receipt.toJSON(), successions: successions.map(base64) };
      for (const name of Object.keys({ ...proven, ...file })) {
        ensure(
          JSON.stringify(file[name]) === JSON.stringify(proven[name]),
          "bad_receipt",
          `the field "${name}" does not agree with the proof`,
        );
      }
      return receipt;
    });
  }
}
