// The frames of a watch, and the connection that brings them (docs/spec/office.md#watches).

import { type Pipe, Units } from "./pipe.js";
import { type Bytes, bytes, checking, decode, Decoder, ensure, hex, join, SealedError, u64, u8 } from "./wire.js";

export const WATCH_PROTOCOL = "sealed-watch/1";
/** That protocol with the frames standing and losses. */
export const STANDING_PROTOCOL = "sealed-watch/2";
/** How often an idle member pings. */
export const PING_EVERY_MS = 30_000;
/** How long a member waits for an answer before it takes the office for dead. */
export const PONG_TIMEOUT_MS = 10_000;

const [WATCH, PING, HEADER_BYTES, MAX_FRAME_BYTES] = [1, 2, 5, 128 << 10];

/** Reads an office's word, which may be past 2^53 and is then only compared. */
const word = (d: Decoder) => d.u32() * 2 ** 32 + d.u32();
const printable = (d: Decoder) => new TextDecoder().decode(d.bytes(1024)).replace(/[^ -~]/g, "?");

const readRecord = (d: Decoder, amended: boolean) => ({
  kind: "record" as const,
  position: d.u64(),
  id: hex(d.fixed(20)),
  timeMs: d.u64(),
  repeats: d.u64(),
  endedBy: d.u64(),
  returned: d.u8(1) === 1 && !amended,
  proof: d.bytes(),
  amended,
});

const readPong = (d: Decoder) => ({
  kind: "pong" as const,
  position: d.u64(),
  timeMs: word(d),
  epoch: word(d),
  roster: { number: word(d), digest: d.hash() },
  staleMs: word(d),
  advancing: d.u8(1) === 1,
});

const readStanding = (d: Decoder) => ({
  revision: word(d),
  amountWh: word(d),
  pending: d.u8(1) === 1,
  amendedAt: d.u64(),
  recovered: d.u8(1) === 1,
});

/** A span of written-off trades that an office has not read. */
export interface Loss {
  /** Its last position. */
  last: number;
  /** When its first trade was saved. */
  from: Date;
  /** When its last trade was saved. */
  until: Date;
}

export const MAX_LOSSES = 256;
const readLosses = (d: Decoder): Loss[] =>
  Array.from({ length: d.u32(MAX_LOSSES) }, () => ({ last: d.u64(), from: new Date(d.u64()), until: new Date(d.u64()) }));

/** What completes the next record. */
export type DealStanding = ReturnType<typeof readStanding>;
export type Pushed = ReturnType<typeof readRecord> & Partial<DealStanding>;
export type Pong = ReturnType<typeof readPong>;
export type Frame =
  | Pushed
  | Pong
  | { kind: "standing"; standing: DealStanding }
  | { kind: "losses"; losses: Loss[] }
  | { kind: "block" | "batch" | "step" | "committee"; data: Bytes }
  | { kind: "refusal"; error: SealedError };

function readFrame(d: Decoder): Frame {
  const [kind] = [d.u8(), d.u32()];
  if (kind === 3) return readPong(d);
  if (kind === 4 || kind === 10) return readRecord(d, kind === 10);
  if (kind === 11) return { kind: "standing", standing: readStanding(d) };
  if (kind === 12) return { kind: "losses", losses: readLosses(d) };
  if (kind === 9) return { kind: "refusal", error: new SealedError(printable(d), printable(d), word(d)) };
  const part = (["block", "batch", "step", "committee"] as const)[kind - 5];
  ensure(part, "bad_inbox", `an office sends no frame of kind ${kind}`);
  return { kind: part, data: d.bytes() };
}

/** An open watch. It pings the office, and ends once that has left a ping unanswered. */
export class Frames {
  readonly #units: Units;
  /** When the member first asked for something, since the office last answered. */
  #askedAt?: number;
  /** How long it has waited since then, for frames that were no answer. */
  #waitedMs = 0;

  constructor(private readonly pipe: Pipe) {
    const lengthOf = (header: Bytes) => checking("bad_inbox", () => new Decoder(header.subarray(1)).u32(MAX_FRAME_BYTES));
    this.#units = new Units(pipe.read, HEADER_BYTES, lengthOf);
  }

  #ask(kind: number, ...fields: Bytes[]) {
    this.#askedAt ??= performance.now();
    this.pipe.write(join(u8(kind), bytes(join(...fields))));
  }

  open(w: { ledger: Bytes; after: number; epoch: number; unproved: boolean; through: number }) {
    this.#ask(WATCH, w.ledger, u64(w.after), u64(w.epoch), u8(Number(w.unproved)), u64(w.through));
  }

  /** Asks for a pong, and for another once the stream has reached a time, unless that is zero. */
  ping(timeMs: number) {
    this.#ask(PING, u64(0), u64(timeMs));
  }

  /** Whether another frame has come already. */
  get ready(): boolean {
    return this.#units.ready;
  }

  /** The time in which the member was busy, and did not read, is not held against the office. */
  async next(): Promise<Frame> {
    const began = performance.now();
    const waitedMs = () => this.#waitedMs + Math.max(0, performance.now() - Math.max(began, this.#askedAt ?? Infinity));
    const watchdog = setInterval(() => waitedMs() > PONG_TIMEOUT_MS && this.pipe.close(), PONG_TIMEOUT_MS / 10);
    const unit = await this.#units.next().finally(() => clearInterval(watchdog));
    const frame = checking("bad_inbox", () => decode(unit, readFrame));
    this.#waitedMs = waitedMs();
    if (frame.kind === "pong" || frame.kind === "record") [this.#askedAt, this.#waitedMs] = [undefined, 0];
    ensure(this.#waitedMs <= PONG_TIMEOUT_MS, "unavailable", "the office sends frames, but no answer");
    return frame;
  }
}
