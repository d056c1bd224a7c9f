import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Keys } from "../src/keys.js";
import { parseOffer, signOffer } from "../src/offer.js";
import { checkedTerms } from "../src/terms.js";
import { judge } from "../src/verdict.js";
import { unhex } from "../src/wire.js";

test("each of Go's vectors gets its verdict and its deal's ID", () => {
  // client/typescript_deals_test.go runs this again with thousands of altered bodies.
  const path = process.env.SEALED_VERDICTS ?? new URL("../../../../deal/testdata/verdicts.json", import.meta.url);
  const vectors = JSON.parse(readFileSync(path, "utf8"));
  assert.ok(vectors.length >= 40);
  for (const v of vectors) {
    const to = { sign: unhex(v.ToKey), read: new Uint8Array(32) };
    const roster = { ledger: unhex(v.Ledger), holder: () => to, verdict: () => ({ author: v.Author, to: v.To }) };
    const saved = {
      author: unhex(v.AuthorKey ?? ""),
      to,
      body: Buffer.from(v.Body, "hex"),
      roster: { number: 1, digest: to.read },
      receipt: { time: new Date(v.Time) },
    };
    const verdict = judge(saved, roster);
    const got = [verdict.kind === "refused" ? verdict.refusal : verdict.kind, "deal" in verdict ? verdict.deal : undefined];
    assert.deepEqual(got, [v.Verdict, v.Deal], v.Name ?? v.Body);
  }
});

const [start, end] = [new Date("2027-06-01T12:00:00Z"), new Date("2027-06-01T12:15:00Z")];
const terms = { seller: "ann", buyer: "bob", price: -70_000, amountWh: 5000, start, end, expires: end, nonce: "ab".repeat(12), note: "é" };

test("no change to an offer passes", () => {
  for (const kind of ["deal", "cancel"] as const) {
    const text = JSON.stringify(
      signOffer({ kind, ledger: "cd".repeat(32), terms, deadline: end, maker: "ann" }, new Keys(new Uint8Array(32))),
    );
    assert.deepEqual(parseOffer(`\ufeff${text}`).terms, terms);
    for (let i = 0; i < text.length; i++) {
      const changed = text.slice(0, i) + String.fromCharCode(text.charCodeAt(i) ^ 1) + text.slice(i + 1);
      assert.throws(() => parseOffer(changed), { code: "bad_offer" }, changed);
    }
  }
});

test("terms that a program gets wrong are refused, and not rounded", () => {
  const mistakes = [
    { price: 0.07 },
    { price: "7" },
    { amountWh: 0 },
    { amountWh: undefined },
    { start: "2027-06-01T12:00:00Z" },
    { start: new Date(start.getTime() + 1) },
    { end: new Date("2029-01-01") },
    { end: new Date(NaN) },
    { buyer: "ann" },
    { buyer: "Bob" },
    { buyer: undefined },
    { note: "\ud800" },
    { note: 7 },
    { extensions: Uint8Array.of(0xa1, 4, 1) },
  ];
  for (const mistake of mistakes) assert.throws(() => checkedTerms({ ...terms, ...mistake } as never), { code: "malformed" });
});
