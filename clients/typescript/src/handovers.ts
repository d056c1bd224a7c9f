// Walking from the pin to a later committee, by pages of seals or by an anchor (docs/spec/ledger.md).

import type { RetryBudget } from "./budget.js";
import { type Committee, type Committees, Gap, MAX_PAGE_STEPS } from "./committees.js";
import { pullBudget, pullIntervalMs } from "./download.js";
import type { Service } from "./gateway.js";
import { type PullBudget, type Outcome, type Request, Transfer } from "./pull.js";
import { type Bytes, ensure, SealedError } from "./wire.js";

/** How many epochs a gateway's first page covers. */
const FIRST_STRIDE = 4;
/** How long a page should take at most to come. */
const PAGE_TARGET_MS = 7_500;
/** How long the check of one page may keep the event loop. */
const CHECK_TARGET_MS = 1_000;
/** For how many pages' time a gateway that delivers has the link to itself, before another is tried. */
const PAGES_PER_TRIAL = 4;

/** A gateway's part in a walk. Pages form a chain, so its one piece is its next page. */
interface Source {
  service: Service;
  /** The epoch of the committee that it has shown, or 0 if it is asked only for an anchor. */
  goal: number;
  /** The pin from which it is asked for an anchor again. */
  next?: number;
  answered?: boolean;
  end?(failure?: unknown): void;
}

/** It lasts for as long as any gateway has a goal. Go's package pages has the same rules. */
interface Walk {
  transfer: Transfer<Source, Source>;
  walking: Source[];
  others: Source[];
  ended: AbortController;
  /** For the last further gateway. */
  paidAt: number;
  lastPageMs?: number;
  timer?: ReturnType<typeof setTimeout>;
}

const unasked = (walk: Walk) => (s: Source) => !s.answered && !walk.transfer.asking(s);
const insertAtRandom = <T>(list: T[], item: T) => list.splice(Math.floor(Math.random() * (list.length + 1)), 0, item);

export class Walker {
  /** By gateway, so that a slow one shrinks no other's pages. */
  readonly #strides = new Map<string, number>();
  #current?: Walk;

  constructor(
    private readonly committees: Committees,
    /** The services of all gateways, until the signal. */
    private readonly services: (signal: AbortSignal) => Service[],
    private readonly budget: RetryBudget,
    private readonly onCheckpoint?: (checkpoint: Bytes) => void,
  ) {}

  /** Learns a committee, and first walks to it if it lies further ahead of the pin than one handover. */
  async learn(service: Service, learn: () => Committee): Promise<Committee> {
    for (;;) {
      const pinned = this.committees.pinnedEpoch;
      try {
        return this.#checkpointing(() => this.committees.doubting(learn));
      } catch (err) {
        if (!(err instanceof Gap)) throw err;
        await this.#walk(service, err.goal);
        if (this.committees.pinnedEpoch === pinned) throw err;
      }
    }
  }

  /** Ends once the pin is next to the goal, whichever gateway has brought it there, or once this one has failed. */
  #walk(service: Service, goal: number): Promise<void> {
    const walk = (this.#current ??= this.#begin(service));
    return new Promise((resolve, reject) => {
      const abort = () => source.end(new SealedError("unavailable", "the handovers have not all come in time"));
      const end = (failure?: unknown) => {
        service.signal.removeEventListener("abort", abort);
        walk.walking = walk.walking.filter((other) => other !== source);
        if (walk.walking.length === 0) this.#finish(walk);
        return failure ? reject(failure) : resolve();
      };
      const source = { service, goal, end };
      insertAtRandom(walk.walking, source);
      service.signal.addEventListener("abort", abort);
      return service.signal.aborted ? abort() : this.#step(walk);
    });
  }

