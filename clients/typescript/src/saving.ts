// Saving a draft, and judging whether it binds.

import type { Calls } from "./calls.js";
import { type Deadline, deadlineOf } from "./deadline.js";
import { PendingError, UnboundError } from "./errors.js";
import type { CallOptions } from "./failover.js";
import { headerOf, type Proofs } from "./proofs.js";
import type { RosterRef } from "./rosterfile.js";
import type { RosterView } from "./rosterview.js";
import { type Address, checkedSplit, parseDraft, tradeId } from "./share.js";
import type { Turns } from "./turns.js";
import type { Receipt } from "./verifier.js";
import { type Bytes, copyOf, ensure, hex, SealedError } from "./wire.js";

/** How long a proof of the roster serves a save that is only slow. */
const MAX_PROOF_AGE_MS = 60_000;
/** How long it serves one that a gateway has turned away. */
const MAX_PROOF_AGE_IN_OUTAGE_MS = 1_000;

export class Saver {
  constructor(
    private readonly proofs: Proofs,
    private readonly calls: Calls,
    private readonly rosters: RosterView,
    private readonly turns: Turns,
  ) {}

  async submit(author: Address, resolving: Address | Promise<Address>, prepare: (to: Address) => Bytes, rest: Deadline): Promise<Receipt> {
    // It yields for an address too, so that a crowd of calls all start their clocks before the first one splits.
    const address = await resolving;
    ensure(rest().timeoutMs! > 0, "unavailable", "the time ran out before the trade was made");
    ensure(
      !this.rosters.retired(author.sign, address),
      "unknown_member",
      "the keys of a party have been retired, so the trade was not sent",
    );
    const receipt = await this.#save(prepare(address), this.proofs.verifier.committees.pinnedEpoch, rest());
    return this.#binding(receipt, author.sign, address, rest);
  }

  async save(encodedDraft: Bytes, options?: CallOptions): Promise<Receipt> {
    const [rest, kept] = [deadlineOf(options), copyOf(encodedDraft, "a draft")];
    const draft = parseDraft(this.proofs.verifier.ledger, kept);
    const id = hex(tradeId(draft));
    const pending = (err: SealedError) => Promise.reject(new PendingError(err, id, kept));

    let begun = false;
    const saving = this.turns.run(rest(), async () => {
      begun = true;
      // The draft may be of any age, and a thief may hold its counterparty's keys by now.
      let receipt = this.rosters.followed ? await this.#learnRosterOrReceipt(id, rest).catch(pending) : undefined;
      if (!receipt && this.rosters.retired(draft.author, draft.to)) {
        receipt = await this.calls
          .run("listing", { ...rest(), about: id }, (service) => this.proofs.confirmedAt(service, id))
          .catch(pending);
        ensure(receipt, "unknown_member", `the keys of a party have been retired, so trade ${id} was not sent; prepare it again`);
      }
      receipt ??= await this.#save(kept, 0, rest());
      return this.#binding(receipt, draft.author, draft.to, rest);
    });
    return saving.catch((err) => (begun ? Promise.reject(err) : pending(err))); // an earlier call may have sent the draft
  }

  /** Returns the receipt if its trade binds both parties under the roster in force at its block. */
  async #binding(receipt: Receipt, author: Bytes, to: Address, rest: Deadline): Promise<Receipt> {
    const inForce = headerOf(receipt).roster;
    if (!this.rosters.followed || inForce.number === 0) return receipt;
    const roster = await this.rosters.covering(inForce, rest).catch((err: SealedError) => {
      throw new UnboundError("stale_roster", `whether it binds is unknown, so do not make it again: ${err.reason}`, receipt);
    });
    try {
      roster.parties(author, to, inForce);
    } catch (err) {
      throw new UnboundError("unknown_member", `it binds nobody (${(err as SealedError).reason})`, receipt);
    }
    return receipt;
  }

  /** Learns the roster in force. Without a quorum it cannot, and it returns the trade's receipt instead if that is saved already. */
  async #learnRosterOrReceipt(id: string, rest: Deadline): Promise<Receipt | undefined> {
    const answer = await this.calls.run<RosterRef | Receipt>("proving", { ...rest(), about: id }, (service) =>
      this.rosters.inForce(service).catch(async (err) => {
        const receipt = err.code === "unavailable" && (await this.proofs.confirmedAt(service, id).catch(() => undefined));
        return receipt || Promise.reject(err);
      }),
    );
    if ("proof" in answer) return answer;
    if (answer.number > 0) await this.rosters.atTip(answer, rest);
    return undefined;
  }

  /** The draft was made in epoch earliest or later, so only stolen keys make a receipt of an epoch before that. */
  async #save(encodedDraft: Bytes, earliest: number, options?: CallOptions): Promise<Receipt> {
    const kept = Uint8Array.from(encodedDraft); // the caller may reuse its buffer meanwhile
    const draft = parseDraft(this.proofs.verifier.ledger, kept);
    const id = hex(tradeId(draft));
    const splits = new Map<number, Bytes>();
    const rest = deadlineOf(options);
    let provenAt = performance.now();

    // Our splits are sound, so bad_share is a lie or bad luck, and no refusal.
    const saving = this.calls.run("saving", { ...options, refusal: "malformed", throttles: true }, async (service, gateway, turnedAway) => {
      // Keys may be retired while the call waits. One that is only slow asks seldom, so as to add no load.
      if (
        this.rosters.roster &&
        this.rosters.followed &&
        performance.now() - provenAt > (turnedAway ? MAX_PROOF_AGE_IN_OUTAGE_MS : MAX_PROOF_AGE_MS)
      ) {
        const inForce = await this.rosters.inForce(service);
        if (inForce.number > 0) await this.rosters.atTip(inForce, rest);
        provenAt = performance.now();
      }
      if (this.rosters.retired(draft.author, draft.to)) return { receipt: await this.proofs.confirmedAt(service, id) };
      const { epoch, vault, seats } = this.proofs.verifier.latest;
      if (!splits.has(epoch)) {
        const deliveryKeys = seats.map((seat) => seat.delivery);
        splits.set(epoch, checkedSplit(this.proofs.verifier.scope(epoch), vault[0], deliveryKeys, draft));
      }
      const sent = performance.now();
      const worthWaiting = () => this.calls.failover.saving.slowEverywhere(gateway, sent);
      const response = await service.submit({ split: splits.get(epoch), hintedEpoch: BigInt(this.proofs.hints.epoch) }, worthWaiting);
      if (response.completion.length > 0) {
        await this.proofs.complete(service, response.completion);
        throw new SealedError("stale_epoch", "the epoch has closed; split the trade again");
      }
      this.proofs.hints.heed(response.hintWithinMs, (signal) => this.calls.service(gateway, signal));
      const receipt = await this.proofs.receipt(service, id, response.receipt);
      ensure(receipt.epoch >= earliest, "bad_receipt", `the receipt is of epoch ${receipt.epoch}, which ended before the trade was made`);
      await this.proofs.confirm(service, headerOf(receipt), Math.min(...splits.keys()));
      return { receipt };
    });
    const { receipt } = await saving.catch((err: SealedError) => {
      throw new PendingError(err, id, kept);
    });
    ensure(receipt, "unknown_member", `the keys of a party were retired before trade ${id} was saved, so it cannot bind; prepare it again`);
    return receipt;
  }
}
