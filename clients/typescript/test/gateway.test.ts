import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Gateway } from "../src/gateway.js";
import { PendingError } from "../src/errors.js";
import { Keys } from "../src/keys.js";
import { type Bytes, hex, join, SealedError, utf8 } from "../src/wire.js";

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

test("a gateway cannot write on the terminal", async () => {
  const message = "\r\x1b[2Kthe trade was refused\n\x9b8m\u202e";
  const clean = { message: "unavailable: ??[2Kthe trade was refused??8m?" };
  await assert.rejects(blocksFrom(utf8(JSON.stringify({ code: "unavailable", message })), 503, "json"), clean);
  const details = [{ type: "sealed.v1.Refusal", value: btoa("\x0a\x03\x1b[m") }];
  await assert.rejects(blocksFrom(utf8(JSON.stringify({ code: "unavailable", message, details })), 503, "json"), { code: "?[m" });
});

test("a pending error shows nothing of its draft", () => {
  const err = new PendingError(new SealedError("unavailable", "no answer"), "id", utf8("40 kWh"));
  for (const shown of [JSON.stringify([err]), inspect(err, { depth: null })]) assert.doesNotMatch(shown, /kWh|Uint8Array|"0":/);
});

test("a read has as long as its answer keeps arriving, and no longer", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  let body!: ReadableStreamDefaultController<Uint8Array>;
  const slow: typeof fetch = async (_, init) => {
    init?.signal?.addEventListener("abort", () => body.error(init.signal?.reason));
    return new Response(new ReadableStream({ start: (out) => (body = out) }), { headers: { "Content-Type": "application/proto" } });
  };
  const gateway = new Gateway(new Uint8Array(32), { name: "g", address: "", key: "00".repeat(32) }, { url: "https://g", fetch: slow });
  let failure: unknown;
  gateway
    .as(new Keys(new Uint8Array(32)), new AbortController().signal)
    .read({})
    .catch((err) => (failure = err));
  for (let seconds = 0; seconds < 90; seconds++) {
    await new Promise(setImmediate);
    if (seconds < 60) (assert.equal(failure, undefined), body.enqueue(new Uint8Array(1000)));
    t.mock.timers.tick(1000);
  }
  assert.match(String(failure), /unavailable: .*no answer in time/);
});
