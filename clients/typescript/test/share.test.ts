// The vectors of trades in both forms, which Go's package share keeps.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Commitment, FIRST_FORM, tradeId } from "../src/commitment.js";
import { type Draft, draftIn, newDraft, parseDraft } from "../src/draft.js";
import { decodeRows, encodeRows } from "../src/erasure.js";
import { G, parseScalar, scalarBytes, times } from "../src/group.js";
import { Keys, Role } from "../src/keys.js";
import { checkShare, deal, open, split, vaultOf } from "../src/share.js";
import { type Bytes, Decoder, hex, unhex } from "../src/wire.js";
import { scopeOf, vectors } from "./vectors.js";

const keysOf = (v: { author_seed: string; counterparty_seed: string }) =>
  [v.author_seed, v.counterparty_seed].map((seed) => new Keys(unhex(seed)));
const keyedVault = (v: { vault: string; audit: string }) => vaultOf(unhex(v.vault), unhex(v.audit));
const scalar = (digits: string) => parseScalar(unhex(digits))!;

/** Rebuilds a ciphertext from the last seats' pieces, and requires that it gives them all. */
function ciphertextOf(pieces: string[]): Bytes {
  const ciphertext = decodeRows(pieces.length, new Map([...pieces.map((piece) => unhex(piece)).entries()].reverse()));
  assert.deepEqual(encodeRows(pieces.length, ciphertext).map(hex), pieces);
  return ciphertext;
}

function commitmentOf(c: {
  roster?: number;
  birth: number;
  class: number;
  r: string;
  readers: string[];
  serial?: string;
  binding: string;
}): Commitment {
  const front = { birth: c.birth, sizeClass: c.class, R: unhex(c.r), tags: c.readers.map((tag) => unhex(tag)), binding: unhex(c.binding) };
  return c.serial ? { ...front, keyed: true, roster: c.roster ?? 0, serial: unhex(c.serial) } : { ...front, ...FIRST_FORM };
}

for (const { name, in: given, out } of vectors("crypto/share", "keyed-splits")) {
  test(`split: ${name}`, () => {
    const [[author, counterparty], scope] = [keysOf(given), scopeOf(given.scope)];
    const parts = [author, scope.ledger, counterparty.address, unhex(given.body)] as const;
    const encoded = given.key
      ? draftIn(author.slot(scope.ledger, given.birth, given.key), ...parts, unhex(given.nonce))
      : newDraft(...parts, given.unix_seconds, unhex(given.nonce));
    const draft = parseDraft(scope.ledger, encoded) as Draft;
    assert.equal(hex(encoded), out.draft);
    assert.equal(hex(tradeId(draft)), out.id);
    assert.equal(hex(split(scope, given.roster, keyedVault(given), given.delivery.map(unhex), draft, unhex(given.salt))), out.split);
    assert.deepEqual(
      [author, counterparty].map((keys) => hex(scalarBytes(keys.access(draft).key))),
      out.reader_keys,
    );
    const m = { ...draft, keyed: true, roster: given.roster };
    assert.deepEqual(deal(scope, m, draft.r, ciphertextOf(out.pieces), draft.kappa).keyShares.map(hex), out.key_shares);
  });
}

for (const { name, in: given, out } of vectors("crypto/share", "splits")) {
  test(`split of the first form: ${name}`, () => {
    const [[author, counterparty], scope] = [keysOf(given), scopeOf(given.scope)];
    const draft = parseDraft(scope.ledger, unhex(out.draft));
    assert.equal(hex(tradeId(draft)), out.id);
    assert.deepEqual(
      [author, counterparty].map((keys) => hex(scalarBytes(keys.access(draft).key))),
      out.reader_keys,
    );
    assert.equal(hex(times(author.access({ ...draft, tags: draft.tags.toReversed() }).key, G)), out.author_grant_key);
    const r = parseScalar(unhex(out.draft).subarray(69, 101))!;
    assert.deepEqual(deal(scope, { ...draft, ...FIRST_FORM }, r, ciphertextOf(out.pieces)).keyShares.map(hex), out.key_shares);
  });
}

