import assert from "node:assert/strict";
import dns, { type LookupAddress } from "node:dns";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { pinned } from "../src/node.js";

test("the handshake's timeout begins once the gateway's name is resolved", async (t) => {
  const silent = createServer().listen(0, "127.0.0.1");
  t.after(() => silent.close());
  await once(silent, "listening");
  type Answer = (err: null, addresses: LookupAddress[]) => void;
  const asked = new Promise<Answer>((ask) =>
    t.mock.method(dns, "lookup", (_host: string, _options: unknown, answer: Answer) => ask(answer)),
  );
  t.mock.timers.enable({ apis: ["setTimeout"] });

  const route = pinned({ name: "g0", key: "", address: `gateway.example:${(silent.address() as AddressInfo).port}` });
  const failure = route.fetch!(route.url).catch((err: Error) => err.message);
  const answer = await asked;
  t.mock.timers.tick(60_000);
  answer(null, [{ address: "127.0.0.1", family: 4 }]);
  const accepted = await Promise.race([once(silent, "connection"), failure]);
  assert(Array.isArray(accepted), `the dial ended before it connected: ${accepted}`);

  t.mock.timers.tick(10_000);
  assert.equal(await failure, "the handshake timed out");
  accepted[0].destroy();
});
