// Making and accepting offers, each once. The rules are those of "Making each act once" in docs/spec/deals.md.

import type { Deadline } from "./deadline.js";
import { FinalError } from "./errors.js";
import type { Headers } from "./headers.js";
import type { Address, Keys } from "./keys.js";
import { acceptanceOf, type Offer, offerDigest, signOffer } from "./offer.js";
import { formatTime, keyTime, parseOrderKey } from "./orderkey.js";
import type { Orders, Placed } from "./orders.js";
import type { Proofs } from "./proofs.js";
import type { RosterView } from "./rosterview.js";
import { checkedTerms, type Terms } from "./terms.js";
import { checking, ensure, H, hex, SealedError, text, utf8 } from "./wire.js";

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

export class Deals {
  constructor(
    private readonly keys: Keys,
    private readonly proofs: Proofs,
    private readonly rosters: RosterView,
    private readonly headers: Headers,
    private readonly orders: Orders,
  ) {}

  async propose({ key, expires, ...chosen }: Proposal, rest: Deadline): Promise<Offer> {
    const parsed = parseOrderKey(key);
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
    return this.#offer({ kind: "cancel", terms, deadline, maker: await this.headers.nameOf(this.keys.address, rest) }, rest);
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
    if (earlier) return earlier;
    try {
      return await this.#place(offer, key, rest);
    } catch (err) {
      const refused = err instanceof SealedError && ["expired_offer", "bad_offer"].includes(err.code);
      const timely = refused && (await this.#acceptedWithNoKey(offer, rest));
      if (timely) return timely;
      throw err;
    }
  }

  /** Returns the key under which a caller that has none accepts an offer, as the maker signed it with one signing key. */
  #ownKey(offer: Offer, signingKey: string): string {
    return `${this.orders.keyMark}sealed/accept/${hex(offerDigest(offer))}/${signingKey}`;
  }

  async #place(offer: Offer, key: string, rest: Deadline): Promise<Placed> {
    const check = async (to: Address) => {
      await this.#ensureOpen(offer, "a new offer is needed", rest);
      ensure(
        hex(to.sign) === offer.key,
        "bad_offer",
        `the offer is not signed with the key that ${offer.maker} holds now; ask for a new one`,
      );
    };
    const receipt = await this.orders.place({ key, to: offer.maker, body: acceptanceOf(offer), check }, rest);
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
