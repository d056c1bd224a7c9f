// The key that a caller gives an order, so that the ledger saves it once (docs/spec/order-keys.md).

import { randomBytes } from "@noble/hashes/utils.js";
import { birthAt } from "./draft.js";
import { ensure, utf8 } from "./wire.js";

/** How far a key may be dated ahead of the ledger. No card saves a key that is dated later than its own retirement plus this. */
export const KEY_LEAD_MS = 10 * 60_000;
const MAX_KEY_BYTES = 1024;
/** The birth of a key that has no time. */
const UNDATED = 2 ** 32 - 1;

const BASE32 = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
const PADDED = /^[\p{White_Space}\p{Cf}]|[\p{White_Space}\p{Cf}]$/u;
/** It leaves out the joiners, which some scripts need inside words. */
const INVISIBLE = /(?!\p{Join_Control})[\p{Cc}\p{Cf}\p{Cs}]/u;
/** A string literal of Go. Other clients take the quotes off a key that is one. */
const QUOTED =
  /^"(?:[^"\\\n]|\\[abfnrtv\\"]|\\[0-3][0-7]{2}|\\x\p{AHex}{2}|\\(?:u|U0000)(?![dD][89a-fA-F])\p{AHex}{4}|\\U00(?:0[1-9a-fA-F]|10)\p{AHex}{4})*"$/u;

export interface OrderKey {
  text: string;
  /** The first part of the ID of the key's trade. */
  birth: number;
  /** The earliest time of the ledger at which it may be saved, in Unix milliseconds. A key with no time has none. */
  ripensMs?: number;
}

export const formatTime = (ms: number) => `${new Date(ms).toISOString().slice(0, 19)}Z`;

/** Returns a new key for an order. Make it when the order is made, store it with the order, and pass the same key in every attempt. */
export function newKey(now = new Date()): string {
  return `at:${formatTime(now.getTime())}/${Array.from(randomBytes(26), (byte) => BASE32[byte % 32]).join("")}`;
}

/** Returns the time of a key such as "at:2027-06-01T12:00:00Z/anything". A key that does not begin with "at:" has none. */
export function keyTime(key: string): Date | undefined {
  if (!key.startsWith("at:")) return undefined;
  const [, text] = /^at:((?:19[7-9]\d|2\d{3})-\d\d-\d\dT\d\d:\d\d:\d\dZ)\//.exec(key) ?? [];
  const ms = Date.parse(text);
  ensure(
    !Number.isNaN(ms) && formatTime(ms) === text,
    "malformed",
    "the key begins with at:, so it must go on with a time in UTC and a slash, as in at:2027-06-01T12:00:00Z/order-17",
  );
  return new Date(ms);
}

/** Refuses a key that is not in its bare spelling. To mend it in silence would make one order of two that a program tells apart. */
export function parseOrderKey(text: string): OrderKey {
  const rule = (holds: boolean, reason: string) => ensure(holds, "malformed", `the order's key ${reason}`);
  rule(typeof text === "string", "must be a string");
  rule(text !== "", "is empty; give each order a key of its own, as newKey returns");
  rule(utf8(text).length <= MAX_KEY_BYTES, `has over ${MAX_KEY_BYTES} bytes`);
  rule(!PADDED.test(text) && !QUOTED.test(text), "has white space or quotes at its ends; take them off");
  rule(!INVISIBLE.test(text), "has an invisible character, so it could be taken for another; remove that character");
  rule(text.normalize("NFC") === text, 'has accents that are not composed; use normalize("NFC")');
  const ms = keyTime(text)?.getTime();
  return ms === undefined ? { text, birth: UNDATED } : { text, birth: birthAt(ms / 1000), ripensMs: ms - KEY_LEAD_MS };
}

/** Refuses a key in quotes, whose caller may mean the key without them. An order that has its trade under such a key keeps it. */
export function ensureNotQuoted(key: string) {
  ensure(!/^".*"$/s.test(key), "malformed", "the key is in quotes; give it without them");
}
