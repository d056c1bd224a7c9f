// How many of a member's calls are under way. They share one thread, so a crowd that advanced together would time out together.

import type { CallOptions } from "./failover.js";
import { SealedError } from "./wire.js";

/** So many trades keep a slow thread busy for about a second. */
export const PLACES = 32;

/** The least time after which a call is taken to be only waiting, as for an archive that is down. */
const STUCK_MS = 1000;
/** How often one such call gives up its place, unless the thread is so busy that the timer is late by a fifth of that. */
const REVIEW_MS = 100;

interface Call {
  deadline: number;
  /** When it got its place. */
  began?: number;
  wake?(): void;
}

/** The places for one kind of call, and the calls that wait for one. */
export class Turns {
  /** Both have the oldest first. */
  readonly #placed = new Set<Call>();
  readonly #waiting = new Set<Call>();
  /** How long the last call to succeed took once it had a place. */
  #tookMs = 0;
  #review?: ReturnType<typeof setTimeout>;

  /** Does the work once there is a place. It throws unavailable, with nothing done, if the call is over before then. */
  async run<T>({ timeoutMs = 60_000, signal }: CallOptions, work: () => Promise<T>): Promise<T> {
    const call: Call = { deadline: performance.now() + timeoutMs };
    if (this.#placed.size < PLACES) this.#place(call);
    else await this.#wait(call, timeoutMs, signal);
    try {
      const result = await work();
      this.#tookMs = performance.now() - call.began!;
      return result;
    } finally {
      if (this.#placed.delete(call)) this.#place(this.#next());
    }
  }

  #place(call?: Call) {
    if (!call) return;
    call.began = performance.now();
    this.#placed.add(call);
    call.wake?.();
  }

  /** Gives the place of a call that is stuck to the newest, which is the least likely to wait for the same thing. */
  #reviewSoon() {
    const due = performance.now() + REVIEW_MS;
    this.#review ??= setTimeout(() => {
      const [now, [oldest]] = [performance.now(), this.#placed];
      this.#review = undefined;
      if (this.#waiting.size === 0) return;
      if (now - due < REVIEW_MS / 5 && now - oldest.began! > Math.min(Math.max(STUCK_MS, 2 * this.#tookMs), 5 * STUCK_MS)) {
        this.#placed.delete(oldest);
        this.#place([...this.#waiting].at(-1));
      }
      this.#reviewSoon();
    }, REVIEW_MS);
  }

  /** Returns the oldest call that has time to finish, or else the newest. In a backlog that lasts, the oldest never has. */
  #next(): Call | undefined {
    const enough = performance.now() + 2 * this.#tookMs;
    let next: Call | undefined;
    for (next of this.#waiting) if (next.deadline > enough) break;
    return next;
  }

  #wait(call: Call, timeoutMs: number, signal?: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      const leave = () => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        this.#waiting.delete(call);
      };
      call.wake = () => (leave(), resolve());
      const giveUp = () => (leave(), reject(new SealedError("unavailable", "the call ended unsent, behind the member's other calls")));
      const timer = setTimeout(giveUp, Math.min(Math.max(timeoutMs, 0), 2 ** 31 - 1));
      if (signal?.aborted) return giveUp();
      signal?.addEventListener("abort", giveUp);
      this.#waiting.add(call);
      this.#reviewSoon();
    });
  }
}
