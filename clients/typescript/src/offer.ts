// An offer: one party's signature on a deal, or on its cancellation (docs/spec/deals.md).

import { seconds } from "./energy.js";
import { verify } from "./group.js";
import { digits, integer, object, omitted, parseStrictly, type Shape, string } from "./json.js";
import type { Keys } from "./keys.js";
import { formatTime } from "./orderkey.js";
import { checkedTerms, claimsDeal, dealId, decodeBody, encodeBody, otherParty, type Terms } from "./terms.js";
import { base64, type Bytes, checking, ensure, H, hex, u64, unbase64, unhex } from "./wire.js";

/**
 * It travels as the text that JSON.stringify gives, and shows its terms to whoever gets that.
 * Only the taker can accept it, and its maker cannot withdraw it before its deadline.
 */
export interface Offer {
  readonly kind: "deal" | "cancel";
  /** The ledger's ID, in hexadecimal, as are deal, key and signature. */
  readonly ledger: string;
  /** The deal's ID. */
  readonly deal: string;
  readonly terms: Terms;
  /** No block from this time on can accept the offer. */
  readonly deadline: Date;
  readonly maker: string;
  readonly taker: string;
  /** The maker's signing key. */
  readonly key: string;
  readonly signature: string;
  toJSON(): Record<string, unknown>;
}

type Unsigned = Pick<Offer, "kind" | "ledger" | "terms" | "deadline" | "maker">;

const OFFER_VERSION = 1;
const MAX_OFFER_LENGTH = 128 << 10;

/** Returns what the maker of an offer signs. */
export const offerDigest = ({ kind, deal, deadline }: Pick<Offer, "kind" | "deal" | "deadline">) =>
  kind === "cancel" ? H("deal-cancel", unhex(deal), u64(seconds(deadline))) : H("deal-offer", unhex(deal));

/** Returns what the taker saves, with the maker as the counterparty, to accept an offer. */
export const acceptanceOf = ({ kind, terms, deadline, signature }: Offer): Bytes =>
  encodeBody({ kind, terms, cancelBy: deadline, signature: unhex(signature) });

/** Returns the offer that a trade accepts, in time or not, and whether its counterparty has signed that. */
export function acceptanceIn({ body, to }: { body: Bytes; to: { sign: Bytes } }, ledger: Bytes) {
  const read = claimsDeal(body) && decodeBody(body);
  if (!read || (read.kind !== "deal" && read.kind !== "cancel")) return undefined;
  const deadline = read.kind === "cancel" ? read.cancelBy : read.terms.expires;
  const offered = { kind: read.kind, deal: dealId(ledger, read.terms), deadline };
  const digest = offerDigest(offered);
  return { ...offered, digest, signed: verify(to.sign, digest, read.signature) };
}

/** Checks all but the signature, which sign gives. */
function assemble({ kind, ledger, deadline, maker, ...rest }: Unsigned, key: string, sign: (digest: Bytes) => string): Offer {
  const terms = checkedTerms(rest.terms);
  const [deal, taker] = [dealId(unhex(ledger), terms), otherParty(terms, maker)];
  ensure(taker, "malformed", "the offer's maker is neither its seller nor its buyer");
  const signature = sign(offerDigest({ kind, deal, deadline }));
  const offer: Offer = { kind, ledger, deal, terms, deadline, maker, taker, key, signature, toJSON: () => fileOf(offer) };
  acceptanceOf(offer); // it checks the deadline
  return offer;
}

export const signOffer = (unsigned: Unsigned, keys: Keys): Offer =>
  assemble(unsigned, hex(keys.address.sign), (digest) => hex(keys.sign(digest)));

function fileOf({ kind, ledger, deal, terms, deadline, maker, key, signature }: Offer) {
  return {
    version: OFFER_VERSION,
    kind,
    ledger,
    deal,
    seller: terms.seller,
    buyer: terms.buyer,
    price_millionths_per_kwh: terms.price,
    amount_wh: terms.amountWh,
    start: formatTime(terms.start.getTime()),
    end: formatTime(terms.end.getTime()),
    expires: formatTime(terms.expires.getTime()),
    nonce: terms.nonce,
    note: terms.note,
    extensions: terms.extensions && base64(terms.extensions),
    cancel_by: kind === "cancel" ? formatTime(deadline.getTime()) : undefined,
    maker,
    key,
    signature,
  };
}

const time: Shape<Date> = (value) => {
  const [, local] = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(Z|[-+]\d\d:\d\d)$/.exec(string(value)) ?? [];
  // Date.parse would take the 30th of February for a day in March.
  ensure(local && formatTime(Date.parse(`${local}Z`)) === `${local}Z`, "malformed", "a time is not in whole seconds of RFC 3339");
  return new Date(value as string);
};

const offerShape = object({
  version: integer,
  kind: string,
  ledger: digits(32),
  deal: digits(32),
  seller: string,
  buyer: string,
  price_millionths_per_kwh: integer,
  amount_wh: integer,
  start: time,
  end: time,
  expires: time,
  nonce: digits(12),
  note: omitted(string, ""),
  extensions: omitted(string, ""),
  cancel_by: (value) => (value === undefined ? undefined : time(value)),
  maker: string,
  key: digits(32),
  signature: digits(64),
});

/** Reads an offer's JSON, so that a program can look at its terms. It checks that the offer is as its key signed it, and not whose key that is. */
export function parseOffer(json: string): Offer {
  return checking("bad_offer", () => {
    const rule = (holds: unknown, reason: string) => ensure(holds, "bad_offer", reason);
    rule(json.length <= MAX_OFFER_LENGTH, "the text is too long for an offer");
    const file = parseStrictly(json, offerShape, { signed: true });
    rule(file.version === OFFER_VERSION, `the offer's version is ${file.version}, but this release reads ${OFFER_VERSION}`);
    const kind = file.cancel_by ? "cancel" : "deal";
    rule(file.kind === kind, "the offer is neither a deal, nor a cancellation with its cancel_by");
    const extensions = unbase64(file.extensions);
    rule(base64(extensions) === file.extensions, "the extensions are not in base64");
    const terms = { ...file, price: file.price_millionths_per_kwh, amountWh: file.amount_wh, extensions };
    const offer = assemble({ ...file, kind, terms, deadline: file.cancel_by ?? new Date(file.expires) }, file.key, () => file.signature);
    const signed = offer.deal === file.deal && verify(unhex(offer.key), offerDigest(offer), unhex(offer.signature));
    rule(signed, "the offer has been altered since it was signed; get the original");
    return offer;
  });
}
