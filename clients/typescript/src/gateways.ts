// Which gateways a member uses, as rosters come (docs/spec/members.md).

import { Gateway, type Route } from "./gateway.js";
import type { Genesis, Listing } from "./genesis.js";
import type { Roster } from "./roster.js";
import type { RosterRef } from "./rosterfile.js";

export class GatewayList {
  /** By listing. */
  #inUse = new Map<string, Gateway>();
  /** The newest roster that the member was given, or that a block has named. */
  #ordered?: Roster;
  /** A fetched one that no block has named. */
  #offered?: Roster;
  /** The highest number that a block has named. */
  #inForce = 0;

  constructor(
    private readonly genesis: Genesis,
    private readonly route: (gateway: Listing) => Route | undefined,
    roster: Roster | undefined,
  ) {
    this.#ordered = roster;
    this.#relist(route);
  }

  get all(): Gateway[] {
    return [...this.#inUse.values()];
  }

  get #number(): number {
    return this.#ordered?.number ?? 0;
  }

  /**
   * Takes up a roster that covers the one that a verified block names, and reports whether it is news. If it is a later
   * one, the ledger may never order it. So it adds gateways, with those that it has removed since the named one,
   * and takes none away until a block names it.
   */
  useNamed(roster: Roster, named: RosterRef): boolean {
    const later = named.number > this.#inForce;
    this.#inForce = Math.max(this.#inForce, named.number);
    if (roster === this.#ordered || roster.number < this.#number || named.number === 0) return false;
    if (roster.number === named.number) this.#ordered = roster;
    else if (roster !== this.#offered || later) this.#offered = roster;
    else return false;
    this.#relist();
    return true;
  }

  /** Has a disowned roster no longer outrank others. Its gateways stay until one of those comes, which they may have to bring. */
  forget(roster: Roster) {
    if (this.#ordered === roster) this.#ordered = undefined;
    if (this.#offered === roster) this.#offered = undefined;
  }

  /** Reports whether the member has a later roster in place of the one that a block names. */
  lacks(named: RosterRef): boolean {
    return this.#number < named.number && named.number < (this.#offered?.number ?? 0);
  }

  /** Takes up a roster from the member's own machine, and reports whether it is newer. */
  useGiven(roster: Roster): boolean {
    if (roster.number <= this.#number) return false;
    this.#ordered = roster;
    this.#relist();
    return true;
  }

  /** If no gateway of the new rosters has a route, the old ones stay, since they may still serve. */
  #relist(route = (listing: Listing) => this.#routeIfAble(listing)) {
    const listed = (roster?: Roster) => (roster?.gateways.length ? roster.gateways : this.genesis.gateways);
    const later = this.#offered && this.#offered.number > this.#number ? this.#offered : undefined;
    const offered = later ? [...listed(later), ...later.removedAfter(Math.max(this.#inForce, this.#number))] : [];
    const next = new Map<string, Gateway>();
    for (const listing of [...listed(this.#ordered), ...offered]) {
      const id = JSON.stringify([listing.name, listing.address, listing.key]);
      const known = next.get(id) ?? this.#inUse.get(id);
      const way = known ? undefined : route(listing);
      const gateway = way ? new Gateway(this.genesis.id, listing, way) : known;
      if (gateway) next.set(id, gateway);
    }
    if (next.size > 0) this.#inUse = next;
  }

  /** A route that was written for the first gateways may throw for a later one, which must not fail the call that learned of it. */
  #routeIfAble(listing: Listing): Route | undefined {
    try {
      return this.route(listing);
    } catch {
      return undefined;
    }
  }
}
