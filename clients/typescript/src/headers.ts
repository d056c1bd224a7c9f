// The sealed headers that a member goes by: the newest that it has verified, and the first under each roster.

import type { Calls } from "./calls.js";
import type { Header } from "./committees.js";
import type { Deadline } from "./deadline.js";
import type { Address } from "./keys.js";
import type { Proofs } from "./proofs.js";
import type { RosterView } from "./rosterview.js";
import type { Receipt } from "./verifier.js";
import { ensure } from "./wire.js";

export class Headers {
  /** By a roster's number: the highest height known to be before it, and the lowest header known to be under it or a later one. */
  readonly #bounds = new Map<number, { before: number; under: Header }>();

  constructor(
    private readonly proofs: Proofs,
    private readonly calls: Calls,
    private readonly rosters: RosterView,
  ) {}

  /** Returns the header of the last block. If that is dated before wantedMs, the dealers are asked for another. */
  prove(rest: Deadline, wantedMs = 0): Promise<Header> {
    return this.calls.run("proving", rest(), (service) => this.rosters.tip(service, wantedMs));
  }

  /** Returns the address that a name has under the roster of a tip that is proven during the call. */
  async resolve(name: string, rest: Deadline): Promise<Address> {
    const { roster: inForce } = await this.prove(rest);
    return (await this.rosters.atTip(inForce, rest)).address(name, inForce.number);
  }

  /** Returns the name of this member. It proves the tip only if the roster at hand lacks its key. */
  async nameOf({ sign }: Address, rest: Deadline): Promise<string> {
    const name = this.rosters.roster?.nameOf(sign) ?? (await this.rosters.atTip((await this.prove(rest)).roster, rest)).nameOf(sign);
    ensure(name, "unknown_member", "this member's key is not on the roster in force; have its card admitted");
    return name;
  }

  /**
   * Reports whether the ledger has sealed a block that is dated timeMs or later. It says no only by a block that was proposed during
   * the call. The one after the present tip will not do, since an outage may have come between its date and its seal.
   */
  async reached(timeMs: number, rest: Deadline): Promise<boolean> {
    const first = await this.prove(rest);
    let tip = first;
    while (tip.timeMs < timeMs && tip.height < first.height + 2) tip = await this.dated(tip.timeMs + 1, rest);
    return tip.timeMs >= timeMs;
  }

  /**
   * The header that a save goes by, unless the tip must be proven first. A committee that has left may have lost its keys
   * to a thief, so the member does not wait for a roster that only a header of theirs has named.
   */
  get usable(): Header | undefined {
    const { newest, verifier } = this.proofs;
    return newest && (newest.epoch >= verifier.committees.pinnedEpoch || this.rosters.holds(newest.roster)) ? newest : undefined;
  }

  /** Gets the member a usable header and a lease. Without a quorum no tip is proven, and it returns a trade's receipt if that is saved already. */
  async firstOrReceipt(id: string, rest: Deadline): Promise<Receipt | undefined> {
    if (this.usable && this.proofs.lease.holds()) return undefined;
    return this.calls.run("proving", { ...rest(), about: id }, (service) =>
      this.rosters.tip(service).then(
        () => undefined,
        (err) => this.proofs.savedDespite(err, service, id),
      ),
    );
  }

  /** Waits for a block that is dated wantedMs or later, since an idle ledger makes none unasked. */
  async dated(wantedMs: number, rest: Deadline): Promise<Header> {
    for (let pauseMs = this.calls.patienceMs / 32; ; pauseMs = Math.min(2 * pauseMs, this.calls.patienceMs)) {
      const tip = await this.prove(rest, wantedMs);
      if (tip.timeMs >= wantedMs) return tip;
      const late = `the ledger's last block is dated ${new Date(tip.timeMs).toISOString()}, and no later one has come; check this machine's clock`;
      ensure(rest().timeoutMs! > 2 * pauseMs, "unavailable", late);
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
    }
  }

  /**
   * Returns the first header that names a roster of this number or a higher one, given any that does. It may stop at any such
   * header that is dated before enoughMs. Otherwise it is exact, because every copy of a member must ask the same cards.
   * It goes back in steps that double, and then bisects, so that a new order needs no old block, which may be in an archive that is down.
   */
  async firstUnder(number: number, late: Header, rest: Deadline, enoughMs = 0): Promise<Header> {
    const bounds = this.#bounds.get(number) ?? { before: 0, under: late };
    this.#bounds.set(number, bounds); // calls that search at once, or after a failure, go on from each other's steps
    for (let step = 1; bounds.under.height - bounds.before > 1 && bounds.under.timeMs >= enoughMs; step *= 2) {
      const height = bounds.under.height - Math.min(step, Math.floor((bounds.under.height - bounds.before) / 2));
      const header = await this.calls.run("listing", rest(), (service) => this.proofs.headerAt(service, height));
      if (header.roster.number < number) bounds.before = Math.max(bounds.before, height);
      else if (height < bounds.under.height) bounds.under = header;
    }
    return bounds.under;
  }

  /** Returns the earliest header that firstUnder has met under this roster or a later one, if it has searched. */
  earliestKnownUnder(number: number): Header | undefined {
    return this.#bounds.get(number)?.under;
  }

  /** Returns the version of the protocol under which a block was sealed. */
  async versionAt({ epoch }: Header, rest: Deadline): Promise<number> {
    const { summary } = await this.calls.run("listing", rest(), (service) => this.proofs.committee(service, Math.max(epoch, 1)));
    return summary!.version;
  }
}
