// Saving an order once under its key. The ledger is the judge, and no file is. The rule is that of docs/spec/order-keys.md.

import { randomBytes } from "@noble/hashes/utils.js";
import { type Header, KEYED_VERSION } from "./committees.js";
import type { Deadline } from "./deadline.js";
import { type Draft, draftIn, parseDraft, type Trade } from "./draft.js";
import { ableToSettle } from "./energy.js";
import { FinalError, oldLedger } from "./errors.js";
import type { Genesis } from "./genesis.js";
import type { Headers } from "./headers.js";
import { type Address, Keys, Role, sameAddress, slotId } from "./keys.js";
import { acceptanceIn, type Offer } from "./offer.js";
import { OldReferences } from "./oldrefs.js";
import type { Options } from "./options.js";
import { ensureNotQuoted, KEY_LEAD_MS, type OrderKey, parseOrderKey } from "./orderkey.js";
import { headerOf, type Proofs } from "./proofs.js";
import type { Reader } from "./reading.js";
import type { Period, Roster } from "./roster.js";
import type { RosterView } from "./rosterview.js";
import type { Saver } from "./saving.js";
import { parseProof, type Receipt } from "./verifier.js";
import { type Bytes, copyOf, ensure, equal, hex, SealedError, unhex } from "./wire.js";

/** A trade as a member means it. */
export interface Order {
  /** Names this one order for ever. Take it from newKey, and store it with the order before the first attempt. */
  key: string;
  /** The counterparty's name, or an address that it has or had. */
  to: string | Address;
  /** A body that holds the parties' keys is given as a pure function of them, so that a repeat is known after a key is replaced. */
  body: Bytes | ((from: Address, to: Address) => Bytes);
}

/** The receipt of an order. It is repeated if an earlier call saved the trade. */
export type Placed = Receipt & { readonly repeated: boolean };

/** What an office is asked about. It stays the same when the maker signs the offer again. */
export type Offered = Pick<Offer, "kind" | "deal" | "deadline" | "taker">;

/** An order or a withdrawal, which has no counterparty. */
type Intent<Key = OrderKey> = { key: Key } & (Omit<Order, "key"> | { to?: undefined }) & {
    /** May refuse a new draft, by the counterparty's address. The refusal is thrown only once the key's slot has then been found empty. */
    check?: (to: Address) => Promise<void>;
    /** Has an empty slot throw UNSAVED, whether or not a draft could be made. */
    asking?: boolean;
    /** Knows a trade for this order though its body differs, as when a maker has signed one offer with two keys. */
    is?: (trade: Trade, receipt: Receipt) => boolean;
    /** May refuse a withdrawal whose key has a trade that fails to accept an offer. */
    missed?: (offer: Offered) => Promise<void>;
  };

/** Ends the search of Orders.outcome, in place of a draft. */
const UNSAVED = new SealedError("unknown_id", "the key has no trade");

/** The member's cards under one header. */
interface Footing {
  header: Header;
  roster: Roster;
  name: string;
  /** The oldest first. The last is in force, and is the member's own. */
  cards: Period[];
}

export class Orders {
  #old?: { file: Bytes; list: OldReferences };

  /** The first of the keys is the present one. */
  constructor(
    private readonly keys: Keys[],
    private readonly settings: Pick<Options, "firstCard" | "oldReferences"> & {
      foundingVersion: number;
      predecessor?: Genesis["predecessor"];
    },
    private readonly proofs: Proofs,
    private readonly rosters: RosterView,
    private readonly headers: Headers,
    private readonly saver: Saver,
    private readonly reader: Reader,
  ) {}

  /** Returns the ID that a card gives a key. */
  idOf(key: OrderKey, keys = this.keys[0]): string {
    return hex(slotId(keys.slot(this.proofs.verifier.ledger, key.birth, key.text)));
  }

  /** Shows a key to be of a new order, if the ledger has a predecessor. Nobody knew it before this ledger was founded. */
  get keyMark(): string {
    return this.settings.predecessor ? `${hex(this.proofs.verifier.ledger.subarray(0, 8))}/` : "";
  }

  /** Refuses a key that the ledger's predecessor may have saved. That ledger cannot be asked, so it counts as a card that is lost. */
  ensureNotOfPredecessor(key: OrderKey) {
    const old = this.settings.predecessor;
    if (!old || (key.ripensMs ?? 0) > old.ended_ms || key.text.includes(this.keyMark)) return;
    const ids = this.keys.map((keys) => hex(slotId(keys.slot(unhex(old.ledger), key.birth, key.text))));
    throw new SealedError(
      "lost_key",
      `the order may have been saved on the ledger before this one, as trade ${ids.join(" or ")}; ask the office whether it has ` +
        `salvaged that trade, and give a new order a key from newKey, or one that contains "${this.keyMark}"`,
    );
  }

