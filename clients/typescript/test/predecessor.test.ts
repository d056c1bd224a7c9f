// A ledger that follows a lost one refuses the keys that the old one may have saved. Go is held to the same file.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Member } from "../src/member.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../client/testdata/predecessor.json", import.meta.url), "utf8"));
const route = () => ({ url: "http://g0", fetch: () => Promise.reject(new Error("no network")) });
const open = (genesis = vectors.genesis) => new Member({ seed: new Uint8Array(32), genesis: JSON.stringify(genesis), route });
const place = (key: string) => open().place({ key, to: "bob", body: Uint8Array.of(1) }, { timeoutMs: 100 });

for (const { key, old } of vectors.keys) {
  test(`${key} is ${old ? "refused" : "sent"}`, () =>
    assert.rejects(place(key), old ? { code: "lost_key", message: new RegExp(old) } : { code: "unavailable" }));
}

test("an offer's key needs the ledger's mark, whatever its time", async () => {
  const [start, end, expires] = [1, 2, 1].map((hours) => new Date(Date.UTC(2100, 0, 1, hours)));
  const terms = { seller: "ann", buyer: "bob", price: 1, amountWh: 1, start, end, expires };
  const propose = (key: string) => open().propose({ ...terms, key }, { timeoutMs: 100 });
  await assert.rejects(propose("at:2026-06-01T12:10:01Z/x"), { code: "lost_key", message: new RegExp(vectors.mark) });
  await assert.rejects(propose(`at:2026-06-01T12:10:01Z/${vectors.mark}x`), { code: "unavailable" });
});

test("a new key has the ledger's mark", () => assert.match(open().newKey(), new RegExp(`^at:[^/]*/${vectors.mark}[A-Z2-7]{26}$`)));

test("the ledger's ID covers its predecessor", () => {
  const predecessor = { ...vectors.genesis.predecessor, ended_ms: 1 };
  for (const changed of [predecessor, undefined])
    assert.throws(() => open({ ...vectors.genesis, predecessor: changed }), /id: it is damaged/);
});
