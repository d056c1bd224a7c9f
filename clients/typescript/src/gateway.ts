// Calls to one gateway. Nothing here verifies or retries.

import { type Client, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { GatewayService, RefusalSchema } from "./generated/sealed/v1/gateway_pb.js";
import type { Listing } from "./genesis.js";
import type { Keys } from "./share.js";
import { base64, type Bytes, ensure, H, join, SealedError, u64, unhex, VERSION } from "./wire.js";

const CALL_TIMEOUT_MS = 15_000;
const MAX_RESPONSE_BYTES = 32 << 20;
const MAX_RETRY_AFTER_MS = 30_000;

/** How to reach a gateway. */
export interface Route {
  url: string;
  fetch?: typeof fetch;
}

export class Gateway {
  readonly name: string;
  readonly #key: Bytes;
  readonly #client: Client<typeof GatewayService>;
  readonly #tokens = new WeakMap<Keys, { expires: number; header: string }>();

  constructor(
    private readonly ledger: Bytes,
    listing: Listing,
    route: Route,
  ) {
    [this.name, this.#key] = [listing.name, unhex(listing.key)];
    const transport = createConnectTransport({
      baseUrl: route.url,
      useBinaryFormat: true,
      defaultTimeoutMs: CALL_TIMEOUT_MS,
      fetch: async (url, init) => bounded(await (route.fetch ?? fetch)(url, { ...init, redirect: "error" })),
    });
    this.#client = createClient(GatewayService, transport);
  }

  /** The gateway's service, in a member's name, until the signal. Every failure is a SealedError. */
  as(keys: Keys, signal: AbortSignal) {
    const call = <Request, Response>(method: (request: Request, options: object) => Promise<Response>) => {
      return (request: Request) => method(request, { signal, headers: { Authorization: this.#token(keys) } }).catch(refuse);
    };
    const { submit, lookup, successions, blocks, read } = this.#client;
    return { submit: call(submit), lookup: call(lookup), successions: call(successions), blocks: call(blocks), read: call(read) };
  }

  /** A token in use has 10 to 20 minutes left, and a gateway takes up to 30, so clocks may differ by 10. */
  #token(keys: Keys): string {
    const now = Math.floor(Date.now() / 1000);
    let held = this.#tokens.get(keys);
    if (!held || held.expires < now + 600 || held.expires > now + 1200) {
      const claim = join(keys.address.sign, u64(now + 1200));
      const token = join(VERSION, claim, keys.sign(H("token", this.ledger, this.#key, claim)));
      held = { expires: now + 1200, header: `Bearer ${base64(token).replaceAll("+", "-").replaceAll("/", "_")}` };
      this.#tokens.set(keys, held);
    }
    return held.header;
  }
}

export type Service = ReturnType<Gateway["as"]>;

function refuse(cause: unknown): never {
  const err = ConnectError.from(cause);
  const [refusal] = err.findDetails(RefusalSchema);
  throw new SealedError(refusal?.code || "unavailable", err.rawMessage, Math.min(refusal?.retryAfterMs ?? 0, MAX_RETRY_AFTER_MS));
}

/** Keeps a gateway from filling the memory. */
function bounded(response: Response): Response {
  let size = 0;
  const limit = new TransformStream<Bytes, Bytes>({
    transform(chunk, out) {
      ensure((size += chunk.length) <= MAX_RESPONSE_BYTES, "too_large", "the response has no end");
      out.enqueue(chunk);
    },
  });
  return new Response(response.body?.pipeThrough(limit), response);
}