  /** Returns the time for a new key. Just after a lost key was replaced that is up to ten minutes ahead, where no lost card can have saved it. */
  newKeyTime(): Date {
    const [now, roster, own] = [this.proofs.clock.now(), this.rosters.roster, this.keys[0].address.sign];
    const cards = roster?.cardsOf(roster.nameOf(own) ?? "") ?? [];
    const earlier = cards.slice(
      0,
      cards.findIndex(({ sign }) => equal(sign, own)),
    );
    const lost = earlier.findLast(({ sign }) => !this.#keysOf(sign));
    if (!lost) return new Date(now);
    const retiredMs = (this.headers.earliestKnownUnder(lost.until)?.timeMs ?? now) + 1000; // a key's time has whole seconds
    return new Date(Math.max(now, Math.min(retiredMs, now) + KEY_LEAD_MS));
  }

  async place(given: Intent<string>, rest: Deadline): Promise<Placed> {
    // The list is asked before the key is checked, since earlier releases took any text as a reference.
    const list = this.#oldReferences();
    const old = typeof given.key === "string" && list?.find(given.key);
    if (old) {
      const placed = await this.#judgeOld(given, old.id, rest);
      if (!old.freed) return placed;
      throw new FinalError(
        "replayed",
        "that is an equal order whose reference an earlier release freed; a new order needs a new key",
        placed,
      );
    }

    try {
      return await this.#placeInSlot({ ...given, key: parseOrderKey(given.key) }, list !== undefined, rest);
    } catch (err) {
      // The refusal of a key sends the caller to a new one, so it needs the list too.
      const ofKey = err instanceof SealedError && ["malformed", "too_early"].includes(err.code);
      if (ofKey && !list && this.settings.foundingVersion < KEYED_VERSION) {
        await this.#ensureNewName(await this.#footing(parseOrderKey("undated"), rest), rest);
      }
      throw err;
    }
  }

  async #placeInSlot(order: Intent, listed: boolean, rest: Deadline): Promise<Placed> {
    this.ensureNotOfPredecessor(order.key);
    const saved = await this.headers.firstOrReceipt(this.idOf(order.key), rest);
    for (const sent: Draft[] = []; ;) {
      const footing = await this.#footing(order.key, rest);
      if (!listed) await this.#ensureNewName(footing, rest);
      const answer = (await this.#askRetiredCards(order, footing, rest)) ?? (await this.#fill(order, footing, sent, saved, rest));
      if (answer) return answer;
    }
  }

  /** Answers as place does for a key that has a trade, and returns nothing for one that provably has none. It saves nothing. */
  outcome(order: Intent<string>, rest: Deadline): Promise<Placed | undefined> {
    const seeking = this.place({ ...order, asking: true }, rest);
    return seeking.catch((err) => (err === UNSAVED ? undefined : Promise.reject(err)));
  }

  /** Returns the list, unless there is none, or a seed has come back whose trades it lacks. */
  #oldReferences(): OldReferences | undefined {
    const file = this.settings.oldReferences?.();
    if (file && file !== this.#old?.file) this.#old = { file, list: new OldReferences(copyOf(file, "oldReferences", "bad_config")) };
    const list = this.#old?.list;
    if (!list) return undefined;
    this.#ensureOwnList(this.rosters.roster?.nameOf(this.keys[0].address.sign));
    return list.unsearched.some((key) => this.#keysOf(key)) ? undefined : list;
  }

  #ensureOwnList(name?: string) {
    const list = this.#old?.list;
    ensure(
      !list || (equal(list.ledger, this.proofs.verifier.ledger) && (name ?? list.member) === list.member),
      "bad_config",
      "the list of old references belongs to another member or ledger; remove it, and run `sealed member upgrade` again",
    );
  }

  #keysOf(signingKey: Bytes): Keys | undefined {
    return this.keys.find(({ address }) => equal(address.sign, signingKey));
  }

