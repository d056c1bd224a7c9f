// Times a member of a running cluster: node dist/test/bench.js DIR/members/m0

import { openProfile } from "../src/node.js";

const member = openProfile(process.argv[2]);
const body = new Uint8Array(2048);
const { id } = await member.submit(member.address, body);

const calls = {
  submit: () => member.submit(member.address, body),
  lookup: () => member.lookup(id),
  "read by keys": () => member.read(id, { road: "keys" }),
  "read by vault": () => member.read(id, { road: "vault" }),
};
for (const [name, call] of Object.entries(calls)) {
  const [rounds, began, cpu] = [10, performance.now(), process.cpuUsage()];
  for (let i = 0; i < rounds; i++) await call();
  const { user, system } = process.cpuUsage(cpu);
  console.log(
    `${name}: ${Math.round((performance.now() - began) / rounds)} ms, with ${Math.round((user + system) / 1000 / rounds)} ms of CPU`,
  );
}
