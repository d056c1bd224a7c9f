import assert from "node:assert/strict";
import { test } from "node:test";
import { Gateway } from "../src/gateway.js";
import { Keys } from "../src/share.js";
import { type Bytes, hex, join, utf8 } from "../src/wire.js";

function blocksFrom(body: Bytes, status = 200, format = "proto") {
  const zeros = new Uint8Array(32);
  const fetch = async () => new Response(Uint8Array.from(body), { status, headers: { "content-type": `application/${format}` } });
  const gateway = new Gateway(zeros, { name: "liar", address: "", key: hex(zeros) }, { url: "http://liar", fetch });
  return gateway.as(new Keys(zeros), new AbortController().signal).blocks({});
}

const empties = (tag: number, count: number) => new Uint8Array(2 * count).map((_, i) => (i % 2 ? 0 : tag));

test("a response cannot take far more memory than its size", async () => {
  assert.equal((await blocksFrom(empties(0x0a, 256))).blocks.length, 256);
  const refusal = { code: "unavailable", message: /too_large/ };
  await assert.rejects(blocksFrom(empties(0x0a, 1 << 20)), refusal);
  await assert.rejects(blocksFrom(empties(0x78, 1 << 20)), refusal); // a field that is unknown
  await assert.rejects(blocksFrom(join(Uint8Array.of(0x0a, 0x80, 0x80, 0x40), empties(0x12, 1 << 19))), refusal);
  await assert.rejects(blocksFrom(utf8(`{"details":[${"{},".repeat(1 << 20)}{}]}`), 503, "json"), refusal);
  await assert.rejects(blocksFrom(utf8(`{"blocks":[${"{},".repeat(1 << 20)}{}]}`), 200, "json"), { code: "unavailable" });
});
