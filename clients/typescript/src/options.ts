// What a program gives to make a Member.

import type { Route } from "./gateway.js";
import type { Listing } from "./genesis.js";
import type { Office } from "./offices.js";
import type { Bytes } from "./wire.js";

export interface Options {
  /** The member's 32 secret bytes. */
  seed: Bytes;
  /** The seeds that this one has replaced. They read the member's earlier trades and find its earlier orders, and sign nothing. */
  formerSeeds?: Bytes[];
  /**
   * The setting first_card: the signing key of one of the member's cards. It is the owner's word that no order's key without
   * a time will come again from before that card. If one does, its order is saved twice.
   */
  firstCard?: Bytes;
  /**
   * Returns the file old-references, if `sealed member upgrade` has written it. A member from before version 4 of the protocol
   * places no order without it. It is called for each order, and must return the same array while the file is the same.
   */
  oldReferences?: () => Bytes | undefined;
  /**
   * Returns the offices that are asked whether an offer was accepted under another key, before accept calls it expired.
   * With none, that error is unavailable. openProfile sets it.
   */
  offices?: () => Office[];
  /** The text of genesis.json, from a source that you trust. */
  genesis: string;
  /** The text of roster.json, which gives names, and the gateways if they have changed since genesis. */
  roster?: string;
  /** What onRoster was last given: a roster that had to be fetched. It takes the place of the roster unless that is newer. */
  fetchedRoster?: string;
  // Keeping the roster spares a download of 3.6 MB, at 40,000 members, at each start without a current roster. It is
  // off because it needs a place to write. Set it in any program that restarts; openProfile does. See
  // journal/bugs/14-stale-roster.md.
  onRoster?: (roster: string) => void;
  /**
   * Returns the texts of any rosters that have come since it was last called. It is called at most once a second while the
   * member makes calls, so that a member whose gateways are all gone can be told of others. openProfile sets it.
   */
  // Set it in any program that runs for long, which otherwise needs a restart once all the gateways that it knows are
  // gone. It has no default, because it needs a place to read from. See
  // journal/bugs/120-a-running-member-kept-its-gateways.md.
  newRosters?: () => string[];
  /** How to reach a gateway, or undefined to leave it out. It is also asked about each gateway that a later roster adds. */
  route: (gateway: Listing) => Route | undefined;
  /** What onCheckpoint was last given: the latest committee, with its proof. The member sends trades to no older one. */
  checkpoint?: Bytes;
  // Keeping the checkpoint stops a restarted member from being led back to an old committee, and costs about 22 KB
  // written at each handover. It has no default, because it needs a place to write. Set it in any program that
  // restarts, as openProfile does. See journal/committee-proofs.md and journal/bugs/12-old-chain-shares.md.
  onCheckpoint?: (checkpoint: Bytes) => void;
  /**
   * Five times what a healthy ledger takes over a call. The default is 5 s. A call also goes to another gateway once it has
   * taken a tenth of this and twice the usual time, as far as the member's budget allows (docs/spec/overload.md).
   */
  patienceMs?: number;
}
