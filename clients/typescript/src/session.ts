// A watch's connection to one office.

import { Currency, FULL_BURST } from "./currency.js";
import { type Deadline, deadlineOf } from "./deadline.js";
import { type Expected, Routine } from "./expected.js";
import { Frames, PING_EVERY_MS, PONG_TIMEOUT_MS, STANDING_PROTOCOL, WATCH_PROTOCOL } from "./frames.js";
import type { DealStanding, Frame, Loss, Pong, Pushed } from "./frames.js";
import type { Headers } from "./headers.js";
import type { Keys } from "./keys.js";
import { type Office, spreadOf } from "./offices.js";
import { type Pipe, webSocket } from "./pipe.js";
import { type Accepted, type Item, itemOf, type Progress } from "./progress.js";
import type { Proofs } from "./proofs.js";
import type { PushReader, Shared } from "./pushed.js";
import type { RosterView } from "./rosterview.js";
import type { Summary } from "./summary.js";
import { secure } from "./tls.js";
import { OFFICE } from "./verdict.js";
import { type Bytes, checking, ensure, equal } from "./wire.js";

/** The longest that a watch goes by one proof of the office's key. */
const KEY_LIFE_MS = 3_600_000;
/** How long verified items may wait for those that have come with them. */
const BURST_MS = 250;

/** The parts of a member that a watch uses. */
export interface Watcher {
  keys: Keys;
  proofs: Proofs;
  rosters: RosterView;
  headers: Headers;
  newReader(trusted?: Summary): PushReader;
  /** Is told of each deal that an item shows to have ended. */
  onEnded?(deal: string): void;
}

/** What all the sessions of one watch share. */
export interface Following {
  progress: Progress;
  accepted: Accepted;
  expected: Expected;
  reader: PushReader;
  readExpired: boolean;
  signal: AbortSignal;
}

/** What the frames that came together have brought. */
export interface Burst {
  items: Item[];
  gap: number[];
  pong?: Pong;
  /** How many they were. Those that outlast their time count as a full burst. */
  frames?: number;
}

export class Session {
  currency = new Currency(Infinity);
  /** When the office will have left a regular ping unanswered, if it says no more. */
  givesUpAt = Infinity;
  /** Of the next record. */
  #standing?: DealStanding;
  /** The office's, as it last sent them, unless it is of a release that sends none. */
  #losses?: Loss[];
  /** The office's key, when it is to be proven again, and the number of the roster that the member had then. */
  #proven?: { key: Bytes; dueAt: number; under: number };
  readonly #shared: Shared = {};
  /** The records that have come out of order. Each is checked once, since a check can take calls to a gateway. */
  readonly #revisited = new Set<string>();

  constructor(
    private readonly member: Watcher,
    private readonly watch: Following,
    private readonly office: Office,
  ) {}

  /** Yields until the connection ends, and then throws. What was verified before an error is yielded first. */
  async *bursts(): AsyncGenerator<Burst, never> {
    const { signal, expected } = this.watch;
    const pipe = dial(this.office);
    signal.addEventListener("abort", pipe.close);
    let stopPings = () => {};
    try {
      const frames = await this.#open(pipe);
      const routine = new Routine(spreadOf(this.member.rosters.roster?.size ?? 0));
      stopPings = expected.keepAsking(routine, (timeMs) => frames.ping(timeMs));
      for (;;) {
        const burst: Burst = { items: [], gap: [] };
        const failure = await this.#fill(burst, frames).catch((err: Error) => err);
        if (burst.pong || burst.items.length > 0) this.givesUpAt = routine.after(performance.now()) + PONG_TIMEOUT_MS;
        const wasCurrent = this.currency.current;
        const intake = { frames: burst.frames ?? 0, pong: burst.pong, position: this.watch.progress.position, waiting: frames.ready };
        const tradesAt = burst.items.length > 0 ? performance.now() : undefined;
        if (this.currency.take({ ...intake, tradesAt })) expected.askNow();
        if (burst.pong || burst.items.length + burst.gap.length > 0 || this.currency.current !== wasCurrent) yield burst;
        if (failure) throw failure;
      }
    } finally {
      stopPings();
      signal.removeEventListener("abort", pipe.close);
      pipe.close();
    }
  }

