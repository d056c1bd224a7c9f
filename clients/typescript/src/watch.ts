// A member's inbox, kept open at one office after another (docs/spec/office.md#watches).

import { isStale } from "./currency.js";
import { deadlineOf } from "./deadline.js";
import { Expected } from "./expected.js";
import { type Fate, fateOf } from "./fate.js";
import { type Loss, PONG_TIMEOUT_MS } from "./frames.js";
import type { Offer } from "./offer.js";
import { type Office, type Parting, Rotation, spreadOf } from "./offices.js";
import { Accepted, type Item, linked, Progress } from "./progress.js";
import { type Burst, type Following, Session, type Watcher } from "./session.js";
import { ensure, hex, SealedError } from "./wire.js";

export interface WatchOptions {
  offices: Office[];
  /** That of the last news which the caller has acted on, from any office and from either SDK. The default is the ledger's beginning. */
  cursor?: string | number;
  /** Ends the watch with no error. */
  signal?: AbortSignal;
  /**
   * Has the watch rebuild a trade through a gateway if no office has its proof any more, in place of ending with expired_cursor.
   * It is off because that shows the gateway whose the trade is, and costs the dealers a read. Set it for a member that has been
   * away for longer than offices keep proofs. See journal/watching-the-inbox.md.
   */
  readExpired?: boolean;
}

/** What a watch has learned since the last. One comes at least every 40 seconds while it has a connection, and one for each failure. */
export interface News {
  /** The member's trades, in the order of their positions but for those that are returned or amended. */
  items: Item[];
  /** The positions of trades that would be returned or amended items, but whose proofs have expired. With readExpired there are none. */
  gap: number[];
  /** Where to go on from. Store it after acting on the items, which may then come again after a crash, so act by their IDs. */
  cursor: string;
  /** Every trade of the member's from before then has been given, but for the losses. It is the office's word. */
  time: Date;
  /** The trades that were written off before the office had read them. Any of them may be the member's. */
  losses: Loss[];
  /** Whether the watch has caught up with where the ledger ended when it last connected, the office is not behind, and nothing waits. */
  current: boolean;
  /** Why the member may be missing trades now. The watch goes on, and tries the other offices. */
  outage?: SealedError;
  /** The address of the office that gave the news, or has failed. */
  office: string;
  /** Reports whether an offer can no longer be accepted, and any acceptance of it has been given by now. See Watch.expect. */
  lapsed(offer: Offered): boolean;
  /** Gives open, lapsed or unknown for an offer that no item has accepted. It is unknown if one of the losses may have accepted it. */
  fate(offer: Offered): Fate;
}

/** An offer, with a time of the ledger's before which it did not exist, so that the losses from before then do not count. */
export type Offered = Pick<Offer, "deadline"> & Partial<Pick<Offer, "ledger">> & { made?: Date };

const behind = () => new SealedError("unavailable", "the office is behind the ledger");

/** An office pushes each trade with its proof, which the member verifies and opens. So an office can forge no trade, though it can leave one out. */
export class Watch implements AsyncIterable<News> {
  readonly #offices: Office[];
  readonly #following: Following;
  #running = false;

