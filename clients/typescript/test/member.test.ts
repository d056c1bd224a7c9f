// A caller in plain JavaScript has no compiler to check what it passes.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { Member } from "../src/member.js";
import type { Bytes } from "../src/wire.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../internal/protocol/ledger/testdata/receipts.json", import.meta.url), "utf8"));
const genesis = JSON.stringify({ id: vectors.ledger, ...vectors.genesis });
const route = () => ({ url: "http://g0", fetch: () => Promise.reject(new Error("no network")) });
const open = (seed: unknown = new Uint8Array(32)) => new Member({ seed: seed as Bytes, genesis, route });

const mistakes = { "a string": "40 kWh at 7 cents", "wider numbers": Uint16Array.of(4200, 725), "an array": [4200], nothing: undefined };
for (const [name, mistake] of Object.entries(mistakes)) {
  test(`${name} is refused in place of bytes`, async () => {
    const [member, given, refusal] = [open(), mistake as unknown as Bytes, { code: "malformed", message: /Uint8Array/ }];
    await assert.rejects(member.submit(member.address, given, { timeoutMs: 500 }), refusal);
    await assert.rejects(member.save(given, { timeoutMs: 500 }), refusal);
    assert.throws(() => member.prepare(member.address, given), refusal);
  });
}

test("a seed that is no bytes is refused", () => assert.throws(() => open("x".repeat(32)), { code: "bad_config" }));

test("a Buffer, and bytes from another realm, are taken", () => {
  const member = open();
  for (const body of [Buffer.from("40 kWh"), runInNewContext("new Uint8Array(3)")]) member.prepare(member.address, body);
});
