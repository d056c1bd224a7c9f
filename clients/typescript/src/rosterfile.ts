// The form of a roster's file, and how a block names a roster (docs/spec/members.md).

import { listingFields, listingShape } from "./genesis.js";
import { digits, integer, listOf, object, omitted, string } from "./json.js";
import { endorsementsShape, successionShape } from "./succession.js";
import type { Bytes } from "./wire.js";

export const rosterShape = object({
  version: integer,
  ledger: digits(32),
  number: integer,
  earlier: omitted(listOf(digits(32)), []),
  cards: listOf(object({ name: string, sign: digits(32), read: digits(32), since: omitted(integer, 0), until: omitted(integer, 0) })),
  gateways: listOf(listingShape),
  removed_gateways: omitted(listOf(object({ ...listingFields, until: integer })), []),
  pin: omitted(digits(148), ""),
  pin_time_ms: omitted(integer, 0),
  succession: omitted(successionShape, []),
  endorsements: endorsementsShape,
});
export type RosterFile = ReturnType<typeof rosterShape>;
export type Card = RosterFile["cards"][number];

/** Names the roster that is in force at a block. Its number is 0 until a decree has named one, and then nobody is a member. */
export interface RosterRef {
  number: number;
  digest: Bytes;
}
