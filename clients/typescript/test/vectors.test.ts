// The vectors that the Go packages keep in their testdata.

import assert from "node:assert/strict";
import { test } from "node:test";
import { unseal } from "../src/answer.js";
import {
  checkCertificate,
  checkManifest,
  has,
  holders,
  pieceOfColumn,
  pieceOfRun,
  readBatchHeader,
  readCertificate,
  readRun,
} from "../src/batch.js";
import { Committees } from "../src/committees.js";
import { decodeEnergy, encodeEnergy, energyValue } from "../src/energy.js";
import { parseGenesis } from "../src/genesis.js";
import { parseKey, parseScalar, verify } from "../src/group.js";
import { verifyReceipt } from "../src/member.js";
import { checkSeal, readSeal } from "../src/seal.js";
import { parseSummary } from "../src/summary.js";
import { parseAnyProof, parseProof, parseRegistryProof, Verifier } from "../src/verifier.js";
import { scopeOf, vectors } from "./vectors.js";
import { base64, type Bytes, decode, H, hex, join, range, unhex } from "../src/wire.js";

/** Requires that changing any one byte is refused, with this code. */
function everyByteMatters(data: Bytes, code: string | RegExp, check: (changed: Bytes) => unknown) {
  for (const at of data.keys()) assert.throws(() => check(data.with(at, data[at] ^ 1)), { code }, `byte ${at} of ${data.length}`);
}

for (const v of vectors("crypto/sign", "signatures")) {
  test(`signature: ${v.name}`, () => assert.equal(verify(unhex(v.key), unhex(v.message), unhex(v.signature)), v.valid));
}

for (const v of vectors("protocol/read", "answers")) {
  test(`answer: ${v.name}`, () => {
    const [p, e] = [v.reader_secret, v.ephemeral_secret].map((s) => parseScalar(unhex(s))!);
    const plain = unseal(p, e, parseKey(unhex(v.delivery))!, H("query", unhex(v.ledger), unhex(v.query)), v.seat, unhex(v.answer));
    assert.equal(plain ? hex(plain) : "", v.disclosure);
  });
}

for (const file of ["batches", "keyed-batches"])
  test(file, () => {
    const [v] = vectors("protocol/batch", file);
    const [scope, header, certificate] = [
      scopeOf(v.scope),
      decode(unhex(v.header), readBatchHeader),
      decode(unhex(v.certificate), readCertificate),
    ];
    checkCertificate(scope, v.signing_keys.map(unhex), header, certificate);
    for (const j of range(header.count)) assert.equal(holders(certificate, j).length >= 5, has(unhex(v.accepted), j));

    const manifest = unhex(v.manifest);
    const classes = checkManifest(scope, header, manifest);
    const columns: Bytes[] = v.columns.map(unhex);
    const pieces = columns.map((column, seat) =>
      range(header.count).map((j) => pieceOfColumn(scope.ledger, header, classes, seat, j, column)),
    );
    assert.deepEqual(
      pieces.map((row) => join(...row)),
      columns,
    );
    assert.deepEqual(pieceOfRun(header, 6, 0, decode(unhex(v.first_run), readRun)), pieces[6][0]);

    everyByteMatters(manifest, /bad_batch|malformed/, (changed) => checkManifest(scope, header, changed));
    everyByteMatters(unhex(v.first_run), /bad_batch|malformed/, (changed) => pieceOfRun(header, 6, 0, decode(changed, readRun)));
    everyByteMatters(columns[6], "bad_batch", (changed) => pieceOfColumn(scope.ledger, header, classes, 6, 0, changed));
    everyByteMatters(header.fingerprint, "bad_batch", (fingerprint) =>
      pieceOfColumn(scope.ledger, { ...header, fingerprint }, classes, 6, 0, columns[6]),
    );
  });

test("seal", () => {
  const v = vectors("protocol/seal", "seal");
  checkSeal(unhex(v.ledger), v.epoch, v.keys.map(unhex), v.height, unhex(v.header), decode(unhex(v.seal), readSeal));
});

