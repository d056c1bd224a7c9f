// One call's way among the gateways: which to try next, and when to give up. Like standing.ts, it reads no clock.
// Go's internal/net/failover has the same rules, and its testdata/traces.txt holds both to them.

import { CALLS_PER_TOKEN, RESERVE } from "./budget.js";
import { DECLINED } from "./gateway.js";
import { AGAIN, DETOUR_TURN, isFault, isShed, MAX_HEDGE_DELAY, type Outcome, type Pace, type Standing } from "./standing.js";
import { FINAL_CODES, SealedError } from "./wire.js";

export interface Policy {
  /** A code that ends the call if every gateway gives it. No refusal carries a proof, so one gateway's word is not enough. */
  refusal?: string;
  /** Whether an honest gateway may throttle the call, as it does only to trades. */
  throttles?: boolean;
}

const REFUSALS_OF_A_MEMBER = ["unknown_member", "unauthenticated"];
const NO_ANSWER = new SealedError("unavailable", "no answer in time");

/** How many times longer a hedge waits for each token that has been spent. */
const HEDGE_GROWTH = 3;
/** For how long a call dials only fallbacks beside a gateway that is silent, or has shed it, in multiples of promptMs. */
const SILENCE_PATIENCE = 5;
const SHED_PATIENCE = 15;

/** One gateway's part in a call. */
export interface Lane {
  standing: Standing;
  running: boolean;
  /** Whether its attempt was begun while another gateway might yet serve the call. */
  fallback?: boolean;
  /** Whether it was begun beside another. */
  hedge?: boolean;
  began: number;
  /** Of its last attempt. */
  error?: SealedError;
  /** Whether some attempt has ended with AGAIN. */
  repeated?: boolean;
  failures: number;
  resumeAt: number;
}

export class Race {
  #lanes: Lane[] = [];
  #began = Infinity;
  /** By the pace when the call began. */
  readonly #overdueMs: number;
  /** How many attempts may run beside the first. */
  #hedges = 0;
  /** Tokens. */
  #spent = 0;
  /** Whether any gateway has refused the call. */
  #refused = false;

  /** The gateways are in the order of preference. */
  constructor(
    private readonly policy: Policy,
    private readonly pace: Pace,
    standings: Standing[],
  ) {
    this.#overdueMs = pace.overdueMs;
    this.relist(standings);
  }

  /** Sets the gateways. Those that stay keep their lanes, and new ones follow them. */
  relist(standings: Standing[]) {
    const kept = this.#lanes.filter((lane) => standings.includes(lane.standing));
    const added = standings
      .filter((standing) => !kept.some((lane) => lane.standing === standing))
      .map((standing) => ({ standing, running: false, began: -Infinity, failures: 0, resumeAt: 0 }));
    this.#lanes = [...kept, ...added];
  }

