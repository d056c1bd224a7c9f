// Hedging and holding back, in simulated time.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { RESERVE, RetryBudget } from "../src/budget.js";
import type { Committees } from "../src/committees.js";
import { Failover } from "../src/failover.js";
import type { Gateway } from "../src/gateway.js";
import { Hints } from "../src/notice.js";
import { Race } from "../src/race.js";
import { AGAIN } from "../src/standing.js";
import { range, SealedError } from "../src/wire.js";

const USUAL_MS = 300;
const TICK_MS = 10;

const after = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));
const shed = (code: string, retryAfterMs: number) =>
  after(TICK_MS).then(() => Promise.reject(new SealedError(code, "later", retryAfterMs)));

/** Begins a call at each of the times, with three gateways and the default patience. Returns how each ended, and every attempt. */
async function simulate(t: TestContext, times: number[], serve: (gateway: number) => Promise<void>, timeoutMs?: number) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const gateways = range(3).map((k) => ({ name: `g${k}` }) as Gateway);
  const failover = new Failover(gateways, new RetryBudget(5000), "saving");
  const attempts: { gateway: number; at: number }[] = [];
  const calls: { tookMs: number; code?: string }[] = [];
  const attempt = (to: Gateway) => {
    attempts.push({ gateway: gateways.indexOf(to), at: Date.now() });
    return serve(gateways.indexOf(to));
  };
  for (const time of times) {
    void after(time)
      .then(() => failover.run({ timeoutMs, throttles: true }, attempt))
      .catch((error: SealedError) => error)
      .then((error) => calls.push({ tookMs: Date.now() - time, code: error?.code }));
  }
  for (; calls.length < times.length; await settle()) t.mock.timers.tick(TICK_MS);
  return { attempts, codes: new Set(calls.map((call) => call.code)), slowestMs: Math.max(...calls.map((call) => call.tookMs)) };
}

const every = (ms: number, count: number) => range(count).map((k) => k * ms);
const succeeded = new Set([undefined]);

for (const [name, times] of [
  ["a call every 20 s", every(20_000, 30)],
  ["20 calls a second", every(50, 400)],
  ["a burst", every(0, 100)],
] as const) {
  test(`a stalled gateway costs about a second: ${name}`, async (t) => {
    const { codes, slowestMs } = await simulate(t, times, (gateway) => after(gateway === 0 ? 1e6 : USUAL_MS));
    assert.deepEqual(codes, succeeded);
    assert.ok(slowestMs <= 1000 + 2 * USUAL_MS + 3 * TICK_MS, `the slowest took ${slowestMs} ms`);
  });
}

for (const [name, delay] of [
  ["all", () => 4000],
  ["all, beyond the patience", () => 12_000],
  ["one call in three", (turn: number) => (turn % 3 === 0 ? 4000 : USUAL_MS)],
  ["all, in batches that gateways finish in turn", (_: number, gateway: number) => 4500 - ((Date.now() + 1200 * gateway) % 3600)],
] as const) {
  test(`hedges add little to a ledger that is slow for ${name}`, async (t) => {
    let turn = 0;
    const { attempts } = await simulate(t, every(50, 1000), (gateway) => after(delay(turn++, gateway)));
    assert.ok(attempts.length <= 1070, `${attempts.length} attempts for 1,000 calls`);
  });
}

test("under overload one call tries for all, and afterwards the rest soon follow", async (t) => {
  const { attempts, codes, slowestMs } = await simulate(t, every(50, 200), () =>
    Date.now() < 20_000 ? shed("overloaded", 1000) : after(USUAL_MS),
  );
  const refused = attempts.filter(({ at }) => at < 20_000).length;
  assert.ok(refused <= 3 * 21, `${refused} refusals in 20 s`);
  assert.deepEqual(codes, succeeded);
  assert.ok(slowestMs < 24_000, `the slowest took ${slowestMs} ms`);
});

test("a gateway that asks for a long wait holds back only its own calls", async (t) => {
  const { attempts, slowestMs } = await simulate(t, every(50, 200), (gateway) =>
    gateway === 0 ? shed("overloaded", 30_000) : after(USUAL_MS),
  );
  assert.equal(attempts.filter(({ gateway }) => gateway === 0).length, 1);
  assert.ok(slowestMs <= USUAL_MS + 3 * TICK_MS, `the slowest took ${slowestMs} ms`);
});

for (const code of ["overloaded", "throttled"]) {
  test(`a call that is never sent says why: ${code}`, async (t) => {
    const { attempts, codes } = await simulate(t, every(1000, 5), () => shed(code, 30_000), 2000);
    assert.deepEqual([attempts.length, codes], [3, new Set([code])]);
  });
}

test("after a shed, a slow call does not take up the only room", async (t) => {
  let turn = 0;
  const serve = (gateway: number) =>
    gateway > 0 ? shed("unavailable", 30_000) : ++turn === 2 ? shed("overloaded", 50) : after(turn === 1 ? 8000 : USUAL_MS);
  const { attempts } = await simulate(t, [0, 100], serve);
  const retry = attempts.filter(({ gateway }) => gateway === 0)[2];
  assert.ok(retry.at < 1500, `it was tried again at ${retry.at} ms`);
});

test("a call's end does not make every other look again", async (t) => {
  const looks = t.mock.method(Race.prototype, "verdict");
  let turn = 0;
  await simulate(t, every(0, 300), () => after(USUAL_MS + turn++));
  assert.ok(looks.mock.callCount() < 3000, `300 calls looked ${looks.mock.callCount()} times`);
});

// Dealers see by which gateway a call comes, so they could know a member by the one that it avoids.
test("a gateway that failed is avoided for ten seconds only", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const gateways = range(3).map((k) => ({ name: `g${k}` }) as Gateway);
  const failover = new Failover(gateways, new RetryBudget(5000), "saving");
  let failed: Gateway | undefined;
  await failover.run({}, async (gateway) => {
    failed ??= gateway;
    if (gateway === failed) throw new SealedError("unavailable", "down");
  });
  const leads = (at: number) => {
    now = at;
    return range(200).some(() => failover.preferred()[0] === failed);
  };
  assert.deepEqual([leads(9000), leads(11_000)], [false, true]);
});

test("a liar that names one committee at a time holds no call", async (t) => {
  const { codes, slowestMs } = await simulate(t, every(20_000, 30), (gateway) =>
    gateway === 0 ? after(350).then(() => Promise.reject(AGAIN)) : after(USUAL_MS),
  );
  assert.deepEqual(codes, succeeded);
  assert.ok(slowestMs <= 2 * 350 + USUAL_MS + 5 * TICK_MS, `the slowest took ${slowestMs} ms`);
});

test("two liars that are a little slower each time get few of the calls", async (t) => {
  let held = 0;
  const { attempts } = await simulate(t, every(1000, 300), (gateway) => after(gateway < 2 ? Math.min(300 * 1.03 ** held++, 900) : 100));
  const lost = attempts.filter(({ gateway, at }) => gateway < 2 && at >= 200_000).length;
  assert.ok(lost <= 30, `they got ${lost} attempts of the last 100 calls`);
});

test("false notices take one token in an epoch", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => 0);
  const budget = new RetryBudget(5000);
  const hints = new Hints({ latest: { epoch: 1 } } as Committees, budget);
  for (const _ of range(5)) {
    hints.heed(1, () => assert.fail("there is no hint"));
    t.mock.timers.tick(TICK_MS);
    await settle();
  }
  assert.equal(budget.balance(0), RESERVE - 1);
});
