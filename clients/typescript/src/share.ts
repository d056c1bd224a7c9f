// Drafting a trade, splitting it, checking a share and opening the trade.
// The names are those of docs/spec/sharing.md.

import { gcm } from "@noble/ciphers/aes.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { encodeRows } from "./erasure.js";
import { Fn, G, Hs, parseKey, parsePoint, parseScalar, type Point, scalarBytes, scalarOfHash } from "./group.js";
import { digits, integer, listOf, object, parseStrictly } from "./json.js";
import { threshold, times, validSeats, valueAt, verify } from "./group.js";
import { type Bytes, bytes, checking, copyOf, decode, Decoder, ensure, equal, H, isZero, join, list, pathRoot } from "./wire.js";
import { range, treeRoot, u32, u64, u8, unhex, VERSION } from "./wire.js";

const CAPACITIES = [256, 512, 1024, 2048, 3072, 4096, 6144, 8192, 12288, 16384, 24576, 32768, 49152, 65536];
const OVERHEAD = 224;
const GCM_NONCE = 12;
const GCM_TAG = 16;

const classOf = (body: Bytes) => (body.length ? CAPACITIES.findIndex((capacity) => body.length <= capacity) : -1);

/** NaN for a class that does not exist. */
export const pieceSize = (sizeClass: number, n: number) => 8 * Math.ceil((CAPACITIES[sizeClass] + OVERHEAD) / (8 * threshold(n)));

/** What the shares and batches of an epoch are bound to. */
export interface Scope {
  ledger: Bytes;
  epoch: number;
  seats: number;
}

/** A member's public keys. */
export interface Address {
  sign: Bytes;
  read: Bytes;
}

export interface Trade {
  /** The key that signed it. */
  author: Bytes;
  /** The counterparty, as the author named it. */
  to: Address;
  body: Bytes;
}

/** The part of a commitment that is the same in every epoch. */
interface Front {
  birth: number;
  sizeClass: number;
  R: Bytes;
  tags: Bytes[];
}

export type Commitment = ReturnType<typeof readCommitment>;

export const readCommitment = (d: Decoder) =>
  d.keep(() => ({ birth: d.u32(), sizeClass: d.u8(), R: d.hash(), tags: [d.fixed(16), d.fixed(16)], binding: d.hash() }));

const frontBytes = (m: Front) => join(u32(m.birth), u8(m.sizeClass), m.R, ...m.tags);
const readerTag = (R: Bytes, slot: number, p: bigint) => H("reader-tag", R, u8(slot), times(p, G)).subarray(0, 16);
const leaf = (seat: number, digest: Bytes, piece: Bytes) => H("leaf", u8(seat), digest, piece);
const cipher = (m: Front, shared: Bytes, nonce: Bytes) => gcm(H("trade-key", shared, tradeId(m)), nonce);
const signed = (ledger: Bytes, m: Front, to: Address, body: Bytes) =>
  H("trade-signature", ledger, tradeId(m), ...m.tags, to.sign, to.read, body);

export const tradeId = (m: Front) => join(u32(m.birth), H("trade-id", m.R).subarray(0, 16));
export const commitmentDigest = (scope: Scope, commitment: Bytes) => H("commitment", scope.ledger, u64(scope.epoch), commitment);

const readPlaintext = (d: Decoder) =>
  d.keep(() => ({
    r: parseScalar(d.hash()),
    author: d.hash(),
    to: { sign: d.hash(), read: d.hash() },
    signature: d.fixed(64),
    body: d.bytes(),
  }));

/** A member's secrets. */
export class Keys {
  readonly address: Address;
  readonly #seed: Bytes;

  constructor(seed: Bytes) {
    this.#seed = copyOf(seed, "a member's seed", "bad_config");
    ensure(seed.length === 32, "bad_config", "a member's seed has 32 bytes");
    this.address = { sign: ed25519.getPublicKey(H("member-signing", seed)), read: times(Hs("member-reading", seed), G) };
  }

