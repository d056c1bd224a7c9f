// The TypeScript SDK's part of timings.py: node once.mjs CLUSTER BYTES
import assert from "node:assert";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { verifyReceipt } from "../../clients/typescript/dist/src/index.js";
import { openProfile } from "../../clients/typescript/dist/src/node.js";

/**
 * Prints the median of five runs, in milliseconds.
 * @param {string} feature
 * @param {() => Promise<unknown>} run
 */
async function timed(feature, run) {
  const times = [];
  while (times.length < 5) {
    const began = performance.now();
    await run();
    times.push(performance.now() - began);
  }
  console.log(`${feature}\tTypeScript\t${times.sort((a, b) => a - b)[2].toFixed(1)}`);
}

const [cluster, size] = process.argv.slice(2);
const [author, reader] = ["m0", "m1"].map((name) => openProfile(`${cluster}/members/${name}`));
const body = randomBytes(Number(size));
const genesis = readFileSync(`${cluster}/genesis.json`, "utf8");
let receipt;
await timed("submit", async () => (receipt = await author.submit("m1", body)));
await timed("read", async () => assert(body.equals((await reader.read(receipt.id)).body)));
await timed("lookup", async () => assert.equal((await author.lookup(receipt.id)).position, receipt.position));
await timed("verify", async () => assert.equal((await verifyReceipt(genesis, JSON.stringify(receipt))).id, receipt.id));
await timed("open and submit", () => openProfile(`${cluster}/members/m0`).submit("m1", body));
