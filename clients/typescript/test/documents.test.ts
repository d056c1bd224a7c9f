// Genesis, rosters and key files are refused here exactly as the Go packages refuse them.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { encodeEnergy, openEnergy } from "../src/energy.js";
import { parseGenesis } from "../src/genesis.js";
import { Member } from "../src/member.js";
import { openProfile } from "../src/node.js";
import { Roster } from "../src/roster.js";
import { type Address, Keys } from "../src/keys.js";
import { H, hex, type SealedError, unhex, utf8 } from "../src/wire.js";

const vectors = (name: string) =>
  JSON.parse(readFileSync(new URL(`../../../../internal/storage/member/testdata/${name}.json`, import.meta.url), "utf8"));
const [geneses, rosters] = [vectors("genesis"), vectors("rosters")];
const genesis = parseGenesis(geneses[0].text);
const roster = Roster.parse(genesis, rosters[0].text);

for (const [document, list, parse] of [
  ["genesis", geneses, parseGenesis],
  ["roster", rosters, (text: string) => Roster.parse(genesis, text)],
]) {
  for (const v of list) {
    test(`${document}: ${v.name}`, () => {
      const named = (err: SealedError) => err.message.startsWith(`bad_config: ${document}: ${v.rejection}:`);
      if (v.rejection) assert.throws(() => parse(v.text), named);
      else parse(v.text);
    });
  }
}

for (const v of vectors("parties")) {
  test(`parties: ${v.name}`, () => {
    const inForce = { number: v.in_force.number, digest: unhex(v.in_force.digest) };
    const judge = () =>
      roster.parties({ author: unhex(v.author), to: { sign: unhex(v.to.sign), read: unhex(v.to.read) }, roster: inForce });
    if (v.verdict.includes(" ")) assert.equal(Object.values(judge()).join(" "), v.verdict);
    else assert.throws(judge, (err: SealedError) => err.code === v.verdict || err.reason === v.verdict);
  });
}

for (const v of vectors("keyed-parties")) {
  test(`keyed parties: ${v.name}`, () => {
    const inForce = { number: v.in_force.number, digest: unhex(v.in_force.digest) };
    const trade = { author: unhex(v.from.sign), authorRead: unhex(v.from.read), to: { sign: unhex(v.to.sign), read: unhex(v.to.read) } };
    const [author, to, refusal] = v.verdict.split("/");
    assert.deepEqual(roster.verdict({ ...trade, roster: inForce }), refusal || { author, to });
  });
}

test("an energy trade is between its author and the member it is addressed to", () => {
  const [ann, bob, eve] = [roster.address("ann"), roster.address("bob"), new Keys(new Uint8Array(32).fill(9)).address];
  const opening = (author: Address, to: Address, seller: Address, buyer: Address) => () => {
    const body = encodeEnergy({ seller: seller.sign, buyer: buyer.sign, price: 1, amountWh: 1, start: new Date(0), end: new Date(1000) });
    return openEnergy({ author: author.sign, to, body, roster: { number: 3, digest: new Uint8Array(32).fill(3, 0, 1) } }, roster);
  };
  opening(ann, bob, ann, bob)();
  opening(ann, bob, bob, ann)();
  assert.throws(opening(ann, ann, ann, bob), { code: "malformed" });
  assert.throws(opening(eve, bob, eve, bob), { code: "unknown_member" });
  assert.throws(opening(ann, { ...bob, read: eve.read }, ann, bob), { code: "unknown_member" });
});

test("a sale that can never settle is not prepared", () => {
  const member = new Member({ seed: H("seed"), genesis: geneses[0].text, route: () => ({ url: "http://127.0.0.1:1" }) });
  const terms = { seller: member.address.sign, price: 1, amountWh: 1, start: new Date(0), end: new Date(1000) };
  const [ann, bob] = [roster.address("ann"), roster.address("bob")];
  const sale = encodeEnergy({ ...terms, buyer: bob.sign });
  member.prepare(bob, sale);
  member.prepare(bob, utf8("ENRG report"));
  assert.throws(() => member.prepare(ann, sale), { code: "malformed", message: /wrong_parties/ });
  assert.throws(() => member.prepare(bob, sale.subarray(0, -1)), { code: "malformed" });
});

test("every byte of a member's key file is checked", (t) => {
  const dir = mkdtempSync(join(tmpdir(), "profile"));
  t.after(() => rmSync(dir, { recursive: true }));
  const write = (name: string, data: string | Uint8Array) => writeFileSync(join(dir, name), data, { mode: 0o600 });
  const [kind, seed] = ["SEALED-MEMBER-KEY-2-", H("seed")];
  const key = utf8(`${kind}${hex(seed)}-${hex(H("key-file", utf8(kind), seed).subarray(0, 8))}\n`);
  write("profile.toml", 'version = 1\ngenesis = "genesis"\nroster = "roster"');
  write("genesis", geneses[0].text);
  write("roster", rosters[0].text);
  write("key", key);
  openProfile(dir);
  for (const at of key.keys()) {
    write("key", key.with(at, key[at] ^ 1));
    assert.throws(() => openProfile(dir), /key is damaged/);
  }
});

test("a card that the first roster retires is none of its name's cards", () => {
  const file = JSON.parse(roster.text());
  const [old, fresh] = [8, 9].map((seed) => new Keys(new Uint8Array(32).fill(seed)).address);
  const card = ({ sign, read }: Address, since: number, until: number) => ({ name: "ann", sign: hex(sign), read: hex(read), since, until });
  const unsigned: Roster = Reflect.construct(Roster, [{ ...file, cards: [card(old, 0, 1), card(fresh, 2, 0)] }]);
  assert.deepEqual(
    unsigned.cardsOf("ann").map(({ since }) => since),
    [2],
  );
});
