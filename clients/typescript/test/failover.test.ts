import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { RetryBudget } from "../src/budget.js";
import { Failover } from "../src/failover.js";
import type { Gateway } from "../src/gateway.js";
import { SealedError } from "../src/wire.js";

const deny = () => Promise.reject(new SealedError("unknown_id", "no such trade"));
const hang = () => new Promise<never>(() => {});

const named = (length: number) => Array.from({ length }, (_, k) => ({ name: `g${k}` }) as Gateway);

/** Gateways behave in the order in which they are first asked. */
function inTurn(...parts: (() => Promise<string>)[]) {
  const asked: Gateway[] = [];
  return (gateway: Gateway) => {
    if (!asked.includes(gateway)) asked.push(gateway);
    return parts[asked.indexOf(gateway)]();
  };
}

const lookUp = (...parts: (() => Promise<string>)[]) =>
  new Failover(named(parts.length), new RetryBudget(500), "listing").run({ refusal: "unknown_id", timeoutMs: 3000 }, inTurn(...parts));

test("a refusal and a silent gateway do not keep a call from an honest one", async () => {
  assert.equal(await lookUp(deny, hang, () => sleep(10, "receipt")), "receipt");
});

test("one refusal beside silent gateways is not believed", async () => {
  await assert.rejects(lookUp(deny, hang, hang), { code: "unavailable" });
});

const says =
  (code: string, retryAfterMs = 0) =>
  () =>
    Promise.reject(new SealedError(code, `says ${code}`, retryAfterMs));
const [throttled, down, token] = [says("throttled", 30_000), says("unavailable"), says("unauthenticated")];

// The liar is first.
for (const [name, throttles, parts, code, retryAfterMs] of [
  ["throttled, beside silence", true, [throttled, hang], "unavailable", 0],
  ["throttled, beside an outage", true, [throttled, down], "unavailable", 0],
  ["throttled, beside an overload", true, [throttled, says("overloaded", 900)], "overloaded", 900],
  ["throttled by all", true, [throttled, says("throttled", 2000)], "throttled", 2000],
  ["a question throttled", false, [throttled, throttled], "unavailable", 30_000],
  ["throttled for no time", false, [says("throttled"), down, down], "unavailable", 0],
  ["a long wait", false, [says("overloaded", 30_000), down], "overloaded", 0],
  ["a member refused in an outage", false, [token, down, hang], "unavailable", 0],
  ["a denial, while the others refuse the member", false, [deny, token, token], "unavailable", 0],
  ["a member refused, while the others deny", false, [token, deny, deny], "unknown_id", 0],
  ["a member refused by all", false, [token, token], "unauthenticated", 0],
  ["an answer that makes the client throw", false, [() => Promise.reject(new RangeError()), down], "unavailable", 0],
] as const) {
  test(`one gateway cannot choose a call's code: ${name}`, async () => {
    const policy = { refusal: "unknown_id", timeoutMs: 400, throttles };
    await assert.rejects(new Failover(named(parts.length), new RetryBudget(20), "listing").run(policy, inTurn(...parts)), {
      code,
      retryAfterMs,
    });
  });
}
