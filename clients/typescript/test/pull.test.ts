// Go's package pull has written what a transfer asks for in each of these runs.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Outcome, type PullBudget, type Request, Transfer } from "../src/pull.js";
import { range } from "../src/wire.js";

const [TICK_MS, WAIT_MS, LIMIT_MS] = [50, 1500, 60_000];
const OUTCOMES: Outcome[] = ["verified", "answered", "busy", "failed", "false"];
const path = new URL("../../../../internal/net/pull/testdata/traces.json", import.meta.url);
const runs: { pieces: number; steps: string }[] = JSON.parse(readFileSync(path, "utf8"));

for (const [k, { pieces, steps }] of runs.entries()) {
  test(`a transfer makes Go's requests in run ${k}`, () => {
    const given = steps.split(",").map((step) => step.split(" "));
    const [missing, made, requests] = [new Set(range(pieces)), [] as string[], [] as Request<number, number>[]];
    let [spent, noted, trickleAt] = [0, 0, 0];
    const budget: PullBudget = {
      pay(stalled, now) {
        if (spent < 3) return (spent++, "token");
        if (!stalled || now < trickleAt) return "denied";
        trickleAt = now + 4000;
        return "free";
      },
      refund: () => spent--,
    };
    const transfer = new Transfer<number, number>(1000, budget, () => missing, 0);
    for (let now = 0; missing.size > 0 && now < LIMIT_MS; now += TICK_MS) {
      for (const step of given.filter(([ms, verb]) => Number(ms) === now && ["sources", "end"].includes(verb))) {
        const numbers = step.slice(2).map(Number);
        if (step[1] === "sources") transfer.setSources(numbers);
        else transfer.done(requests[numbers[0]], OUTCOMES[numbers[1]], WAIT_MS, now);
        if (step[1] === "end" && numbers[1] === 0) missing.delete(requests[numbers[0]].piece);
        made.push(step.join(" "));
      }
      for (let r = transfer.next(now); r; r = transfer.next(now)) {
        requests.push(r);
        made.push(`${now} ask ${r.source} ${r.piece}`);
      }
      if (spent !== noted) made.push(`${now} spent ${spent}`);
      noted = spent;
    }
    assert.deepEqual(made, steps.split(","));
  });
}
