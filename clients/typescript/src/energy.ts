// The typed trade of power that members put in the body of a sealed trade.
// The Go package energy gives the bytes.

import type { Roster } from "./roster.js";
import type { RosterRef } from "./rosterfile.js";
import type { Trade } from "./draft.js";
import { type Bytes, bytes, checking, decode, ensure, equal, join, SealedError, u64, utf8, VERSION } from "./wire.js";

/** A sale of energy, to be delivered from start until end. */
export interface Sale {
  /** Millionths of the currency for a kWh. Below zero the seller pays. */
  price: number;
  amountWh: number;
  /** In whole seconds. */
  start: Date;
  end: Date;
  note?: string;
}

/** A sale that only its author signs. The office bills deals, and none of these. */
export interface EnergyTrade extends Sale {
  /** Signing keys. */
  seller: Bytes;
  buyer: Bytes;
}

const MAGIC = utf8("ENRG");
const MAX_PRICE = 1e9;
const MAX_AMOUNT_WH = 1e9;
const MAX_NOTE_BYTES = 4096;
export const LAST_SECOND = 253402300799; // of the year 9999

export const seconds = (time: Date) => time.getTime() / 1000;
export const within = (n: number, least: number, most: number) => Number.isInteger(n) && least <= n && n <= most;

function check(t: EnergyTrade): EnergyTrade {
  const rule = (holds: boolean, reason: string) => ensure(holds, "malformed", `energy trade: ${reason}`);
  rule(t.seller.length === 32 && t.buyer.length === 32 && !equal(t.seller, t.buyer), "the seller and the buyer are not two keys");
  checkSale(t, rule);
  return t;
}

/** Puts each limit of a sale to a rule, which throws if it does not hold. */
export function checkSale(t: Sale, rule: (holds: boolean, reason: string) => void) {
  rule(within(t.price, -MAX_PRICE, MAX_PRICE), `the price is not a whole number within ${MAX_PRICE} of zero`);
  rule(within(t.amountWh, 1, MAX_AMOUNT_WH), `the amount is not a whole number from 1 to ${MAX_AMOUNT_WH} Wh`);
  rule(
    within(seconds(t.start), 0, LAST_SECOND) && within(seconds(t.end), seconds(t.start) + 1, LAST_SECOND),
    "the delivery does not start before it ends, in whole seconds of the years 1970 to 9999",
  );
  const note = t.note ?? "";
  rule(utf8(note).length <= MAX_NOTE_BYTES && !/\p{Surrogate}/u.test(note), `the note is not Unicode of at most ${MAX_NOTE_BYTES} bytes`);
}

/** What the buyer owes the seller, exactly, in billionths of the currency. */
export const energyValue = (t: Pick<Sale, "price" | "amountWh">): bigint => BigInt(t.price) * BigInt(t.amountWh);

/** Returns the body to submit. */
export function encodeEnergy(t: EnergyTrade): Bytes {
  const price = new DataView(new ArrayBuffer(8));
  price.setBigInt64(0, BigInt(check(t).price));
  const numbers = [t.amountWh, seconds(t.start), seconds(t.end)].map(u64);
  return join(MAGIC, VERSION, t.seller, t.buyer, new Uint8Array(price.buffer), ...numbers, bytes(utf8(t.note ?? "")));
}

/** Reverses encodeEnergy. It cannot know who wrote the body: see openEnergy. */
export function decodeEnergy(body: Bytes): EnergyTrade {
  const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  const int64 = (b: Bytes) => Number(new DataView(b.buffer, b.byteOffset).getBigInt64(0));
  return checking("malformed", () =>
    decode(body, (d) => {
      ensure(equal(d.fixed(MAGIC.length), MAGIC), "malformed", "not an energy trade");
      d.version();
      const time = () => new Date(1000 * d.u64());
      return check({
        seller: d.hash(),
        buyer: d.hash(),
        price: int64(d.fixed(8)),
        amountWh: d.u64(),
        start: time(),
        end: time(),
        note: text.decode(d.bytes()),
      });
    }),
  );
}

/**
 * Decodes a rebuilt trade, and judges it as the Go package energy does. The codes "malformed" and
 * "unknown_member" are verdicts. "stale_roster" is not: the trade may be a good one,
 * and the roster from Member.rosterFor can always tell.
 * Only the author has signed: the ledger does not show that the other party agreed.
 */
export function openEnergy(saved: Trade & { roster: RosterRef }, roster: Roster): EnergyTrade {
  roster.parties(saved);
  return decodeBetween(saved.body, saved.author, saved.to.sign);
}

/** Reports whether the seller and the buyer are these two signing keys, in either order. */
export function isBetween(t: EnergyTrade, author: Bytes, to: Bytes): boolean {
  const sells = (seller: Bytes, buyer: Bytes) => equal(t.seller, seller) && equal(t.buyer, buyer);
  return sells(author, to) || sells(to, author);
}

function decodeBetween(body: Bytes, author: Bytes, to: Bytes): EnergyTrade {
  const t = decodeEnergy(body);
  ensure(isBetween(t, author, to), "malformed", "wrong_parties");
  return t;
}

/** Returns a body, unless it begins as a sale does, but settlement would not count it as one between these signing keys. */
export function ableToSettle(body: Bytes, author: Bytes, to: Bytes): Bytes {
  const start = join(MAGIC, VERSION);
  try {
    if (equal(body.subarray(0, start.length), start)) decodeBetween(body, author, to);
  } catch (err) {
    const advice = "build it with encodeEnergy, and with the key that resolve gives";
    throw new SealedError("malformed", `the energy trade can never settle (${(err as SealedError).reason}); ${advice}`);
  }
  return body;
}
