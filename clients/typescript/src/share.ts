// Splitting a draft, opening the trade and checking a share. The names are those of docs/spec/sharing.md.

import { gcm } from "@noble/ciphers/aes.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { ciphertextSize, classOf, type Commitment, commitmentBytes, commitmentDigest, type Form, type Front } from "./commitment.js";
import { frontBytes, pieceSize, readCommitment, type Scope, tradeId } from "./commitment.js";
import { type Draft, KEYED_FORMAT, partyTags, pointSecret, readFirstPlaintext, readPlaintext, signedDigest, type Trade } from "./draft.js";
import { encodeRows } from "./erasure.js";
import { Fn, G, Hs, Hs4, IDENTITY, parseKey, parsePoint, parseScalar, type Point, scalarBytes, scalarOfHash } from "./group.js";
import { threshold, times, validSeats, valueAt, verify } from "./group.js";
import { digits, integer, listOf, object, omitted, parseStrictly, string } from "./json.js";
import { type Access, firstCounterpartyKey, orderSecret, readerTag, Role, serialOf } from "./keys.js";
import { type Bytes, bytes, checking, decode, Decoder, ensure, equal, H, H4, isZero, join, list, pathRoot } from "./wire.js";
import { range, treeRoot, u32, u64, u8, unhex } from "./wire.js";

const GCM_NONCE = 12;
const GCM_TAG = 16;
/** The nonce, U and the three wraps, which come before what is encrypted. */
const PREAMBLE = GCM_NONCE + 32 + 3 * 32;

/** The public keys under which an epoch's trades are encrypted. */
export interface Vault {
  X: Point;
  /** The audit key. */
  S: Point;
}

/** Takes the vault key, and the audit key of the trades' epoch if that has one. */
export function vaultOf(key: Bytes, auditKey: Bytes | undefined): Vault {
  const S = auditKey ? parsePoint(auditKey) : IDENTITY;
  ensure(S, "bad_committee", "the audit key is not a point");
  return { X: parsePoint(key) ?? IDENTITY, S };
}

export const xor = (a: Bytes, b: Bytes) => a.map((byte, k) => byte ^ b[k]);
const leaf = (seat: number, digest: Bytes, piece: Bytes) => H("leaf", u8(seat), digest, piece);
const bind = (T: Bytes, K: Bytes | undefined, root: Bytes) => (K ? H4("binding", T, K, root) : H("binding", T, root));
const challenge = ({ ledger, epoch }: Scope, m: Front, T: Bytes, K: Bytes) =>
  Hs4("order-challenge", ledger, u64(epoch), frontBytes(m), T, K);
const cipher = (m: Front, u: bigint, nonce: Bytes) => gcm(H4("trade-key", scalarBytes(u), tradeId(m)), nonce);

/** Hides u from all but one reader. The point is u times that reader's key, and shared is r·X. */
const wrapPad = (m: Front, role: Role, shared: Bytes, point: Bytes, U: Bytes) => H4("trade-wrap", u8(role), shared, point, U, tradeId(m));

/** Returns U and the wraps for the readers that have these keys. */
function wraps(m: Front, u: bigint, shared: Bytes, readers: Point[]): Bytes {
  const U = times(u, G);
  return join(U, ...readers.map((P, role) => xor(scalarBytes(u), wrapPad(m, role, shared, times(u, P), U))));
}

/** The half of a split that a reader can redo. If it gives the binding, the commitment vouches for C. The keyed form takes kappa. */
export function deal(scope: Scope, m: Front & Form, r: bigint, C: Bytes, kappa?: Bytes) {
  const { ledger, epoch, seats: n } = scope;
  const t = threshold(n);
  const seed = kappa
    ? H4("split-seed", scalarBytes(r), ledger, u64(epoch), u64(m.roster), u8(n), frontBytes(m), C)
    : H("split-seed", scalarBytes(r), ledger, u64(epoch), u8(n), frontBytes(m), C);
  const a = range(2 * t).map((k) => (k ? Hs("coefficient", seed, u8(k)) : r));
  const [f, g] = [a.slice(0, t), a.slice(t)];
  const T = times(g[0], G);
  let K: Bytes | undefined;
  if (kappa) {
    const k = orderSecret({ birth: m.birth, kappa });
    K = times(k, G);
    g[0] = Fn.create(g[0] + challenge(scope, m, T, K) * k);
  }
  const keyShares = range(n).map((seat) => scalarBytes(valueAt(f, seat + 1)));
  const digests = keyShares.map((share, seat) => H("key-share", share, scalarBytes(valueAt(g, seat + 1))));
  const binding = bind(T, K, treeRoot(encodeRows(n, C).map((piece, seat) => leaf(seat, digests[seat], piece))));
  return { f, g, T, K, keyShares, digests, binding };
}

