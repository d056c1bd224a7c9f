// Which roster a member holds, and how it learns of later ones.

import type { Calls } from "./calls.js";
import { claimedMandate, Committees, type Header } from "./committees.js";
import { type Deadline, deadlineOf } from "./deadline.js";
import { Download, type Downloader } from "./download.js";
import type { Service } from "./gateway.js";
import type { Genesis } from "./genesis.js";
import type { Options } from "./options.js";
import type { Proofs } from "./proofs.js";
import { Roster } from "./roster.js";
import type { RosterRef } from "./rosterfile.js";
import { type Retirement, retirementBy } from "./succession.js";
import { type Bytes, ensure } from "./wire.js";

// How often, at most, newRosters is called.
const NEW_ROSTERS_MS = 1000;

// How many times the patience a member goes on reading before it asks which roster is in force. The trades that it reads may all be old.
const ROSTER_CHECK = 12;
// How long it tries. The question keeps a process from ending, although no caller waits for it.
const ROSTER_CHECK_MS = 10_000;

// The part of a roster, as one in so many, by which the text that onRoster was given may fall behind. Writing
// 40,000 cards takes far longer than applying a change, and a new process fetches that much in one call.
const UNSAVED_SHARE = 1024;

const asSaved = (r?: Roster) => ({ number: r?.number ?? 0, size: r?.sum.size ?? 0, gateways: JSON.stringify(r?.gateways) });

/** Reads a cache. One that is damaged is made again. */
function ifSound<T>(read: () => T): T | undefined {
  try {
    return read();
  } catch {
    return undefined;
  }
}

/**
 * Returns the roster that an earlier run fetched, unless the given one is newer.
 * It refuses a given one whose signers the checkpoint shows to have been retired.
 */
export function newestRoster(genesis: Genesis, given?: string, fetched?: string, checkpoint?: Bytes): Roster | undefined {
  const roster = given === undefined ? undefined : Roster.parse(genesis, given);
  const kept = fetched === undefined ? undefined : ifSound(() => Roster.parse(genesis, fetched));
  const claimed = checkpoint && ifSound(() => claimedMandate(checkpoint));
  const worthChecking = checkpoint && [roster, kept].some((each) => each?.disowned(retirementBy(genesis.id, claimed)));
  const proven = worthChecking ? ifSound(() => new Committees(genesis).resume(checkpoint).mandate) : undefined;
  const retirement = retirementBy(genesis.id, proven);
  ensure(
    !roster?.disowned(retirement),
    "bad_config",
    `roster: number ${roster?.number} is signed by keys that the authority has retired, and the ledger never ordered it; ` +
      "find out who wrote it, and get the roster in force",
  );
  return kept && !kept.disowned(retirement) && kept.number >= (roster?.number ?? 0) ? kept : roster;
}

/** The member's one view of the roster. It also keeps the list of gateways in step with that. */
export class RosterView {
  #roster?: Roster;
  /** The number of the newest roster that a verified block has named. */
  #named = 0;
  #download?: Download;
  #lookedAt = -Infinity;
  /** When the member began, or last asked which roster is in force. */
  #askedAt = performance.now();
  /** Whether it has ever asked. */
  #hasAsked = false;
  #checking = false;
  /** ROSTER_CHECK on average, so that members which start together do not ask together. */
  readonly #rosterCheck = ROSTER_CHECK * (0.5 + Math.random());
  /** When the gateways were last asked for the roster in force in place of a later one. */
  #soughtAt = -Infinity;
  /** What matters of the roster that a new process would start with. */
  #saved: ReturnType<typeof asSaved>;

