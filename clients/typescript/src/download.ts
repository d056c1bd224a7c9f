// One download of a roster for all of a member's calls (docs/spec/members.md).

import type { RetryBudget } from "./budget.js";
import type { CallOptions } from "./failover.js";
import type { Gateway, Service } from "./gateway.js";
import type { Genesis } from "./genesis.js";
import { type Head, parseHead } from "./log.js";
import { Assembly, type Piece } from "./pieces.js";
import { type Outcome, type PullBudget, type Request, Transfer } from "./pull.js";
import { Roster, vouchedFor } from "./roster.js";
import type { RosterRef } from "./rosterfile.js";
import { isShed } from "./standing.js";
import type { Retirement } from "./succession.js";
import { type Bytes, ensure, equal, SealedError } from "./wire.js";

// The longest wait before a further gateway is asked.
const INTERVAL_MS = 1000;
// How long a download goes on with no call waiting for it.
const UNWANTED_MS = 600_000;
const NOT_IN_FORCE = "the gateway's roster is not the one in force";

/** What a download needs of its member. */
export interface Downloader {
  genesis: Genesis;
  /** Says which of the authority's keys are retired. By default none is. */
  retirement?: Retirement;
  /** Pays for each gateway but the first. */
  budget: RetryBudget;
  /** A later roster will not do, and the download ends once every gateway has failed, or its call has. */
  exact?: boolean;
  /** The gateways in use, the best first. */
  gateways(): Gateway[];
  service(gateway: Gateway, signal: AbortSignal): Pick<Service, "roster">;
  /** Learns a gateway's latest committee, which may confirm the heirs that signed its roster. */
  follow?(gateway: Gateway, signal: AbortSignal): Promise<void>;
  held(): Roster | undefined;
  /** Takes the result, whether or not a call still waits for it. */
  keep(roster: Roster, wanted: RosterRef[]): void;
}

function pullBudget(budget: RetryBudget): PullBudget {
  return {
    pay: (stalled, now) =>
      budget.take(0, now) ? "token" : stalled && budget.trickle("listing", 4 * budget.promptMs, now) ? "free" : "denied",
    refund: (now) => budget.credit(1, now),
  };
}

/** Each gateway is asked for its head, and then for pieces. Where a request's piece is the gateway itself, it is for the head. */
export class Download {
  /** A roster that covers any of these ends the download. */
  readonly #wanted: RosterRef[] = [];
  readonly #waiting = new Set<(roster?: Roster) => void>();
  #leftAt = 0;
  readonly #end = new AbortController();
  #timer?: ReturnType<typeof setTimeout>;
  readonly #intervalMs: number;
  readonly #transfer: Transfer<Gateway, Piece | Gateway>;
  /** By the keys of their heads, oldest first. */
  readonly #assemblies = new Map<string, Assembly>();
  /** Each gateway's own head, and the one that it is asked for pieces of. That may be earlier, so that gateways work together. */
  readonly #offers = new Map<Gateway, { own: Assembly; target: Assembly }>();
  /** The keys of heads whose rosters cover nothing that is wanted. */
  readonly #useless = new Set<string>();
  readonly #errors = new Map<Gateway, string>();
  /** The gateways whose last answer was a refusal of the member. */
  readonly #refusing = new Set<Gateway>();
  #progress?: { bytes: number; from: Gateway };

  constructor(private readonly member: Downloader) {
    this.#intervalMs = Math.min(member.budget.promptMs, INTERVAL_MS);
    const missing = (gateway: Gateway) => this.#offers.get(gateway)?.target.missing() ?? [gateway];
    this.#transfer = new Transfer<Gateway, Piece | Gateway>(this.#intervalMs, pullBudget(member.budget), missing, performance.now());
  }

  readonly #retirement: Retirement = (succession) => this.member.retirement?.(succession) ?? { ordered: 0 };

  get ended(): boolean {
    return this.#end.signal.aborted;
  }

