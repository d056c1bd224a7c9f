import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Failover } from "../src/failover.js";
import type { Gateway } from "../src/gateway.js";
import { SealedError } from "../src/wire.js";

const deny = () => Promise.reject(new SealedError("unknown_id", "no such trade"));
const hang = () => new Promise<never>(() => {});

/** Gateways behave in the order in which they are first asked. As by default, the patience is as long as the grace. */
function lookUp(...parts: (() => Promise<string>)[]) {
  const asked: Gateway[] = [];
  const gateways = parts.map((_, k) => ({ name: `g${k}` }) as Gateway);
  return new Failover(gateways, 500).run({ refusal: "unknown_id", graceMs: 500 }, (gateway) => {
    if (!asked.includes(gateway)) asked.push(gateway);
    return parts[asked.indexOf(gateway)]();
  });
}

test("a silent gateway does not use up an honest one's grace", async () => {
  assert.equal(await lookUp(deny, hang, () => sleep(10, "receipt")), "receipt");
});

test("a refusal does not wait for ever on silent gateways", async () => {
  await assert.rejects(lookUp(deny, hang, hang), { code: "unknown_id" });
});