  sign(digest: Bytes): Bytes {
    return ed25519.sign(digest, H("member-signing", this.#seed));
  }

  /** The key to read a trade with: the author's or the counterparty's, or else that of the member's grants. */
  readerKey({ R, tags }: Front): bigint {
    const asAuthor = Hs("author-key", this.#seed, R);
    if (equal(readerTag(R, 0, asAuthor), tags[0])) return asAuthor;
    const asCounterparty = Hs("counterparty-key", times(Hs("member-reading", this.#seed), parseKey(R) ?? G), R);
    return equal(readerTag(R, 1, asCounterparty), tags[1]) ? asCounterparty : this.grantKey();
  }

  grantKey(): bigint {
    return Hs("member-grant", this.#seed);
  }

  /** Signs a trade and gives it its ID. A draft is as secret as its trade. */
  draft(ledger: Bytes, to: Address, body: Bytes, unixSeconds = Date.now() / 1000, nonce: Bytes = randomBytes(32)): Bytes {
    const [B, sizeClass, birth] = [parseKey(to.read), classOf(body), Math.floor(unixSeconds / 8)];
    ensure(B && to.sign.length === 32, "malformed", "the counterparty's address holds an unusable key");
    ensure(sizeClass >= 0, body.length ? "too_large" : "malformed", `a trade has 1 to ${CAPACITIES.at(-1)} bytes`);
    const r = Hs("trade-secret", this.#seed, nonce, ledger, u64(birth), to.sign, to.read, body);
    const R = times(r, G);
    const tags = [Hs("author-key", this.#seed, R), Hs("counterparty-key", times(r, B), R)].map((p, slot) => readerTag(R, slot, p));
    const signature = this.sign(signed(ledger, { birth, sizeClass, R, tags }, to, body));
    return join(VERSION, u32(birth), R, ...tags, scalarBytes(r), this.address.sign, to.sign, to.read, signature, bytes(body));
  }
}

export type Draft = ReturnType<typeof parseDraft>;

/** Refuses a draft that is damaged, or of another ledger. It would get a receipt, and nobody could read it. It keeps a copy of data. */
export const parseDraft = (ledger: Bytes, data: Bytes) =>
  decode(Uint8Array.from(data), (d) => {
    d.version();
    const head = { birth: d.u32(), R: d.hash(), tags: [d.fixed(16), d.fixed(16)] };
    const { r, author, to, signature, body, encoded } = readPlaintext(d);
    const front = { ...head, sizeClass: classOf(body) };
    ensure(r && equal(times(r, G), front.R) && front.sizeClass >= 0, "malformed", "not a draft of a trade");
    ensure(verify(author, signed(ledger, front, to, body), signature), "malformed", "the draft is damaged, or of another ledger");
    return { ...front, r, author, to, plaintext: encoded };
  });

/** The half of a split that a reader can redo. If it gives the binding, the commitment vouches for C. */
export function deal({ ledger, epoch, seats: n }: Scope, m: Front, r: bigint, C: Bytes) {
  const t = threshold(n);
  const seed = H("split-seed", scalarBytes(r), ledger, u64(epoch), u8(n), frontBytes(m), C);
  const a = range(2 * t).map((k) => (k ? Hs("coefficient", seed, u8(k)) : r));
  const [f, g] = [a.slice(0, t), a.slice(t)];
  const keyShares = range(n).map((seat) => scalarBytes(valueAt(f, seat + 1)));
  const digests = keyShares.map((share, seat) => H("key-share", share, scalarBytes(valueAt(g, seat + 1))));
  const T = times(g[0], G);
  const binding = H("binding", T, treeRoot(encodeRows(n, C).map((piece, seat) => leaf(seat, digests[seat], piece))));
  return { f, g, T, keyShares, digests, binding };
}

/**
 * Splits a draft for one committee. A seat that has no delivery key is given as zeros.
 * Every split needs a new salt: if the same one is computed twice, one flipped bit in either run reveals r.
 */
export function split(scope: Scope, X: Point, deliveryKeys: Bytes[], draft: Draft, salt: Bytes = randomBytes(32)): Bytes {
  const { r } = draft;
  const padded = new Uint8Array(threshold(scope.seats) * pieceSize(draft.sizeClass, scope.seats) - GCM_NONCE - GCM_TAG);
  padded.set(draft.plaintext);
  const nonce = H("trade-nonce", salt, padded).subarray(0, GCM_NONCE);
  const C = join(nonce, cipher(draft, times(r, X), nonce).encrypt(padded));
  const { f, g, T, keyShares, digests, binding } = deal(scope, draft, r, C);
  const commitment = join(frontBytes(draft), binding);
  const D = commitmentDigest(scope, commitment);
  const z = g.map((a, k) => scalarBytes(Fn.create(a + scalarOfHash(D) * f[k])));
  const sealed = deliveryKeys.map((key, seat) => {
    const Y = parseKey(key);
    return Y ? H("pad", times(r, Y), D, u8(seat), key).map((pad, k) => pad ^ keyShares[seat][k]) : new Uint8Array(32);
  });
  return join(VERSION, u64(scope.epoch), commitment, T, list(z), bytes(C), list(digests), list(sealed));
}

export interface Opening {
  /** The trade's secret, which proves the point right. */
  r: bigint;
  /** Each seat's true key share, if redoing the split gave the commitment. That proves C to be the saved ciphertext. */
  keyShares?: Bytes[];
  /** Set if the trade stands. */
  trade?: Trade;
}

/**
 * The one rule by which a trade is judged. It opens C with shared = r·X, redoes the split, and checks that the named counterparty
 * can read the trade and that the author signed it. Without a trade in the result it is malformed, if the point and C were right.
 */
export function open(scope: Scope, X: Point, m: Front & { binding: Bytes }, shared: Bytes, C: Bytes): Opening | undefined {
  let inside, padding;
  try {
    const d = new Decoder(cipher(m, shared, C.subarray(0, GCM_NONCE)).decrypt(C.subarray(GCM_NONCE)));
    [inside, padding] = [readPlaintext(d), d.rest()];
  } catch {
    return undefined;
  }
  const { r, author, to, signature, body } = inside;
  if (!r || classOf(body) !== m.sizeClass || !isZero(padding) || !equal(times(r, G), m.R) || !equal(times(r, X), shared)) return undefined;
  if (C.length !== threshold(scope.seats) * pieceSize(m.sizeClass, scope.seats)) return { r };
  const { binding, keyShares } = deal(scope, m, r, C);
  if (!equal(binding, m.binding)) return { r };

  const B = parseKey(to.read);
  const readable = B && equal(readerTag(m.R, 1, Hs("counterparty-key", times(r, B), m.R)), m.tags[1]);
  const stands = readable && verify(author, signed(scope.ledger, m, to, body), signature);
  return { r, keyShares, trade: stands ? { author, to, body } : undefined };
}

/**
 * Like split, but it opens the result as a reader would, and tries once more if that fails. Dealers cannot see that
 * a split is junk, so one that this machine miscomputed would get a receipt and use up the trade's ID.
 */
export function checkedSplit(scope: Scope, vaultKey: Bytes, deliveryKeys: Bytes[], draft: Draft): Bytes {
  for (let tries = 1; ; tries++) {
    const encoded = split(scope, parseKey(vaultKey)!, deliveryKeys, draft);
    const d = new Decoder(encoded);
    const [, , commitment, , , C] = [d.version(), d.u64(), readCommitment(d), d.hash(), d.list(64, d.hash), d.bytes()];
    const X = parseKey(vaultKey)!; // decoded again, so that a fault in the first copy shows
    if (open(scope, X, commitment, times(draft.r, X), C)?.trade) return encoded;
    ensure(
      tries < 2,
      "malformed",
      "no reader could open this trade, so it was held back; the draft is damaged, or this machine miscomputes",
    );
  }
}

const word = digits(32);
const shareShape = object({
  scope: object({ ledger: word, epoch: integer, seats: integer }),
  commitment: object({ birth: integer, class: integer, r: word, readers: listOf(digits()), binding: word }),
  t: word,
  proof: listOf(word),
  seat: integer,
  key_share: word,
  piece: digits(),
  path: listOf(word),
});

/** Checks a share, in JSON, against the commitment that it carries. It takes no key, and throws bad_share. */
export function checkShare(json: string): void {
  const step = (holds: unknown, reason: string) => ensure(holds, "bad_share", reason);
  checking("bad_share", () => {
    const { scope, commitment: c, t, proof, seat, key_share, piece, path } = parseStrictly(json, shareShape);
    const encoded = join(u32(c.birth), u8(c.class), ...[c.r, ...c.readers, c.binding].map(unhex));
    const m = decode(encoded, readCommitment);
    step(m.birth === c.birth && m.sizeClass === c.class, "the commitment is out of range");
    const z = proof.map((a) => parseScalar(unhex(a))) as bigint[]; // checked below
    const [f, R, T] = [parseScalar(unhex(key_share)), parseKey(m.R), parsePoint(unhex(t))];
    step(f !== undefined && z.every((a) => a !== undefined), "a scalar is out of range");
    step(validSeats(scope.seats) && Number.isInteger(seat) && 0 <= seat && seat < scope.seats, "no such seat");
    step(z.length === threshold(scope.seats), "the proof has the wrong degree");
    step(unhex(piece).length === pieceSize(m.sizeClass, scope.seats), "the piece has the wrong size");
    ensure(R && T, "bad_share", "R or T is no point");
    const d = scalarOfHash(commitmentDigest({ ...scope, ledger: unhex(scope.ledger) }, encoded));
    const digest = H("key-share", unhex(key_share), scalarBytes(Fn.create(valueAt(z, seat + 1) - d * f!)));
    const root = pathRoot(leaf(seat, digest, unhex(piece)), path.map(unhex), seat, scope.seats);
    step(root.length && equal(H("binding", unhex(t), root), m.binding), "the share does not give the binding");
    step(G.multiplyUnsafe(z[0]).equals(T.add(R.multiplyUnsafe(d))), "the schnorr proof of r fails");
  });
}
