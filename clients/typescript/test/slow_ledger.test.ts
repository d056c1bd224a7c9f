// How long an attempt to save lasts, in simulated time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { RetryBudget } from "../src/budget.js";
import { Failover } from "../src/failover.js";
import { Gateway } from "../src/gateway.js";
import { Keys } from "../src/keys.js";
import { range } from "../src/wire.js";

const SLOWER_AT_MS = 20_000;

for (const [name, slowerMs, longestMs] of [
  ["goes on while every gateway is slow", [22_000, 25_000], 25_000],
  ["ends at a gateway that hangs beside one that serves", [1e9, 3000], 15_000],
  ["ends after a minute at the latest", [1e9, 1e9], 60_000],
] as const) {
  test(`an attempt to save ${name}`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
    t.mock.method(performance, "now", () => Date.now());
    const gateways = range(2).map((k) => {
      const answer: typeof fetch = (_, init) =>
        new Promise((resolve, reject) => {
          const respond = () => resolve(new Response(new Uint8Array(), { headers: { "Content-Type": "application/proto" } }));
          setTimeout(respond, Date.now() < SLOWER_AT_MS ? 3000 : slowerMs[k]);
          init?.signal?.addEventListener("abort", () => reject(init.signal?.reason));
        });
      return new Gateway(new Uint8Array(32), { name: `g${k}`, address: "", key: "00".repeat(32) }, { url: "https://g", fetch: answer });
    });
    const [failover, keys] = [new Failover(gateways, new RetryBudget(5000), "saving"), new Keys(new Uint8Array(32))];
    let [open, longest] = [0, 0];
    const attempt = (gateway: Gateway, signal: AbortSignal) => {
      const sent = Date.now();
      const response = gateway.as(keys, signal).submit({}, () => failover.slowEverywhere(gateway, sent));
      return response.finally(() => (longest = Math.max(longest, Date.now() - sent)));
    };
    for (const end = () => open--; Date.now() < 2 * SLOWER_AT_MS || open > 0; t.mock.timers.tick(250)) {
      if (Date.now() < 2 * SLOWER_AT_MS) {
        open++;
        failover.run({ timeoutMs: 90_000 }, attempt).then(end, end);
      }
      await settle();
    }
    assert.ok(longest >= longestMs && longest <= longestMs + 4000, `the longest took ${longest} ms`);
  });
}
