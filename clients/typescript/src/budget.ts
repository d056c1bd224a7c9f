// What a member may send because gateways are slow, full or out of reach (docs/spec/overload.md).
// It reads no clock: times are given, in milliseconds.

/** How many tokens a member starts with, and the balance to which it always drifts back. */
export const RESERVE = 3;
/** The time constant of that drift, in multiples of promptMs. A quiet week so saves up nothing for the next overload. */
const MEMORY = 60;
/** How many calls must succeed to earn a token. */
export const CALLS_PER_TOKEN = 25;

/** A kind of call. A gateway is judged on each apart, so that serving reads well does not excuse swallowing trades. */
export type Duty = "saving" | "listing" | "reading" | "proving";

/**
 * Tokens are given back when another gateway serves the call promptly, since the first one was then at fault.
 * When the whole ledger is slow none come back, and members stay where they are.
 */
export class RetryBudget {
  /** The time within which a healthy ledger serves a call. It is what Go calls the Patience. */
  readonly promptMs: number;
  /** The balance less the reserve. */
  #surplus = 0;
  #updatedAt = -Infinity;
  /** From when one attempt of each duty needs no token. */
  readonly #trickleAt = new Map<Duty, number>();

  /** jittered lengthens a wait by up to a half, so that members who were refused together do not come back together. */
  constructor(
    patienceMs: number,
    readonly jittered = (ms: number) => ms * (1 + Math.random() / 2),
  ) {
    this.promptMs = patienceMs / 5;
  }

  balance(now: number): number {
    if (now > this.#updatedAt) {
      this.#surplus *= Math.exp(-(now - this.#updatedAt) / MEMORY / this.promptMs) || 0;
      this.#updatedAt = now;
    }
    return RESERVE + this.#surplus;
  }

  /** Adds tokens that were earned, or are given back. */
  credit(tokens: number, now: number) {
    this.balance(now);
    this.#surplus += tokens;
  }

  /** Spends a token, if that leaves at least keep. */
  take(keep: number, now: number): boolean {
    if (this.balance(now) < 1 + keep) return false;
    this.#surplus--;
    return true;
  }

  /**
   * Allows one attempt without a token, and then none of that duty for the given time, however many calls are waiting.
   * Without it a member would take minutes to find the one gateway that works.
   */
  trickle(duty: Duty, gapMs: number, now: number): boolean {
    if (now < this.nextTrickle(duty)) return false;
    this.#trickleAt.set(duty, now + gapMs);
    return true;
  }

  nextTrickle(duty: Duty): number {
    return this.#trickleAt.get(duty) ?? -Infinity;
  }
}
