// Preparing for a handover, so that all members do not fetch the next committee at its closing (docs/spec/handover.md).

import type { RetryBudget } from "./budget.js";
import { type Committees, completed, hintedEpoch } from "./committees.js";
import type { Service } from "./gateway.js";
import type { Bytes } from "./wire.js";

/** Bounds the time over which a gateway can have members spread their fetches. */
const MAX_DELAY_MS = 5_000;
const FETCH_TIMEOUT_MS = 15_000;

/** Holds the committee that a gateway says will sit next. Nothing is ever split for that until it is proven. */
export class Hints {
  #hint?: { epoch: number; encoded: Bytes };
  /** The last epoch in which a notice was heeded. */
  #heeded = 0;

  constructor(
    private readonly committees: Committees,
    private readonly budget: RetryBudget,
  ) {}

  /** The epoch of the hint, if that is the next, and otherwise 0. */
  get epoch(): number {
    return this.#hint?.epoch === this.committees.latest.epoch + 1 ? this.#hint.epoch : 0;
  }

  /**
   * Fetches the hint at a random moment within the given time, if there is any and the budget can spare a token.
   * It does so once in an epoch, or false notices would take every token.
   */
  heed(withinMs: number, service: (signal: AbortSignal) => Service) {
    const { epoch } = this.committees.latest;
    if (withinMs === 0 || this.#heeded === epoch || !this.budget.take(1, performance.now())) return;
    this.#heeded = epoch;
    const fetch = async () => {
      const { committee } = await service(AbortSignal.timeout(FETCH_TIMEOUT_MS)).committee({ hint: true });
      this.#hint = { epoch: hintedEpoch(committee), encoded: committee };
    };
    const start = () => fetch().catch(() => {}); // a member without a hint only takes a round trip more
    const timer: number | { unref(): void } = setTimeout(start, Math.random() * Math.min(withinMs, MAX_DELAY_MS));
    if (typeof timer === "object") timer.unref(); // a program that has saved its trade need not wait
  }

  /** Returns what a gateway would send for the hinted committee, given its completion. The caller verifies that. */
  complete(completion: Bytes): Bytes | undefined {
    return this.epoch > 0 ? completed(this.committees.latest, this.#hint!.encoded, completion) : undefined;
  }
}
