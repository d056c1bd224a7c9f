// One download of a roster for all of a member's calls. docs/spec/members.md has the rules, and how long a liar can delay it.

import type { RetryBudget } from "./budget.js";
import type { CallOptions } from "./failover.js";
import type { Gateway, Service } from "./gateway.js";
import { MAX_ROSTER_BYTES, type Roster, type RosterRef } from "./roster.js";
import { isShed } from "./standing.js";
import { type Bytes, join, SealedError } from "./wire.js";

// The size of every honest page but the last. So a lead is bounded in bytes too.
const MAX_PAGE_BYTES = 256 << 10;
// A few pages may share a link of 140 kbit/s.
const PAGE_TIMEOUT_MS = 60_000;
// The leader's page has that long for each gateway, up to SHARED_PAGES, since trials take their part of the link from it.
const SHARED_PAGES = 3;
// A gateway leads for LEAD_PAGES pages, or for one in each CARDS_PER_PAGE cards of the roster at hand if that is more.
const LEAD_PAGES = 24;
const CARDS_PER_PAGE = 1700;
// How many times faster than the leader a gateway must be to replace it. Pages that merely share a slow link differ by less.
const TAKEOVER = 3;
// How many pages the leader has time for between trials, after the first round of them.
const RETRIAL_PAGES = 8;
// The pause before a gateway that has failed is asked again.
const RETRY_MS = 1000;
// How long a download goes on with no call waiting for it.
const UNWANTED_MS = 600_000;

/** What a download needs of its member. */
export interface Downloader {
  /** How long a leader has the link to itself. */
  turnMs: number;
  /** Pays for each request to a gateway other than the leader. */
  budget: RetryBudget;
  /** The gateways in use, the best first. */
  gateways(): Gateway[];
  service(gateway: Gateway, signal: AbortSignal): Pick<Service, "roster">;
  held(): Roster | undefined;
  /** Returns the roster whose pages these are, with the text of its file, or throws. */
  verify(pages: Bytes): [Roster, string];
  /** Takes the result, whether or not a call still waits for it. */
  keep(roster: Roster, text: string, wanted: RosterRef[]): void;
}

/** One gateway's part in a download. */
class Source {
  parts: Bytes[] = [];
  size = 0;
  /** It says that it has the roster, and has not failed since. */
  ready = false;
  running = false;
  /** Its last reply asked the member to come back later. */
  shedding = false;
  began = 0;
  resumeAt = 0;
  /** In a row. */
  failures = 0;
  error?: string;
  leads = 0;
  /** The download's count of pages asked for, when it was last asked for one. */
  askedAt = 0;
  /** Against the present leader. */
  trials = 0;

  constructor(readonly gateway: Gateway) {}

  forget() {
    [this.parts, this.size] = [[], 0];
  }
}

/**
 * A roster has megabytes, and nothing of it can be verified before its end. So one gateway, the leader, has the link. A leader
 * that drips pages looks just like a slow link, so now and then another gateway is asked for one page, as a trial.
 */
export class Download {
  /** A roster that covers any of these ends the download. */
  readonly #wanted: RosterRef[] = [];
  readonly #waiting = new Set<(roster?: Roster) => void>();
  #leftAt = 0;
  readonly #end = new AbortController();
  #timer?: ReturnType<typeof setTimeout>;
  #sources: Source[];
  /** The leader, with what it has sent since it took the lead. */
  #lead?: { source: Source; since: number; pages: number; bytes: number; quickestMs?: number };
  /** From when the other gateways are asked. */
  #widenAt: number;
  /** When a trial last began or ended, or the lead changed. */
  #triedAt = 0;
  /** How many pages have been asked for. */
  #asked = 0;

  constructor(private readonly member: Downloader) {
    this.#sources = member.gateways().map((gateway) => new Source(gateway));
    this.#sources[0].ready = true;
    this.#widenAt = performance.now() + member.turnMs;
  }

  get ended(): boolean {
    return this.#end.signal.aborted;
  }

