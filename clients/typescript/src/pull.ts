// Schedules the download of a large thing, in pieces that each prove themselves, from sources that may lie (docs/spec/pull.md).
// It reads no clock and does no I/O: times are given, in milliseconds. Go's package pull makes the same decisions.

/** The most requests that one source has open. */
const MAX_WINDOW = 16;
// These are multiples of a transfer's interval.
const SLOW_AFTER = 4; // a piece that takes this long is slow, and a transfer with no piece for this long is stalled
const RESEND_AFTER = 15; // a source that is silent for this long is asked again, and then after twice as long
const LIAR_RESTS = 60;

/** Pays for each request that is made because others are slow or have failed. */
export interface PullBudget {
  /** The transfer is stalled if no piece is arriving, and no source has asked it to wait. */
  pay(stalled: boolean, now: number): "denied" | "free" | "token";
  /** Returns a token whose source was prompt. */
  refund(now: number): void;
}

/** "answered" is a source's word of what it has, which proves nothing yet. */
export type Outcome = "verified" | "answered" | "busy" | "failed" | "false";

export interface Request<S, P> {
  readonly source: S;
  readonly piece: P;
  readonly began: number;
}

class Source<S> {
  /** It is given pieces as its window allows. */
  enlisted = false;
  /** Its last answer was "busy". */
  busy = false;
  /** Requests, apart from lost ones. */
  open = 0;
  /** Its earlier requests are taken for lost, but their answers still count. */
  lostBefore = -Infinity;
  /** Since its last verified piece. */
  resends = 0;
  /** When its last pieces came. */
  verified: number[] = [];
  /** It may be asked for a piece whose holders have been quiet since before then. */
  overtook = -Infinity;
  askedAt = -Infinity;
  servedAt = -Infinity;
  resumeAt = -Infinity;
  /** A verified piece before then returns its token. */
  refundBy = -Infinity;

  constructor(readonly id: S) {}
}

/** The state of one download. Sources and pieces are compared with ===. */
export class Transfer<S, P> {
  #sources = new Map<S, Source<S>>();
  #open: Request<S, P>[] = [];
  /** A source may be brought in for nothing. */
  #vacancy = true;
  #hedgeAt = -Infinity;
  #progressAt: number;

  /** missing yields the pieces that are still wanted of a source, the most urgent first. */
  constructor(
    private readonly intervalMs: number,
    private readonly budget: PullBudget,
    private readonly missing: (source: S) => Iterable<P>,
    now: number,
  ) {
    this.#progressAt = now;
  }

  get #all(): Source<S>[] {
    return [...this.#sources.values()];
  }

  /** Whether every source has been asked, and has since failed or lied. */
  get exhausted(): boolean {
    return !this.#all.some((s) => s.enlisted || s.askedAt === -Infinity);
  }

  /** Lists the sources, the best first. Those that stay keep their state. */
  setSources(ids: S[]) {
    this.#vacancy ||= this.#all.some((s) => s.enlisted && !ids.includes(s.id));
    this.#sources = new Map(ids.map((id) => [id, this.#sources.get(id) ?? new Source(id)]));
    this.#open = this.#open.filter((r) => ids.includes(r.source));
  }

  /** Returns a request to make now. Call it until there is none: after each done, and a few times in each interval. */
  next(now: number): Request<S, P> | undefined {
    for (const s of this.#all) {
      s.verified = s.verified.filter((at) => now - at < this.intervalMs);
      if (!s.enlisted || now < s.resumeAt || s.open >= Math.min(Math.max(2 * s.verified.length - 1, 1), MAX_WINDOW)) continue;
      const choice = this.#choose(s);
      if (!choice) continue;
      const overtaken = choice.quietSince < s.overtook && (s.open === 0 || now - choice.quietSince >= this.intervalMs);
      if (choice.quietSince === -Infinity || overtaken) return this.#ask(s, choice.piece, now);
    }
    return this.#enlist(now);
  }

  /** Returns the first missing piece that nobody is being asked for, or else the one whose holders have been quiet for longest. */
  #choose(s: Source<S>): { piece: P; quietSince: number } | undefined {
    let best;
    for (const piece of this.missing(s.id)) {
      const held = this.#open.filter((r) => r.piece === piece);
      const quietSince = Math.max(...held.flatMap((r) => [r.began, r.source === s.id ? r.began : this.#sources.get(r.source)!.servedAt]));
      if (held.length === 0) return { piece, quietSince };
      if (!best || quietSince < best.quietSince) best = { piece, quietSince };
    }
    return best;
  }

  /** Brings in the source that was asked longest ago, if that is free, or is due and paid for. */
  #enlist(now: number): Request<S, P> | undefined {
    if (!this.#vacancy && now < this.#hedgeAt) return;
    let next: Source<S> | undefined;
    for (const s of this.#all) {
      const lost = now - Math.max(s.askedAt, this.#progressAt) >= RESEND_AFTER * this.intervalMs * 2 ** s.resends;
      if (now >= s.resumeAt && (s.open === 0 || lost) && (!next || s.askedAt < next.askedAt) && this.#choose(s)) next = s;
    }
    if (!next) return;
    const idle = this.#open.length === 0 || now - this.#progressAt >= SLOW_AFTER * this.intervalMs;
    const payment = this.#vacancy ? "free" : this.budget.pay(idle && !this.#all.some((s) => s.busy), now);
    if (payment === "denied") return;
    if (payment === "token") next.refundBy = now + this.intervalMs;
    if (next.open > 0) [next.resends, next.open, next.lostBefore] = [next.resends + 1, 0, now];
    [this.#vacancy, this.#hedgeAt] = [false, now + this.intervalMs];
    [next.enlisted, next.overtook] = [true, now];
    return this.#ask(next, this.#choose(next)!.piece, now);
  }

  #ask(s: Source<S>, piece: P, now: number): Request<S, P> {
    const request = { source: s.id, piece, began: now };
    this.#open.push(request);
    s.open++;
    s.askedAt = now;
    return request;
  }

  /** Takes the outcome of a request. waitMs is how long a source that is busy or has failed is left alone. */
  done(request: Request<S, P>, outcome: Outcome, waitMs: number, now: number) {
    if (!this.#open.includes(request)) return; // its source is no longer listed
    this.#open = this.#open.filter((r) => r !== request);
    const s = this.#sources.get(request.source)!;
    if (request.began >= s.lostBefore) s.open--;
    s.busy = outcome === "busy";
    if (outcome === "answered") return;
    if (outcome === "verified") return this.#verified(s, request.began, now);
    if (s.enlisted && outcome === "failed") this.#hedgeAt = now;
    if (s.enlisted && outcome === "false") this.#vacancy = true;
    s.enlisted &&= s.busy; // the others are probably as busy
    [s.verified, s.resumeAt] = [[], Math.max(s.resumeAt, now + (outcome === "false" ? LIAR_RESTS * this.intervalMs : waitMs))];
  }

  #verified(s: Source<S>, began: number, now: number) {
    if (now < s.refundBy) this.budget.refund(now);
    s.verified.push(now);
    [s.overtook, s.resends, s.refundBy, s.servedAt, this.#progressAt] = [Math.max(s.overtook, began), 0, -Infinity, now, now];
    // Sources that share a slow link only lengthen each other's pieces, so a slow one makes way for another that delivers.
    const relieved = this.#all.some((other) => other !== s && other.enlisted && other.servedAt > began);
    if (now - began >= SLOW_AFTER * this.intervalMs && relieved) s.enlisted = false;
  }
}
