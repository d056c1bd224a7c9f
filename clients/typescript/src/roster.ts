// The roster: the members and their keys, as the authority endorsed them (docs/spec/members.md).

import { parseSummary, type Summary } from "./summary.js";
import {
  claim,
  encodeListing,
  endorsedBy,
  type Genesis,
  type Listing,
  listingFields,
  listingShape,
  MAX_GATEWAYS,
  MAX_TEXT_BYTES,
  parseDocument,
} from "./genesis.js";
import { binary, digits, integer, listOf, object, omitted, string } from "./json.js";
import type { Address } from "./share.js";
import { type Bytes, checking, decode, type Decoder, ensure, equal, H, hex, join, list, text, u8, u64, unhex, utf8 } from "./wire.js";

const MAX_CARDS = 1 << 20;
const MAX_EARLIER = 1 << 20;
const MAX_ENDORSEMENTS = 32;
/** Bounds a roster in wire form. */
export const MAX_ROSTER_BYTES = 150 * MAX_CARDS + 32 * MAX_EARLIER;
const PLAIN_NAME = /^[a-z0-9][a-z0-9._-]{0,63}$/;

const rosterShape = object({
  version: integer,
  ledger: digits(32),
  number: integer,
  earlier: omitted(listOf(digits(32)), []),
  cards: listOf(object({ name: string, sign: digits(32), read: digits(32), since: omitted(integer, 0), until: omitted(integer, 0) })),
  gateways: listOf(listingShape),
  removed_gateways: omitted(listOf(object({ ...listingFields, until: integer })), []),
  pin: omitted(digits(148), ""),
  pin_time_ms: omitted(integer, 0),
  endorsements: listOf(object({ key: digits(32), signature: binary(64) })),
});
type RosterFile = ReturnType<typeof rosterShape>;
type Card = RosterFile["cards"][number];

/** Names the roster that is in force at a block. Its number is 0 until a decree has named one, and then nobody is a member. */
export interface RosterRef {
  number: number;
  digest: Bytes;
}

/** Turns the form in which a gateway sends a roster into the text of its file. It verifies nothing. */
export function rosterText(data: Bytes): string {
  const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  const read = (d: Decoder) => {
    const [key, words] = [() => hex(d.hash()), () => decoder.decode(d.bytes(MAX_TEXT_BYTES))];
    const unlessEmpty = <T>(items: T[]) => (items.length > 0 ? items : undefined);
    return {
      version: 4,
      ledger: key(),
      number: d.u64(),
      earlier: unlessEmpty(d.list(MAX_EARLIER, key)),
      cards: d.list(MAX_CARDS, () => ({
        name: words(),
        sign: key(),
        read: key(),
        since: d.u64() || undefined,
        until: d.u64() || undefined,
      })),
      gateways: d.list(MAX_GATEWAYS, () => ({ name: words(), address: words(), key: key() })),
      removed_gateways: unlessEmpty(d.list(MAX_GATEWAYS, () => ({ name: words(), address: words(), key: key(), until: d.u64() }))),
      ...d.optional(() => ({ pin: hex(d.fixed(148)), pin_time_ms: d.u64() || undefined })),
      endorsements: d.list(MAX_ENDORSEMENTS, () => ({ key: key(), signature: hex(d.fixed(64)) })),
    };
  };
  return checking("bad_config", () => JSON.stringify(decode(data, read)));
}

function rule(holds: unknown, name: string, reason: string): asserts holds {
  ensure(holds, "bad_config", `roster: ${name}: ${reason}`);
}

/** The members, as the authority endorsed them. */
export class Roster {
  /** If there are any, they replace those of genesis. */
  readonly gateways: Listing[];
  /** The member sends trades to no committee that is older than this one, or of another history. */
  readonly pin?: Summary;
  /** When that committee took its seats, in Unix milliseconds. */
  readonly pinTimeMs: number;
  readonly number: number;
  readonly #removed: RosterFile["removed_gateways"];
  readonly #ref: RosterRef;
  readonly #earlier: string[]; // the digests of the rosters that it descends from, starting with number 1
  readonly #byName = new Map<string, Card>(); // each name's last card
  readonly #byKey = new Map<string, Card>();

