// Dials a gateway from Node, by the rules of the Go package pin where Node's own defaults differ from them.

import dns from "node:dns";
import { once } from "node:events";
import net, { isIP, type Socket } from "node:net";
import { connect, type TLSSocket } from "node:tls";
import { DECLINED } from "./gateway.js";

const HANDSHAKE_TIMEOUT_MS = 10_000;
// The head start that each of a name's addresses has over the next.
const HEDGE_DELAY_MS = 250;

/**
 * Returns a connection to the holder of an Ed25519 key, which is given in hexadecimal.
 * With a signal it dials a fallback, which the gateway may delay or decline, and hangs up at that signal.
 */
export async function dial(host: string, port: number, key: string, fallback?: AbortSignal): Promise<TLSSocket> {
  // The lookup of a name is not timed. Node runs two at once, and each takes 5 s if a name server is dead.
  const addresses = await lookUp(host);
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(new Error("the handshake timed out")), HANDSHAKE_TIMEOUT_MS);
  const signal = fallback ? AbortSignal.any([timeout.signal, fallback]) : timeout.signal;
  try {
    signal.throwIfAborted();
    return await secure(await connectToAny(addresses, port, signal), host, key, signal, !!fallback);
  } catch (err) {
    throw timeout.signal.reason ?? err;
  } finally {
    clearTimeout(timer);
  }
}

const lookUp = (host: string) =>
  new Promise<string[]>((succeed, fail) =>
    dns.lookup(host, { all: true }, (err, found) => (err ? fail(err) : succeed(found.map(({ address }) => address)))),
  );

/**
 * Tries each address once the one before has failed or had its head start (RFC 8305), and returns the first connection, or
 * else the first error. Node's own fallback gives an address up when it begins the next, and so never reaches a far gateway.
 */
async function connectToAny(addresses: string[], port: number, signal: AbortSignal): Promise<Socket> {
  const sockets: Socket[] = [];
  const errors: Error[] = [];
  let hedge: NodeJS.Timeout | undefined;
  let winner: Socket | undefined;
  try {
    winner = await new Promise<Socket>((succeed, fail) => {
      const tryNext = () => {
        clearTimeout(hedge);
        if (errors.length === addresses.length) fail(errors[0] ?? new Error("the name has no IP address"));
        if (sockets.length === addresses.length) return;
        const socket = net.connect({ host: addresses[sockets.length], port, noDelay: true });
        sockets.push(socket);
        socket.once("connect", () => succeed(socket));
        socket.on("error", (err) => {
          errors.push(err);
          if (!winner) tryNext();
        });
        hedge = setTimeout(tryNext, HEDGE_DELAY_MS);
      };
      signal.addEventListener("abort", () => fail(signal.reason));
      tryNext();
    });
    return winner;
  } finally {
    clearTimeout(hedge);
    for (const socket of sockets) if (socket !== winner) socket.destroy();
  }
}

async function secure(plain: Socket, host: string, key: string, signal: AbortSignal, fallback: boolean): Promise<TLSSocket> {
  const socket = connect({
    socket: plain,
    // A proxy may route by the server name, which is never an IP address and has no final dot (RFC 6066).
    servername: isIP(host) ? undefined : host.replace(/\.$/, ""),
    ALPNProtocols: fallback ? ["http/1.1", "sealed-fallback"] : undefined,
    minVersion: "TLSv1.3",
    // This skips the chain of certificates alone. The handshake still proves possession of the key.
    rejectUnauthorized: false,
  });
  // An agent listens for errors only while the socket has a request, and an error that nobody hears ends the process.
  socket.on("error", () => socket.destroy());
  try {
    await once(socket, "secureConnect", { signal });
    const shown = socket.getPeerX509Certificate()?.publicKey;
    if (shown?.asymmetricKeyType !== "ed25519" || shown.export({ type: "spki", format: "der" }).subarray(-32).toString("hex") !== key) {
      throw new Error("the other end does not hold the gateway's key");
    }
    return socket;
  } catch (err) {
    socket.destroy();
    throw fallback && (err as NodeJS.ErrnoException).code === "ECONNRESET" ? DECLINED : err;
  }
}
