// A profile's files are taken as people save and link them.

import assert from "node:assert/strict";
import { lstatSync, mkdirSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { replaceFile, replaceUnless } from "../src/files.js";
import { openProfile } from "../src/node.js";
import { Keys } from "../src/keys.js";
import { H, hex, utf8 } from "../src/wire.js";

const good = (name: string): string =>
  JSON.parse(readFileSync(new URL(`../../../../internal/storage/member/testdata/${name}.json`, import.meta.url), "utf8"))[0].text;
const [kind, seed] = ["SEALED-MEMBER-KEY-2-", H("seed")];
const files = {
  "profile.toml": 'version = 1\ngenesis = "genesis"\nroster = "roster"\n',
  genesis: good("genesis"),
  roster: good("rosters"),
  key: `${kind}${hex(seed)}-${hex(H("key-file", utf8(kind), seed).subarray(0, 8))}\n`,
};

function profile(t: TestContext, save: (text: string) => string | Uint8Array = (text) => text): string {
  const dir = mkdtempSync(join(tmpdir(), "profile"));
  t.after(() => rmSync(dir, { recursive: true }));
  for (const [name, text] of Object.entries(files)) writeFileSync(join(dir, name), save(text), { mode: 0o600 });
  return dir;
}

for (const encoding of ["utf8", "utf16le"] as const) {
  test(`a profile opens as Windows saves it in ${encoding}`, (t) => {
    const dir = profile(t, (text) => Buffer.from(`\ufeff${text.replaceAll("\n", " \r\n")}`, encoding));
    assert.deepEqual(openProfile(dir).address, new Keys(seed).address);
  });
}

test("a setting in another case is not ignored", (t) => {
  const dir = profile(t);
  writeFileSync(join(dir, "profile.toml"), `${files["profile.toml"]}ROSTER = "newer"`);
  assert.throws(() => openProfile(dir), /ROSTER: no such setting/);
});

test("a linked profile's parent is that of the link's target", (t) => {
  const [home, link] = [
    profile(t),
    join(
      profile(t, () => "other"),
      "link",
    ),
  ];
  mkdirSync(join(home, "inner"));
  writeFileSync(join(home, "inner", "key"), files.key, { mode: 0o600 });
  writeFileSync(join(home, "inner", "profile.toml"), files["profile.toml"].replaceAll('= "', '= "../'));
  symlinkSync(join(home, "inner"), link);
  assert.deepEqual(openProfile(link).address, new Keys(seed).address);
});

test("a file is replaced through a symbolic link", (t) => {
  const dir = profile(t);
  for (const name of ["roster", "absent"]) {
    const link = join(dir, `${name}.link`);
    symlinkSync(name, link);
    replaceFile(link, utf8("new"));
    assert.ok(lstatSync(link).isSymbolicLink());
    assert.equal(readFileSync(join(dir, name), "utf8"), "new");
  }
});

test("a writer that is paused after its check undoes no later write", (t) => {
  const dir = mkdtempSync(join(tmpdir(), "sealed-"));
  t.after(() => rmSync(dir, { recursive: true }));
  const path = join(dir, "checkpoint");
  const overtaken = () => {
    replaceUnless(path, utf8("later"), () => false);
    return false;
  };
  assert.throws(() => replaceUnless(path, utf8("earlier"), overtaken), { code: "ENOENT" });
  assert.equal(readFileSync(path, "utf8"), "later");
});
