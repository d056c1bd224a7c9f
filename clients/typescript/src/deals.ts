// Making and accepting offers, each once. The rules are those of "Making each act once" in docs/spec/deals.md.

import type { Deadline } from "./deadline.js";
import type { Trade } from "./draft.js";
import { FinalError, PendingError } from "./errors.js";
import { askOffice, fateOf } from "./fate.js";
import type { Headers } from "./headers.js";
import type { Address, Keys } from "./keys.js";
import { acceptanceIn, acceptanceOf, type Offer, offerDigest, signOffer } from "./offer.js";
import { type Office, ranked } from "./offices.js";
import { ensureNotQuoted, formatTime, keyTime, parseOrderKey } from "./orderkey.js";
import type { Offered, Orders, Placed } from "./orders.js";
import type { Proofs } from "./proofs.js";
import type { Reader } from "./reading.js";
import type { RosterView } from "./rosterview.js";
import { checkedTerms, type Terms } from "./terms.js";
import type { Receipt } from "./verifier.js";
import { judge, OFFICE } from "./verdict.js";
import { checking, ensure, equal, H, hex, SealedError, text, utf8 } from "./wire.js";

/** How long an offer stays open if its maker names no expiry. */
const DEFAULT_VALIDITY_MS = 15 * 60_000;

/** The terms that a maker chooses. */
export interface Proposal extends Omit<Terms, "expires" | "nonce"> {
  /** Names this one offer for ever. Take it from newKey, and store it with the terms: the same key and terms are the same deal. */
  key: string;
  /** The default is 15 minutes after the key's time, so a key with no time needs one. */
  expires?: Date;
}

const wholeSeconds = (ms: number) => new Date(1000 * Math.floor(ms / 1000));
const expiryOf = (given: Date) => checking("malformed", () => wholeSeconds(given.getTime()));

/** What an office knows of an offer: the trade that accepted it, or else whether its deal has ended. */
interface Known {
  first?: Placed;
  ended?: boolean;
}

const isRefusal = (err: unknown) => err instanceof SealedError && ["expired_offer", "bad_offer"].includes(err.code);

export class Deals {
  /** The deals whose cancellation this member has signed, accepted or heard of, until their offers expire. Only these ask an office first. */
  readonly #cancelled = new Set<string>();

  constructor(
    private readonly keys: Keys,
    private readonly proofs: Proofs,
    private readonly rosters: RosterView,
    private readonly headers: Headers,
    private readonly orders: Orders,
    private readonly reader: Reader,
    private readonly offices: () => Office[] = () => [],
  ) {}

  async propose({ key, expires, ...chosen }: Proposal, rest: Deadline): Promise<Offer> {
    const parsed = parseOrderKey(key);
    ensureNotQuoted(key);
    this.orders.ensureNotOfPredecessor(parsed); // on this ledger the same terms would be a second deal
    // Signing makes no call, so only the maker's own clock has judged the key's time, which cannot show the offer to be new.
    const { keyMark } = this.orders;
    const advice = `give each new offer a key from the member's newKey, or one that contains "${keyMark}"`;
    ensure(key.includes(keyMark), "lost_key", `the ledger before this one may have had this offer, if a fast clock dated it; ${advice}`);
    // The offer of a key that is dated ahead would stay open for too long.
    const ripe = (parsed.ripensMs ?? 0) <= this.proofs.clock.now();
    ensure(ripe, "too_early", "the key is dated over ten minutes after this machine's time; date a key by when its offer is made");
    const deadline = expires === undefined ? this.#defaultExpiry(key) : expiryOf(expires);
    ensure(deadline.getTime() < 1000 * 2 ** 32, "malformed", "a deal's ID holds no expiry after February 2106; give an earlier one");
    const terms = checkedTerms({ ...chosen, expires: deadline, nonce: "00".repeat(12) });
    const maker = await this.headers.nameOf(this.keys.address, rest);
    terms.nonce = hex(H("offer-nonce", this.proofs.verifier.ledger, text(maker), utf8(key)).subarray(0, 12));
    return this.#offer({ kind: "deal", terms, deadline, maker }, rest);
  }

