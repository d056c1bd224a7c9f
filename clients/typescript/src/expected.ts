// The times of which a watch's caller wants to hear, and the pings that ask an office for them.

import type { Clock } from "./clock.js";
import { PING_EVERY_MS } from "./frames.js";
import { ensure } from "./wire.js";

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

  /** Pings every so often, and when the earliest time has come, until the returned function is called. */
  keepAsking(ping: (timeMs: number) => void): () => void {
    let [timer, lastAt, asked]: [ReturnType<typeof setTimeout> | undefined, number, number] = [undefined, performance.now(), 0];
    const look = (atOnce = false) => {
      const [earliest, now] = [this.#earliest, this.clock.now()];
      const wish = earliest <= now ? earliest : 0;
      if (atOnce || (wish > 0 && wish !== asked) || performance.now() - lastAt >= PING_EVERY_MS) {
        [lastAt, asked] = [performance.now(), wish];
        ping(wish);
      }
      clearTimeout(timer);
      timer = setTimeout(look, Math.min(lastAt + PING_EVERY_MS - performance.now(), wish ? Infinity : earliest - now));
    };
    this.#changed = look;
    look();
    return () => {
      this.#changed = () => {};
      clearTimeout(timer);
    };
  }
}