  /** Returns the footing of the newest header, if that lets the key be saved. It refuses only by a tip that it has proven. */
  async #footing(key: OrderKey, rest: Deadline): Promise<Footing> {
    let footing = await this.#footingAt(this.proofs.newest!, key, rest);
    if (footing instanceof SealedError) footing = await this.#footingAt(await this.headers.prove(rest), key, rest);
    // This machine's clock only spares the caller a wait that is bound to fail.
    if (footing instanceof SealedError && footing.code === "too_early" && key.ripensMs! <= this.proofs.clock.now()) {
      await this.headers.dated(key.ripensMs!, rest);
      footing = await this.#footingAt(this.proofs.newest!, key, rest);
    }
    if (footing instanceof SealedError) throw footing;
    return footing;
  }

  async #footingAt(header: Header, key: OrderKey, rest: Deadline): Promise<Footing | SealedError> {
    if (!this.proofs.takesKeyed) return oldLedger();
    const { number } = header.roster;
    if (number === 0) return new SealedError("unknown_member", "the ledger has ordered no roster yet, so it has no members");
    const [roster, own] = [await this.rosters.atTip(header.roster, rest), this.keys[0].address];
    const name = roster.nameOf(own.sign);
    const holder = name === undefined ? undefined : roster.holder(name, number);
    if (name === undefined || !holder || !sameAddress(holder, own)) {
      return new SealedError("unknown_member", "this member's key is not in force; repeat the order with the one that is");
    }
    this.#ensureOwnList(name);
    if (header.timeMs < (key.ripensMs ?? 0)) {
      const time = new Date(header.timeMs).toISOString();
      return new SealedError(
        "too_early",
        `the key is dated over ten minutes after the ledger's time, ${time}; date a key by when its order is made`,
      );
    }
    return { header, roster, name, cards: roster.cardsOf(name).filter(({ since }) => since <= number) };
  }

  /** Refuses a name from before version 4, since no slot shows the trades that it made then. */
  async #ensureNewName({ header, cards }: Footing, rest: Deadline) {
    if (this.settings.foundingVersion >= KEYED_VERSION) return;
    const admitted = await this.headers.firstUnder(Math.max(cards[0].since, 1), header, rest);
    ensure(
      (await this.headers.versionAt(admitted, rest)) >= KEYED_VERSION,
      "needs_upgrade",
      "this member is from before version 4 of the protocol, and lacks the list of its old references; run `sealed member upgrade`",
    );
  }

  /** A retired card can add no trade that counts, so one look at its slot settles that for good. */
  async #askRetiredCards(order: Intent, { header, cards }: Footing, rest: Deadline): Promise<Placed | undefined> {
    const { ripensMs } = order.key;
    for (const card of cards.slice(ripensMs === undefined ? this.#firstCard(cards) : 0, -1)) {
      if (ripensMs !== undefined && (await this.headers.firstUnder(card.until, header, rest, ripensMs)).timeMs < ripensMs) continue;
      const keys = this.#keysOf(card.sign);
      if (!keys) throw lostKey();
      const receipt = await this.saver.seek(this.idOf(order.key, keys), rest);
      const answer = receipt && (await this.#judgeSlot(order, keys, receipt, rest));
      if (answer) return answer;
    }
    return undefined;
  }

  /** Returns the place of the first card that a key with no time may be from. */
  #firstCard(cards: Period[]): number {
    const { firstCard } = this.settings;
    const place = firstCard ? cards.findIndex(({ sign }) => equal(sign, firstCard)) : 0;
    ensure(place >= 0, "bad_config", "first_card: is not the signing key of one of this member's cards");
    return place;
  }

  /** Saves the order in the present card's slot, unless that is known to have a trade. With no answer, the roster has changed.
   * Sent holds the drafts of this call. */
  async #fill(order: Intent, footing: Footing, sent: Draft[], saved: Receipt | undefined, rest: Deadline): Promise<Placed | undefined> {
    const [keys, { number }] = [this.keys[0], footing.header.roster];
    if (saved) return this.#judgeSlot(order, keys, saved, rest);
    let draft: Draft;
    try {
      if (order.asking) throw UNSAVED;
      draft = this.#draft(order, footing);
      await order.check?.(draft.to);
    } catch (refusal) {
      // An earlier call may not have been refused, and a later roster may not refuse this one.
      const receipt = await this.saver.seek(this.idOf(order.key), rest);
      if (receipt) return this.#judgeSlot(order, keys, receipt, rest, sent);
      if ((await this.headers.prove(rest)).roster.number === number) throw refusal;
      return undefined;
    }
    sent.push(draft);
    const made = { epoch: this.proofs.verifier.committees.pinnedEpoch, timeMs: Date.now() };
    const receipt = await this.saver.send(draft, number, rest, made);
    if (receipt === "old_ledger") throw oldLedger();
    return receipt === "superseded" ? undefined : this.#judgeSlot(order, keys, receipt, rest, sent);
  }

  #draft(order: Intent, { header, roster }: Footing): Draft {
    const [keys, { ledger }] = [this.keys[0], this.proofs.verifier];
    const sign = (to: Address, body: Bytes) =>
      parseDraft(ledger, draftIn(keys.slot(ledger, order.key.birth, order.key.text), keys, ledger, to, body)) as Draft;
    ensureNotQuoted(order.key.text);
    const old = order.key.ripensMs === undefined ? this.#oldReferences() : undefined;
    if (order.to === undefined) old?.ensureNew(order.key.text);
    if (order.to === undefined) return sign(new Keys(randomBytes(32)).address, Uint8Array.of(0));
    const to = roster.address(nameOf(order.to, roster) ?? "", header.roster.number);
    ensure(
      typeof order.to === "string" || sameAddress(to, order.to),
      "unknown_member",
      "the counterparty's keys are not the ones in force",
    );
    const body = bodyOf(order, keys.address, to);
    ensure(
      equal(body, bodyOf(order, keys.address, to)),
      "malformed",
      "the order's body differs from call to call, so no repeat would be known",
    );
    old?.ensureNew(order.key.text, { to: nameOf(order.to, roster)!, body });
    return sign(to, ableToSettle(body, keys.address.sign, to.sign));
  }

  /** Gives no answer for a trade that was saved after its card's retirement, since the next card may have passed that slot already. */
  async #judgeSlot(order: Intent, keys: Keys, receipt: Receipt, rest: Deadline, sent: Draft[] = []): Promise<Placed | undefined> {
    const { header, commitment } = parseProof(receipt.proof);
    const roster = await this.rosters.covering(header.roster, rest);
    if (roster.retired(keys.address.sign, header.roster.number)) return undefined;
    const own = sent.find(({ R }) => equal(R, commitment.R));
    if (own) return this.#answer(order, keys, own, { ...receipt, repeated: false }, rest);
    if (keys.access(commitment).role !== Role.Author) throw ended(receipt);
    return this.#answer(order, keys, await this.#read(receipt, rest), { ...receipt, repeated: true }, rest);
  }

  async #judgeOld(order: Intent<string>, id: string, rest: Deadline): Promise<Placed> {
    const receipt = await this.saver.seek(id, rest);
    ensure(receipt, "damaged", `the list of old references names trade ${id}, which is not saved; restore that list from a backup`);
    const { commitment } = parseProof(receipt.proof);
    const keys = this.keys.find((each) => each.access(commitment).role === Role.Author);
    if (!keys) throw lostKey();
    return this.#answer(order, keys, await this.#read(receipt, rest), { ...receipt, repeated: true }, rest);
  }

  #read(receipt: Receipt, rest: Deadline): Promise<Trade> {
    return this.reader.read(receipt.id, rest()).catch((err: SealedError) => {
      if (err.code === "malformed_trade") throw ended(receipt);
      if (err.code === "written_off")
        throw new FinalError(err.code, "it cannot be read; it may be this order, so ask the counterparty", receipt);
      throw err;
    });
  }

  /** Returns the answer that a key's trade gives to an order. */
  async #answer(order: Intent<unknown>, { address }: Keys, trade: Trade, receipt: Placed, rest: Deadline): Promise<Placed> {
    const inForce = headerOf(receipt).roster;
    const verdict = inForce.number > 0 && (await this.rosters.covering(inForce, rest)).verdict({ ...trade, roster: inForce });
    if (typeof verdict !== "object" || !equal(trade.author, address.sign)) throw ended(receipt);
    if (!receipt.repeated && order.to !== undefined) return receipt;
    const acceptance = order.to === undefined && acceptanceIn(trade, this.proofs.verifier.ledger);
    if (acceptance && (!acceptance.signed || receipt.time >= acceptance.deadline)) {
      await order.missed?.({ ...acceptance, taker: verdict.author });
      throw ended(receipt); // so the withdrawal has its way
    }
    const sameParty = order.to !== undefined && (await this.#nameOf(order.to, rest)) === verdict.to;
    if (sameParty && (order.is?.(trade, receipt) || equal(bodyOf(order, address, trade.to), trade.body))) return receipt;
    throw new FinalError("replayed", "that binds, with another counterparty or body; a new order needs a new key", receipt);
  }

  /** An order to a member's new address repeats one to its old address, so an address is called unknown only by a proven tip. */
  async #nameOf(to: string | Address, rest: Deadline): Promise<string | undefined> {
    const known = this.rosters.roster && nameOf(to, this.rosters.roster);
    return known ?? nameOf(to, await this.rosters.atTip((await this.headers.prove(rest)).roster, rest));
  }
}

/** Returns the member that has or had an address. */
const nameOf = (to: string | Address, roster: Roster) => (typeof to === "string" ? to : roster.ownerOf(to));

const bodyOf = ({ body }: Pick<Order, "body">, from: Address, to: Address) =>
  typeof body === "function" ? copyOf(body(from, to), "a trade's body") : body;

const ended = (receipt: Receipt) => new FinalError("ended", "it binds nobody; the order may be made under a new key", receipt);

const lostKey = () =>
  new SealedError(
    "lost_key",
    "the order may have been saved with an earlier key of this member, whose seed is lacking; restore that seed, or ask the counterparty",
  );