  /** Waits for the end, and returns any roster that was fetched. That may be one which another call wanted. */
  wait(named: RosterRef, { timeoutMs = 60_000, signal }: CallOptions): Promise<Roster | undefined> {
    if (!this.#wanted.some(({ number }) => number === named.number)) this.#wanted.push(named);
    return new Promise((resolve, reject) => {
      const leave = () => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        this.#waiting.delete(wake);
        this.#leftAt = performance.now();
      };
      const wake = (roster?: Roster) => (leave(), resolve(roster));
      const giveUp = () => (leave(), reject(this.#excuse(named)));
      const timer = setTimeout(giveUp, Math.min(Math.max(timeoutMs, 0), 2 ** 31 - 1));
      if (signal?.aborted || timeoutMs <= 0) return giveUp();
      signal?.addEventListener("abort", giveUp);
      this.#waiting.add(wake);
      this.#step();
    });
  }

  #excuse({ number }: RosterRef): SealedError {
    const leader = this.#lead?.source;
    const words = this.#sources.filter((s) => s.error || s.running).map((s) => `${s.gateway.name}: ${s.error ?? "no answer"}`);
    return new SealedError(
      "stale_roster",
      leader?.size
        ? `the download of the ledger's roster ${number} has not finished (${Math.floor(leader.size / 1000)} KB have come from ` +
            `${leader.gateway.name}); allow it a longer timeout, or give the member that roster`
        : `no gateway has served the ledger's roster ${number} in time [${words.join("; ")}]; ` +
            "copy it to the gateways or give it to the member, or allow a slow link a longer timeout",
    );
  }

  #finish(roster?: Roster) {
    clearTimeout(this.#timer);
    this.#end.abort();
    this.#sources.forEach((source) => source.forget());
    this.#waiting.forEach((wake) => wake(roster));
  }

  /** Makes the requests that are due, or ends a download that is no longer needed. */
  #step() {
    if (this.ended) return;
    const [now, { turnMs }] = [performance.now(), this.member];
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#step(), Math.min(turnMs / 5, RETRY_MS));
    const held = this.#held();
    const unwanted = this.#waiting.size === 0 && now - this.#leftAt > (this.#lead ? UNWANTED_MS : turnMs);
    if (unwanted || this.#wanted.some((named) => held?.covers(named))) return this.#finish();

    this.#relist();
    const successor = this.#lead ? undefined : this.#least("leads");
    if (successor?.leads === 0) successor.forget(); // the gateway may have taken a new roster since its trials
    if (successor) this.#appoint(successor, now);
    const leader = this.#lead?.source;
    // A former leader's request may last longer than a trial.
    const trying = this.#sources.filter((s) => s.running && s.ready && s !== leader && now - s.began <= PAGE_TIMEOUT_MS).length;
    const due = this.#sources
      .filter((s) => !s.running && now >= s.resumeAt && (s === leader || (!s.ready && now >= this.#widenAt)))
      .filter((s) => s === leader || this.#pay(now));
    // No change of leader affects this order, so liars cannot keep a gateway from its trial.
    const next = this.#least("askedAt");
    const trialDue = next && now >= next.resumeAt && now - this.#triedAt >= this.#trialGap(next, trying);
    const paid = trialDue && this.member.budget.take(0, now);
    if (paid) {
      next.trials++;
      this.#triedAt = now;
      due.push(next);
    }
    for (const source of due) void this.#ask(source);
  }

  /** Charges for asking a further gateway whether it has the roster. That always takes a token while the leader asks members to wait. */
  #pay(now: number): boolean {
    const { budget } = this.member;
    return budget.take(1, now) || (!this.#lead?.source.shedding && budget.trickle("listing", budget.jittered(budget.promptMs), now));
  }

  /** The wait is longer while earlier trials may still be on the link, and once all have had one against this leader. */
  #trialGap(source: Source, trying: number): number {
    const { turnMs } = this.member;
    const again = source.trials > 0 ? Math.max(2 * turnMs, RETRIAL_PAGES * (this.#lead?.quickestMs ?? 0)) : 0;
    return Math.max(turnMs, 3 * turnMs * trying, again);
  }

  /** The member's hook may throw, and here there may be no caller to throw to. */
  #held(): Roster | undefined {
    try {
      return this.member.held();
    } catch {
      return undefined;
    }
  }

  /** Takes up the member's gateways. Those that stay keep their pages. */
  #relist() {
    const gateways = this.member.gateways();
    const kept = this.#sources.filter((s) => gateways.includes(s.gateway));
    const added = gateways.filter((gateway) => !kept.some((s) => s.gateway === gateway));
    this.#sources = [...kept, ...added.map((gateway) => new Source(gateway))];
    if (this.#lead && !kept.includes(this.#lead.source)) [this.#lead, this.#widenAt] = [undefined, 0];
  }

  /** Returns the first with the lowest count of the sources that are ready and idle, apart from the leader. */
  #least(count: "leads" | "askedAt"): Source | undefined {
    return this.#sources.filter((s) => s.ready && !s.running && s !== this.#lead?.source).sort((a, b) => a[count] - b[count])[0];
  }

  #appoint(source: Source, now: number) {
    source.leads++;
    for (const other of this.#sources) other.trials = 0;
    [this.#lead, this.#triedAt] = [{ source, since: now, pages: 0, bytes: 0 }, now];
  }

  /** Asks for a source's next page. One that is not ready is asked for a page past the end, which is empty. */
  async #ask(source: Source) {
    [source.running, source.began] = [true, performance.now()];
    if (source.ready) source.askedAt = ++this.#asked;
    const service = this.member.service(source.gateway, this.#end.signal);
    const atLeast = BigInt(Math.min(...this.#wanted.map(({ number }) => number)));
    const timeoutMs = PAGE_TIMEOUT_MS * (source === this.#lead?.source ? Math.min(this.#sources.length, SHARED_PAGES) : 1);
    try {
      if (source.ready) this.#take(source, await service.roster({ atLeast, offset: BigInt(source.size) }, timeoutMs));
      else await service.roster({ atLeast, offset: BigInt(MAX_ROSTER_BYTES) });
      [source.ready, source.shedding] = [true, false];
    } catch (err) {
      this.#failed(source, err);
    }
    source.running = false;
    this.#step();
  }

  #take(source: Source, { part, more }: { part: Bytes; more: boolean }) {
    if (this.ended) return;
    source.parts.push(part);
    source.size += part.length;
    if (part.length > MAX_PAGE_BYTES || source.size > MAX_ROSTER_BYTES || (more && part.length === 0)) {
      source.forget();
      throw new SealedError("unavailable", "the gateway's roster has no end");
    }
    if (!more) return this.#complete(source);

    const [now, lead] = [performance.now(), this.#lead];
    [source.failures, source.error] = [0, undefined];
    if (source !== lead?.source && now - source.began < this.member.budget.promptMs) this.member.budget.credit(1, now);
    if (!lead) return;
    if (source === lead.source) {
      lead.quickestMs = Math.min(lead.quickestMs ?? Infinity, now - source.began);
      lead.pages++;
      lead.bytes += part.length;
      if (lead.pages >= Math.max(LEAD_PAGES, (this.#held()?.size ?? 0) / CARDS_PER_PAGE)) [this.#lead, this.#widenAt] = [undefined, 0];
    } else if (part.length === MAX_PAGE_BYTES && part.length * (now - lead.since) > TAKEOVER * lead.bytes * (now - source.began)) {
      this.#appoint(source, now);
      // The winning page is the first of the lead, so that the next trial has a speed to beat.
      this.#lead = { source, since: source.began, pages: 1, bytes: part.length, quickestMs: now - source.began };
    } else {
      this.#triedAt = now;
    }
  }

  /** Verifies a source's pages. If the gateway has taken a new roster between two of them, that fails. */
  #complete(source: Source) {
    const { parts } = source;
    source.forget();
    const [roster, text] = this.member.verify(join(...parts));
    if (!this.#wanted.some((named) => roster.covers(named))) {
      throw new SealedError("unavailable", "the gateway's roster is not the one in force");
    }
    this.member.keep(roster, text, this.#wanted);
    this.#finish(roster);
  }

  /** Sets a source aside for a while. A leader that was making progress has a second try, since another would start from nothing. */
  #failed(source: Source, err: unknown) {
    const [now, leads] = [performance.now(), source === this.#lead?.source];
    const shed = err instanceof SealedError && isShed(err) ? err : undefined;
    [source.error, source.shedding] = [err instanceof Error ? err.message : String(err), !!shed];
    source.resumeAt = now + this.member.budget.jittered(Math.max(shed?.retryAfterMs ?? 0, RETRY_MS));
    if (shed) return; // it keeps its pages and its lead, since the others are probably as busy; a trial will show if they are not
    source.failures++;
    if (leads && source.failures === 1 && source.size > 0 && now - source.began < PAGE_TIMEOUT_MS) return;
    [source.ready, this.#widenAt] = [false, 0];
    if (leads) this.#lead = undefined;
  }
}
