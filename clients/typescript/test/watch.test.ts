import assert from "node:assert/strict";
import { test } from "node:test";
import { Currency, FULL_BURST, type Intake } from "../src/currency.js";
import { Frames } from "../src/frames.js";
import { Routine } from "../src/expected.js";
import { Rotation } from "../src/offices.js";
import { webSocket } from "../src/pipe.js";
import { Accepted, type Item, linked, Progress } from "../src/progress.js";
import { SealedError } from "../src/wire.js";

test("a WebSocket that outruns its reader is closed, and what it had brought is still read", async () => {
  let socket: any;
  const Fake = class {
    closed = false;
    constructor() {
      socket = this;
    }
    close = () => (this.closed = true);
  };
  Object.assign(globalThis, { WebSocket: Fake });
  const pipe = webSocket("ws://office.invalid/v1/watch");
  for (let i = 0; i < 20; i++) socket.onmessage({ data: new Uint8Array(1 << 20).fill(i).buffer });
  assert.ok(socket.closed);
  const data = await pipe.read();
  assert.deepEqual([data.length, data.at(-1)], [9 << 20, 8]);
  await assert.rejects(pipe.read());
});

test("frames that answer nothing keep a watch for ten seconds of waiting in all", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const emptyBlock = Uint8Array.of(5, 0, 0, 0, 4, 0, 0, 0, 0);
  const read = async () => ((now += 4_000), emptyBlock);
  const frames = new Frames({ opened: Promise.resolve(), read, write() {}, close() {} });
  frames.ping(0);
  await frames.next();
  now += 60_000; // the member is busy
  await frames.next();
  await assert.rejects(frames.next(), { code: "unavailable" });
});

test("a deal is not live beside the item that ends it", () => {
  const deal = (deal: string) => ({ kind: "deal", deal, live: true, endedBy: 0 });
  const items = [deal("a"), deal("b"), { kind: "cancel", deal: "a", live: false, endedBy: 3 }, { kind: "void", deal: "b", endedBy: 0 }];
  const [a, b] = linked(items as Item[]);
  assert.deepEqual([a.live, a.endedBy, b.live, b.endedBy], [false, 3, true, 0]);
});

test("a deal is remembered until a later one's block shows that it has expired", () => {
  const accepted = new Accepted();
  const mark = (position: number, deal: string, expires: number, returned = false) => {
    const item = { kind: "deal", deal, position, time: new Date(position), terms: { expires: new Date(expires) }, returned };
    const { live, repeats } = accepted.mark({ ...item, live: true, repeats: 0 } as Item);
    return [live, repeats];
  };
  mark(1, "long", 1000);
  for (let position = 2; position < 100; position++) mark(position, `short ${position}`, position + 1);
  assert.deepEqual(mark(100, "long", 1000), [false, 1]);
  assert.deepEqual(mark(1, "long", 1000, true), [true, 0]);
  assert.deepEqual(mark(100, "long", 1000, true), [false, 1]);
  assert.deepEqual(mark(101, "short 2", 3), [true, 0]); // forgotten, since a real one would have been refused as expired
});

test("a cursor that a program has damaged is refused", () => {
  for (const cursor of ["", "undefined", "7.", "7.abc", -1, 1.5, NaN, null, {}]) {
    assert.throws(() => new Progress(cursor as never), { code: "malformed" }, String(cursor));
  }
  const cursor = new Progress(" 7.0123456789abcdef\n").cursor();
  assert.match(cursor, /^7\.0123456789abcdef-[0-9a-f]{8}$/);
  assert.equal(new Progress(cursor).cursor(), cursor);
  assert.throws(() => new Progress(cursor.replace("7", "9")), { code: "malformed" });
});

test("offices that all fail are dialled less and less often", (t) => {
  t.mock.method(Math, "random", () => 1);
  const rotation = new Rotation([{ address: "a" }, { address: "b" }], "ann");
  const parting = { error: new SealedError("unavailable", "down"), served: false, advanced: false };
  const waits = Array.from({ length: 12 }, () => rotation.leave(parting, 1000));
  assert.deepEqual(waits, [0, 2000, 0, 4000, 0, 8000, 0, 16_000, 0, 30_000, 0, 30_000]);
});

test("members that find a silent office by their own pings are spread, and wait no longer", (t) => {
  const lot = t.mock.method(Math, "random", () => 1);
  const rotation = new Rotation([{ address: "a" }, { address: "b" }], "ann");
  const parting = { error: new SealedError("unavailable", "down"), served: true, advanced: false };
  const waits = [0, 12_000, 40_000].map((spareMs) => rotation.leave({ ...parting, spareMs }, 30_000));
  assert.deepEqual(waits, [0, 12_000, 30_000]);

  t.mock.method(performance, "now", () => 0);
  lot.mock.mockImplementation(() => 0.75);
  const routine = new Routine(30_000);
  assert.deepEqual([0, 7499, 7500, 100_000].map(routine.after, routine), [7500, 7500, 37_500, 127_500]);
});

test("half an adjustment is pending until a later item has it in force", () => {
  const adjusted = { revision: 1, amountWh: 50 };
  const half = (deal: string) => ({ kind: "adjust", deal, endedBy: 0, pending: true, ...adjusted });
  const [a, b] = linked([half("a"), half("b"), { ...half("a"), pending: false, adjusted }] as unknown as Item[]);
  assert.deepEqual([a.pending, a.adjusted, b.pending, b.adjusted], [false, adjusted, true, undefined]);
});

test("a watch is not current while frames wait, nor after an overrun until a pong has a time", () => {
  const currency = new Currency(5);
  const steps: [Partial<Intake>, ping: boolean, current: boolean][] = [
    [{}, false, true],
    [{ waiting: true }, false, false],
    [{ frames: FULL_BURST, waiting: true }, false, false],
    [{}, true, false],
    [{ pong: { staleMs: 0, timeMs: 0 } }, false, false],
    [{ pong: { staleMs: 0, timeMs: 1 } }, false, true],
    [{ pong: { staleMs: 0, timeMs: 0 } }, true, false],
    [{ pong: { staleMs: 0, timeMs: 1 } }, false, true],
    ...[1000, 1300, 1600, 1900].map((tradesAt): (typeof steps)[0] => [{ tradesAt }, false, true]),
    [{ tradesAt: 2200 }, true, false],
    [{ pong: { staleMs: 0, timeMs: 1 } }, false, true],
    [{ pong: { staleMs: 13_000, timeMs: 1 } }, false, false],
    [{}, false, false],
  ];
  for (const [intake, ...want] of steps) {
    assert.deepEqual([currency.take({ frames: 1, position: 5, waiting: false, ...intake }), currency.current], want);
  }
});
