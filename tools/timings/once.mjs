// The TypeScript SDK's part of timings.py: node once.mjs CLUSTER BYTES DEALS
import assert from "node:assert";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { verifyReceipt } from "../../clients/typescript/dist/src/index.js";
import { officesOf, openProfile } from "../../clients/typescript/dist/src/node.js";

/**
 * Prints the median of some runs, in milliseconds. Each follows a random pause, so that they do not fall in step with the ledger's beat.
 * @param {string} feature
 * @param {() => Promise<unknown>} run
 */
async function timed(feature, run, runs = 7) {
  const times = [];
  while (times.length < runs) {
    await setTimeout(Math.random() * 100);
    const began = performance.now();
    await run();
    times.push(performance.now() - began);
  }
  console.log(`${feature}\tTypeScript\t${times.sort((a, b) => a - b)[runs >> 1].toFixed(1)}`);
}

const [cluster, size, deals] = process.argv.slice(2);
const [author, reader, party] = ["m0", "m1", "m2"].map((name) => openProfile(`${cluster}/members/${name}`));
const body = randomBytes(Number(size));
const genesis = readFileSync(`${cluster}/genesis.json`, "utf8");
let receipt;
await timed("submit", async () => (receipt = await author.submit("m1", body)));
await timed("read", async () => assert(body.equals((await reader.read(receipt.id)).body)));
await timed("lookup", async () => assert.equal((await author.lookup(receipt.id)).position, receipt.position));
await timed("verify", async () => assert.equal((await verifyReceipt(genesis, JSON.stringify(receipt))).id, receipt.id));
await timed("open and submit", () => openProfile(`${cluster}/members/m0`).submit("m1", body));

const offices = officesOf(`${cluster}/members/m0`);
const terms = { seller: "m0", buyer: "m1", price: 7, amountWh: 5, start: new Date("2027-06-01T12:00:00Z"), end: new Date("2027-06-01T13:00:00Z") };

async function deal() {
  const offer = await author.propose({ key: author.newKey(), ...terms });
  return reader.accept(JSON.stringify(offer), { key: reader.newKey() });
}
await timed("deal", deal);

const watch = author.watch({ offices })[Symbol.asyncIterator]();
async function dealAndHear() {
  const receipt = await deal();
  while (!(await watch.next()).value.items.some((item) => item.id === receipt.id));
}
await dealAndHear(); // the watch is now open, and has caught up
await timed("deal and hear", dealAndHear);
await watch.return();

async function catchUp() {
  let heard = 0;
  for await (const news of party.watch({ offices })) {
    heard += news.items.length;
    if (news.current) break;
  }
  assert.equal(heard, Number(deals));
}
await timed("catch up", catchUp, 1); // once, since it can take many seconds
