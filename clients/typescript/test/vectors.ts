// Reading the vectors that the Go packages keep in their testdata.

import { readFileSync } from "node:fs";
import { unhex } from "../src/wire.js";

export const vectors = (pkg: string, name: string) =>
  JSON.parse(readFileSync(new URL(`../../../../internal/${pkg}/testdata/${name}.json`, import.meta.url), "utf8"));
export const scopeOf = (s: { ledger: string; epoch: number; seats: number }) => ({ ...s, ledger: unhex(s.ledger) });
