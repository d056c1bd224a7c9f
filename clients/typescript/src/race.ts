// One call's way among the gateways: which to try next, and when to give up. Like standing.ts, it reads no clock.

import { backOff, type Pace, type Standing } from "./standing.js";
import { SealedError } from "./wire.js";

export interface Policy {
  /** A code that ends the call if every gateway gives it. No refusal carries a proof, so one gateway's word is not enough. */
  refusal?: string;
  /** Whether an honest gateway may throttle the call, as it does only to trades. */
  throttles?: boolean;
}

/** Ends an attempt that learned enough to be worth repeating at once. */
export const AGAIN = new SealedError("stale_epoch", "the committee has changed");

const REFUSALS_OF_A_MEMBER = ["unknown_member", "unauthenticated"];
const SHEDS = ["overloaded", "throttled"];
const FAULTS = ["unavailable", "internal", "bad_receipt", "bad_block", "bad_batch"];

/** How many times the patience a call waits at one gateway, while the others do no better. */
const FAVOUR = 3;

/** One gateway's part in a call. */
export interface Lane {
  standing: Standing;
  running: boolean;
  began: number;
  /** Of its last attempt. */
  error?: SealedError;
  failures: number;
  resumeAt: number;
}

const opensAt = (lane: Lane) => Math.max(lane.resumeAt, lane.standing.opensAt);
/** Its gateway has answered no call since its attempt began. */
const silent = (lane: Lane) => lane.standing.heardAt <= lane.began;

export class Race {
  #lanes: Lane[] = [];

  constructor(
    private readonly policy: Policy,
    private readonly pace: Pace,
    standings: Standing[],
    now: number,
  ) {
    this.relist(standings, now);
  }

  /**
   * Sets the gateways. Those that stay keep their lanes, and new ones follow them.
   * Shunned gateways come last. Calls pile up at one that stalls, so of the rest the least busy leads.
   */
  relist(standings: Standing[], now: number) {
    const kept = this.#lanes.filter((lane) => standings.includes(lane.standing));
    const added = standings
      .filter((standing) => !kept.some((lane) => lane.standing === standing))
      .map((standing) => ({ standing, shunned: Number(standing.shunned(now)), load: standing.calls.size + Math.random() }))
      .sort((a, b) => a.shunned - b.shunned || a.load - b.load)
      .map(({ standing }) => ({ standing, running: false, began: 0, failures: 0, resumeAt: 0 }));
    this.#lanes = [...kept, ...added];
  }

  get #running(): Lane[] {
    return this.#lanes.filter((lane) => lane.running);
  }

  /** Starts the lane that has waited longest, if it is time for one. */
  start(now: number): Lane | undefined {
    const ready = this.#lanes.filter((lane) => !lane.running && opensAt(lane) <= now).sort((a, b) => a.resumeAt - b.resumeAt);
    const next = ready.find((lane) => this.#worthStarting(lane, now));
    if (!next) return undefined;
    [next.running, next.began] = [true, now];
    next.standing.begin(next);
    return next;
  }

  #worthStarting(next: Lane, now: number): boolean {
    const running = this.#running;
    const began = Math.max(...running.map((lane) => lane.began)); // or -Infinity, if none runs
    if (now >= began + FAVOUR * this.pace.patienceMs) return true;
    // If the other gateway is as slow, it is the ledger that is, and hedging only adds load.
    if (next.standing.lag(now) > (now - began) / 2) return false;
    if (now >= began + this.pace.patienceMs) return true;
    if (now < began + this.pace.overdueMs || next.standing.shunned(now)) return false;
    // To leave a gateway that is known to have stalled takes nothing from the budget.
    return running.every((lane) => lane.standing.doubted(now) && silent(lane)) || (!next.error && this.pace.spend(now));
  }

  /** Returns when to look again, unless an attempt ends first. */
  changesAt(now: number): number {
    const waits = [this.pace.overdueMs, this.pace.patienceMs, FAVOUR * this.pace.patienceMs];
    const times = this.#lanes.flatMap((lane) => (lane.running ? waits.map((wait) => lane.began + wait) : opensAt(lane)));
    return Math.min(...times.filter((time) => time > now));
  }

  /** Shuns those that had a head start and lost. A short one may be lost by chance, unless the winner was prompt and they were silent. */
  won(winner: Lane, now: number) {
    const prompt = now < winner.began + this.pace.overdueMs;
    this.#stop(winner);
    winner.standing.replied(winner.began, now);
    this.pace.succeeded(now - winner.began);
    for (const lane of this.#running) {
      const outOfPatience = winner.began >= lane.began + this.pace.patienceMs;
      if (outOfPatience || (lane.began < winner.began && prompt && silent(lane))) lane.standing.shun(now);
    }
  }

  failed(lane: Lane, error: SealedError, now: number) {
    this.#stop(lane);
    lane.error = error;
    lane.resumeAt = error === AGAIN ? 0 : backOff(now, lane.failures++, error);
    if (FAULTS.includes(error.code)) lane.standing.shun(now);
    else if (SHEDS.includes(error.code)) lane.standing.holdBack(error, now);
    else lane.standing.replied(lane.began, now);
  }

  end() {
    this.#running.forEach((lane) => this.#stop(lane));
  }

  #stop(lane: Lane) {
    lane.running = false;
    lane.standing.calls.delete(lane);
  }

  #refuses({ error }: Lane): boolean {
    return !!error && !error.retryAfterMs && [this.policy.refusal, ...REFUSALS_OF_A_MEMBER].includes(error.code);
  }

  /**
   * Returns the refusal that ends the call, if no gateway is left to gainsay it. To refuse the member takes them all.
   * Those that do so say nothing of the question, so the policy's refusal must not be the word of fewer.
   */
  verdict(): SealedError | undefined {
    const tooOld = this.#lanes.find(({ error }) => error?.code === "too_old"); // which only the verifier finds
    if (tooOld) return tooOld.error;
    const { refusal } = this.policy;
    const refusing = this.#lanes.filter((lane) => this.#refuses(lane));
    if (refusing.length < this.#lanes.length) return undefined;
    const ofCall = refusing.filter(({ error }) => error?.code === refusal);
    if (ofCall.length === 0) return refusing[0].error;
    return 2 * ofCall.length >= refusing.length ? ofCall[0]?.error : undefined;
  }

  /** Sums up why no gateway succeeded in time. Throttled blames the member, so it takes the word of all, and so does a wait. */
  excuse(now: number): SealedError {
    const errors = this.#lanes.map(
      ({ error, running, standing }) => error ?? (!running && standing.opensAt > now ? standing.shed : undefined),
    );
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