  get #running(): Lane[] {
    return this.#lanes.filter((lane) => lane.running);
  }

  /** Whether a further attempt would be a new hedge. */
  get #full(): boolean {
    return this.#running.length > this.#hedges;
  }

  /** Starts the lane that has waited longest, if it is time for one and the budget allows it. */
  start(now: number): Lane | undefined {
    this.#began = Math.min(this.#began, now);
    const hedge = this.#full;
    if (hedge && now < this.#hedgeAt(now)) return undefined;
    const open = this.#lanes.filter((lane) => !lane.running && this.#opensAt(lane) <= now);
    const ready = open.filter((lane) => hedge || !this.#needsDetour(lane, now));
    const detours = open.filter((lane) => !ready.includes(lane));
    if (detours.length > 0) ready.push(detours.reduce((a, b) => (b.standing.triedAt < a.standing.triedAt ? b : a)));
    ready.sort((a, b) => a.resumeAt - b.resumeAt || (hedge ? this.#doubt(a) - this.#doubt(b) : 0));
    for (const lane of ready) {
      const paid = this.#pay(lane, hedge, now);
      if (paid) return this.#begin(lane, hedge, now);
    }
    return undefined;
  }

  #begin(lane: Lane, hedge: boolean, now: number): Lane {
    const { detour } = this.pace;
    if (hedge) this.#hedges++;
    lane.fallback = lane !== this.#lanes[0] && (this.#hopeful(now) || (lane.standing === detour.standing && !detour.paid));
    [lane.running, lane.hedge, lane.began] = [true, hedge, now];
    lane.standing.begin(now);
    return lane;
  }

  /** Reports whether the call may go to a lane's gateway only by moving the detour there. */
  #needsDetour(lane: Lane, now: number): boolean {
    const { standing } = lane;
    if (lane.began > -Infinity && lane.error?.code !== "overloaded") return false;
    if (standing.standsIn(now)) return false;
    if (standing === this.pace.detour.standing) {
      // A second attempt as slow as the first would outlast the turn.
      return this.pace.starved(now) && !!lane.error && now - lane.began > (DETOUR_TURN * this.pace.budget.promptMs) / 2;
    }
    const home = this.#lanes.find(({ error }) => !error || !isFault(error)); // to return there is no detour
    if (lane === this.#lanes[0] || lane === home) return this.pace.starved(now) && standing.shedding;
    if (this.#refused && !this.#hopeful(now)) return false; // the refusal stands only once every gateway has been asked
    return this.pace.starved(now) || this.#met("overloaded", now);
  }

  /**
   * Moves the detour to a lane's gateway if a move is due, and reports whether it was. That costs a token.
   * But a member cannot tell liars from a ledger that is full, so one that is starved asks each gateway in turn for nothing.
   */
  #moveDetour(next: Lane, now: number): boolean {
    const [{ budget, detour }, starved] = [this.pace, this.pace.starved(now)];
    // All that a token buys a starved member is a dial that cannot be declined.
    const wanted = !starved || (now - this.#began >= SHED_PATIENCE * budget.promptMs && !next.standing.shedding);
    const paid = wanted && now - detour.movedAt >= this.#detourGapMs(now) && this.#spend(0, now);
    if (!paid && (!starved || this.pace.inTurn(now))) return false;
    next.standing.becomeDetour(paid, now);
    return true;
  }

  #opensAt(lane: Lane): number {
    return Math.max(lane.resumeAt, lane.standing.opensAt(this.#began));
  }

  /** Returns why a lane has not served the call: its last failure, or else what has closed its window. */
  #obstacle({ error, running, standing }: Lane, now: number): SealedError | undefined {
    return error ?? (!running && standing.opensAt(this.#began) > now ? standing.shed : undefined);
  }

  /** Reports whether some lane's obstacle has a code. */
  #met(code: string, now: number): boolean {
    return this.#lanes.some((lane) => this.#obstacle(lane, now)?.code === code);
  }

  /** Reports whether some gateway has treated the call as an honest one does when the whole ledger is slow. */
  #hopeful(now: number): boolean {
    const { promptMs } = this.pace.budget;
    return this.#lanes.some((lane) => {
      if (lane.running) return now - lane.began < SILENCE_PATIENCE * promptMs && !this.#refuses(lane);
      const error = this.#obstacle(lane, now);
      return !!error && isShed(error) && now - this.#began < SHED_PATIENCE * promptMs;
    });
  }

  /**
   * Ranks a gateway for a hedge, by what other calls have seen of it since this one began. Calls that are stuck
   * together so spend their few tokens on different gateways, and all follow the one that gets through.
   */
  #doubt({ standing }: Lane): number {
    if (standing.promptAt >= this.#began) return -1;
    return Number(standing.shunnedAt > this.#began || standing.calls > 0);
  }

  /** Reports whether, since this call's attempts began, the next gateway has served a call promptly, and theirs have served none. */
  #outrun(next: Lane): boolean {
    if (this.#overdueMs > this.pace.budget.promptMs) return false; // on a ledger that is slow for all, that shows only whose batch came first
    return this.#running.every(({ began, standing }) => next.standing.promptAt >= began && standing.wonAt <= began);
  }

  #hedgeAt(now: number): number {
    const [{ budget }, overdueMs] = [this.pace, this.#overdueMs];
    const began = Math.max(...this.#lanes.filter(({ running, error }) => running || error === DECLINED).map((lane) => lane.began));
    if (this.#lanes.some((lane) => !lane.running && this.#outrun(lane))) return began + overdueMs;
    const spent = Math.max(this.#hedges, RESERVE - budget.balance(now));
    return began + Math.min(overdueMs * HEDGE_GROWTH ** spent, MAX_HEDGE_DELAY * budget.promptMs);
  }

  /**
   * Charges the budget for an attempt, and reports whether it could. It is free to go on from a gateway that has lied or refused,
   * since slowness causes neither. It is also free to go to one that has just served a call, if that makes no second copy.
   */
  #pay(next: Lane, hedge: boolean, now: number): boolean {
    const { budget, duty } = this.pace;
    if (hedge) {
      return this.#outrun(next) || this.#spend(0, now) || (this.#blackout && budget.trickle(duty, MAX_HEDGE_DELAY * budget.promptMs, now));
    }
    if (this.#needsDetour(next, now)) return this.#moveDetour(next, now);
    if (next.standing.standsIn(now) || next.standing === this.pace.detour.standing) return true;
    const further = (next.began === -Infinity && next !== this.#lanes[0]) || next.error === DECLINED;
    if (!(further && this.#met("unavailable", now)) && next.error?.code !== "unavailable") return true;
    return this.#spend(1, now) || budget.trickle(duty, budget.jittered(budget.promptMs), now); // an outage leaves a token for a hedge
  }

  /** Whether calls are usually prompt, and yet none has been served since this one began. Gateways may then have hung. */
  get #blackout(): boolean {
    return this.#overdueMs <= this.pace.budget.promptMs && this.#lanes.every(({ standing }) => standing.wonAt <= this.#began);
  }

  /**
   * Returns how long after one move a token may pay for the next. Each token that
   * has not come back is a sign that all gateways are full, and triples it.
   */
  #detourGapMs(now: number): number {
    const { budget } = this.pace;
    return (budget.promptMs * (HEDGE_GROWTH ** Math.round(RESERVE - budget.balance(now)) - 1)) / 4;
  }

  #spend(keep: number, now: number): boolean {
    const paid = this.pace.budget.take(keep, now);
    if (paid) this.#spent++;
    return paid;
  }

  /** Returns when to look again, unless an attempt ends first. */
  changesAt(now: number): number {
    const { budget, duty } = this.pace;
    if (this.#full && now < this.#hedgeAt(now)) return Math.min(this.#hedgeAt(now), now + budget.promptMs);
    // Nothing signals that the budget has a token, so a call looks, but ever less often.
    const lookAt = now + Math.min(Math.max((now - this.#began) / 4, budget.promptMs / 8), budget.promptMs);
    const times = [budget.nextTrickle(duty), ...this.#lanes.filter((lane) => !lane.running).map((lane) => this.#opensAt(lane))];
    return Math.min(lookAt, ...times.filter((time) => time > now));
  }

  /**
   * Shuns the gateways that had a head start and still lost, and gives the call's tokens back if the winner was prompt.
   * A loser that served other calls promptly meanwhile was not at fault, so then it does neither.
   */
  won(winner: Lane, now: number) {
    const [{ budget }, tookMs] = [this.pace, now - winner.began];
    this.#stop(winner, "served", now);
    winner.standing.won(now);
    if (tookMs < this.#overdueMs) winner.standing.promptAt = now;
    let refund = tookMs < budget.promptMs ? this.#spent : 0;
    for (const lane of this.#running) {
      if (lane.began < winner.began && lane.standing.promptAt < winner.began) this.#stop(lane, NO_ANSWER, now);
      else refund--;
    }
    this.pace.succeeded(tookMs);
    budget.credit(1 / CALLS_PER_TOKEN + Math.max(refund, 0), now);
  }

  failed(lane: Lane, error: SealedError, now: number) {
    this.#stop(lane, error, now);
    lane.error = error;
    if (error === AGAIN && !lane.repeated) {
      lane.repeated = true; // an honest gateway names the latest committee at once, and a liar one at a time
      return;
    }
    if (error === DECLINED && lane.hedge) this.#hedges--;
    this.#refused ||= this.#refuses(lane);
    if (this.#refuses(lane) && now - lane.began < this.pace.budget.promptMs) {
      this.pace.budget.credit(this.#spent, now); // it is a prompt answer too
      this.#spent = 0;
    }
    lane.resumeAt = now + this.pace.backoffMs(lane.failures++, error);
  }

  end(now: number) {
    this.#running.forEach((lane) => this.#stop(lane, "abandoned", now));
  }

  #stop(lane: Lane, outcome: Outcome, now: number) {
    lane.running = false;
    lane.standing.end(lane.began, outcome, now);
  }

  #refuses({ error }: Lane): boolean {
    return !!error && !error.retryAfterMs && [this.policy.refusal, ...REFUSALS_OF_A_MEMBER].includes(error.code);
  }

  /**
   * Returns the refusal that ends the call, if no gateway is left to gainsay it. To refuse the member takes them all.
   * Those that do so say nothing of the question, so the policy's refusal must not be the word of fewer.
   */
  verdict(): SealedError | undefined {
    const proven = this.#lanes.find(({ error }) => error && FINAL_CODES.includes(error.code));
    if (proven) return proven.error;
    const { refusal } = this.policy;
    const refusing = this.#lanes.filter((lane) => this.#refuses(lane));
    if (refusing.length < this.#lanes.length) return undefined;
    const ofCall = refusing.filter(({ error }) => error?.code === refusal);
    if (ofCall.length === 0) return refusing[0].error;
    return 2 * ofCall.length >= refusing.length ? ofCall[0]?.error : undefined;
  }

  /** Sums up why no gateway succeeded in time. Throttled blames the member, so it takes the word of all, and so does a wait. */
  excuse(now: number): SealedError {
    const errors = this.#lanes.map((lane) => this.#obstacle(lane, now));
    const unanimous = ["bad_committee", "stale_committee", ...(this.policy.throttles ? ["throttled"] : [])].find((code) =>
      errors.every((error) => error?.code === code),
    );
    const words = this.#lanes.map(({ standing }, k) => `${standing.gateway.name}: ${errors[k]?.message ?? "no answer"}`);
    return new SealedError(
      unanimous ?? (errors.some((error) => error?.code === "overloaded") ? "overloaded" : "unavailable"),
      `no gateway served the call in time [${words.join("; ")}]`,
      Math.min(...errors.map((error) => error?.retryAfterMs ?? 0)),
    );
  }
}
