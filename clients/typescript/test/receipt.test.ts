// A receipt in JSON that Go refuses must be refused here too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { verifyReceipt } from "../src/member.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../internal/protocol/ledger/testdata/receipts.json", import.meta.url), "utf8"));
const genesis = JSON.stringify({ id: vectors.ledger, ...vectors.genesis });
const { position } = vectors.file;
const showing = (text: string) => JSON.stringify(vectors.file).replace(`"position":${position},`, `"position":${text},`);

test("a receipt that shows its true position is taken", () =>
  assert.equal(verifyReceipt(genesis, showing(`${position}`)).position, position));

test("a receipt in JSON is taken as bytes too", () =>
  assert.equal(verifyReceipt(genesis, new TextEncoder().encode(showing(`${position}`))).position, position));

for (const text of [`${position - 1}.99999999999999999`, `${position}0000e-4`, `${position},"__proto__":{}`]) {
  test(`a receipt that shows the position ${text} is refused`, () =>
    assert.throws(() => verifyReceipt(genesis, showing(text)), { code: "bad_receipt" }));
}
