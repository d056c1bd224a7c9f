// The times of which a watch's caller wants to hear, and the pings that ask an office for them.

import type { Clock } from "./clock.js";
import { PING_EVERY_MS } from "./frames.js";
import { ensure } from "./wire.js";

/**
 * When a connection's regular pings go, by performance.now(). Each connection draws its own, and nothing moves it. So the members
 * of an office that falls silent find out at an even rate, whatever they last heard, and need no further wait.
 */
export class Routine {
  readonly #first: number;

  constructor(spreadMs: number) {
    this.#first = performance.now() + PING_EVERY_MS - Math.random() * spreadMs;
  }

  /** Returns the first ping's time that is later than the given one. */
  after(time: number): number {
    return this.#first + PING_EVERY_MS * Math.max(0, Math.floor((time - this.#first) / PING_EVERY_MS) + 1);
  }
}

export class Expected {
  readonly #times = new Set<number>();
  #changed = (_now?: boolean) => {};

  constructor(private readonly clock: Clock) {}

  get #earliest(): number {
    return [...this.#times].reduce((a, b) => Math.min(a, b), Infinity);
  }

  add(timeMs: number) {
    ensure(Number.isSafeInteger(timeMs) && timeMs >= 0, "malformed", "the deadline is not a valid time");
    this.#times.add(timeMs);
    this.#changed();
  }

  /** Forgets those up to a time that the watch has reached. */
  pass(timeMs: number) {
    const passed = [...this.#times].filter((each) => each <= timeMs);
    passed.forEach((each) => this.#times.delete(each));
    if (passed.length > 0) this.#changed();
  }

  /** Has a ping sent at once. */
  askNow() {
    this.#changed(true);
  }

  /** Pings by a routine, and when the earliest time has come, until the returned function is called. */
  keepAsking(routine: Routine, ping: (timeMs: number) => void): () => void {
    let [timer, lastAt, asked]: [ReturnType<typeof setTimeout> | undefined, number, number] = [undefined, performance.now(), 0];
    const look = (atOnce = false) => {
      const [earliest, now] = [this.#earliest, this.clock.now()];
      const wish = earliest <= now ? earliest : 0;
      if (atOnce || (wish > 0 && wish !== asked) || performance.now() >= routine.after(lastAt)) {
        [lastAt, asked] = [performance.now(), wish];
        ping(wish);
      }
      clearTimeout(timer);
      timer = setTimeout(look, Math.min(routine.after(lastAt) - performance.now(), wish ? Infinity : earliest - now));
    };
    this.#changed = look;
    look();
    return () => {
      this.#changed = () => {};
      clearTimeout(timer);
    };
  }
}