  /** @internal */
  constructor(
    private readonly member: Watcher,
    { offices, cursor, signal = new AbortController().signal, readExpired = false }: WatchOptions,
  ) {
    ensure(Array.isArray(offices) && offices.length > 0, "bad_config", "offices: is missing; give at least one");
    this.#offices = [...offices];
    const [progress, expected] = [new Progress(cursor), new Expected(member.proofs.clock)];
    this.#following = {
      progress,
      accepted: new Accepted(),
      expected,
      reader: member.newReader(progress.firstTrusted),
      readExpired,
      signal,
    };
  }

  /** Has news come as soon as its time can reach a deadline, such as an offer's. An idle ledger may otherwise never get that far. */
  expect(deadline: Date) {
    this.#following.expected.add(deadline.getTime());
  }

  /**
   * Yields news until the caller stops. It throws only an error that every office gives and that would not pass: expired_cursor,
   * bad_inbox, unknown_member, bad_config, malformed or too_old. A later loop goes on from the last news.
   */
  async *[Symbol.asyncIterator](): AsyncGenerator<News, void> {
    ensure(!this.#running, "bad_config", "another loop is following this watch; make a watch for each");
    const [{ signal }, { keys, rosters }] = [this.#following, this.member];
    const rotation = new Rotation(this.#offices, rosters.roster?.nameOf(keys.address.sign) ?? hex(keys.address.sign));
    this.#running = true;
    try {
      while (!signal.aborted) {
        const { office } = rotation;
        const parting = yield* this.#visit(rotation);
        if (signal.aborted) return;
        const pauseMs = rotation.leave(parting, this.#spreadMs);
        yield this.#news(office, { items: [], gap: [] }, false, parting.error);
        await pause(pauseMs, signal);
      }
    } finally {
      this.#running = false;
    }
  }

  get #spreadMs(): number {
    return spreadOf(this.member.rosters.roster?.size ?? 0);
  }

  async *#visit(rotation: Rotation): AsyncGenerator<News, Parting> {
    const [{ office }, { progress, expected }] = [rotation, this.#following];
    const session = new Session(this.member, this.#following, office);
    let [served, advanced] = [false, false];
    let stale: { advancing: boolean; leaveAt: number } | undefined;
    try {
      for await (const burst of session.bursts()) {
        const { pong } = burst;
        if (pong && !isStale(pong)) stale = undefined;
        else if (pong && stale?.advancing !== pong.advancing) {
          stale = { advancing: pong.advancing, leaveAt: performance.now() + rotation.patienceMs(pong.advancing, this.#spreadMs) };
        }
        const { current, through } = session.currency;
        advanced ||= burst.items.length > 0;
        served ||= !stale && !!pong && progress.position >= through;
        expected.pass(progress.timeMs);
        yield this.#news(office, burst, current, stale && behind());
        if (pong && stale && performance.now() >= stale.leaveAt && (await this.#ledgerHasQuorum())) break;
      }
      return { error: behind(), served, advanced };
    } catch (err) {
      const error = err instanceof SealedError ? err : new SealedError("unavailable", `the office does not answer (${err})`);
      return { error, served, advanced, spareMs: Math.max(0, session.givesUpAt - performance.now()) };
    }
  }

  /** Without a quorum every office is stale, and no other would do better. */
  #ledgerHasQuorum(): Promise<boolean> {
    const proving = this.member.headers.prove(deadlineOf({ timeoutMs: PONG_TIMEOUT_MS, signal: this.#following.signal }));
    return proving.then(Boolean, () => false);
  }

  #news({ address }: Office, { items, gap }: Burst, current: boolean, outage?: SealedError): News {
    const { progress, reader } = this.#following;
    const [cursor, { timeMs, losses }] = [progress.cursor(reader.chain.trusted), progress];
    const own = hex(this.member.proofs.verifier.ledger);
    const fate: News["fate"] = ({ deadline, ledger = own, made }) => {
      const firstLossMs = Math.min(...losses.filter(({ until }) => !(made && until < made)).map(({ from }) => from.getTime() || 0));
      return fateOf({ deadlineMs: deadline.getTime(), readUntilMs: timeMs, ofThisLedger: ledger === own, firstLossMs });
    };
    const lapsed: News["lapsed"] = (offer) => fate(offer) === "lapsed";
    return { items: linked(items), gap, cursor, time: new Date(timeMs), losses, current, outage, office: address, lapsed, fate };
  }
}

function pause(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", end);
      resolve();
    };
    const timer = setTimeout(end, signal.aborted ? 0 : ms);
    signal.addEventListener("abort", end);
  });
}
