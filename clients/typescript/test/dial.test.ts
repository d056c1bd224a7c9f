import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import net, { type AddressInfo, type Server, type TcpNetConnectOpts } from "node:net";
import { test, type TestContext } from "node:test";
import tls from "node:tls";
import { pinned } from "../src/node.js";

/** Calls a server by a name that has the given addresses, and returns why the call failed. */
async function call(t: TestContext, server: Server, name: string, ...addresses: string[]): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const records = addresses.map((address) => ({ address, family: net.isIP(address) }));
  t.mock.method(dns, "lookup", (_host: string, _options: unknown, answer: Function) => process.nextTick(answer, null, records));
  const route = pinned({ name: "g0", key: "", address: `${name}:${(server.address() as AddressInfo).port}` });
  return route.fetch!(route.url).then(
    () => assert.fail("the server has no key"),
    (err: Error) => err.message,
  );
}

/** Makes each connection to an address take this long to begin. */
function delay(t: TestContext, address: string, ms: number) {
  t.mock.method(net.Socket.prototype, "connect", delayed(net.Socket.prototype.connect));
  function delayed(connect: Function) {
    return function (this: net.Socket, args: TcpNetConnectOpts[]) {
      if (args[0]?.host !== address) return connect.call(this, args);
      setTimeout(() => this.destroyed || connect.call(this, args), ms).unref();
      return this;
    };
  }
}

test("a slow address is not given up when the next is tried", async (t) => {
  delay(t, "127.0.0.1", 600);
  const began = performance.now();
  let greetedAt = 0;
  const server = net.createServer((socket) => socket.once("data", () => ((greetedAt = performance.now()), socket.destroy())));
  await call(t, server, "gateway.example", "127.0.0.1", "::1");
  assert(greetedAt - began > 500, "no handshake began on the slow connection");
});

test("a silent address does not hold up the next", async (t) => {
  delay(t, "::1", 60_000);
  let reached = false;
  const server = net.createServer((socket) => ((reached = true), socket.destroy()));
  await call(t, server, "gateway.example", "::1", "127.0.0.1");
  assert(reached);
});

test("a dial that fails at every address gives a reason", async (t) => {
  assert.match(await call(t, net.createServer(), "gateway.example", "127.0.0.2", "::1"), /^connect E[A-Z]+ /);
});

for (const [name, want] of [
  ["gateway.example", ["gateway.example"]],
  ["gateway.example.", ["gateway.example"]],
  ["127.0.0.1", []],
] as const) {
  test(`the server name that is sent for ${name}`, async (t) => {
    const asked: string[] = [];
    const server = tls.createServer({ SNICallback: (servername, done) => (asked.push(servername), done(new Error("no key"))) });
    await call(t, server, name, "127.0.0.1");
    assert.deepEqual(asked, want);
  });
}
