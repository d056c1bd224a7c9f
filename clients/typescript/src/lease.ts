// A split holds the whole ciphertext, wrapped for its committee's audit key, and the gateway has it even if it refuses it.
// So a member splits for a committee only for a short term after it last had proof that this one sat (docs/spec/order-keys.md).

const MAX_TERM_MS = 5 * 60_000;

/** A moment by both of the machine's clocks. The monotonic one stands still while the machine sleeps, and the other can be set. */
export interface Moment {
  monotonicMs: number;
  wallMs: number;
}

export const moment = (): Moment => ({ monotonicMs: performance.now(), wallMs: Date.now() });

export class Lease {
  readonly #termMs: number;
  #since: Moment = { monotonicMs: -Infinity, wallMs: -Infinity };

  constructor(roundSeconds: number) {
    this.#termMs = Math.min(MAX_TERM_MS, 1000 * roundSeconds);
  }

  /** Takes the moment at which a call began whose answer was signed during it. */
  renew(began: Moment) {
    if (began.monotonicMs > this.#since.monotonicMs) this.#since = began;
  }

  holds(now = moment()): boolean {
    return now.monotonicMs - this.#since.monotonicMs < this.#termMs && Math.abs(now.wallMs - this.#since.wallMs) < this.#termMs;
  }
}