  constructor({ id, authority }: Genesis, json: string) {
    const r = parseDocument("roster", json, rosterShape);
    rule(r.pin || !r.pin_time_ms, "form", "it has a pin's time and no pin; get a fresh copy");
    rule(r.version === 4, "version", `is ${r.version}, but this build reads 4; use a matching build`);
    rule(r.ledger === hex(id), "ledger", "is not that of this genesis");
    const short = [...r.gateways, ...r.removed_gateways].every(
      (g) => Math.max(utf8(g.name).length, utf8(g.address).length) <= MAX_TEXT_BYTES,
    );
    const few =
      r.cards.length <= MAX_CARDS &&
      r.earlier.length <= MAX_EARLIER &&
      Math.max(r.gateways.length, r.removed_gateways.length) <= MAX_GATEWAYS;
    rule(short && few, "size", "a list or a text is too long");

    const cards = r.cards.map((c) => join(text(c.name), unhex(c.sign), unhex(c.read), u64(c.since), u64(c.until)));
    const digest = H(
      "roster",
      id,
      u64(r.number),
      list(r.earlier.map(unhex)),
      list(cards),
      list(r.gateways.map(encodeListing)),
      list(r.removed_gateways.map((g) => join(encodeListing(g), u64(g.until)))),
      r.pin ? join(u8(1), unhex(r.pin), u64(r.pin_time_ms)) : u8(0),
    );
    const endorsed = endorsedBy(authority, digest, r.endorsements);
    rule(endorsed, "endorsements", "it is damaged, or the authority did not sign it; get a fresh copy");

    this.pin = r.pin ? parseSummary(unhex(r.pin)) : undefined;
    this.pinTimeMs = r.pin_time_ms;

    const readKeys = new Set<string>();
    for (const card of r.cards) {
      const before = this.#byName.get(card.name);
      rule(PLAIN_NAME.test(card.name), "name", "a card's name is not a plain one");
      const inOrder = card.since <= r.number && (card.until === 0 || (card.since < card.until && card.until <= r.number));
      rule(inOrder, "period", `a card of ${card.name} has an impossible period`);
      rule(!before || (before.until !== 0 && before.until <= card.since), "name", `${card.name} has two cards at once`);
      rule(!this.#byKey.has(card.sign) && claim(readKeys, card.read), "key", `a key of ${card.name} is on an earlier card`);
      this.#byName.set(card.name, card);
      this.#byKey.set(card.sign, card);
    }
    this.number = r.number;
    this.#removed = r.removed_gateways;
    [this.gateways, this.#earlier, this.#ref] = [r.gateways, r.earlier, { number: r.number, digest }];
  }

  /** The address of a member under a roster that this one covers. The default is this very one, which may no longer be in force. */
  address(name: string, number = this.number): Address {
    const last = this.#byName.get(name);
    const admitted = (card: Card) => card.name === name && card.since <= number;
    const card = !last || admitted(last) ? last : [...this.#byKey.values()].filter(admitted).pop();
    ensure(card && (card.until === 0 || number < card.until), "unknown_member", "nobody of that name is on the roster");
    return { sign: unhex(card.sign), read: unhex(card.read) };
  }

  /** The gateways that were removed after the roster of this number, by this one or one that it descends from. */
  removedAfter(number: number): Listing[] {
    return this.#removed.filter((g) => g.until > number).map(({ name, address, key }) => ({ name, address, key }));
  }

  /** How many cards it has, retired ones included. */
  get size(): number {
    return this.#byKey.size;
  }

  /** Reports whether this is the roster that a block names, or descends from it. */
  covers(inForce: RosterRef): boolean {
    const { number, digest } = this.#ref;
    const descends = inForce.number < number && this.#earlier[inForce.number - 1] === hex(inForce.digest);
    return descends || inForce.number === 0 || (number === inForce.number && equal(digest, inForce.digest));
  }

  /** Reports whether a signing key had been retired under a roster that this one covers. */
  retired(signingKey: Bytes, number: number): boolean {
    const until = this.#byKey.get(hex(signingKey))?.until ?? 0;
    return until > 0 && until <= number;
  }

  /** The member to whom this signing key belongs, even if the key has been retired. */
  nameOf(signingKey: Bytes): string | undefined {
    return this.#byKey.get(hex(signingKey))?.name;
  }

  /** Names the parties of a trade, if both held these very keys under the roster that was in force at its block. */
  parties(author: Bytes, to: Address, inForce: RosterRef): { author: string; to: string } {
    ensure(
      this.covers(inForce),
      "stale_roster",
      `the trade was saved under the ledger's roster ${inForce.number}; get that roster or a later one`,
    );
    const holder = (key: Bytes, party: string) => {
      const card = this.#byKey.get(hex(key));
      ensure(card && inForce.number > 0 && card.since <= inForce.number, "unknown_member", `unknown_${party}`);
      ensure(card.until === 0 || inForce.number < card.until, "unknown_member", `retired_${party}`);
      return card;
    };
    const [from, counterparty] = [holder(author, "author"), holder(to.sign, "counterparty")];
    ensure(counterparty.read === hex(to.read), "unknown_member", "wrong_read_key");
    return { author: from.name, to: counterparty.name };
  }
}
