// Walking from the pin to a later committee, by pages of seals or by an anchor (docs/spec/ledger.md).

import type { RetryBudget } from "./budget.js";
import { type Committee, type Committees, Gap, MAX_PAGE_STEPS } from "./committees.js";
import type { Service } from "./gateway.js";
import { type Bytes, SealedError } from "./wire.js";

/** How many epochs a gateway's first page covers. */
const FIRST_STRIDE = 4;
/** How long a page should take at most to come. */
const PAGE_TARGET_MS = 7_500;
/** How long the check of one page may keep the event loop. */
const CHECK_TARGET_MS = 1_000;
/** Bounds the rest of a gateway whose page another had brought first, in multiples of that page's time. */
const STAND_BACK_ROUNDS = 8;
/** How often each gateway is asked for an anchor during a long walk. */
const ANCHOR_INTERVAL_MS = 30_000;

export class Walker {
  /** By gateway, so that a slow one shrinks no other's pages. */
  readonly #strides = new Map<string, number>();
  #soughtAt = -Infinity;

  constructor(
    private readonly committees: Committees,
    /** The services of all gateways, until the signal. */
    private readonly services: (signal: AbortSignal) => Service[],
    private readonly budget: RetryBudget,
    private readonly onCheckpoint?: (checkpoint: Bytes) => void,
  ) {}

  /** Learns a committee, and first walks to it if it lies further ahead of the pin than one handover. */
  async learn(service: Service, learn: () => Committee): Promise<Committee> {
    const walking = new AbortController();
    try {
      for (;;) {
        const pinned = this.committees.pinnedEpoch;
        try {
          return this.#checkpointing(() => this.committees.doubting(learn));
        } catch (err) {
          if (!(err instanceof Gap)) throw err;
          void this.#seekAnchors(service, err.goal, walking.signal);
          await this.#nextPage(service, err.goal);
          if (this.committees.pinnedEpoch === pinned) throw err;
        }
      }
    } finally {
      walking.abort();
    }
  }

  async #nextPage(service: Service, goal: number) {
    const [pinned, began] = [this.committees.pinnedEpoch, performance.now()];
    // A page that is cut short says little of the link, so it must not keep doubling the stride.
    const stride = Math.min(this.#strides.get(service.gateway) ?? FIRST_STRIDE, Math.max(goal - 1 - pinned, FIRST_STRIDE));
    const resize = (factor: number) => this.#strides.set(service.gateway, Math.min(Math.ceil(stride * factor), MAX_PAGE_STEPS));
    resize(0.5); // which stands if the page does not come within its caller's time
    const request = { knownEpoch: BigInt(pinned), epoch: BigInt(Math.min(pinned + stride, goal - 1)), goalEpoch: BigInt(goal) };
    const { page } = await service.committee(request);
    const came = performance.now();
    const crossed = this.#cross(page);
    const load = Math.max((came - began) / PAGE_TARGET_MS, (performance.now() - came) / CHECK_TARGET_MS);
    if (load <= 1) resize(load < 0.5 && crossed ? 2 : 1);
    if (!crossed) await this.#standBack(service, goal, came - began);
  }

  /** Reports whether the page moved the pin, which another may have taken past it. */
  #cross(page: Bytes): boolean {
    try {
      this.#checkpointing(() => this.committees.cross(page));
      return true;
    } catch (err) {
      if (err instanceof SealedError && err.code === "stale_committee") return false;
      throw err;
    }
  }

  /** Leaves the link to a quicker gateway for a while, as long as that one moves the pin. */
  async #standBack(service: Service, goal: number, pageMs: number) {
    for (let round = 0, pinned = -1; round < STAND_BACK_ROUNDS && pinned < this.committees.pinnedEpoch; round++) {
      pinned = this.committees.pinnedEpoch;
      if (pinned >= goal - 1) return;
      await new Promise((resolve) => setTimeout(resolve, pageMs));
      service.checkTime();
    }
  }

  /** Asks the other gateways for an anchor, for a token each. One that hides it could hold a newcomer for hours with true handovers. */
  async #seekAnchors(walking: Service, goal: number, signal: AbortSignal) {
    const pinned = this.committees.pinnedEpoch;
    if (goal <= pinned + MAX_PAGE_STEPS || performance.now() < this.#soughtAt + ANCHOR_INTERVAL_MS) return;
    this.#soughtAt = performance.now();
    const others = this.services(signal).filter(({ gateway }) => gateway !== walking.gateway);
    while (others.length > 0 && !signal.aborted) {
      const began = performance.now();
      const paid = this.budget.take(0, began);
      if (!paid) return;
      const [service] = others.splice(Math.floor(Math.random() * others.length), 1);
      const asking = service
        .committee({ knownEpoch: BigInt(this.committees.pinnedEpoch), goalEpoch: BigInt(Number.MAX_SAFE_INTEGER) })
        .then(({ page }) => {
          if (performance.now() - began < this.budget.promptMs) this.budget.credit(1, performance.now());
          if (page.length > 0) this.#cross(page);
        })
        .catch(() => {}); // the walk goes on without one
      if (this.budget.balance(began) < 1) await asking;
    }
  }

  /** Learns a committee, and hands out a checkpoint if that has moved the pin. */
  #checkpointing(learn: () => Committee): Committee {
    const before = this.committees.latest;
    const learned = learn();
    if (this.committees.latest !== before) this.onCheckpoint?.(Uint8Array.from(learned.encoded!));
    return learned;
  }
}