  #within(timeoutMs: number): Deadline {
    return deadlineOf({ timeoutMs, signal: this.watch.signal });
  }

  async #open(pipe: Pipe): Promise<Frames> {
    const { keys, proofs } = this.member;
    await pipe.opened; // first, so that dead offices cost gateways nothing
    const { key, last } = await this.#locate();
    this.currency = new Currency(last);
    const timer = setTimeout(pipe.close, PONG_TIMEOUT_MS);
    const secured = await secure(pipe, keys, key, STANDING_PROTOCOL, WATCH_PROTOCOL).finally(() => clearTimeout(timer));
    this.#losses = secured.protocol === STANDING_PROTOCOL ? [] : undefined;
    const frames = new Frames(secured);
    const { progress, reader, readExpired } = this.watch;
    const [{ ledger }, after] = [proofs.verifier, progress.position];
    frames.open({ ledger, after, epoch: reader.chain.open(after), unproved: readExpired, through: last });
    return frames;
  }

  /** Proves the tip, and returns the office's key and the ledger's last position. */
  async #locate(): Promise<{ key: Bytes; last: number }> {
    const { keys, proofs, rosters, headers } = this.member;
    const rest = this.#within(PONG_TIMEOUT_MS);
    const tip = await headers.prove(rest);
    const roster = await rosters.atTip(tip.roster, rest);
    const [key, last] = [roster.address(this.office.member ?? OFFICE, tip.roster.number).sign, tip.first + tip.trades - 1];
    this.watch.progress.claim(proofs.verifier.ledger, await headers.nameOf(keys.address, rest));
    this.watch.progress.holdAgainst(last);
    this.#proven = { key, dueAt: performance.now() + KEY_LIFE_MS * (1 - Math.random() / 2), under: rosters.roster?.number ?? 0 };
    return { key, last };
  }

  /** Ends the session if the office's key has been replaced, as a stolen one is. Its thief would never say so in a pong. */
  async #checkKey() {
    const [{ key, dueAt, under }, { roster }] = [this.#proven!, this.member.rosters];
    const suspect = roster && roster.number !== under && roster.retired(key, roster.number);
    if (!suspect && performance.now() < dueAt) return;
    ensure(equal((await this.#locate()).key, key), "unauthenticated", "the office's key has been replaced since the watch connected");
  }

  async #fill(burst: Burst, frames: Frames): Promise<void> {
    const first = await frames.next();
    const until = performance.now() + BURST_MS;
    await this.#checkKey();
    await this.#take(first, burst);
    for (burst.frames = 1; frames.ready && performance.now() < until; burst.frames++) await this.#take(await frames.next(), burst);
    if (frames.ready) burst.frames = FULL_BURST;
  }

  async #take(frame: Frame, burst: Burst) {
    const { proofs, rosters } = this.member;
    switch (frame.kind) {
      case "refusal":
        throw frame.error;
      case "standing":
        this.#standing = frame.standing;
        return;
      case "losses":
        this.#losses = frame.losses;
        return this.watch.progress.lose(frame.losses);
      case "record": {
        const record = { ...frame, ...this.#standing };
        this.#standing = undefined;
        return this.#takeRecord(record, burst);
      }
      case "pong":
        // One false time from the future would lapse all later offers.
        this.watch.progress.reach(frame.position, Math.min(frame.timeMs, proofs.clock.now()));
        if (frame.roster.number > (rosters.roster?.number ?? 0)) rosters.check();
        if (frame.timeMs && this.#losses) this.watch.progress.losses = this.#losses; // the office has sent what it has of the others
        burst.pong = frame;
        return;
      case "step":
        return this.watch.reader.chain.step(frame.data);
      case "committee":
        return this.watch.reader.chain.take(frame.data, this.#within(PONG_TIMEOUT_MS));
      default:
        this.#shared[frame.kind] = frame.data;
    }
  }

  async #takeRecord(record: Pushed, burst: Burst) {
    const { progress, accepted, reader, readExpired } = this.watch;
    const proved = record.proof.length > 0;
    if (record.returned || (record.amended && !proved)) {
      const visit = `${record.position} ${record.amended} ${record.endedBy > 0} ${record.revision} ${record.amountWh}`;
      if (this.#revisited.has(visit)) return;
      this.#revisited.add(visit);
      if (!proved && !readExpired) return void burst.gap.push(record.position);
    }
    ensure(proved || readExpired, "bad_inbox", `the office sends position ${record.position} with no proof`);
    const rest = this.#within(PING_EVERY_MS + PONG_TIMEOUT_MS);
    const item = itemOf(record, await (proved ? reader.open(record, this.#shared, rest) : reader.rebuild(record, rest)));
    if (item.endedBy && "deal" in item) this.member.onEnded?.(item.deal);
    if (progress.admit(item)) burst.items.push(accepted.mark(item));
  }
}

/** Returns a pipe that is closed unless it opens in time. */
function dial({ address, connect = webSocket }: Office): Pipe {
  const pipe = checking("bad_config", () => connect(address));
  const timer = setTimeout(pipe.close, PONG_TIMEOUT_MS);
  pipe.opened.catch(() => {}).finally(() => clearTimeout(timer));
  return pipe;
}
