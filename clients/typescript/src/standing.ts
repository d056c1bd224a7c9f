// What one kind of call has learned of the gateways. It reads no clock: times are given, in milliseconds.

import type { Gateway } from "./gateway.js";
import type { SealedError } from "./wire.js";

/** How long a gateway that failed comes last. For as long, dealers that made it fail can know the member by that. */
const SHUN_MS = 10_000;
/** How long a call may leave such a gateway early for nothing, if it is silent again. */
const DOUBT_MS = 60_000;
/** How often a gateway that has no room is given a call all the same, since those that fill it may be stuck. */
const PROBE_MS = 1000;

/** Early hedges add to the load of a ledger that is slow for everyone. So one is earned by a minute, or by 20 calls that succeed. */
const HEDGE_MS = 60_000;
const CALLS_PER_HEDGE = 20;

/** Returns when to try again. The jitter keeps a refused crowd from coming back as one. */
export const backOff = (now: number, failures: number, { retryAfterMs }: SealedError) =>
  now + Math.max(Math.min(20 * 2 ** failures, 1000), retryAfterMs) * (1 + Math.random() / 2);

/**
 * One gateway's standing. When it sheds a call, all the others wait as it asks, and then one goes ahead. Each that is
 * answered makes room for one more, as when TCP starts. A liar can so hold back only what would have gone to itself.
 */
export class Standing {
  /** In flight, the oldest first. */
  readonly calls = new Set<{ began: number }>();
  /** Its last proper reply. */
  heardAt = -Infinity;
  /** Why calls were last held back. */
  shed?: SealedError;
  #shunnedAt = -Infinity;
  #room = Infinity;
  #resumeAt = 0;
  #calledAt = 0;
  #sheds = 0; // in a row

  constructor(readonly gateway: Gateway) {}

  /** When it may be given a call, unless one ends first. */
  get opensAt(): number {
    return this.calls.size < this.#room ? this.#resumeAt : Math.max(this.#resumeAt, this.#calledAt + PROBE_MS);
  }

  begin(call: { began: number }) {
    this.calls.add(call);
    this.#calledAt = call.began;
  }

  /** How long it has kept its oldest call waiting. */
  lag(now: number): number {
    const [oldest] = this.calls;
    return oldest ? now - oldest.began : 0;
  }

  /** Only a call begun after the gateway was shunned redeems it. */
  replied(began: number, now: number) {
    this.heardAt = now;
    this.#sheds = 0;
    this.#room++;
    if (began >= this.#shunnedAt) this.#shunnedAt = -Infinity;
  }

  holdBack(shed: SealedError, now: number) {
    this.shed = shed;
    this.#room = 1;
    this.#resumeAt = Math.max(this.#resumeAt, backOff(now, this.#sheds++, shed));
  }

  shun(now: number) {
    this.#shunnedAt = now;
  }

  shunned(now: number): boolean {
    return now - this.#shunnedAt < SHUN_MS;
  }

  doubted(now: number): boolean {
    return now - this.#shunnedAt < DOUBT_MS;
  }
}

/** How long calls usually take, at any gateway, and the budget for hedging those that take much longer. */
export class Pace {
  #median: number;
  #hedgeFrom = -Infinity;

  constructor(readonly patienceMs: number) {
    this.#median = patienceMs / 10;
  }

  /** The wait past which another gateway is likely to do better. */
  get overdueMs(): number {
    return 2 * this.#median;
  }

  succeeded(tookMs: number) {
    // A large step, since a controller makes few calls.
    const moved = this.#median * (tookMs < this.#median ? 7 / 8 : 8 / 7);
    this.#median = Math.min(Math.max(moved, this.patienceMs / 20), this.patienceMs / 2);
    this.#hedgeFrom -= HEDGE_MS / CALLS_PER_HEDGE;
  }

  /** Takes one hedge from the budget, if there is one. Two can be saved up. */
  spend(now: number): boolean {
    if (now < this.#hedgeFrom) return false;
    this.#hedgeFrom = Math.max(this.#hedgeFrom + HEDGE_MS, now);
    return true;
  }
}