const ledger = vectors("protocol/ledger", "receipts");
const genesis = JSON.stringify({ id: ledger.ledger, ...ledger.genesis });

const verifier = new Verifier(parseGenesis(genesis));
ledger.committees.forEach((committee: string) => verifier.committees.advance(unhex(committee)));
const valid = unhex(ledger.receipts[0].receipt);
const messages: Record<string, RegExp> = {
  entry: /not in the block/,
  commitment: /not in the batch/,
  holders: /hold valid shares/,
  counted: /no position/,
  seal: /seal|did not sign/,
  batch: /not the one certified/,
  acks: / ack/,
  roster: /another roster/,
};

for (const { name, failure, id, position, receipt } of ledger.receipts) {
  test(`receipt: ${name}`, () => {
    const check = () => verifier.receipt(parseProof(unhex(receipt)));
    if (failure) return assert.throws(check, { code: "bad_receipt", message: messages[failure] });
    assert.deepEqual([check().id, check().position], [id, position]);
  });
}

const keyed = vectors("protocol/ledger", "keyed-receipts");
const keyedGenesis = JSON.stringify({ id: keyed.ledger, ...keyed.genesis });
const keyedVerifier = new Verifier(parseGenesis(keyedGenesis));
keyed.committees.forEach((committee: string) => keyedVerifier.committees.advance(unhex(committee)));

for (const { name, failure, id, position, receipt } of keyed.receipts) {
  test(`keyed receipt: ${name}`, () => {
    const check = () => keyedVerifier.receipt(parseAnyProof(unhex(receipt)));
    if (failure) return assert.throws(check, { code: "bad_receipt", message: messages[failure] });
    assert.deepEqual([check().id, check().position], [id, position]);
  });
}

test("a keyed receipt is the same in JSON and in binary, and every byte of it matters", () => {
  assert.deepEqual(verifyReceipt(keyedGenesis, unhex(keyed.binary)).toJSON(), keyed.file);
  everyByteMatters(unhex(keyed.receipts[0].receipt), "bad_receipt", (changed) => keyedVerifier.receipt(parseAnyProof(changed)));
});

test("every byte of a short receipt matters, and it does not pass for a full one", () => {
  const short = unhex(keyed.receipts.find(({ name }: { name: string }) => name === "short").receipt);
  everyByteMatters(short, "bad_receipt", (changed) => keyedVerifier.receipt(parseAnyProof(changed)));
  assert.throws(() => parseProof(short), { code: "bad_receipt", message: /short/ });
});

test("every byte of a receipt matters", () => everyByteMatters(valid, "bad_receipt", (changed) => verifier.receipt(parseProof(changed))));

test("a write-off is believed only for its positions, and only on proof", () => {
  const proof = unhex(ledger.write_off);
  assert.deepEqual(
    [1, 2].map((position) => verifier.writtenOff(parseRegistryProof(proof), position)),
    [true, false],
  );
  everyByteMatters(proof, "bad_block", (changed) => verifier.writtenOff(parseRegistryProof(changed), 1));
});

test("a retired committee cannot issue receipts", () => {
  const proof = parseProof(valid);
  const closingBefore = (first: number) => {
    const v = new Verifier(parseGenesis(genesis), { pin: { ...verifier.latest.summary!, epoch: verifier.latest.epoch + 1, first } });
    v.committees.learn(verifier.latest.encoded!);
    return v;
  };
  closingBefore(proof.header.height + 1).receipt(proof);
  assert.throws(() => closingBefore(proof.header.height).receipt(proof), { code: "bad_receipt", message: /closed before/ });
});

const committees = vectors("protocol/ledger", "committees");
const founded = parseGenesis(JSON.stringify({ id: committees.ledger, ...committees.genesis }));

