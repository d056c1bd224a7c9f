// The terms of a deal, and the bodies of the trades that carry them (docs/spec/deals.md).

import { decodeCbor, encodeCbor, type Fields, MAX_FIELDS, numbered, readersOf } from "./cbor.js";
import { checkSale, LAST_SECOND, type Sale, seconds, within } from "./energy.js";
import { PLAIN_NAME } from "./roster.js";
import { type Bytes, checking, ensure, equal, H, hex, join, u32, unhex, utf8 } from "./wire.js";

/** What two members agree on. They are named as the roster names them, so a deal stays theirs after their keys are replaced. */
export interface Terms extends Sale {
  seller: string;
  buyer: string;
  /** Only a block that is dated before this can accept the deal. */
  expires: Date;
  /** Twelve bytes in hexadecimal, which tell apart two deals whose other terms are equal. */
  nonce: string;
  /** A CBOR map of the fields that this release does not know. They are signed, and never change what is owed. */
  extensions?: Bytes;
}

/** What the trade holds that accepts, cancels, voids or adjusts a deal. */
export type Body = { terms: Terms } & (
  | { kind: "deal"; signature: Bytes }
  | { kind: "cancel"; signature: Bytes; cancelBy: Date }
  | { kind: "void"; reason: string }
  | { kind: "adjust"; reason: string; revision: number; amountWh: number }
);

const KINDS = ["deal", "cancel", "void", "adjust"];
const LAST_KNOWN_KEY = 9n;
const MAX_TERMS_BYTES = 8192;
const MAX_DELIVERY_SECONDS = 366 * 86_400;
const MAX_REASON_BYTES = 1024;
const MAX_REVISION = 2 ** 31 - 1;

const rule = (holds: unknown, reason: string) => ensure(holds, "malformed", reason);
const timeAt = (unixSeconds: number) => new Date(1000 * unixSeconds);

function expirySeconds(expiry: Date): number {
  rule(within(seconds(expiry), 1, LAST_SECOND), "the expiry is not a whole second within the years 1970 to 9999");
  return seconds(expiry);
}

/** Checks terms, and returns their one spelling. */
function fieldsOf(t: Terms): Fields {
  for (const name of [t.seller, t.buyer]) {
    rule(typeof name === "string" && PLAIN_NAME.test(name), "the seller and the buyer must be names as the roster has them");
  }
  rule(t.seller !== t.buyer, "the seller is the buyer");
  checkSale(t, rule);
  rule(seconds(t.end) - seconds(t.start) <= MAX_DELIVERY_SECONDS, "the delivery is longer than 366 days");
  rule(/^[0-9a-f]{24}$/.test(t.nonce), "the nonce is not 12 bytes in hexadecimal");
  const times = [seconds(t.start), seconds(t.end), expirySeconds(t.expires)];
  const fields = numbered([undefined, t.seller, t.buyer, t.price, t.amountWh, ...times, unhex(t.nonce), t.note || undefined]);
  if (!t.extensions?.length) return fields;
  const extensions = decodeCbor(t.extensions, 1);
  rule(extensions.size > 0 && [...extensions.keys()].every((key) => key > LAST_KNOWN_KEY), "the extensions need keys above 9");
  const all = new Map([...fields, ...extensions]);
  rule(all.size <= MAX_FIELDS && encodeCbor(all).length <= MAX_TERMS_BYTES, "the terms have over 64 fields or 8,192 bytes");
  return all;
}

function termsOf(fields: Fields): Terms {
  const { number, text, bytes } = readersOf(fields);
  const extensions = new Map([...fields].filter(([key]) => key > LAST_KNOWN_KEY));
  return {
    seller: text(1),
    buyer: text(2),
    price: number(3),
    amountWh: number(4),
    start: timeAt(number(5)),
    end: timeAt(number(6)),
    expires: timeAt(number(7)),
    nonce: hex(bytes(8)),
    ...(text(9) && { note: text(9) }),
    ...(extensions.size > 0 && { extensions: encodeCbor(extensions) }),
  };
}

/** Returns a copy of valid terms, with no other property. */
export const checkedTerms = (terms: Terms): Terms => checking("malformed", () => termsOf(fieldsOf(terms)));

/** Returns the ID of a deal on one ledger, in hexadecimal. */
export function dealId(ledger: Bytes, terms: Terms): string {
  const sum = H("deal-id", ledger, encodeCbor(fieldsOf(terms)));
  return hex(join(u32(seconds(terms.expires)), sum.subarray(0, 28)));
}

/** Returns the party that is not the named one, or nothing if that is no party. */
export const otherParty = ({ seller, buyer }: Terms, name: string) => (name === seller ? buyer : name === buyer ? seller : undefined);

export function encodeBody(b: Body): Bytes {
  const start = [b.kind, fieldsOf(b.terms)];
  if (b.kind === "deal" || b.kind === "cancel") {
    rule(b.signature.length === 64, "the signature does not have 64 bytes");
    return encodeCbor(numbered([...start, b.signature, b.kind === "cancel" ? expirySeconds(b.cancelBy) : undefined]));
  }
  rule(within(utf8(b.reason).length, 1, MAX_REASON_BYTES), `the reason does not have 1 to ${MAX_REASON_BYTES} bytes`);
  const withReason = [...start, undefined, undefined, b.reason];
  if (b.kind === "void") return encodeCbor(numbered(withReason));
  rule(within(b.revision, 1, MAX_REVISION), `the revision is not from 1 to ${MAX_REVISION}`);
  rule(within(b.amountWh, 0, b.terms.amountWh), "the amount is more than the parties signed");
  return encodeCbor(numbered([...withReason, b.revision, b.amountWh || undefined]));
}

/** Reports whether some bytes begin as a body does: a short map whose key 0 has one of the kinds. */
export function claimsDeal(data: Bytes): boolean {
  const begins = (kind: string) => equal(data.subarray(2, 3 + kind.length), encodeCbor(kind));
  return 0xa1 <= data[0] && data[0] <= 0xb7 && data[1] === 0 && KINDS.some(begins);
}

/** Takes exactly the bytes that encodeBody gives, and returns nothing for any others. */
export function decodeBody(data: Bytes): Body | undefined {
  try {
    const { number, text, bytes, map } = readersOf(decodeCbor(data, 2));
    const fields = { signature: bytes(2), cancelBy: timeAt(number(3)), reason: text(4), revision: number(5), amountWh: number(6) };
    const body = { kind: text(0), terms: termsOf(map(1)), ...fields } as Body;
    return KINDS.includes(body.kind) && equal(encodeBody(body), data) ? body : undefined;
  } catch {
    return undefined;
  }
}