  constructor(
    private readonly genesis: Genesis,
    roster: Roster | undefined,
    private readonly proofs: Proofs,
    private readonly calls: Calls,
    private readonly files: Pick<Options, "onRoster" | "newRosters">,
  ) {
    [this.#roster, this.#saved] = [roster, asSaved(roster)];
  }

  /** The newest roster that the member has, given or fetched. */
  get roster(): Roster | undefined {
    if (this.#roster?.disowned(this.#retirement)) {
      this.calls.gateways.forget(this.#roster);
      this.#roster = undefined;
    }
    return this.#roster;
  }

  get #retirement(): Retirement {
    return this.proofs.verifier.committees.retirement;
  }

  /** A member that was given no roster fetches it. Only a list of addresses with no number, which no decree can name, exempts it. */
  get followed(): boolean {
    return this.roster?.number !== 0;
  }

  /** Returns the header of the last block, which one gateway proves during the call. It names the roster in force. */
  tip(service: Service, wantedMs = 0): Promise<Header> {
    [this.#hasAsked, this.#askedAt] = [true, performance.now()];
    return this.proofs.tip(service, wantedMs);
  }

  /** The first urgent check waits for no interval, which the process may not live to see pass. */
  stuck(urgent: boolean) {
    if (urgent) this.check(this.#hasAsked ? this.calls.patienceMs : 0);
    else this.check();
  }

  /** Reports whether the roster at hand covers a named one. */
  holds(named: RosterRef): boolean {
    return named.number === 0 || !!this.roster?.speaks(this.#retirement, named);
  }

  /** Returns a roster that covers the one that a verified block names, from a gateway if need be. */
  async covering(named: RosterRef, rest: Deadline): Promise<Roster> {
    const roster = this.roster?.speaks(this.#retirement, named) ? this.roster : await this.#awaitRoster(named, rest);
    this.#named = Math.max(this.#named, named.number);
    if (this.calls.gateways.useNamed(roster, named)) this.calls.relist();
    return roster;
  }

  /** Is covering for the roster that the newest verified header names. */
  async atTip(inForce: RosterRef, rest: Deadline): Promise<Roster> {
    const roster = await this.covering(inForce, rest);
    if (this.calls.gateways.lacks(inForce)) this.#seekInForce(inForce);
    return roster;
  }

  /** Asks the gateways for the very roster in force, if that is due. A later one may never be ordered, and gives up no gateway. */
  #seekInForce(inForce: RosterRef) {
    const timeoutMs = ROSTER_CHECK * this.calls.patienceMs;
    if (performance.now() - this.#soughtAt < timeoutMs) return;
    this.#soughtAt = performance.now();
    const download = this.#newDownload((roster) => this.calls.gateways.useNamed(roster, inForce) && this.calls.relist(), true);
    download.wait(inForce, { timeoutMs }).catch(() => {}); // it is left to the next time
  }

  /** Takes up any newer roster that has come to the member's own machine. */
  lookForNew() {
    if (performance.now() - this.#lookedAt < NEW_ROSTERS_MS) return;
    this.#lookedAt = performance.now();
    for (const text of this.files.newRosters?.() ?? []) {
      const roster = newestRoster(this.genesis, undefined, text); // or none, if it is damaged
      const held = this.roster;
      if (!roster || roster.disowned(this.#retirement) || !this.calls.gateways.useGiven(roster)) continue;
      this.proofs.verifier.committees.heed(roster.succession);
      if (roster.number > (held?.number ?? 0)) this.#roster = roster;
      this.calls.relist();
    }
  }

  /** Learns the roster in force in the background, if that is due and the budget has a token. A failure leaves it to the next time. */
  check(everyMs = this.#rosterCheck * this.calls.patienceMs) {
    if (!this.followed || this.#checking || performance.now() - this.#askedAt < everyMs) return;
    const began = performance.now();
    const paid = this.calls.retries.take(0, began);
    if (!paid) return;
    [this.#checking, this.#askedAt] = [true, began];
    this.calls
      .run("listing", { timeoutMs: ROSTER_CHECK_MS }, (service) => this.tip(service))
      .then(({ roster: inForce }) => {
        if (performance.now() - began < this.calls.retries.promptMs) this.calls.retries.credit(1, performance.now());
        return inForce.number > 0 ? this.atTip(inForce, deadlineOf()) : undefined;
      })
      .catch(() => {})
      .finally(() => (this.#checking = false));
  }

  /** Waits for the member's download, and for another if that one was of an earlier roster. */
  async #awaitRoster(named: RosterRef, rest: Deadline): Promise<Roster> {
    for (;;) {
      if (!this.#download || this.#download.ended) this.#download = this.#newDownload((roster, wanted) => this.#keep(roster, wanted));
      const fetched = await this.#download.wait(named, rest());
      const roster = [this.roster, fetched].find((each) => each?.speaks(this.#retirement, named));
      if (roster) return roster;
    }
  }

  #newDownload(keep: Downloader["keep"], exact = false): Download {
    return new Download({
      genesis: this.genesis,
      retirement: this.#retirement,
      budget: this.calls.retries,
      gateways: () => this.calls.failover.listing.preferred(),
      service: (gateway, signal) => this.calls.service(gateway, signal),
      follow: (gateway, signal) => this.proofs.follow(this.calls.service(gateway, signal)),
      held: () => (this.lookForNew(), this.roster),
      keep,
      exact,
    });
  }

  #keep(roster: Roster, wanted: RosterRef[]) {
    if (roster.number < this.#named) return; // a later one has come meanwhile
    this.#roster = roster;
    // One with a higher number may never have been ordered, so its gateways and its pin must not outlast this member.
    if (!wanted.some((named) => named.number === roster.number && roster.covers(named))) return;
    const [saved, next] = [this.#saved, asSaved(roster)];
    const grown = next.size - saved.size;
    if (next.number > saved.number && grown > 0 && grown < next.size / UNSAVED_SHARE && next.gateways === saved.gateways) return;
    this.files.onRoster?.(roster.text());
    this.#saved = next;
  }
}
