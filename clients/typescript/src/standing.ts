// What one kind of call has learned of the gateways. It reads no clock: times are given, in milliseconds.

import type { Duty, RetryBudget } from "./budget.js";
import { DECLINED, type Gateway } from "./gateway.js";
import type { SealedError } from "./wire.js";

/** How long a call bears on the order of the gateways. For as long, dealers that made one fail can know the member by that. */
const ORDER_MEMORY_MS = 10_000;
/** The longest wait for a hedge, in multiples of promptMs. A call so reaches 15 gateways in a minute. */
export const MAX_HEDGE_DELAY = 4;
/** The factor by which the usual time of a call moves with each one. */
const MEDIAN_STEP = 1.125;

const SHEDS = ["overloaded", "throttled"];
const FAULTS = ["unavailable", "internal", "bad_receipt", "bad_block", "bad_batch", "bad_committee", "stale_committee"];

/** Reports whether a gateway has received a call, and turned it away for want of room. */
export const isShed = (error: SealedError) => SHEDS.includes(error.code) && error !== DECLINED;

/** How an attempt ended. One that was abandoned says nothing of its gateway. */
export type Outcome = "served" | "abandoned" | SealedError;

/**
 * One gateway's health and window. When it sheds a call, the others wait as long as it asks, and then half as many go ahead.
 * Each answer makes room for one more, as when TCP starts. A liar can so hold back only what would have gone to itself.
 */
export class Standing {
  /** In flight. */
  calls = 0;
  /** When it last served a call. */
  wonAt = -Infinity;
  /** When it last served one before a hedge was due. */
  promptAt = -Infinity;
  /** When it last failed, unless it has been redeemed since. */
  shunnedAt = -Infinity;
  /** Why calls were last held back. */
  shed?: SealedError;
  #window = Infinity;
  #resumeAt = -Infinity;
  #calledAt = -Infinity;
  #sheds = 0; // in a row

  constructor(
    readonly gateway: Gateway,
    private readonly pace: Pace,
  ) {}

  /** When it may be given a call, unless one ends first. A full window lets one through now and then, since those in it may be stuck. */
  get opensAt(): number {
    return this.calls < this.#window ? this.#resumeAt : Math.max(this.#resumeAt, this.#calledAt + this.pace.budget.promptMs);
  }

  /** Whether it has shed a call, and served none since. The detour that found this out has paid for all. */
  get shedding(): boolean {
    return this.#sheds > 0;
  }

  begin(now: number) {
    this.calls++;
    this.#calledAt = now;
  }

  /** Only a proper reply to an attempt begun after the gateway was shunned redeems it. */
  end(began: number, outcome: Outcome, now: number) {
    this.calls--;
    if (outcome === "abandoned") return;
    if (outcome !== "served" && FAULTS.includes(outcome.code)) this.shunnedAt = now;
    else if (began >= this.shunnedAt) this.shunnedAt = -Infinity;

    if (outcome === "served") {
      this.#window++;
      this.#sheds = 0;
    } else if (isShed(outcome)) {
      [this.#window, this.shed] = [Math.max(Math.floor(this.calls / 2), 1), outcome];
      // Calls that are shed together count as one.
      if (now >= this.#resumeAt) this.#resumeAt = now + this.pace.backoffMs(this.#sheds++, outcome);
    }
  }

  shunned(now: number): boolean {
    return now - this.shunnedAt < ORDER_MEMORY_MS;
  }

  /** Reports whether the gateway has just served a call, and so has a connection. */
  standsIn(now: number): boolean {
    return now - this.wonAt < ORDER_MEMORY_MS;
  }
}

/** How long calls of one duty usually take, at any gateway, with the budget that all duties share. */
export class Pace {
  #medianMs: number;

  constructor(
    readonly budget: RetryBudget,
    readonly duty: Duty,
  ) {
    this.#medianMs = budget.promptMs / 4;
  }

  /** The wait past which another gateway is likely to do better. */
  get overdueMs(): number {
    return 2 * this.#medianMs;
  }

  succeeded(tookMs: number) {
    const { promptMs } = this.budget;
    const moved = this.#medianMs * (tookMs < this.#medianMs ? 1 / MEDIAN_STEP : MEDIAN_STEP);
    this.#medianMs = Math.min(Math.max(moved, promptMs / 4), (MAX_HEDGE_DELAY * promptMs) / 2);
  }

  /** Returns the wait after a failure, which so many others have preceded. */
  backoffMs(failures: number, { retryAfterMs }: SealedError): number {
    return this.budget.jittered(Math.max(Math.min(20 * 2 ** failures, 1000), retryAfterMs));
  }
}