/**
 * Splits a draft for one committee, to count under one roster. A seat that has no delivery key is given as zeros.
 * Every split needs a new salt: if the same one is computed twice, one flipped bit in either run reveals r.
 */
export function split(
  scope: Scope,
  roster: number,
  { X, S }: Vault,
  deliveryKeys: Bytes[],
  draft: Draft,
  salt: Bytes = randomBytes(32),
): Bytes {
  const [{ u, r }, m] = [draft, { ...draft, keyed: true, roster }];
  const padded = new Uint8Array(ciphertextSize(m, m.sizeClass, scope.seats) - PREAMBLE - GCM_TAG);
  padded.set(draft.plaintext);
  const nonce = H("trade-nonce", salt, padded).subarray(0, GCM_NONCE);
  const parties = [draft.authorRead, draft.to.read].map((key) => parsePoint(key) ?? IDENTITY);
  const C = join(nonce, wraps(m, u, times(r, X), [...parties, S]), cipher(m, u, nonce).encrypt(padded));
  const { f, g, T, K, keyShares, digests, binding } = deal(scope, m, r, C, draft.kappa);
  const commitment = { ...m, binding };
  const D = commitmentDigest(scope, commitment);
  const z = g.map((a, k) => scalarBytes(Fn.create(a + scalarOfHash(D) * f[k])));
  const sealed = deliveryKeys.map((key, seat) => {
    const Y = parseKey(key);
    return Y ? xor(H("pad", times(r, Y), D, u8(seat), key), keyShares[seat]) : new Uint8Array(32);
  });
  const head = join(u8(KEYED_FORMAT), u64(scope.epoch), u64(roster), commitmentBytes(commitment), T, K!);
  return join(head, list(z), bytes(C), list(digests), list(sealed));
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
 * The one rule by which a trade is judged. It opens C with shared = r·X, redoes the split, and checks that every reader
 * can read the trade and that the author signed it. Without a trade in the result it is malformed, if the point and C were right.
 */
export function open(scope: Scope, vault: Vault, m: Commitment, shared: Bytes, C: Bytes, as: Omit<Access, "key">): Opening | undefined {
  if (!m.keyed) return openFirstForm(scope, vault, m, shared, C);
  const u = unwrap(m, shared, C, as);
  return u ? openWith(u, scope, vault, m, shared, C) : undefined;
}

function unwrap(m: Commitment, shared: Bytes, C: Bytes, { role, secret }: Omit<Access, "key">): bigint | undefined {
  if (C.length < PREAMBLE) return undefined;
  const word = (k: number) => C.subarray(GCM_NONCE + 32 * k, GCM_NONCE + 32 * (k + 1));
  const U = parseKey(word(0));
  return U && parseScalar(xor(word(1 + role), wrapPad(m, role, shared, times(secret, U), word(0))));
}

/** Decrypts a plaintext, if its body belongs to the class and only zeros follow that. */
function unpad<T extends { body: Bytes }>(m: Front, decrypt: () => Bytes, read: (d: Decoder) => T): T | undefined {
  try {
    const d = new Decoder(decrypt());
    const inside = read(d);
    return classOf(inside.body) === m.sizeClass && isZero(d.rest()) ? inside : undefined;
  } catch {
    return undefined;
  }
}

/** An author could encrypt under some other point than r·X, for lying dealers to steer a reader to. */
const isSecretOf = (r: bigint, m: Front, X: Point, shared: Bytes) => equal(times(r, G), m.R) && equal(times(r, X), shared);

function openWith(u: bigint, scope: Scope, { X, S }: Vault, m: Commitment, shared: Bytes, C: Bytes): Opening | undefined {
  const r = pointSecret(u);
  if (!isSecretOf(r, m, X, shared)) return undefined;
  const inside = unpad(m, () => cipher(m, u, C.subarray(0, GCM_NONCE)).decrypt(C.subarray(PREAMBLE)), readPlaintext);
  if (!inside || C.length !== ciphertextSize(m, m.sizeClass, scope.seats)) return { r };
  const { author, authorRead, to, body, kappa, signature } = inside;
  const { binding, keyShares, K } = deal(scope, m, r, C, kappa);
  if (!equal(binding, m.binding) || !equal(serialOf(m.birth, K!), m.serial!)) return { r };

  const [trade, readKeys] = [{ author, authorRead, to, body }, [authorRead, to.read]];
  const tags = partyTags(r, m.R, tradeId(m), readKeys);
  const findable = tags && equal(join(...tags), join(...m.tags));
  const readable = findable && equal(wraps(m, u, shared, [...readKeys.map((key) => parseKey(key)!), S]), C.subarray(GCM_NONCE, PREAMBLE));
  const stands = readable && verify(author, signedDigest(scope.ledger, m, trade), signature);
  return { r, keyShares, trade: stands ? trade : undefined };
}

/** In the first form r·X alone gives the key, and only the counterparty's tag can be checked. */
function openFirstForm(scope: Scope, { X }: Vault, m: Commitment, shared: Bytes, C: Bytes): Opening | undefined {
  const decrypt = () => gcm(H("trade-key", shared, tradeId(m)), C.subarray(0, GCM_NONCE)).decrypt(C.subarray(GCM_NONCE));
  const inside = unpad(m, decrypt, readFirstPlaintext);
  if (!inside?.r || !isSecretOf(inside.r, m, X, shared)) return undefined;
  const { r, author, to, body, signature } = inside;
  if (C.length !== ciphertextSize(m, m.sizeClass, scope.seats)) return { r };
  const { binding, keyShares } = deal(scope, m, r, C);
  if (!equal(binding, m.binding)) return { r };

  const [trade, B] = [{ author, to, body }, parseKey(to.read)];
  const readable = B && equal(readerTag(m.R, Role.Counterparty, firstCounterpartyKey(times(r, B), m.R)), m.tags[Role.Counterparty]);
  const stands = readable && verify(author, signedDigest(scope.ledger, m, trade), signature);
  return { r, keyShares, trade: stands ? trade : undefined };
}

/**
 * Like split, but it opens the result as a reader would, and tries once more if that fails. Dealers cannot see that
 * a split is junk, so one that this machine miscomputed would get a receipt and use up the trade's ID.
 */
export function checkedSplit(
  scope: Scope,
  roster: number,
  keys: [vault: Bytes, audit: Bytes | undefined],
  deliveryKeys: Bytes[],
  draft: Draft,
): Bytes {
  for (let tries = 1; ; tries++) {
    const encoded = split(scope, roster, vaultOf(...keys), deliveryKeys, draft);
    const d = new Decoder(encoded);
    const [, , named] = [d.u8(), d.u64(), d.u64()];
    const [commitment, , , , C] = [readCommitment(d, { keyed: true, roster: named }), d.hash(), d.hash(), d.list(64, d.hash), d.bytes()];
    const vault = vaultOf(...keys); // decoded again, so that a fault in the first copy shows
    if (openWith(draft.u, scope, vault, commitment, times(draft.r, vault.X), C)?.trade) return encoded;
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
  commitment: object({
    form: omitted(string, "first"),
    roster: omitted(integer, 0),
    birth: integer,
    class: integer,
    r: word,
    readers: listOf(digits()),
    serial: omitted(digits(16), ""),
    binding: word,
  }),
  t: word,
  k: omitted(word, ""),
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
    const { scope: given, commitment: c, t, k, proof, seat, key_share, piece, path } = parseStrictly(json, shareShape);
    const [scope, keyed] = [{ ...given, ledger: unhex(given.ledger) }, c.form === "keyed"];
    step(keyed || (c.form === "first" && !k && !c.serial && !c.roster), "the share is of neither form");
    const encoded = join(u32(c.birth), u8(c.class), ...[c.r, ...c.readers, c.serial, c.binding].map(unhex));
    const m = decode(encoded, (d) => readCommitment(d, { keyed, roster: c.roster }));
    step(m.birth === c.birth && m.sizeClass === c.class, "the commitment is out of range");
    const z = proof.map((a) => parseScalar(unhex(a))) as bigint[]; // checked below
    const [f, R, T] = [parseScalar(unhex(key_share)), parseKey(m.R), parsePoint(unhex(t))];
    step(f !== undefined && z.every((a) => a !== undefined), "a scalar is out of range");
    step(validSeats(scope.seats) && Number.isInteger(seat) && 0 <= seat && seat < scope.seats, "no such seat");
    step(z.length === threshold(scope.seats), "the proof has the wrong degree");
    step(unhex(piece).length === pieceSize(m, m.sizeClass, scope.seats), "the piece has the wrong size");
    ensure(R && T, "bad_share", "R or T is no point");
    const blind = keyed ? T.add(orderTerm(scope, m, unhex(t), unhex(k))) : T;
    const d = scalarOfHash(commitmentDigest(scope, m));
    const digest = H("key-share", unhex(key_share), scalarBytes(Fn.create(valueAt(z, seat + 1) - d * f!)));
    const root = pathRoot(leaf(seat, digest, unhex(piece)), path.map(unhex), seat, scope.seats);
    step(root.length && equal(bind(unhex(t), keyed ? unhex(k) : undefined, root), m.binding), "the share does not give the binding");
    step(G.multiplyUnsafe(z[0]).equals(blind.add(R.multiplyUnsafe(d))), "the schnorr proof of r fails");
  });
}

/** Returns e·K, by which a share proves that its author holds the key of the trade's ID. */
function orderTerm(scope: Scope, m: Commitment, T: Bytes, K: Bytes): Point {
  const point = parseKey(K);
  ensure(point && equal(serialOf(m.birth, K), m.serial!), "bad_share", "the order's point K is no key, or does not give the serial");
  return point.multiplyUnsafe(challenge(scope, m, T, K));
}
