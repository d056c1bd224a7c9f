// Trying one gateway after another, and several at once when one is silent.

import type { Gateway } from "./gateway.js";
import { SealedError } from "./wire.js";

export interface CallOptions {
  /** How long to keep trying. The default is a minute. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

interface Policy extends CallOptions {
  /** A code that ends the call if every gateway gives it. No refusal carries a proof, so one gateway's word is not enough. */
  refusal?: string;
  /** How long such a refusal waits for gateways that are out of reach. The default is to the end. */
  graceMs?: number;
  /** Whether an honest gateway may throttle the call, as it does only to trades. */
  throttles?: boolean;
}

/** Ends an attempt that learned enough to be worth repeating at once. */
export const AGAIN = new SealedError("stale_epoch", "the committee has changed");

const REFUSALS_OF_A_MEMBER = ["unknown_member", "unauthenticated"];
const FAULTS = ["unavailable", "internal", "bad_receipt", "bad_block", "bad_batch"];
const SHUN_MS = 60_000;

/** One gateway's part in a call. */
interface Lane {
  gateway: Gateway;
  /** When its running attempt began. */
  began?: number;
  error?: SealedError;
  failures: number;
  resumeAt: number;
}

/** The gateways, as seen by one kind of call: serving reads well does not excuse swallowing trades. */
export class Failover {
  readonly #shunnedUntil = new Map<Gateway, number>();

  constructor(
    private readonly gateways: Gateway[],
    private readonly patienceMs: number,
  ) {}

  /** Returns what the first attempt to succeed returns. An attempt must verify that. */
  run<T>(policy: Policy, attempt: (gateway: Gateway, signal: AbortSignal) => Promise<T>): Promise<T> {
    const { signal, timeoutMs = 60_000, graceMs = Infinity } = policy;
    const deadline = performance.now() + timeoutMs;
    const lanes = this.#lanes();
    const refuses = ({ error }: Lane) => !!error && !error.retryAfterMs && [policy.refusal, ...REFUSALS_OF_A_MEMBER].includes(error.code);
    // Each has the whole grace to answer, or liars could use it up before an honest one is asked.
    const outOfReach = ({ error, began = Infinity }: Lane) => (error ? FAULTS.includes(error.code) : performance.now() - began >= graceMs);
    const ended = new AbortController();
    let graceEnds = Infinity;
    let timer: ReturnType<typeof setTimeout>;

    return new Promise<T>((resolve, reject) => {
      const start = (lane: Lane, began: number) => {
        lane.began = began;
        const succeed = (value: T) => {
          // Those that had a head start and still lost.
          lanes.filter((other) => (other.began ?? Infinity) < began).forEach((other) => this.#shun(other));
          resolve(value);
        };
        const fail = (cause: unknown) => {
          if (ended.signal.aborted) return;
          // Whatever one gateway's answer has set off, it must not end the call.
          const error = cause instanceof SealedError ? cause : new SealedError("internal", String(cause));
          [lane.began, lane.error] = [undefined, error];
          if (outOfReach(lane)) this.#shun(lane);
          if (refuses(lane)) graceEnds = Math.min(graceEnds, performance.now() + graceMs);
          const wait = Math.max(Math.min(20 * 2 ** lane.failures++, 1000), error.retryAfterMs);
          lane.resumeAt = error === AGAIN ? 0 : performance.now() + wait * (1 + Math.random() / 2);
          step();
        };
        attempt(lane.gateway, ended.signal).then(succeed, fail);
      };

      const step = (): void => {
        clearTimeout(timer);
        const now = performance.now();
        if (lanes.every((lane) => refuses(lane) || (now >= graceEnds && outOfReach(lane)))) {
          const refusal = verdict(lanes.filter(refuses), lanes.length, policy);
          if (refusal) return reject(refusal);
        }
        if (now >= deadline || signal?.aborted) return reject(excuse(lanes, policy));

        const [next] = lanes.filter((lane) => lane.began === undefined).sort((a, b) => a.resumeAt - b.resumeAt);
        const overdue = lanes.map((lane) => (lane.began === undefined ? 0 : lane.began + this.patienceMs));
        const due = next ? Math.max(next.resumeAt, ...overdue) : Infinity;
        if (due <= now) start(next, now);
        timer = setTimeout(step, Math.max(0, Math.min(due, deadline, now + 250) - now));
      };
      signal?.addEventListener("abort", step, { signal: ended.signal });
      step();
    }).finally(() => {
      clearTimeout(timer);
      ended.abort();
    });
  }

  #shun({ gateway }: Lane) {
    this.#shunnedUntil.set(gateway, performance.now() + SHUN_MS);
  }

  /** In random order, with the shunned ones last. */
  #lanes(): Lane[] {
    const now = performance.now();
    return this.gateways
      .map((gateway) => ({ gateway, rank: Math.max(this.#shunnedUntil.get(gateway) ?? 0, now) + Math.random() }))
      .sort((a, b) => a.rank - b.rank)
      .map(({ gateway }) => ({ gateway, failures: 0, resumeAt: 0 }));
  }
}

/** To refuse the member takes every gateway. Those that do so say nothing of the question, so its refusal must not be the word of fewer. */
function verdict(refusing: Lane[], gateways: number, { refusal }: Policy): SealedError | undefined {
  const ofCall = refusing.filter(({ error }) => error?.code === refusal);
  if (ofCall.length === 0 && refusing.length === gateways) return refusing[0].error;
  return 2 * ofCall.length >= refusing.length ? ofCall[0]?.error : undefined;
}

/** Sums up why no gateway succeeded in time. Throttled blames the member, so it takes the word of all, and so does a wait. */
function excuse(lanes: Lane[], { throttles }: Policy): SealedError {
  const codes = lanes.map(({ error }) => error?.code);
  const throttled = throttles && codes.every((code) => code === "throttled");
  const words = lanes.map(({ gateway, error }) => `${gateway.name}: ${error?.message ?? "no answer"}`);
  return new SealedError(
    throttled ? "throttled" : codes.includes("overloaded") ? "overloaded" : "unavailable",
    `no gateway served the call in time [${words.join("; ")}]`,
    Math.min(...lanes.map(({ error }) => error?.retryAfterMs ?? 0)),
  );
}
