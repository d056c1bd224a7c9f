// Scenarios for client/typescript_node_test.go. Each is a controller's whole life: node scenarios.js NAME PROFILE.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { getEventListeners, once, setMaxListeners } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { openProfile, pinned } from "../src/node.js";

const [scenario, profile] = process.argv.slice(2);

/**
 * Somebody with no key sits on the way to the gateway g0; g1 is out of its reach. It holds back g0's side of
 * a handshake until the trade has been saved through g1, and then passes it on with some bytes behind it.
 */
async function lateHandshake(junk: Buffer) {
  const held: { client: Socket; flight: Buffer[] }[] = [];
  let target = "";
  const relay = createServer((client) => {
    const [host, port] = target.split(":");
    const flight: Buffer[] = [];
    held.push({ client, flight });
    const gateway = connect(Number(port), host).on("data", (data) => flight.push(data));
    for (const socket of [client, gateway]) socket.on("error", () => {});
    client.pipe(gateway);
  }).listen(0, "127.0.0.1");
  await once(relay, "listening");
  const address = `127.0.0.1:${(relay.address() as AddressInfo).port}`;
  const member = openProfile(profile, { route: (g) => pinned(g.name === "g0" ? ((target = g.address), { ...g, address }) : g) });

  while (!held.some(({ flight }) => flight.length > 0)) console.log("saved at", (await member.submit("m1", randomBytes(100))).position);
  for (const { client, flight } of held) client.write(Buffer.concat([...flight, junk]));
  await sleep(500);
  console.log("saved at", (await member.submit("m1", randomBytes(100))).position);
}

/** Every call is given the one signal that ends the program, as is usual. */
async function sharedSignal() {
  const [member, shutdown] = [openProfile(profile), new AbortController()];
  setMaxListeners(0, shutdown.signal);
  setInterval(gc!, 100); // as a busy heap would
  for (let round = 0; round < 10; round++) {
    await Promise.all([1, 2, 3, 4].map(() => member.submit("m1", randomBytes(65536), { signal: shutdown.signal })));
  }
  await sleep(300);
  const [left, kept] = [getEventListeners(shutdown.signal, "abort").length, process.memoryUsage().arrayBuffers >> 10];
  assert.equal(left, 0, `40 calls have ended, and ${left} of them are still held by the signal; buffers take ${kept} KiB`);
}

const scenarios: Record<string, () => Promise<void>> = {
  "late-handshake": () => lateHandshake(Buffer.alloc(0)),
  "late-handshake-and-junk": () => lateHandshake(Buffer.from("these bytes are no record of TLS")),
  "shared-signal": sharedSignal,
};
await scenarios[scenario]();
process.exit(0);
