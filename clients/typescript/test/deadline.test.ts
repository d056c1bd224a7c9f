// No timer fires while the thread is busy, so a call has to look at the clock before costly work.

import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { CommitteeRequestSchema, CommitteeResponseSchema, LookupResponseSchema } from "../src/generated/sealed/v1/gateway_pb.js";
import { Member } from "../src/member.js";
import { PendingError } from "../src/errors.js";
import { PLACES } from "../src/turns.js";
import { type Bytes, unhex } from "../src/wire.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../internal/protocol/ledger/testdata/receipts.json", import.meta.url), "utf8"));
const genesis = JSON.stringify({ id: vectors.ledger, ...vectors.genesis });
const [valid] = vectors.receipts;
const options = { timeoutMs: 600_000 };

/** The clock stands still, but for the step that takes all of the call's time. */
function open(t: TestContext, slow?: "committee" | "lookup") {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const took = (step: string) => void (now += step === slow ? options.timeoutMs : 0);
  const asked: string[] = [];
  const answer = (method: string, body: Bytes) => {
    if (method === "Lookup")
      return (took("lookup"), toBinary(LookupResponseSchema, create(LookupResponseSchema, { receipt: unhex(valid.receipt) })));
    assert.equal(method, "Committee");
    const epoch = Number(fromBinary(CommitteeRequestSchema, body).epoch) || 1; // a later one would take a page first
    return toBinary(CommitteeResponseSchema, create(CommitteeResponseSchema, { committee: unhex(vectors.committees[epoch - 1]) }));
  };
  const serve: typeof fetch = async (url, init) => {
    asked.push(String(url).split("/").at(-1)!);
    return new Response(answer(asked.at(-1)!, init!.body as Bytes), { headers: { "content-type": "application/proto" } });
  };
  const route = () => ({ url: "http://g0", fetch: serve });
  return { asked, member: new Member({ seed: new Uint8Array(32), genesis, route, onCheckpoint: () => took("committee") }) };
}

test("a crowd of saves that waited for a committee splits nothing after its deadline", async (t) => {
  const { member, asked } = open(t, "committee");
  const saves = Array.from({ length: 10 }, () => member.submit(member.address, Uint8Array.of(1), options));
  await Promise.all(saves.map((save) => assert.rejects(save, (err) => err instanceof PendingError && err.code === "unavailable")));
  await sleep(0);
  assert.deepEqual(asked, ["Committee"]);
});

test("a receipt that comes in time is returned", async (t) => {
  assert.equal((await open(t).member.lookup(valid.id, options)).position, valid.position);
});

test("a receipt that comes after the deadline is not checked", async (t) => {
  await assert.rejects(open(t, "lookup").member.lookup(valid.id, options), { code: "unavailable" });
});

test("a crowd of submits to an address all start their clocks before one is signed", async (t) => {
  const { member } = open(t);
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const prepare = member.prepare.bind(member);
  const signed = t.mock.method(member, "prepare", (...trade: Parameters<typeof prepare>) => {
    now += options.timeoutMs;
    return prepare(...trade);
  });
  const saves = Array.from({ length: 10 }, () => member.submit(member.address, Uint8Array.of(1), options));
  await Promise.all(saves.map((save) => assert.rejects(save, { code: "unavailable" })));
  assert.equal(signed.mock.callCount(), 1);
});

test("a trade goes to the address as it was when submit was called", async (t) => {
  const { member } = open(t);
  const signed = t.mock.method(member, "prepare", () => assert.fail("this is as far as it need go"));
  const to = structuredClone(member.address);
  const save = member.submit(to, Uint8Array.of(1), options);
  to.sign.fill(0);
  to.read = new Uint8Array(32);
  await assert.rejects(save, /as far as it need go/);
  assert.deepEqual((signed.mock.calls[0]!.arguments as unknown[])[0], member.address);
});

test("a backlog of trades waits unsigned, and a draft that only waited stays in doubt", async (t) => {
  const hang: typeof fetch = (_, init) => sleep(options.timeoutMs, new Response(), { signal: init!.signal! });
  const route = () => ({ url: "http://g0", fetch: hang });
  const [member, abort] = [new Member({ seed: new Uint8Array(32), genesis, route }), new AbortController()];
  setMaxListeners(0, abort.signal);
  const draft = member.prepare(member.address, Uint8Array.of(1));
  const signed = t.mock.method(member, "prepare");
  const saves = Array.from({ length: 3 * PLACES }, () => member.submit(member.address, Uint8Array.of(1), abort));
  await assert.rejects(member.save(draft, { timeoutMs: 10 }), PendingError);
  const made = signed.mock.callCount();
  abort.abort();
  await Promise.allSettled(saves);
  assert.equal(made, PLACES);
});
