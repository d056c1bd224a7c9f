// A signed trade that has its ID, and can be split for any committee (docs/spec/sharing.md). A draft is as secret as its trade.

import { randomBytes } from "@noble/hashes/utils.js";
import { classOf, type Front, frontBytes, MAX_BODY, readFront, tradeId } from "./commitment.js";
import { G, Hs4, parseKey, parseScalar, scalarBytes, scalarOfHash, times, verify } from "./group.js";
import { type Address, KAPPA_BYTES, type Keys, partyKey, readerTag, type Slot, slotId } from "./keys.js";
import { type Bytes, bytes, decode, type Decoder, ensure, equal, H, H4, join, u32, u8 } from "./wire.js";

/** The first byte of a draft, a split or a share in the keyed form. */
export const KEYED_FORMAT = 2;

export interface Trade {
  /** The key that signed it. */
  author: Bytes;
  /** The read key that the author named as its own. A trade from before version 4 has none. */
  authorRead?: Bytes;
  /** The counterparty, as the author named it. */
  to: Address;
  body: Bytes;
}

/** A draft in the keyed form. */
export interface Draft extends Front, Trade, Slot {
  serial: Bytes;
  u: bigint;
  r: bigint;
  authorRead: Bytes;
  plaintext: Bytes;
}

/** A draft that a release before version 4 made. It may have been saved then, and cannot be now. */
export type FirstDraft = Front & Trade & { plaintext?: undefined };

export const birthAt = (unixSeconds: number) => Math.floor(unixSeconds / 8);
export const pointSecret = (u: bigint) => Hs4("trade-point", scalarBytes(u));

export const readPlaintext = (d: Decoder) =>
  d.keep(() => ({
    kappa: d.fixed(KAPPA_BYTES),
    author: d.hash(),
    authorRead: d.hash(),
    to: { sign: d.hash(), read: d.hash() },
    signature: d.fixed(64),
    body: d.bytes(),
  }));

export const readFirstPlaintext = (d: Decoder) => ({
  r: parseScalar(d.hash()),
  author: d.hash(),
  to: { sign: d.hash(), read: d.hash() },
  signature: d.fixed(64),
  body: d.bytes(),
});

/** What the author of a trade signs. */
export const signedDigest = (ledger: Bytes, m: Front, { author, authorRead, to, body }: Trade) =>
  authorRead
    ? H4("trade-signature", ledger, frontBytes(m), author, authorRead, to.sign, to.read, body)
    : H("trade-signature", ledger, tradeId(m), ...m.tags, to.sign, to.read, body);

/** Returns the tags of the parties that have these read keys, or none if one is no key. */
export function partyTags(r: bigint, R: Bytes, id: Bytes, readKeys: Bytes[]): Bytes[] | undefined {
  const points = readKeys.map(parseKey);
  if (points.includes(undefined)) return undefined;
  return points.map((P, role) => readerTag(R, role, partyKey(role, times(r, P!), R, id)));
}

/** Signs a trade in the slot of an order's key. Every draft needs a new nonce, so that one which loses its slot stays secret. */
export function draftIn(slot: Slot, keys: Keys, ledger: Bytes, to: Address, body: Bytes, nonce: Bytes = randomBytes(32)): Bytes {
  const sizeClass = classOf(body);
  ensure(parseKey(to.read) && to.sign.length === 32, "malformed", "the counterparty's address holds an unusable key");
  ensure(sizeClass >= 0, body.length ? "too_large" : "malformed", `a trade has 1 to ${MAX_BODY} bytes`);
  const u = scalarOfHash(keys.derive("trade-secret", nonce, slot.kappa, ledger, u32(slot.birth), to.sign, to.read, body));
  const [r, id, from] = [pointSecret(u), slotId(slot), keys.address];
  const R = times(r, G);
  const front = { birth: slot.birth, sizeClass, R, tags: partyTags(r, R, id, [from.read, to.read])!, serial: id.subarray(4) };
  const signature = keys.sign(signedDigest(ledger, front, { author: from.sign, authorRead: from.read, to, body }));
  const plaintext = join(slot.kappa, from.sign, from.read, to.sign, to.read, signature, bytes(body));
  return join(u8(KEYED_FORMAT), frontBytes(front), scalarBytes(u), plaintext);
}

/** Signs a trade that has no key, and so gets an ID of its own. */
export function newDraft(
  keys: Keys,
  ledger: Bytes,
  to: Address,
  body: Bytes,
  unixSeconds = Date.now() / 1000,
  nonce: Bytes = randomBytes(32),
): Bytes {
  const birth = birthAt(unixSeconds);
  const kappa = keys.derive("random-order", nonce, ledger, u32(birth), to.sign, to.read, body).subarray(0, KAPPA_BYTES);
  return draftIn({ birth, kappa }, keys, ledger, to, body, nonce);
}

/** Refuses a draft that is damaged, or of another ledger. It would get a receipt, and nobody could read it. It keeps a copy of data. */
export function parseDraft(ledger: Bytes, data: Bytes): Draft | FirstDraft {
  const { signature, ...draft } = decode(Uint8Array.from(data), (d) => (data[0] === KEYED_FORMAT ? readDraft(d) : readFirstDraft(d)));
  ensure(verify(draft.author, signedDigest(ledger, draft, draft), signature), "malformed", "the draft is damaged, or of another ledger");
  return draft;
}

function readDraft(d: Decoder): Draft & { signature: Bytes } {
  const [, front, u, { encoded, ...inside }] = [d.u8(), readFront(d, true), parseScalar(d.hash()), readPlaintext(d)];
  ensure(u && equal(times(pointSecret(u), G), front.R) && front.sizeClass === classOf(inside.body), "malformed", "not a draft of a trade");
  ensure(equal(slotId({ birth: front.birth, kappa: inside.kappa }), tradeId(front)), "malformed", "the draft is damaged");
  return { ...front, ...inside, serial: front.serial!, u, r: pointSecret(u), plaintext: encoded };
}

function readFirstDraft(d: Decoder): FirstDraft & { signature: Bytes } {
  d.version();
  const head = { birth: d.u32(), R: d.hash(), tags: [d.fixed(16), d.fixed(16)] };
  const { r, ...inside } = readFirstPlaintext(d);
  const sizeClass = classOf(inside.body);
  ensure(r && equal(times(r, G), head.R) && sizeClass >= 0, "malformed", "not a draft of a trade");
  return { ...head, ...inside, sizeClass };
}
