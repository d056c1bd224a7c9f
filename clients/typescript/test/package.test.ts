import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";

test("a package that is packed from a checkout with nothing built can be imported", async (t) => {
  const checkout = mkdtempSync(join(tmpdir(), "package"));
  t.after(() => rmSync(checkout, { recursive: true }));
  const source = (name: string) => new URL(`../../${name}`, import.meta.url);
  for (const name of ["package.json", "tsconfig.json", "src"]) cpSync(source(name), join(checkout, name), { recursive: true });
  symlinkSync(source("node_modules"), join(checkout, "node_modules"));

  execFileSync("npm", ["pack", "--silent"], { cwd: checkout });
  execFileSync("tar", ["xf", readdirSync(checkout).find((name) => name.endsWith(".tgz"))!], { cwd: checkout });
  const { exports } = JSON.parse(readFileSync(source("package.json"), "utf8"));
  for (const path of Object.values<string>(exports)) {
    assert.notDeepEqual(Object.keys(await import(pathToFileURL(join(checkout, "package", path)).href)), []);
  }
});