  #begin(first: Service): Walk {
    const [now, { refund }] = [performance.now(), pullBudget(this.budget)];
    const budget: PullBudget = { pay: (stalled, now) => this.#pay(walk, stalled, now), refund };
    const transfer = new Transfer<Source, Source>(pullIntervalMs(this.budget), budget, (s) => (this.#wants(walk, s) ? [s] : []), now);
    const walk: Walk = { transfer, walking: [], others: [], ended: new AbortController(), paidAt: now };
    for (const service of this.services(walk.ended.signal)) {
      if (service.gateway !== first.gateway) insertAtRandom(walk.others, { service, goal: 0 });
    }
    return walk;
  }

  #finish(walk: Walk) {
    clearTimeout(walk.timer);
    walk.ended.abort();
    if (this.#current === walk) this.#current = undefined;
  }

  #step(walk: Walk) {
    walk.walking.filter(({ goal }) => this.committees.pinnedEpoch >= goal - 1).forEach((s) => s.end?.());
    if (walk.ended.signal.aborted) return;
    clearTimeout(walk.timer);
    walk.timer = setTimeout(() => this.#step(walk), pullIntervalMs(this.budget) / 4);
    const [now, { transfer }] = [performance.now(), walk];
    transfer.setSources([...walk.walking, ...walk.others]);
    if (this.#isSeeking(walk)) transfer.hurry(now);
    for (let next = transfer.next(now); next; next = transfer.next(now)) void this.#ask(walk, next);
  }

  async #ask(walk: Walk, request: Request<Source, Source>) {
    const { source } = request;
    let outcome: Outcome = "false";
    try {
      outcome = await (source.goal > 0 ? this.#nextPage(walk, source) : this.#anchor(source));
    } catch (err) {
      source.end?.(err);
    }
    source.answered = true;
    walk.transfer.done(request, outcome, this.budget.jittered(pullIntervalMs(this.budget)), performance.now());
    this.#step(walk);
  }

  /** A gateway that hides the anchor could hold a newcomer for hours with true seals, so on a long walk the others are asked for it. */
  #isLong(walk: Walk): boolean {
    return walk.walking.some(({ goal }) => goal > this.committees.pinnedEpoch + MAX_PAGE_STEPS);
  }

  #isSeeking(walk: Walk): boolean {
    return walk.lastPageMs !== undefined && this.#isLong(walk) && walk.others.some(unasked(walk));
  }

  /** Whether a gateway that was overtaken now goes ahead of new ones. Liars that fail and come back are always new. */
  #retrialDue({ walking, transfer, paidAt }: Walk): boolean {
    return performance.now() - paidAt >= PAGES_PER_TRIAL * PAGE_TARGET_MS && walking.some((s) => s.answered && !transfer.asking(s));
  }

  #wants(walk: Walk, s: Source): boolean {
    if (walk.transfer.asking(s)) return false;
    return s.goal > 0 ? s.answered || !this.#retrialDue(walk) : this.committees.pinnedEpoch >= (s.next ?? 0) && this.#isLong(walk);
  }

  /** A gateway's call has paid for its first page. Any later trial copies the page that is under way, so it waits for several. */
  #pay(walk: Walk, stalled: boolean, now: number): ReturnType<PullBudget["pay"]> {
    if (walk.walking.some(unasked(walk))) {
      if (this.#retrialDue(walk)) walk.paidAt = now;
      return "free";
    }
    const early = now - walk.paidAt < PAGES_PER_TRIAL * (walk.lastPageMs ?? 0) && walk.walking.some((s) => walk.transfer.asking(s));
    const payment = early && !this.#isSeeking(walk) ? "denied" : pullBudget(this.budget).pay(stalled, now);
    if (payment !== "denied") walk.paidAt = now;
    return payment;
  }

  async #nextPage(walk: Walk, { service, goal }: Source): Promise<Outcome> {
    const [pinned, began] = [this.committees.pinnedEpoch, performance.now()];
    // A page that is cut short says little of the link, so it must not keep doubling the stride.
    const stride = Math.min(this.#strides.get(service.gateway) ?? FIRST_STRIDE, Math.max(goal - 1 - pinned, FIRST_STRIDE));
    const resize = (factor: number) => this.#strides.set(service.gateway, Math.min(Math.ceil(stride * factor), MAX_PAGE_STEPS));
    resize(0.5); // which stands if the page does not come within its caller's time
    const end = Math.min(pinned + stride, goal - 1);
    const { page } = await service.committee({ knownEpoch: BigInt(pinned), epoch: BigInt(end), goalEpoch: BigInt(goal) });
    const [came, known] = [performance.now(), this.committees.pinnedEpoch - pinned];
    const crossed = this.#cross(page);
    const load = Math.max((came - began) / PAGE_TARGET_MS, (performance.now() - came) / CHECK_TARGET_MS);
    if (load <= 1) resize(load < 0.5 && crossed ? 2 : 1);
    ensure(crossed || known > 0, "bad_committee", `the page leads no further than epoch ${pinned}`);
    if (!crossed || 2 * known >= end - pinned) return "failed"; // or two gateways could share the link for good
    walk.lastPageMs = Math.min(performance.now() - began, PAGE_TARGET_MS);
    return "verified";
  }

  /** Takes any answer but an overloaded gateway's for the piece, since nothing can prove that there is no anchor. */
  async #anchor(source: Source): Promise<Outcome> {
    const pinned = this.committees.pinnedEpoch;
    source.next = pinned + MAX_PAGE_STEPS;
    try {
      const { page } = await source.service.committee({ knownEpoch: BigInt(pinned), goalEpoch: BigInt(Number.MAX_SAFE_INTEGER) });
      if (page.length > 0) this.#cross(page);
    } catch (err) {
      if (err instanceof SealedError && err.code === "overloaded") return "failed";
    }
    return "verified";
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

  /** Learns a committee, and hands out a checkpoint if that has moved the pin. */
  #checkpointing(learn: () => Committee): Committee {
    const before = this.committees.latest;
    const learned = learn();
    if (this.committees.latest !== before) this.onCheckpoint?.(Uint8Array.from(learned.encoded!));
    return learned;
  }
}