  /** Waits for the end, and returns any roster that was fetched. That may be one which another call wanted. */
  wait(named: RosterRef, { timeoutMs = 60_000, signal }: CallOptions): Promise<Roster | undefined> {
    if (!this.#wanted.some(({ number }) => number === named.number)) {
      this.#wanted.push(named);
      this.#useless.clear();
    }
    return new Promise((resolve, reject) => {
      const leave = () => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        this.#waiting.delete(wake);
        this.#leftAt = performance.now();
      };
      const wake = (roster?: Roster) => (leave(), !roster && this.#refused ? reject(this.#excuse(named)) : resolve(roster));
      const giveUp = () => (leave(), reject(this.#excuse(named)));
      const timer = setTimeout(giveUp, Math.min(Math.max(timeoutMs, 0), 2 ** 31 - 1));
      if (signal?.aborted || timeoutMs <= 0) return giveUp();
      signal?.addEventListener("abort", giveUp);
      this.#waiting.add(wake);
      this.#step();
    });
  }

  get #refused(): boolean {
    return this.member.gateways().every((gateway) => this.#refusing.has(gateway));
  }

  #excuse({ number }: RosterRef): SealedError {
    if (this.#refused) {
      const advice = "ask the other party or the office, or use the member's new key";
      return new SealedError(
        "stale_roster",
        `every gateway refuses roster ${number} to this member's key, as if it were retired; ${advice}`,
      );
    }
    const words = [...this.#errors].map(([gateway, error]) => `${gateway.name}: ${error}`);
    return new SealedError(
      "stale_roster",
      this.#progress
        ? `the download of the ledger's roster ${number} has not finished (${Math.floor(this.#progress.bytes / 1000)} KB have come, ` +
            `the last from ${this.#progress.from.name}); allow it a longer timeout, or give the member that roster`
        : `no gateway has served the ledger's roster ${number} in time [${words.join("; ")}]; ` +
            "have the authority apply its proposal again, give the member that roster, or allow a slow link a longer timeout",
    );
  }

  #finish(roster?: Roster) {
    clearTimeout(this.#timer);
    this.#end.abort();
    this.#assemblies.clear();
    this.#offers.clear();
    this.#transfer.setSources([]);
    this.#waiting.forEach((wake) => wake(roster));
  }

  /** Makes the requests that are due, or ends a download that is no longer needed. */
  #step() {
    if (this.ended) return;
    const [now, { budget, exact }] = [performance.now(), this.member];
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#step(), this.#intervalMs / 4);
    const held = this.#held();
    this.#transfer.setSources(this.member.gateways());
    const unwanted = this.#waiting.size === 0 && (exact || now - this.#leftAt > (this.#progress ? UNWANTED_MS : 5 * budget.promptMs));
    if (
      unwanted ||
      this.#refused ||
      (exact ? this.#transfer.exhausted : this.#wanted.some((named) => held?.speaks(this.#retirement, named)))
    )
      return this.#finish();
    for (let request = this.#transfer.next(now); request; request = this.#transfer.next(now)) void this.#ask(request, held);
  }

  /** The member's hook may throw, and here there may be no caller to throw to. */
  #held(): Roster | undefined {
    try {
      return this.member.held();
    } catch {
      return undefined;
    }
  }

  async #ask(request: Request<Gateway, Piece | Gateway>, held?: Roster) {
    const gateway = request.source;
    const piece = request.piece === gateway ? undefined : (request.piece as Piece);
    const atLeast = BigInt(Math.min(...this.#wanted.map(({ number }) => number)));
    const question = { atLeast, knownSize: BigInt(held?.sum.size ?? 0), size: BigInt(piece?.of.head.size ?? 0), index: piece?.index };
    let [outcome, waitMs]: [Outcome, number] = ["failed", this.#intervalMs];
    this.#errors.set(gateway, this.#errors.get(gateway) ?? "no answer");
    try {
      const response = await this.member.service(gateway, this.#end.signal).roster(question, 0); // no timeout
      if (this.ended) return;
      this.#refusing.delete(gateway);
      outcome = "false"; // if the answer does not pass
      outcome = piece ? this.#takePiece(gateway, piece, response.piece) : await this.#takeHead(gateway, held, response);
    } catch (err) {
      this.#errors.set(gateway, err instanceof Error ? err.message : String(err));
      if (err instanceof SealedError && err.code === "unknown_member") this.#refusing.add(gateway);
      else this.#refusing.delete(gateway);
      if (err instanceof SealedError && isShed(err)) [outcome, waitMs] = ["busy", Math.max(err.retryAfterMs, waitMs)];
    }
    this.#transfer.done(request, outcome, this.member.budget.jittered(waitMs), performance.now());
    this.#step();
  }

  /** Makes the roster of a head at once if its events came with it, and otherwise sets its gateway to work. */
  async #takeHead(gateway: Gateway, held: Roster | undefined, response: { head: Bytes; events: Bytes }): Promise<Outcome> {
    const head = parseHead(this.member.genesis, response.head);
    ensure(!this.#useless.has(head.key), "unavailable", NOT_IN_FORCE);
    const { last, ordered } = this.#retirement(head.file.succession);
    if (!last && head.file.succession.length > ordered) {
      await this.member.follow?.(gateway, this.#end.signal).catch(() => {}); // if that fails, so does the gateway's roster
      if (this.ended) return "failed";
    }
    const mayCover = ({ number, digest }: RosterRef) => equal(head.ref.digest, digest) || (!this.member.exact && head.ref.number > number);
    if (!this.#wanted.some((named) => mayCover(named) && vouchedFor(head, this.#retirement, named))) {
      this.#errors.set(gateway, NOT_IN_FORCE);
      return "failed"; // the gateway may yet get the right one
    }
    const roster = Roster.extended(held, head, response.events);
    if (roster) return this.#complete(head, roster);
    const own = this.#assemblies.get(head.key) ?? new Assembly(head, held);
    this.#assemblies.set(head.key, own);
    const target = [...this.#assemblies.values()].find((a) => a === own || (a.head.proven && a.head.size <= head.size))!;
    this.#offers.set(gateway, { own, target });
    return "answered";
  }

  #takePiece(gateway: Gateway, piece: Piece, answer: Bytes): Outcome {
    const [offer, assembly] = [this.#offers.get(gateway), piece.of];
    if (offer?.target !== assembly) return "answered"; // the gateway has been turned to another head since it was asked
    try {
      assembly.add(piece, answer);
    } catch (err) {
      offer.target = offer.own;
      if (assembly !== offer.own) return "answered"; // the earlier head may be of a roster that was never ordered
      this.#offers.delete(gateway);
      // Or a liar could leave an assembly behind each time that it is asked.
      if (!assembly.head.proven && ![...this.#offers.values()].some(({ own }) => own === assembly)) this.#drop(assembly);
      throw err;
    }
    this.#progress = { bytes: (this.#progress?.bytes ?? 0) + piece.data!.length, from: gateway };
    try {
      const roster = assembly.roster();
      return roster ? this.#complete(assembly.head, roster) : "verified";
    } catch (err) {
      this.#useless.add(assembly.head.key);
      this.#drop(assembly);
      throw err;
    }
  }

  #drop(assembly: Assembly) {
    this.#assemblies.delete(assembly.head.key);
    for (const [gateway, offer] of this.#offers) {
      if (offer.own === assembly) this.#offers.delete(gateway);
      if (offer.target === assembly) offer.target = offer.own;
    }
  }

  #complete(head: Head, roster: Roster): Outcome {
    this.#useless.add(head.key);
    const covers = this.#wanted.some((named) => roster.speaks(this.#retirement, named));
    ensure(covers, "unavailable", NOT_IN_FORCE);
    this.member.keep(roster, this.#wanted);
    this.#finish(roster);
    return "verified";
  }
}