  #defaultExpiry(key: string): Date {
    const made = keyTime(key);
    ensure(made, "malformed", "the key has no time, so a repeat would be another deal; give an expiry, or a key from newKey");
    return new Date(made.getTime() + DEFAULT_VALIDITY_MS);
  }

  async proposeCancel(given: Terms, expires: Date | undefined, rest: Deadline): Promise<Offer> {
    const terms = checkedTerms(given);
    const deadline = expires === undefined ? wholeSeconds(this.proofs.clock.now() + DEFAULT_VALIDITY_MS) : expiryOf(expires);
    const offer = await this.#offer({ kind: "cancel", terms, deadline, maker: await this.headers.nameOf(this.keys.address, rest) }, rest);
    this.noteCancellation(offer.deal);
    return offer;
  }

  noteCancellation(deal: string) {
    const isOpen = (id: string) => this.proofs.clock.now() < 1000 * parseInt(id.slice(0, 8), 16); // a deal's ID begins with its expiry
    for (const oldest of this.#cancelled) {
      if (isOpen(oldest)) break;
      this.#cancelled.delete(oldest);
    }
    if (isOpen(deal)) this.#cancelled.add(deal);
  }

  async #offer(unsigned: Pick<Offer, "kind" | "terms" | "deadline" | "maker">, rest: Deadline): Promise<Offer> {
    const offer = signOffer({ ...unsigned, ledger: hex(this.proofs.verifier.ledger) }, this.keys);
    await this.#ensureOpen(offer, "an earlier copy of it may have been accepted, which the inbox shows", rest);
    const { roster } = this.rosters;
    if (!roster?.holder(offer.taker, roster.number)) await this.headers.resolve(offer.taker, rest);
    return offer;
  }

  /** This machine's clock may be fast, so only a sealed block shows that an offer has expired. */
  async #ensureOpen({ deadline }: Offer, advice: string, rest: Deadline) {
    const passed = this.proofs.clock.now() >= deadline.getTime() && (await this.headers.reached(deadline.getTime(), rest));
    ensure(!passed, "expired_offer", `the offer expired at ${formatTime(deadline.getTime())}; ${advice}`);
  }

  async accept(offer: Offer, given: string | undefined, rest: Deadline): Promise<Placed> {
    ensure(offer.ledger === hex(this.proofs.verifier.ledger), "foreign_offer", "the offer is for another ledger");
    const name = await this.headers.nameOf(this.keys.address, rest);
    ensure(name === offer.taker, "foreign_offer", `the offer is from ${offer.maker} to ${offer.taker}, so ${name} cannot accept it`);
    const ownKey = this.#ownKey(offer, offer.key);
    const key = given ?? ownKey;
    // A caller with no key, here or in Go, has accepted under the offer's own. A dated key is spared that look-up until it would be refused.
    const earlier = key !== ownKey && parseOrderKey(key).ripensMs === undefined && (await this.#acceptedWithNoKey(offer, rest));
    if (earlier) return this.#adopt(offer, key, earlier, rest);
    try {
      return await this.#place(offer, key, rest, (to) => this.#check(offer, to, rest));
    } catch (err) {
      if (!isRefusal(err)) throw err;
      const first = (await this.#acceptedWithNoKey(offer, rest).catch(() => undefined)) ?? (await this.#askOffices(offer, rest)).first;
      if (!first) throw err;
      return key === ownKey ? first : this.#adopt(offer, key, first, rest);
    }
  }

  /**
   * Answers with the receipt of another key's acceptance. It first saves the offer under the caller's key too, late or not.
   * That adds nothing to the deal, but a key that was told of success and stayed empty could accept a second offer.
   */
  async #adopt(offer: Offer, key: string, earlier: Placed, rest: Deadline): Promise<Placed> {
    try {
      const own = await this.#place(offer, key, rest);
      return own.position < earlier.position ? own : earlier;
    } catch (err) {
      if (isRefusal(err)) return earlier;
      if (err instanceof PendingError || (err as SealedError).code !== "unknown_member") throw err;
      throw new FinalError("replayed", "that accepted the offer before, under another key, and counts once", earlier); // the maker has left
    }
  }

  /** Refuses to withdraw a key whose trade fails to accept an offer, if another key has accepted it. This key's caller gets that receipt, and relies on the deal. */
  async ensureUnaccepted(offer: Offered, rest: Deadline) {
    const { first } = await this.#askOffices(offer, rest);
    if (first) throw new FinalError("replayed", "that accepted the offer, so it cannot be withdrawn", first);
  }

  /** An offer can be accepted under any number of keys, and only an office knows of them all. It throws unavailable if none can say. */
  async #askOffices(offer: Offered, rest: Deadline): Promise<Known> {
    let failure: unknown = "the member knows of no office; give it the option offices";
    try {
      const offices = ranked(this.offices(), offer.taker);
      for (const [place, office] of offices.entries()) {
        const answer = await this.#ask(office, offer, rest, offices.length - place).catch((err) => void (failure = err));
        if (answer) return answer;
      }
    } catch (err) {
      failure = err;
    }
    const why = failure instanceof Error ? failure.message : failure;
    throw new SealedError(
      "unavailable",
      `this request cannot accept the offer any more, but it is not known whether another has (${why}); ` +
        "repeat it, and do not trade that energy again meanwhile",
    );
  }

  async #ask(office: Office, offer: Offered, rest: Deadline, untried: number): Promise<Known> {
    const tip = await this.headers.prove(rest);
    const owner = (await this.rosters.atTip(tip.roster, rest)).address(office.member ?? OFFICE, tip.roster.number);
    const question = { ledger: hex(this.proofs.verifier.ledger), through: tip.first + tip.trades - 1, deal: offer.deal };
    const word = await askOffice(office, { own: this.keys, office: owner.sign }, question, rest, untried);
    const named = offer.kind === "deal" ? word.acceptance : word.ending;
    if (named) {
      const saved = await this.reader.read(named, rest());
      const verdict = judge(saved, await this.rosters.covering(saved.roster, rest));
      if (verdict.kind === offer.kind && this.#accepts(offer, saved)) return { first: { ...saved.receipt, repeated: true } };
      // A deal may also end by another cancellation, or by a void.
      ensure(offer.kind === "cancel", "bad_inbox", "the office names a trade that does not accept this offer");
    }
    const deadlineMs = offer.deadline.getTime(); // the offer is past accepting, so only what has happened counts
    const fate = fateOf({ deadlineMs, readUntilMs: deadlineMs, ofThisLedger: true, ...word });
    ensure(fate !== "unknown", "written_off", "the office lacks trades, and one of them may have accepted it; ask the other party");
    return { ended: word.ended };
  }

  /** Reports whether a trade accepts an offer, whichever key of its maker has signed that. */
  #accepts(offer: Offered, trade: Trade): boolean {
    const acceptance = acceptanceIn(trade, this.proofs.verifier.ledger);
    return !!acceptance?.signed && equal(acceptance.digest, offerDigest(offer));
  }

  /** Returns the key under which a caller that has none accepts an offer, as the maker signed it with one signing key. */
  #ownKey(offer: Offer, signingKey: string): string {
    return `${this.orders.keyMark}sealed/accept/${hex(offerDigest(offer))}/${signingKey}`;
  }

  async #check(offer: Offer, to: Address, rest: Deadline) {
    await this.#ensureOpen(offer, "a new offer is needed", rest);
    ensure(
      hex(to.sign) === offer.key,
      "bad_offer",
      `the offer is not signed with the key that ${offer.maker} holds now; ask for a new one`,
    );
    if (offer.kind === "cancel") return this.noteCancellation(offer.deal);
    const { first, ended }: Known = this.#cancelled.has(offer.deal) ? await this.#askOffices(offer, rest) : {};
    ensure(!first && !ended, "bad_offer", "the offer's deal has been cancelled or voided, so accepting it would count for nothing");
  }

  async #place(offer: Offer, key: string, rest: Deadline, check?: (to: Address) => Promise<void>): Promise<Placed> {
    const is = (trade: Trade, receipt: Receipt) => {
      const acceptance = acceptanceIn(trade, this.proofs.verifier.ledger);
      if (!acceptance || !equal(acceptance.digest, offerDigest(offer))) return false;
      if (acceptance.signed) return true;
      throw new FinalError("bad_offer", "that counts for nothing, since its maker's key had been replaced; ask for a new offer", receipt);
    };
    const receipt = await this.orders.place({ key, to: offer.maker, body: acceptanceOf(offer), check, is }, rest);
    if (receipt.time < offer.deadline) return receipt;
    throw new FinalError(
      "expired_offer",
      "that was saved after the offer expired, so it counts for nothing; a new offer is needed",
      receipt,
    );
  }

  /**
   * Returns the receipt of a timely acceptance under the offer's own key, or nothing if there is provably none.
   * The maker may have signed the same offer with each key that it has had, and each signature has an order key of its own.
   */
  async #acceptedWithNoKey(offer: Offer, rest: Deadline): Promise<Placed | undefined> {
    const signingKeys = new Set([offer.key, ...(this.rosters.roster?.cardsOf(offer.maker) ?? []).map(({ sign }) => hex(sign))]);
    for (const signingKey of signingKeys) {
      const order = { key: this.#ownKey(offer, signingKey), to: offer.maker, body: acceptanceOf(offer) };
      const receipt = await this.orders.outcome(order, rest).catch((err: SealedError) => {
        if (err instanceof FinalError && err.code === "replayed") return err.receipt; // another signature makes another body
        if (err.code === "ended") return undefined;
        throw err;
      });
      if (receipt && receipt.time < offer.deadline) return { ...receipt, repeated: true };
    }
    return undefined;
  }
}
