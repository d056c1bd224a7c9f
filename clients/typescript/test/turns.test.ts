// A backlog on one thread, in simulated time.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { PLACES, Turns } from "../src/turns.js";
import { range } from "../src/wire.js";

const [TICK_MS, WORK_MS] = [50, 25];

/** Begins a call at each of the times. Those under way share the thread evenly. It returns how many finished in time. */
async function finished(t: TestContext, times: number[], timeoutMs: number): Promise<number> {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const [turns, working, ends] = [new Turns(), new Set<(shareMs: number) => void>(), [] as boolean[]];
  const work = (deadline: number) =>
    new Promise<boolean>((resolve, reject) => {
      let leftMs = WORK_MS;
      const advance = (shareMs: number) => {
        leftMs -= shareMs;
        if (Date.now() >= deadline) (working.delete(advance), reject());
        else if (leftMs <= 0) (working.delete(advance), resolve(true));
      };
      working.add(advance);
    });
  const call = async (deadline: number) => ends.push(await turns.run({ timeoutMs }, () => work(deadline)).catch(() => false));
  for (const time of times) setTimeout(() => call(Date.now() + timeoutMs), time);
  for (; ends.length < times.length; await settle()) {
    const shareMs = TICK_MS / working.size;
    working.forEach((advance) => advance(shareMs));
    t.mock.timers.tick(TICK_MS);
  }
  return ends.filter(Boolean).length;
}

test("a backlog that is too large for its time is mostly worked off", async (t) => {
  const done = await finished(t, Array(1500).fill(0), 20_000);
  assert.ok(done > 720, `${done} calls finished, of the 800 that there is time for`);
});

test("calls that keep coming too fast leave the thread to those with time to finish", async (t) => {
  const done = await finished(
    t,
    range(3000).map((k) => 10 * k),
    3000,
  );
  assert.ok(done > 1100, `${done} calls finished, of some 1,250 that there is time for`);
});

test("a call that is aborted while it waits does nothing, and keeps no place", async () => {
  const [turns, abort] = [new Turns(), new AbortController()];
  const first = range(PLACES).map(() => turns.run({}, settle));
  const aborted = range(PLACES).map(() => turns.run(abort, () => assert.fail("it ran")));
  abort.abort();
  await Promise.all([...first, ...aborted.map((call) => assert.rejects(call, { code: "unavailable" }))]);
  await Promise.all(range(PLACES).map(() => turns.run({ timeoutMs: 0 }, settle)));
});

test("calls that only wait hold up no other", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const turns = new Turns();
  for (const _ of range(10 * PLACES)) turns.run({}, () => new Promise(() => {})).catch(() => {});
  let done = false;
  void turns.run({}, async () => (done = true));
  for (; Date.now() < 1500; await settle()) t.mock.timers.tick(TICK_MS);
  assert.ok(done, "the new call still waits");
});
