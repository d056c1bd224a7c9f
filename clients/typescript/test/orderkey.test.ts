// The vectors of orders' keys, which the Go SDK keeps.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Keys, slotId } from "../src/keys.js";
import { keyTime, parseOrderKey } from "../src/orderkey.js";
import { hex } from "../src/wire.js";
import { vectors } from "./vectors.js";

const [seed, ledger] = [1, 2].map((first) => new Uint8Array(32).with(0, first));

for (const { typed, bare, time, id } of vectors("../client", "keys")) {
  test(`key: ${JSON.stringify(typed)}`, () => {
    if (!bare || typed !== bare) assert.throws(() => parseOrderKey(typed), { code: "malformed" });
    if (!bare) return;
    assert.equal(hex(slotId(new Keys(seed).slot(ledger, parseOrderKey(bare).birth, bare))), id);
    assert.deepEqual(keyTime(bare), time ? new Date(time) : undefined);
  });
}
