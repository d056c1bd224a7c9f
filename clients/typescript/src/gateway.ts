// Calls to one gateway. Nothing here verifies or retries.

import { type DescMessage, ScalarType } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { type Client, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { randomBytes } from "@noble/hashes/utils.js";
import { GatewayService, RefusalSchema } from "./generated/sealed/v1/gateway_pb.js";
import type { Listing } from "./genesis.js";
import type { Keys } from "./keys.js";
import { base64, type Bytes, ensure, H, join, FINAL_CODES, SealedError, u64, unhex, VERSION } from "./wire.js";

export const CALL_TIMEOUT_MS = 15_000;

// A split above this size has twice the time. Its hedges may be sharing a narrow link with it.
const LARGE_SPLIT_BYTES = 32 << 10;
// Ends an attempt to save, however slow the whole ledger is.
const LONGEST_SUBMIT_MS = 4 * CALL_TIMEOUT_MS;
const MAX_RESPONSE_BYTES = 32 << 20;
// An empty item takes two bytes in a response and a hundred in memory, so its size alone bounds too little.
const MAX_FIELDS = 1 << 15;
const MAX_REFUSAL_BYTES = 8 << 10;
// What a gateway must send in each CALL_TIMEOUT_MS to keep a call with a large answer open.
const LEAST_SENT_BYTES = 1 << 10;
const MAX_TEXT = 512;
const MAX_RETRY_AFTER_MS = 30_000;

/** How to reach a gateway. */
export interface Route {
  url: string;
  fetch?: typeof fetch;
  /** Takes the place of fetch for a call that goes to this gateway only because another is slow or full. */
  fallback?: typeof fetch;
}

/** Ends a call whose fallback the gateway has declined (docs/spec/overload.md). Nothing of the call was sent. */
export const DECLINED = new SealedError("overloaded", "the gateway has no room for the members of others");

export class Gateway {
  readonly name: string;
  readonly #key: Bytes;
  readonly #client: Client<typeof GatewayService>;
  readonly #fallback: Client<typeof GatewayService>;
  readonly #tokens = new WeakMap<Keys, { expires: number; header: string }>();
  /** Bytes of answers, whole or not. */
  #received = 0;

  constructor(
    private readonly ledger: Bytes,
    listing: Listing,
    route: Route,
  ) {
    [this.name, this.#key] = [listing.name, unhex(listing.key)];
    const clientOver = (post?: typeof fetch) =>
      createClient(
        GatewayService,
        createConnectTransport({
          baseUrl: route.url,
          useBinaryFormat: true,
          defaultTimeoutMs: CALL_TIMEOUT_MS,
          fetch: async (url, init) =>
            bounded(String(url), await (post ?? fetch)(url, { ...init, redirect: "error" }), (bytes) => (this.#received += bytes)),
        }),
      );
    this.#client = clientOver(route.fetch);
    this.#fallback = route.fallback ? clientOver(route.fallback) : this.#client;
  }

  /** The gateway's service, in a member's name, until the signal. Every failure is a SealedError. No response is given once checkTime throws. */
  as(keys: Keys, signal: AbortSignal, checkTime = () => {}, fallback = false) {
    const call = <Request, Response>(method: (request: Request, options: object) => Promise<Response>) => {
      return (request: Request, timeoutMs?: number, until = signal) =>
        method(request, { signal: until, timeoutMs, headers: { Authorization: this.#token(keys) } }).then(
          (response) => (checkTime(), response),
          refuse,
        );
    };
    // Such a call has as long as the link needs, unless the gateway falls silent.
    const large = <Request, Response>(method: (request: Request, options: object) => Promise<Response>) => {
      return (request: Request) => {
        const silent = new AbortController();
        let received = this.#received;
        const watch = setInterval(() => {
          if (this.#received - received < LEAST_SENT_BYTES) silent.abort(new Error("no answer in time"));
          received = this.#received;
        }, CALL_TIMEOUT_MS);
        return call(method)(request, 0, AbortSignal.any([signal, silent.signal])).finally(() => clearInterval(watch));
      };
    };
    const { submit, lookup, committee, blocks, read, registry, tip, roster } = fallback ? this.#fallback : this.#client;
    return {
      gateway: this.name,
      signal,
      checkTime,
      /** Past its usual limit, the call goes on while worthWaiting says so. */
      submit: (request: Parameters<typeof submit>[0], worthWaiting = () => false) => {
        const late = new AbortController();
        const review = () => {
          if (worthWaiting()) watch = setTimeout(review, 1000);
          else late.abort(new Error("no answer in time"));
        };
        let watch = setTimeout(review, CALL_TIMEOUT_MS * ((request.split?.length ?? 0) > LARGE_SPLIT_BYTES ? 2 : 1));
        return call(submit)(request, LONGEST_SUBMIT_MS, AbortSignal.any([signal, late.signal])).finally(() => clearTimeout(watch));
      },
      lookup: call(lookup),
      committee: large(committee),
      blocks: large(blocks),
      read: large(read),
      registry: large(registry),
      tip: call(tip),
      roster: call(roster),
    };
  }

  /** A token in use has 10 to 20 minutes left, and a gateway takes up to 30, so clocks may differ by 10. */
  #token(keys: Keys): string {
    const now = Math.floor(Date.now() / 1000);
    let held = this.#tokens.get(keys);
    if (!held || held.expires < now + 600 || held.expires > now + 1200) {
      // Without the salt one token could be signed twice, and a flipped bit in either signature would reveal the key.
      const claim = join(keys.address.sign, u64(now + 1200), randomBytes(16));
      const token = join(VERSION, claim, keys.sign(H("token", this.ledger, this.#key, claim)));
      const unpadded = base64(token).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
      held = { expires: now + 1200, header: `Bearer ${unpadded}` };
      this.#tokens.set(keys, held);
    }
    return held.header;
  }
}

export type Service = ReturnType<Gateway["as"]>;

/** Makes a gateway's text safe for a terminal or a log: short, and with nothing that moves the cursor or begins a line. */
const sanitize = (text: string) =>
  [...text]
    .slice(0, MAX_TEXT)
    .join("")
    .replace(/[^\p{L}\p{M}\p{N}\p{P}\p{S} ]/gu, "?");

function refuse(cause: unknown): never {
  const err = ConnectError.from(cause);
  if (err.cause === DECLINED) throw DECLINED;
  const [refusal] = err.findDetails(RefusalSchema);
  const code = sanitize(refusal?.code || "unavailable");
  throw new SealedError(
    FINAL_CODES.includes(code) ? "unavailable" : code,
    sanitize(err.rawMessage),
    Math.min(refusal?.retryAfterMs ?? 0, MAX_RETRY_AFTER_MS),
  );
}

/** Keeps a gateway from filling the memory. */
async function bounded(url: string, response: Response, arrived: (bytes: number) => void): Promise<Response> {
  const succeeded = response.status === 200;
  let size = 0;
  const limit = new TransformStream<Bytes, Bytes>({
    transform(chunk, out) {
      ensure((size += chunk.length) <= (succeeded ? MAX_RESPONSE_BYTES : MAX_REFUSAL_BYTES), "too_large", "the response has no end");
      arrived(chunk.length);
      out.enqueue(chunk);
    },
  });
  const body = new Uint8Array(await new Response(response.body?.pipeThrough(limit)).arrayBuffer());
  const { output } = GatewayService.methods.find(({ name }) => url.endsWith(`/${name}`))!;
  ensure(!succeeded || fields(body, output) <= MAX_FIELDS, "too_large", "the response has too many fields");
  return new Response(body, response);
}

/** Counts those of a message and of all within it. */
function fields(data: Bytes, of: DescMessage): number {
  let count = 0;
  for (const reader = new BinaryReader(data); reader.pos < reader.len && count <= MAX_FIELDS; count++) {
    const [number, kind] = reader.tag();
    const known = of.fields.find((field) => field.number === number);
    // The decoder goes by a known field's type whatever its tag says, and would then see other fields than these.
    const expected = known?.message || known?.scalar === ScalarType.BYTES ? WireType.LengthDelimited : WireType.Varint;
    ensure(!known || kind === expected, "malformed", "a field is of the wrong type");
    if (known?.message) count += fields(reader.bytes(), known.message);
    else reader.skip(kind, number);
  }
  return count;
}
