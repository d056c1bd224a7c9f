// Trades at a steady rate, while you stall or swamp a running cluster: node dist/test/steady.js DIR/members/m0 PER_SECOND SECONDS

import { setTimeout as sleep } from "node:timers/promises";
import type { Listing } from "../src/genesis.js";
import { openProfile, pinned } from "../src/node.js";
import { range } from "../src/wire.js";

const [profile, perSecond, seconds] = [process.argv[2], Number(process.argv[3]), Number(process.argv[4])];
let [sent, shed] = [0, 0];

function route(gateway: Listing) {
  const way = pinned(gateway);
  const counting: typeof fetch = async (url, init) => {
    if (String(url).endsWith("/Submit")) sent++;
    const response = await way.fetch!(url, init);
    if (response.status === 429) shed++;
    return response;
  };
  return { ...way, fetch: counting };
}

const member = openProfile(profile, { route });
async function trade(k: number) {
  await sleep((1000 * k) / perSecond);
  const began = performance.now();
  await member.submit(member.address, new Uint8Array(2048));
  return Math.round(performance.now() - began);
}

const results = await Promise.allSettled(range(perSecond * seconds).map(trade));
const waits = results.flatMap((result) => (result.status === "fulfilled" ? result.value : [])).sort((a, b) => a - b);
console.log({ trades: results.length, saved: waits.length, sent, shed, medianMs: waits[waits.length >> 1], slowestMs: waits.at(-1) });
process.exit(); // a stalled gateway's connections would keep it waiting
