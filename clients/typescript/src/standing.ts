// What one kind of call has learned of the gateways. It reads no clock: times are given, in milliseconds.

import type { Duty, RetryBudget } from "./budget.js";
import { DECLINED, type Gateway } from "./gateway.js";
import { SealedError } from "./wire.js";

/** How long a call bears on the order of the gateways. For as long, dealers that made one fail can know the member by that. */
const ORDER_MEMORY_MS = 10_000;
/** The longest wait for a hedge, in multiples of promptMs. A call so reaches 15 gateways in a minute. */
export const MAX_HEDGE_DELAY = 4;
/** The factor by which the usual time of a call moves with each one. */
const MEDIAN_STEP = 1.125;
/** How long a member is shed and served nothing before its detour moves for free, in multiples of promptMs. It is jittered. */
const STARVED_AFTER = 8;
/** How long each gateway then has, in the same unit. */
export const DETOUR_TURN = 5;

const SHEDS = ["overloaded", "throttled"];
const FAULTS = ["unavailable", "internal", "bad_receipt", "bad_block", "bad_batch", "bad_committee", "stale_committee"];

/** Ends an attempt that learned enough to be worth repeating at once. */
export const AGAIN = new SealedError("stale_epoch", "the committee has changed");

/** Reports whether a gateway has received a call, and turned it away for want of room. */
export const isShed = (error: SealedError) => SHEDS.includes(error.code) && error !== DECLINED;

/** Reports whether an error suggests that another gateway would do better. */
export const isFault = (error: SealedError) => FAULTS.includes(error.code);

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
  /** Since when it has done so with no gap of over ORDER_MEMORY_MS. */
  servingSince = -Infinity;
  /** When it last served one before a hedge was due. */
  promptAt = -Infinity;
  /** When it last failed, unless it has been redeemed since. */
  shunnedAt = -Infinity;
  /** When it last pleaded overload or became the detour, unless it has served a call since. */
  triedAt = -Infinity;
  /** Why calls were last held back. */
  shed?: SealedError;
  #window = Infinity;
  #resumeAt = -Infinity;
  #calledAt = -Infinity;
  #leftAt = -Infinity; // when the last attempt to end was abandoned, unless it was answered
  #sheds = 0; // in a row
  #held = { at: -Infinity, ms: 0 }; // when it last let go of a call that it had kept for over half of promptMs, and after how long

  constructor(
    readonly gateway: Gateway,
    private readonly pace: Pace,
  ) {}

  /**
   * Returns when it may be given a call, unless one ends first. A full window lets one through now and then, since those in it may be stuck.
   * The place of an abandoned attempt goes to a new call. Otherwise a backlog would send only calls that are about to time out.
   */
  opensAt(callBegan: number): number {
    const room = this.#window === Infinity || (this.calls < this.#window && callBegan >= this.#leftAt);
    return room ? this.#resumeAt : Math.max(this.#resumeAt, this.#calledAt + this.pace.budget.promptMs);
  }

  /** Whether it has shed a call, and given no other answer since. */
  get shedding(): boolean {
    return this.#sheds > 0;
  }

  becomeDetour(paid: boolean, now: number) {
    this.pace.detour = { standing: this, movedAt: now, paid };
    this.triedAt = now;
    if (this.#window === Infinity) this.#window = 1; // a backlog must not go there all at once
  }

  begin(now: number) {
    this.calls++;
    this.#calledAt = now;
  }

  won(now: number) {
    if (now - this.wonAt > ORDER_MEMORY_MS) this.servingSince = now;
    this.wonAt = now;
  }

  /** Only a proper reply to an attempt begun after the gateway was shunned redeems it. */
  end(began: number, outcome: Outcome, now: number) {
    this.calls--;
    if (now - began > this.pace.budget.promptMs / 2) this.#held = { at: now, ms: now - began };
    this.#leftAt = outcome === "abandoned" ? now : -Infinity;
    if (outcome === "abandoned") return;
    if (outcome !== "served" && isFault(outcome)) this.shunnedAt = now;
    else if (began >= this.shunnedAt) this.shunnedAt = -Infinity;

    const { pace } = this;
    if (outcome === "served") {
      this.#window++;
      [this.triedAt, pace.starvesAt] = [-Infinity, undefined];
    } else if (outcome.code === "overloaded") {
      this.triedAt = now;
      pace.starvesAt ??= now + pace.budget.jittered(STARVED_AFTER * pace.budget.promptMs);
    }

    if (outcome !== "served" && isShed(outcome)) {
      [this.#window, this.shed] = [Math.max(Math.floor(this.calls / 2), 1), outcome];
      // Calls that are shed together count as one.
      if (now >= this.#resumeAt) this.#resumeAt = now + pace.backoffMs(this.#sheds++, outcome);
    } else if (outcome !== AGAIN) {
      this.#sheds = 0;
      if (pace.detour.standing === this && outcome !== "served" && outcome !== DECLINED) {
        pace.detour.movedAt -= (DETOUR_TURN - 1) * pace.budget.promptMs; // it is not full, so its turn lasts only as long as a redial's wait
      }
      if (pace.detour.standing === this || (outcome === "served" && !pace.inTurn(now))) pace.detour.standing = undefined;
    }
  }

  /**
   * Returns its calls in flight, and up to four more if it has just kept one for long, however that ended. Liars can put hedges off,
   * and have every token spent, but they cannot keep new calls from going elsewhere.
   */
  load(now: number): number {
    const { at, ms } = this.#held;
    return this.calls + (now - at < ORDER_MEMORY_MS ? Math.min(1 / 2 + ms / this.pace.budget.promptMs, MAX_HEDGE_DELAY) : 0);
  }

  shunned(now: number): boolean {
    return now - this.shunnedAt < ORDER_MEMORY_MS;
  }

  /** Reports whether the gateway has just served a call, and has not failed since. It so has a connection. */
  standsIn(now: number): boolean {
    return this.shunnedAt === -Infinity && now - this.wonAt < ORDER_MEMORY_MS;
  }
}

/** How calls of one duty fare at all gateways together, with the budget that all duties share. */
export class Pace {
  /** The one further gateway to which calls that are shed may go. It outlasts a call that times out there. */
  detour: { standing?: Standing; movedAt: number; paid: boolean } = { movedAt: -Infinity, paid: false };
  /** It is set if a gateway has pleaded overload since a call was last served. */
  starvesAt?: number;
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

  starved(now: number): boolean {
    return now >= (this.starvesAt ?? Infinity);
  }

  /** Reports whether the detour's last move has yet to have its time. */
  inTurn(now: number): boolean {
    return now - this.detour.movedAt < DETOUR_TURN * this.budget.promptMs;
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
