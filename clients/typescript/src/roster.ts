// The roster: the members and their keys, as the authority endorsed them (docs/spec/members.md).

import type { Trade } from "./draft.js";
import type { Address } from "./keys.js";
import { parseSummary, type Summary } from "./summary.js";
import { type Genesis, type Listing, MAX_GATEWAYS, MAX_TEXT_BYTES, parseDocument } from "./genesis.js";
import {
  encodeGatewaysAndPin,
  encodeLog,
  FLAT_VERSION,
  type Head,
  headDigest,
  LogSum,
  MAX_CARDS,
  MAX_EARLIER,
  replay,
  ROSTER_VERSION,
} from "./log.js";
import { type Card, type RosterFile, type RosterRef, rosterShape } from "./rosterfile.js";
import { type Retirement, signedByAuthority, type Succession } from "./succession.js";
import { type Bytes, ensure, equal, H, hex, join, list, text, u64, unhex, utf8 } from "./wire.js";

// How many of a roster's last cards may be searched one by one.
const MAX_UNINDEXED = 64;
export const PLAIN_NAME = /^[a-z0-9][a-z0-9._-]{0,63}$/;

function rule(holds: unknown, name: string, reason: string): asserts holds {
  ensure(holds, "bad_config", `roster: ${name}: ${reason}`);
}

function checkSize(r: RosterFile) {
  const short = [...r.gateways, ...r.removed_gateways].every(
    (g) => Math.max(utf8(g.name).length, utf8(g.address).length) <= MAX_TEXT_BYTES,
  );
  const few =
    r.cards.length <= MAX_CARDS &&
    r.earlier.length <= MAX_EARLIER &&
    Math.max(r.gateways.length, r.removed_gateways.length) <= MAX_GATEWAYS;
  rule(short && few, "size", "a list or a text is too long");
}

function flatDigest(r: RosterFile): Bytes {
  const cards = r.cards.map((c) => join(text(c.name), unhex(c.sign), unhex(c.read), u64(c.since), u64(c.until)));
  return H("roster", unhex(r.ledger), u64(r.number), list(r.earlier.map(unhex)), list(cards), encodeGatewaysAndPin(r));
}

/** What it takes to judge a roster's signers. */
type Signed = Pick<Head, "file" | "ref">;

/** Reports whether the roster's signers are known to have been retired before the ledger could order it. */
function disowned({ file, ref }: Signed, retirement: Retirement): boolean {
  const { last } = retirement(file.succession);
  return !!last && (ref.number > last.rosters || (ref.number === last.rosters && ref.number > 0 && hex(ref.digest) !== last.roster));
}

/**
 * Retired keys can still sign any cards under an old number. So a roster of theirs that covers a named one is believed
 * only if something else vouches for it: the block, or the transfer that retired them.
 */
export function vouchedFor(roster: Signed, retirement: Retirement, named: RosterRef): boolean {
  const { last, ordered } = retirement(roster.file.succession);
  if (!last) return roster.file.succession.length === ordered; // a further transfer may be signed, and never ordered
  return !disowned(roster, retirement) && ([last.rosters, named.number].includes(roster.ref.number) || named.number === 0);
}

/** The places of a roster's first cards. It never changes, so later rosters share it until they have many more. */
interface Index {
  /** Each name's last card. */
  name: Map<string, number>;
  sign: Map<string, number>;
  read: Map<string, number>;
}

/** A card's keys, with the numbers of the rosters that admitted and retired it. The second is 0 while it has not been. */
export type Period = Address & { since: number; until: number };

/** What it takes to judge a saved trade: its parties' keys, and the roster that was in force at its block. */
type Judged = Omit<Trade, "body"> & { roster: RosterRef };

/** The members, as the authority endorsed them. */
export class Roster {
  /** If there are any, they replace those of genesis. */
  readonly gateways: Listing[];
  /** The member sends trades to no committee that is older than this one, or of another history. */
  readonly pin?: Summary;
  /** When that committee took its seats, in Unix milliseconds. */
  readonly pinTimeMs: number;
  readonly number: number;
  /** @internal */
  readonly sum: LogSum;
  readonly #file: RosterFile;
  readonly #ref: RosterRef;
  readonly #index: Index = { name: new Map(), sign: new Map(), read: new Map() };
  readonly #periods = new Map<string, Period[]>();

