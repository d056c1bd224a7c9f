// How many of a member's calls are under way. They share one thread, so a crowd that advanced together would time out together.

import type { CallOptions } from "./failover.js";
import { SealedError } from "./wire.js";

/** So many trades keep a slow thread busy for about a second. */
export const PLACES = 32;

interface Waiter {
  deadline: number;
  enter(): void;
}

/** The places for one kind of call, and the calls that wait for one. */
export class Turns {
  #free = PLACES;
  /** The oldest first. */
  readonly #waiting = new Set<Waiter>();
  /** How long the last call to succeed kept its place. */
  #tookMs = 0;

  /** Does the work once there is a place. It throws unavailable, with nothing done, if the call is over before then. */
  async run<T>(options: CallOptions, work: () => Promise<T>): Promise<T> {
    if (this.#free > 0) this.#free--;
    else await this.#wait(options);
    const began = performance.now();
    try {
      const result = await work();
      this.#tookMs = performance.now() - began;
      return result;
    } finally {
      const next = this.#next();
      if (next) next.enter();
      else this.#free++;
    }
  }

  /** Returns the oldest call that has time to finish, or else the newest. In a backlog that lasts, the oldest never has. */
  #next(): Waiter | undefined {
    const enough = performance.now() + 2 * this.#tookMs;
    let next: Waiter | undefined;
    for (next of this.#waiting) if (next.deadline > enough) break;
    return next;
  }

  #wait({ timeoutMs = 60_000, signal }: CallOptions): Promise<void> {
    return new Promise((resolve, reject) => {
      const leave = () => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        this.#waiting.delete(waiter);
      };
      const waiter = { deadline: performance.now() + timeoutMs, enter: () => (leave(), resolve()) };
      const giveUp = () => (leave(), reject(new SealedError("unavailable", "the call ended unsent, behind the member's other calls")));
      const timer = setTimeout(giveUp, Math.min(Math.max(timeoutMs, 0), 2 ** 31 - 1));
      if (signal?.aborted) return giveUp();
      signal?.addEventListener("abort", giveUp);
      this.#waiting.add(waiter);
    });
  }
}
