// Walks by pages in simulated time. Go's package pages has the same scenes. A page's length stands for the epoch at which it ends.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { RetryBudget } from "../src/budget.js";
import { type Committee, type Committees, Gap } from "../src/committees.js";
import type { Service } from "../src/gateway.js";
import { Walker } from "../src/handovers.js";
import { ensure, range } from "../src/wire.js";

const [SITTING, TICK_MS] = [2000, 50];
type Pages = (pinned: number, end: number) => Promise<number>;

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
const honest: Pages = (_, end) => sleep(100).then(() => end);
const dripper: Pages = (pinned) => sleep(3000).then(() => pinned + 1);

function scene(t: TestContext, others: Pages[] = []) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const over = new AbortController();
  t.after(() => over.abort());
  const committees = {
    pinnedEpoch: 0,
    doubting: (learn: () => Committee) => learn(),
    cross({ length }: Uint8Array) {
      ensure(length > this.pinnedEpoch, "stale_committee", "the pin has passed the page");
      this.pinnedEpoch = length;
    },
  };
  let gateways = 0;
  const serviceOf = (pages: Pages) => {
    const committee = async ({ knownEpoch = 0n, epoch = 0n }) => ({ page: new Uint8Array(await pages(Number(knownEpoch), Number(epoch))) });
    return { gateway: `g${gateways++}`, signal: over.signal, committee } as unknown as Service;
  };
  const budget = new RetryBudget(1000);
  const walker = new Walker(committees as unknown as Committees, () => others.map(serviceOf), budget);
  const walk = (goal: number, pages: Pages) =>
    walker.learn(serviceOf(pages), () => {
      if (committees.pinnedEpoch < goal - 1) throw new Gap(goal);
      return {} as Committee;
    });
  return {
    emptyBudget: () => (t.mock.method(budget, "take", () => false), t.mock.method(budget, "trickle", () => false)),
    /** Has a gateway walk from a moment on, and come back whenever it has failed. */
    beside(afterMs: number, goal: number, pages: Pages) {
      setTimeout(() => walk(goal, pages).catch(() => over.signal.aborted || this.beside(1, goal, pages)), afterMs);
    },
    async arrives(withinMs: number, pages: Pages) {
      let arrived = false;
      setTimeout(
        () =>
          walk(SITTING, pages).then(
            () => (arrived = true),
            () => {},
          ),
        2,
      );
      while (!arrived && Date.now() < withinMs) {
        t.mock.timers.tick(TICK_MS);
        await settle();
      }
      assert.ok(arrived, `the walk is at epoch ${committees.pinnedEpoch}`);
    },
  };
}

test("a forged goal holds up no other walk", async (t) => {
  const s = scene(t);
  s.emptyBudget();
  s.beside(0, 2 * SITTING, () => new Promise(() => {}));
  s.beside(0, 3 * SITTING, dripper);
  await s.arrives(5000, honest);
});

test("the one anchor among twelve gateways is found", async (t) => {
  await scene(t, [async () => SITTING, ...range(10).map(() => async () => 0)]).arrives(4000, dripper);
});

test("liars that come back cannot keep an overtaken gateway out", async (t) => {
  const s = scene(t);
  s.emptyBudget();
  s.beside(0, SITTING, (pinned, end) => (pinned > 0 ? dripper(pinned, end) : sleep(1500).then(() => end)));
  for (const _ of range(3)) s.beside(1400, SITTING, () => sleep(500).then(() => Promise.reject(new Error("refused"))));
  await s.arrives(40_000, (pinned, end) => (pinned > 0 ? honest(pinned, end) : sleep(1000).then(() => end)));
});