  /** Verifies the text of a roster's file. */
  static parse(genesis: Genesis, json: string): Roster {
    const r = parseDocument("roster", json, rosterShape);
    rule(r.pin || !r.pin_time_ms, "form", "it has a pin's time and no pin; get a fresh copy");
    rule(
      [FLAT_VERSION, ROSTER_VERSION].includes(r.version),
      "version",
      `is ${r.version}, but this build reads 4 and 5; use a matching build`,
    );
    rule(r.ledger === hex(genesis.id), "ledger", "is not that of this genesis");
    checkSize(r);
    const sum = new LogSum().with(encodeLog(r));
    const digest = r.version === FLAT_VERSION ? flatDigest(r) : headDigest(r, sum);
    const endorsed = signedByAuthority(genesis, digest, r);
    rule(endorsed, "endorsements", "it is damaged, or the authority did not sign it; get a fresh copy");
    return new Roster(r, digest, sum);
  }

  /** Returns the roster of a head, if the events are what its log has beyond that of base. It throws if that roster is not valid. */
  static extended(base: Roster | undefined, head: Head, events: Bytes): Roster | undefined {
    if (head.size === 0) base = undefined; // no piece will come to show that the base is of another history
    const sum = (base?.sum ?? new LogSum()).with(events);
    if (sum.size !== head.size || !equal(sum.root, head.root)) return;
    const r = { ...head.file, earlier: base ? [...base.#file.earlier] : [], cards: base ? [...base.#file.cards] : [] };
    replay(r, events);
    checkSize(r);
    rule(head.proven || equal(flatDigest(r), head.ref.digest), "endorsements", "it is not the one that the authority signed");
    return new Roster(r, head.ref.digest, sum, base);
  }

  /** Checks the cards, apart from those of the roster that this one extends. */
  private constructor(r: RosterFile, digest: Bytes, sum: LogSum, base?: Roster) {
    [this.#file, this.#ref, this.sum] = [r, { number: r.number, digest }, sum];
    [this.number, this.gateways, this.pinTimeMs] = [r.number, r.gateways, r.pin_time_ms];
    this.pin = r.pin ? parseSummary(unhex(r.pin)) : undefined;
    const shares = base && r.cards.length <= base.#index.sign.size + MAX_UNINDEXED;
    if (shares) this.#index = base.#index;
    for (let i = shares ? base.#file.cards.length : 0; i < r.cards.length; i++) {
      const card = r.cards[i];
      const before = this.#find("name", card.name, i);
      rule(PLAIN_NAME.test(card.name), "name", "a card's name is not a plain one");
      const inOrder = card.since <= r.number && (card.until === 0 || (card.since < card.until && card.until <= r.number));
      rule(inOrder, "period", `a card of ${card.name} has an impossible period`);
      rule(!before || (before.until !== 0 && before.until <= card.since), "name", `${card.name} has two cards at once`);
      rule(!this.#find("sign", card.sign, i) && !this.#find("read", card.read, i), "key", `a key of ${card.name} is on an earlier card`);
      if (!shares) for (const field of ["name", "sign", "read"] as const) this.#index[field].set(card[field], i);
    }
  }

  /** The last card with a value, among the first so many. */
  #find(field: keyof Index, value: string, among = this.#file.cards.length): Card | undefined {
    const { cards } = this.#file;
    for (let i = among - 1; i >= this.#index.sign.size; i--) if (cards[i][field] === value) return cards[i];
    return cards[this.#index[field].get(value) ?? -1];
  }

  /** The ID of its ledger. */
  get ledger(): Bytes {
    return unhex(this.#file.ledger);
  }

  /** The text of its file. */
  text(): string {
    const omitted = (key: string, value: unknown) =>
      ["since", "until", "pin", "pin_time_ms"].includes(key)
        ? !value
        : ["earlier", "removed_gateways", "succession"].includes(key) && !(value as []).length;
    return JSON.stringify(this.#file, (key, value) => (omitted(key, value) ? undefined : key === "signature" ? hex(value) : value));
  }

  /** @internal */
  log(): Bytes {
    return encodeLog(this.#file);
  }

  /** The address of a member under a roster that this one covers. The default is this very one, which may no longer be in force. */
  address(name: string, number = this.number): Address {
    const address = this.holder(name, number);
    ensure(address, "unknown_member", "nobody of that name is on the roster");
    return address;
  }

  /** @internal Like address, but it returns nothing for a name that has no card in force. */
  holder(name: string, number: number): Address | undefined {
    const last = this.#find("name", name);
    const admitted = (card: Card) => card.name === name && card.since <= number;
    const card = !last || admitted(last) ? last : this.#file.cards.filter(admitted).pop();
    return card && (card.until === 0 || Math.max(number, 1) < card.until) ? { sign: unhex(card.sign), read: unhex(card.read) } : undefined;
  }

  /** @internal Returns the cards that a name has held, the oldest first. One that the first roster retires is from an earlier ledger. */
  cardsOf(name: string): Period[] {
    const periods =
      this.#periods.get(name) ??
      this.#file.cards
        .filter((card) => card.name === name && card.until !== 1)
        .map((card) => ({ ...card, sign: unhex(card.sign), read: unhex(card.read) }));
    this.#periods.set(name, periods);
    return periods;
  }

  /** The gateways that were removed after the roster of this number, by this one or one that it descends from. */
  removedAfter(number: number): Listing[] {
    return this.#file.removed_gateways.filter((g) => g.until > number).map(({ name, address, key }) => ({ name, address, key }));
  }

  /** How many cards it has, retired ones included. */
  get size(): number {
    return this.#file.cards.length;
  }

  /** Reports whether this is the roster that a block names, or descends from it. */
  covers(inForce: RosterRef): boolean {
    const { number, digest } = this.#ref;
    const descends = inForce.number < number && this.#file.earlier[inForce.number - 1] === hex(inForce.digest);
    return descends || inForce.number === 0 || (number === inForce.number && equal(digest, inForce.digest));
  }

  /** @internal Reports whether it covers a named roster, and no retirement of its signers puts that in doubt. */
  speaks(retirement: Retirement, named: RosterRef): boolean {
    return this.covers(named) && vouchedFor({ file: this.#file, ref: this.#ref }, retirement, named);
  }

  /** @internal */
  disowned(retirement: Retirement): boolean {
    return disowned({ file: this.#file, ref: this.#ref }, retirement);
  }

  /** @internal It leads to the keys that signed the roster. */
  get succession(): Succession {
    return this.#file.succession;
  }

  /** Reports whether a signing key had been retired under a roster that this one covers. */
  retired(signingKey: Bytes, number: number): boolean {
    const until = this.#find("sign", hex(signingKey))?.until ?? 0;
    return until > 0 && until <= number;
  }

  /** The member to whom this signing key belongs, even if the key has been retired. */
  nameOf(signingKey: Bytes): string | undefined {
    return this.#find("sign", hex(signingKey))?.name;
  }

  /** @internal Like nameOf, but both keys must be those of one card. */
  ownerOf({ sign, read }: Address): string | undefined {
    const card = this.#find("sign", hex(sign));
    return card?.read === hex(read) ? card.name : undefined;
  }

  /** Names the parties of a trade from read, if both held these very keys under the roster that was in force at its block. */
  parties(trade: Judged): { author: string; to: string } {
    const verdict = this.verdict(trade);
    ensure(typeof verdict !== "string", "unknown_member", String(verdict));
    return verdict;
  }

  /** @internal Like parties, but it returns the reason for which a trade binds nobody. */
  verdict({ author, authorRead, to, roster: inForce }: Judged): { author: string; to: string } | string {
    ensure(
      this.covers(inForce),
      "stale_roster",
      `the trade was saved under the ledger's roster ${inForce.number}; get that roster or a later one`,
    );
    const holder = (key: Bytes, party: string) => {
      const card = this.#find("sign", hex(key));
      if (!card || inForce.number === 0 || inForce.number < card.since) return `unknown_${party}`;
      return card.until === 0 || inForce.number < card.until ? card : `retired_${party}`;
    };
    const [from, counterparty] = [holder(author, "author"), holder(to.sign, "counterparty")];
    if (typeof from === "string") return from;
    if (typeof counterparty === "string") return counterparty;
    const readable = counterparty.read === hex(to.read) && (!authorRead || from.read === hex(authorRead));
    return readable ? { author: from.name, to: counterparty.name } : "wrong_read_key";
  }
}