for (const { name, pin, committee, epoch, refusal } of committees.proofs) {
  test(`committee: ${name}`, () => {
    const known = new Committees(founded, pin && parseSummary(unhex(pin)));
    const advance = () => known.resume(unhex(committee));
    if (refusal) assert.throws(advance, { code: refusal });
    else advance();
    assert.equal(known.latest.epoch, refusal ? 0 : epoch);
  });
}

const pages = vectors("protocol/ledger", "pages");

for (const { name, pin, page, epoch, refusal } of pages.pages) {
  test(`page: ${name}`, () => {
    const known = new Committees(parseGenesis(JSON.stringify({ id: pages.ledger, ...pages.genesis })), pin && parseSummary(unhex(pin)));
    if (refusal) assert.throws(() => known.cross(unhex(page)), { code: refusal });
    else known.cross(unhex(page));
    assert.equal(known.pinnedEpoch, epoch);
  });
}

// A check takes a tenth of a second here, so this changes a sample, and `make test-typescript-every-byte` changes all.
test("the bytes of a committee and its proof matter", () => {
  const { encoded } = verifier.latest;
  // SEALED_EVERY_BYTE changes every byte in turn, in place of every 29th, which takes minutes. Set it after changing
  // the verifier. See docs/testing.md.
  const stride = process.env.SEALED_EVERY_BYTE ? 1 : 29;
  for (let at = 0; at < encoded!.length; at += stride) {
    const changed = encoded!.with(at, encoded![at] ^ 1);
    assert.throws(() => new Committees(parseGenesis(genesis)).resume(changed), { code: "bad_committee" }, `byte ${at}`);
    assert.throws(() => new Committees(parseGenesis(genesis)).resume(encoded!.subarray(0, at)), { code: "bad_committee" }, `${at} bytes`);
  }
});

test("a receipt in binary is the same receipt", () => {
  const receipt = verifyReceipt(genesis, unhex(ledger.binary));
  assert.deepEqual(receipt.toJSON(), ledger.file);
  assert.equal(hex(receipt.toBytes()), ledger.binary);
  assert.throws(() => verifyReceipt(genesis, receipt.toBytes().subarray(0, -1)), { code: "bad_receipt" });
});

test("a receipt in JSON says only what its proof does", () => {
  const file = verifier.receipt(parseProof(valid)).toJSON();
  assert.equal(verifyReceipt(genesis, JSON.stringify(file)).id, ledger.receipts[0].id);
  assert.deepEqual(file, ledger.file);
  assert.throws(() => verifyReceipt(genesis, `{"\\u0070osition" : 99, ${JSON.stringify(file).slice(1)}`), /a field is repeated/);
  const changes = [
    { position: 1 },
    { price: 7 },
    { committee: base64(verifier.committees.find(1)!.proof!) },
    ...Object.keys(file).map((name) => ({ [name]: undefined })),
  ];
  for (const change of changes)
    assert.throws(() => verifyReceipt(genesis, JSON.stringify({ ...file, ...change })), { code: "bad_receipt" });
});

test("a checkpoint is used unless it is damaged", () => {
  const checkpoint = verifier.latest.encoded!;
  assert.equal(new Verifier(parseGenesis(genesis), { checkpoint }).latest.epoch, 2);
  assert.equal(new Verifier(parseGenesis(genesis), { checkpoint: checkpoint.with(99, ~checkpoint[99]) }).latest.epoch, 0);
});

const energy = vectors("../energy", "trades");

for (const v of energy.valid) {
  test(`energy: ${v.name}`, () => {
    const [start, end] = [new Date(1000 * v.start), new Date(1000 * v.end)];
    const t = { seller: unhex(v.seller), buyer: unhex(v.buyer), price: v.price, amountWh: v.amount_wh, start, end, note: v.note };
    assert.equal(hex(encodeEnergy(t)), v.hex);
    assert.deepEqual(decodeEnergy(unhex(v.hex)), t);
    assert.equal(String(energyValue(t)), v.value);
  });
}

for (const v of energy.invalid) test(`energy: ${v.name}`, () => assert.throws(() => decodeEnergy(unhex(v.hex)), { code: "malformed" }));
