// Saving a draft. A save goes by the newest header that the member has verified, and its split names that header's roster.
// The ledger counts the trade only under that very roster, so the header need not be fresh (docs/spec/order-keys.md).

import { auditKeyAt } from "./audit.js";
import type { Calls } from "./calls.js";
import { tradeId } from "./commitment.js";
import type { Deadline } from "./deadline.js";
import { type Draft, type FirstDraft, parseDraft } from "./draft.js";
import { FinalError, oldLedger, PendingError, UnboundError } from "./errors.js";
import type { Gateway, Service } from "./gateway.js";
import type { Headers } from "./headers.js";
import { type Address, sameAddress } from "./keys.js";
import { moment } from "./lease.js";
import { headerOf, type Proofs } from "./proofs.js";
import type { RosterView } from "./rosterview.js";
import { checkedSplit } from "./share.js";
import { AGAIN } from "./standing.js";
import { parseProof, type Receipt } from "./verifier.js";
import { type Bytes, ensure, equal, hex, SealedError } from "./wire.js";

/** What became of a draft under one roster. */
export type Sent =
  | Receipt
  /** A verified header names a later roster. The draft may have been saved before that. */
  | "superseded"
  /** A quorum has just shown that the ledger does not run version 4 yet. */
  | "old_ledger";

/** When this very call made a draft: the pinned epoch, and this machine's time. A draft that was kept has none. */
interface Made {
  epoch: number;
  timeMs: number;
}

/** A draft without a key is saved, or is proven never to be. */
type Outcome = Receipt | "retired" | "expired" | "old_ledger";

export class Saver {
  #wanting = false;

  constructor(
    private readonly proofs: Proofs,
    private readonly calls: Calls,
    private readonly rosters: RosterView,
    private readonly headers: Headers,
  ) {}

  /** Saves a new trade that has no key. If a name's keys turn out to be replaced, the trade is made again for the new ones. */
  async submit(to: Address | string, prepare: (to: Address) => Bytes, rest: Deadline): Promise<Receipt> {
    // It yields for an address too, so that a crowd of calls all start their clocks before the first one splits.
    for (let address = await (typeof to === "string" ? this.#addressOf(to, rest) : to); ;) {
      ensure(rest().timeoutMs! > 0, "unavailable", "the time ran out before the trade was made");
      const encoded = prepare(address);
      const draft = parseDraft(this.proofs.verifier.ledger, encoded);
      const made = { epoch: this.proofs.verifier.committees.pinnedEpoch, timeMs: Date.now() };
      const outcome = await this.#settle(draft, rest, made).catch(pending(draft, encoded));
      const next = outcome === "retired" && typeof to === "string" ? await this.#addressOf(to, rest) : address;
      if (sameAddress(next, address)) return this.#answer(draft, outcome, rest);
      address = next;
    }
  }

  /** Saves a draft of any age. It runs the work by inTurn, which may fail before the work has begun. */
  async save(encoded: Bytes, rest: Deadline, inTurn: (work: () => Promise<Outcome>) => Promise<Outcome>): Promise<Receipt> {
    const draft = parseDraft(this.proofs.verifier.ledger, encoded);
    const outcome = await inTurn(() => this.#settle(draft, rest)).catch(pending(draft, encoded));
    return this.#answer(draft, outcome, rest);
  }

  /** Resolves a name by the newest header. It refuses the name only by a tip that it has proven. */
  async #addressOf(name: string, rest: Deadline): Promise<Address> {
    if (!this.rosters.followed) return this.rosters.roster!.address(name);
    const known = this.headers.usable?.roster;
    const card = known?.number ? (await this.rosters.atTip(known, rest)).holder(name, known.number) : undefined;
    if (card) return card;
    const { roster } = await this.headers.prove(rest);
    return (await this.rosters.atTip(roster, rest)).address(name, roster.number);
  }

  async #settle(draft: Draft | FirstDraft, rest: Deadline, made?: Made): Promise<Outcome> {
    const id = hex(tradeId(draft));
    if (!draft.plaintext) return this.#seekFirstForm(id, rest);
    const saved = this.rosters.followed && (await this.headers.firstOrReceipt(id, rest));
    if (saved) return saved;
    for (;;) {
      const named = this.proofs.newest?.roster;
      if (named?.number && this.rosters.followed) {
        const roster = await this.rosters.atTip(named, rest);
        // No split of an earlier roster can count any more, so an absence is final.
        if ([draft.author, draft.to.sign].some((key) => roster.retired(key, named.number))) return (await this.seek(id, rest)) ?? "retired";
      }
      const sent = await this.send(draft, named?.number ?? 0, rest, made);
      if (sent !== "superseded") return sent;
    }
  }

  /** Returns a trade's receipt, or none if a quorum has denied the trade during the call. */
  seek(id: string, rest: Deadline): Promise<Receipt | undefined> {
    return this.calls.run("listing", { ...rest(), about: id }, (service) => this.proofs.confirmedAt(service, id));
  }