test("every byte of a draft matters", () => {
  for (const [{ in: given, out }] of ["keyed-splits", "splits"].map((name) => vectors("crypto/share", name))) {
    const [{ ledger }, draft] = [scopeOf(given.scope), unhex(out.draft)];
    for (const at of draft.keys())
      assert.throws(() => parseDraft(ledger, draft.with(at, draft[at] ^ 1)), { code: "malformed" }, `byte ${at}`);
  }
});

test("no two splits of a draft share a nonce or a blinding polynomial", () => {
  const [{ in: given, out }] = vectors("crypto/share", "keyed-splits");
  const [scope, buffer] = [scopeOf(given.scope), unhex(out.draft)];
  const draft = parseDraft(scope.ledger, buffer) as Draft;
  const parts = (salt?: Bytes) => {
    const d = new Decoder(split(scope, given.roster, keyedVault(given), given.delivery.map(unhex), draft, salt));
    const [, T, , , C] = [d.fixed(1 + 8 + 8 + 117), d.hash(), d.hash(), d.list(64, d.hash), d.bytes()];
    return { T: hex(T), nonce: hex(C.subarray(0, 12)) };
  };
  const [first, second] = [parts(), parts()];
  assert.notEqual(first.T, second.T);
  assert.notEqual(first.nonce, second.nonce);

  const salt = unhex(given.salt);
  const before = parts(salt);
  buffer.fill(0);
  assert.deepEqual(parts(salt), before, "the draft shares the caller's buffer");
  draft.plaintext[draft.plaintext.length - 1] ^= 1;
  assert.notEqual(parts(salt).nonce, before.nonce);
});

for (const file of ["keyed-shares", "shares"]) {
  for (const { name, code, failure, share } of vectors("crypto/share", file)) {
    test(`${file}: ${name}`, () => {
      const check = () => checkShare(JSON.stringify(share));
      code ? assert.throws(check, { code, message: new RegExp(failure) }) : check();
      assert.throws(() => checkShare(JSON.stringify(share).replace("{", '{"seat":63,')), /only once/);
    });
  }
}

for (const v of vectors("crypto/share", "keyed-openings")) {
  test(`opening: ${v.name}`, () => {
    const [vault, m] = [keyedVault(v), commitmentOf(v.commitment)];
    const auditor = { role: Role.Auditor, secret: scalar(v.audit_secret) };
    for (const reader of [...keysOf(v).map((keys) => keys.access(m)), auditor]) {
      for (const shared of [times(scalar(v.point_secret), vault.X), unhex(v.shared)]) {
        const trade = open(scopeOf(v.scope), vault, m, shared, unhex(v.ciphertext), reader)?.trade;
        assert.equal(trade && hex(trade.body), v.code ? undefined : v.body);
      }
    }
  });
}

for (const v of vectors("crypto/share", "openings")) {
  test(`opening of the first form: ${v.name}`, () => {
    const [vault, anyone] = [vaultOf(unhex(v.vault), undefined), { role: Role.Auditor, secret: 0n }];
    for (const shared of [times(scalar(v.secret), vault.X), unhex(v.shared)]) {
      const trade = open(scopeOf(v.scope), vault, commitmentOf(v.commitment), shared, unhex(v.ciphertext), anyone)?.trade;
      assert.equal(trade && hex(trade.body), v.code ? undefined : v.body);
    }
  });
}

for (const v of vectors("crypto/share", "boxes")) {
  test(`box: ${v.name}`, () => {
    const keys = new Keys(unhex(v.seed));
    const box = { auditKey: unhex(v.audit_key), grantee: unhex(v.grantee), sealed: unhex(v.box) };
    assert.equal(hex(keys.grantKey), v.grantee);
    assert.equal(keys.openBox(box.auditKey, [box]), v.opens ? scalar(v.secret) : undefined);
  });
}