  /** An absence is final only if dealers of version 4 sign it, since no earlier epoch can then save the draft. */
  #seekFirstForm(id: string, rest: Deadline): Promise<Outcome> {
    return this.calls.run("listing", { ...rest(), about: id }, async (service) => {
      const closed = this.proofs.takesKeyed;
      const receipt = await this.proofs.confirmedAt(service, id);
      if (!receipt && closed !== this.proofs.takesKeyed) throw AGAIN;
      return receipt ?? (closed ? "expired" : "old_ledger");
    });
  }

  /**
   * Sends a draft, to count under the roster of this number. The receipt is of whichever trade has the draft's ID.
   */
  send(draft: Draft, roster: number, rest: Deadline, made?: Made): Promise<Sent> {
    const { proofs } = this;
    const id = hex(tradeId(draft));
    const began = moment();
    const splits = new Map<number, Bytes>();
    const superseded = () => (proofs.newest?.roster.number ?? 0) > roster;

    const attempt = async (service: Service, gateway: Gateway): Promise<Sent> => {
      // A gateway may be hiding a later committee: one that takes the keyed form, or has another audit key.
      if (!proofs.takesKeyed || (splits.size === 0 && !proofs.lease.holds())) await this.rosters.tip(service);
      if (!proofs.takesKeyed) return "old_ledger";
      if (superseded()) return "superseded";
      const { epoch, vault, auditEras, seats } = proofs.verifier.latest;
      if (!splits.has(epoch)) {
        const deliveryKeys = seats.map((seat) => seat.delivery);
        splits.set(
          epoch,
          checkedSplit(proofs.verifier.scope(epoch), roster, [vault[0], auditKeyAt(auditEras, epoch)], deliveryKeys, draft),
        );
      }
      const sent = performance.now();
      const worthWaiting = () => this.calls.failover.saving.slowEverywhere(gateway, sent);
      const response = await this.#submitSplit(service, splits.get(epoch)!, worthWaiting);
      if (response.completion.length > 0 || response.committee.length > 0) {
        await (response.committee.length > 0 ? proofs.advance(service, response.committee) : proofs.complete(service, response.completion));
        throw new SealedError("stale_epoch", "the epoch has closed; split the trade again");
      }
      if (response.staleRoster.length > 0) {
        await proofs.sealedHeader(service, response.staleRoster);
        ensure(superseded(), "bad_block", "the gateway calls the split's roster stale, and shows no later one");
        return "superseded";
      }
      proofs.hints.heed(response.hintWithinMs, (signal) => this.calls.service(gateway, signal));
      const receipt = await proofs.receipt(service, id, response.receipt);
      const isNew = made && equal(parseProof(receipt.proof).commitment.R, draft.R);
      // Only stolen keys make such a receipt.
      ensure(
        !isNew || receipt.epoch >= made.epoch,
        "bad_receipt",
        `the receipt is of epoch ${receipt.epoch}, which ended before the trade was made`,
      );
      await proofs.confirm(service, headerOf(receipt), Math.min(...splits.keys()));
      if (isNew) proofs.clock.sawNew(receipt.time.getTime(), made.timeMs);
      if (isNew) proofs.lease.renew(began);
      return receipt;
    };
    // Our splits are sound, so bad_share is a lie or bad luck, and no refusal.
    return this.calls.run("saving", { ...rest(), refusal: "malformed", throttles: true }, (service, gateway) =>
      attempt(service, gateway).catch((err) => (made ? Promise.reject(err) : proofs.savedDespite(err, service, id))),
    );
  }

  /** One call at a time asks for the next committee, or a busy member would get a copy for each trade in flight. */
  async #submitSplit(service: Service, split: Bytes, worthWaiting: () => boolean) {
    const hintedEpoch = BigInt(this.proofs.hints.epoch);
    const wantsCommittee = hintedEpoch === 0n && !this.#wanting;
    if (wantsCommittee) this.#wanting = true;
    try {
      return await service.submit({ split, hintedEpoch, wantsCommittee }, worthWaiting);
    } finally {
      if (wantsCommittee) this.#wanting = false;
    }
  }

  /** Returns the receipt if its trade is the draft, and binds both parties under the roster in force at its block. */
  async #answer(draft: Draft | FirstDraft, outcome: Outcome, rest: Deadline): Promise<Receipt> {
    const id = hex(tradeId(draft));
    if (outcome === "old_ledger") throw oldLedger();
    ensure(
      outcome !== "retired",
      "unknown_member",
      `the keys of a party have been retired, so trade ${id} cannot be saved; prepare it again`,
    );
    ensure(
      outcome !== "expired",
      "expired_draft",
      `trade ${id} was drafted before version 4, and can no longer be saved; prepare it again`,
    );
    const { header, commitment } = parseProof(outcome.proof);
    if (!equal(commitment.R, draft.R)) throw new FinalError("replayed", "another draft has taken its ID", outcome);
    if (!this.rosters.followed || header.roster.number === 0) return outcome;
    const roster = await this.rosters.covering(header.roster, rest).catch((err: SealedError) => {
      throw new UnboundError("stale_roster", `whether it binds is unknown, so do not make it again: ${err.reason}`, outcome);
    });
    const verdict = roster.verdict({ ...draft, roster: header.roster });
    if (typeof verdict === "string") throw new UnboundError("unknown_member", `it binds nobody (${verdict})`, outcome);
    return outcome;
  }
}

/** Whatever a call fails with, a gateway that has seen a split of the draft can save it, in this call or from an earlier one. */
const pending = (draft: Draft | FirstDraft, encoded: Bytes) => (err: SealedError) =>
  Promise.reject(new PendingError(err, hex(tradeId(draft)), encoded));
