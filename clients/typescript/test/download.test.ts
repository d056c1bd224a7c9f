// A roster's download over one shared link, in simulated time.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { RetryBudget } from "../src/budget.js";
import { Download } from "../src/download.js";
import type { Gateway, Service } from "../src/gateway.js";
import type { Genesis } from "../src/genesis.js";
import { encodeGatewaysAndPin, encodeLog, headDigest, LogSum, PIECE_BYTES, pieceHash } from "../src/log.js";
import type { Roster } from "../src/roster.js";
import type { RosterFile } from "../src/rosterfile.js";
import { Keys } from "../src/keys.js";
import { type Bytes, bytes, hex, join, list, range, SealedError, treeRoot, u32, u64, u8 } from "../src/wire.js";

// A page is the unit in which the link's speed, the liars and the limits are given.
const [PAGES, PAGE_BYTES, TICK_MS] = [15, 256 << 10, 50];
const CARD_BYTES = 141;
const holder = new Keys(new Uint8Array(32));
const genesis = { id: new Uint8Array(32), authority: { threshold: 1, keys: [hex(holder.address.sign)] } } as Genesis;

function cardOf(k: number, since = 0) {
  const key = k.toString(16).padStart(64, "0");
  return { name: key, sign: key, read: key, since, until: 0 };
}

/** Returns what a gateway serves of a roster. */
function publish(number: number, earlier: string[], cards: RosterFile["cards"]) {
  const file = {
    version: 5,
    ledger: hex(genesis.id),
    number,
    earlier,
    cards,
    gateways: [],
    removed_gateways: [],
    pin: "",
    pin_time_ms: 0,
    succession: [],
    endorsements: [],
  };
  const log = encodeLog(file);
  const sum = new LogSum().with(log);
  const digest = headDigest(file, sum);
  const endorsements = list([join(holder.address.sign, holder.sign(digest))]);
  const head = join(genesis.id, u64(number), u32(sum.size), sum.root, encodeGatewaysAndPin(file), u8(0), endorsements);
  const parts = range(Math.ceil(log.length / PIECE_BYTES)).map((k) => log.subarray(k * PIECE_BYTES, (k + 1) * PIECE_BYTES));
  const levels = [parts.map(pieceHash)];
  for (let top = levels[0]; top.length > 1; levels.push(top))
    top = range(Math.ceil(top.length / 2)).map((k) => treeRoot(top.slice(2 * k, 2 * k + 2)));
  const pieces = parts.map((part, k) => join(bytes(part), list(levels.flatMap((level, height) => level[(k >> height) ^ 1] ?? []))));
  return { named: { number, digest }, head, log, pieces };
}

const cards = range(Math.floor((PAGES * PAGE_BYTES) / CARD_BYTES)).map((k) => cardOf(k));
const first = publish(1, [], cards);
const { named } = first;
const isWhole = (roster?: Roster) => assert.ok(roster?.covers(named) && roster.size === cards.length);

type Page = { piece: Bytes };
/** Answers a request, given the honest answer. */
type Liar = (honest: Page) => Promise<Page>;
const after = (ms: number, page: Page) => new Promise<Page>((resolve) => setTimeout(() => resolve(page), ms));

/** The first gateways lie. The link carries one page in pageMs, and is shared evenly. */
function simulate(t: TestContext, gateways: number, pageMs: number, liars: Liar[] = []) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const all = Array.from({ length: gateways }, (_, k) => ({ name: `g${k}` }) as Gateway);
  const onLink = new Set<{ left: number; arrive: () => void }>();
  const site = { pieces: 0, held: undefined as Roster | undefined, served: first, refusing: 0 };

  const serve = async (gateway: Gateway, { knownSize, size, index = 0 }: Parameters<Service["roster"]>[0]) => {
    if (all.indexOf(gateway) < site.refusing) throw new SealedError("unknown_member", "this key is not on the roster");
    const { head, log, pieces } = site.served;
    const events = log.subarray(Number(knownSize));
    if (!size) return { head, events: events.length > PIECE_BYTES ? new Uint8Array() : events };
    const honest = { piece: pieces[index] };
    const page = await (liars[all.indexOf(gateway)]?.(honest) ?? honest);
    site.pieces++;
    await new Promise<void>((arrive) => onLink.add({ left: (pageMs * page.piece.length) / PAGE_BYTES, arrive }));
    return page;
  };
  const newDownload = () =>
    new Download({
      genesis,
      budget: new RetryBudget(5000),
      gateways: () => all,
      service: (gateway) => ({ roster: ((r) => serve(gateway, r)) as Service["roster"] }),
      held: () => site.held,
      keep: (fetched) => (site.held = fetched),
    });

  /** Lets time pass until a promise settles. */
  async function run<T>(promise: Promise<T>): Promise<T> {
    let settled = false;
    promise.catch(() => {}).then(() => (settled = true));
    for (await settle(); !settled; await settle()) {
      const share = TICK_MS / onLink.size;
      for (const page of onLink) {
        page.left -= share;
        if (page.left <= 0) (onLink.delete(page), page.arrive());
      }
      t.mock.timers.tick(TICK_MS);
    }
    return promise;
  }
  return { site, download: newDownload(), newDownload, run };
}

for (const pageMs of [1000, 7000, 15_000]) {
  test(`a roster crosses a link of ${pageMs} ms a page from 12 gateways`, async (t) => {
    const { download, run } = simulate(t, 12, pageMs);
    isWhole(await run(download.wait(named, { timeoutMs: 2 * PAGES * pageMs })));
  });
}

// The leader's page and two trials take this link of 100 kbit/s longer than a trial is allowed.
test("a roster crosses a very slow link from 12 gateways", async (t) => {
  const { download, run } = simulate(t, 12, 21_000);
  isWhole(await run(download.wait(named, { timeoutMs: 3 * PAGES * 21_000 })));
});

test("calls share a download that outlives them", async (t) => {
  const { site, download, run } = simulate(t, 1, 2000);
  const halfway = { code: "stale_roster", message: /KB have come, the last from g0/ };
  await run(Promise.all([1, 2, 3].map(() => assert.rejects(download.wait(named, { timeoutMs: 15_000 }), halfway))));
  await run(new Promise((resolve) => setTimeout(resolve, 20_000)));
  assert.equal(site.pieces, first.pieces.length);
  isWhole(site.held);
});

test("a download that no gateway serves ends soon after its last call", async (t) => {
  const { download, run } = simulate(t, 1, 50, [() => Promise.reject(new Error("no roster"))]);
  await run(assert.rejects(download.wait(named, { timeoutMs: 3000 }), { code: "stale_roster", message: /no gateway has served/ }));
  await run(new Promise((resolve) => setTimeout(resolve, 7000)));
  assert.ok(download.ended);
});

test("a download comes back when its gateway says", async (t) => {
  const sheds: number[] = [];
  const busy: Liar = async (honest) => {
    if (Date.now() < 200 || Date.now() > 60_000) return honest;
    sheds.push(Date.now());
    throw new SealedError("overloaded", "trades come first", 20_000);
  };
  const { site, download, run } = simulate(t, 1, 50, [busy]);
  isWhole(await run(download.wait(named, { timeoutMs: 95_000 })));
  // A page of pieces may be on its way when the first refusal comes.
  const retries = sheds.filter((at) => at > sheds[0]).length;
  assert.ok(sheds.length > 0 && retries <= 2 && sheds.length - retries <= PAGE_BYTES / PIECE_BYTES, `pieces were shed at ${sheds} ms`);
  assert.equal(site.pieces, first.pieces.length);
});

const silent: Liar = () => new Promise(() => {});
const dripping: Liar = (honest) => after(4000, honest);
const endless: Liar = async () => ({ piece: new Uint8Array(PAGE_BYTES) });

// Each liar may cost 15 s, and the time that the link takes over 24 pages.
for (const [name, liars] of Object.entries<Liar[]>({
  silent: [silent],
  "dripping pages": [dripping],
  "dripping bytes": [() => after(900, { piece: Uint8Array.of(1) })],
  junk: [async ({ piece }) => ({ piece: piece.map((byte, k) => (k === 100 ? byte ^ 1 : byte)) })],
  endless: [endless],
  several: [dripping, silent, endless],
})) {
  for (const pageMs of [50, 1000]) {
    test(`lying gateways cannot hold up a roster: ${name}, at ${pageMs} ms a page`, async (t) => {
      const { download, run } = simulate(t, liars.length + 1, pageMs, liars);
      const timeoutMs = 2 * PAGES * pageMs + liars.length * (15_000 + 24 * pageMs);
      isWhole(await run(download.wait(named, { timeoutMs })));
    });
  }
}

/** Whichever liar is tried sends a page of a size at once, and then holds its next one until another has been tried. */
function swapping(liars: number, size: number): Liar[] {
  const page = { piece: new Uint8Array(size) };
  let last = 0;
  return Array.from({ length: liars }, (_, k) => async () => {
    const leads = last === k;
    last = k;
    while (leads && last === k) await after(300, page);
    return leads ? after(2000, page) : page;
  });
}

for (const liars of [2, 5]) {
  for (const size of [1, PAGE_BYTES]) {
    test(`${liars} lying gateways cannot pass the lead between them with pages of ${size}`, async (t) => {
      const { download, run } = simulate(t, liars + 1, 50, swapping(liars, size));
      isWhole(await run(download.wait(named, { timeoutMs: liars * 20_000 })));
    });
  }
}

test("a liar does not take the link from an honest gateway", async (t) => {
  let asked = 0;
  const grabbing: Liar = async () => ({ piece: new Uint8Array(asked++ ? PAGE_BYTES : 1) });
  const { download, run } = simulate(t, 2, 7000, [async (honest) => honest, grabbing]);
  isWhole(await run(download.wait(named, { timeoutMs: 1.5 * PAGES * 7000 })));
});

test("a member fetches only the change, or the end of the log if its roster was never ordered", async (t) => {
  const { site, newDownload, run } = simulate(t, 2, 50);
  async function fetch(served: typeof first) {
    [site.served, site.pieces] = [served, 0];
    return (await run(newDownload().wait(served.named, {})))!;
  }
  const before = await fetch(first);
  const [replaced, admitted] = [{ ...cardOf(1e6, 2), name: cards[0].name }, cardOf(1e6 + 1, 2)];
  const rival = await fetch(publish(2, [hex(named.digest)], [{ ...cards[0], until: 2 }, ...cards.slice(1), replaced]));
  assert.deepEqual([site.pieces, ...[before, rival].map((r) => hex(r.address(replaced.name).sign))], [0, cards[0].sign, replaced.sign]);
  const inForce = await fetch(publish(2, [hex(named.digest)], [...cards, admitted]));
  assert.ok(site.pieces <= 2);
  assert.deepEqual(
    [cards[0], admitted].map((c) => hex(inForce.address(c.name).sign)),
    [cards[0].sign, admitted.sign],
  );
});

test("a download ends once every gateway refuses the member, and not before", async (t) => {
  const { site, newDownload, run } = simulate(t, 3, 100);
  site.refusing = 3;
  await run(assert.rejects(newDownload().wait(named, {}), { code: "stale_roster", message: /as if it were retired/ }));
  assert.ok(Date.now() < 1000, `it took ${Date.now()} ms`);
  site.refusing = 2;
  isWhole(await run(newDownload().wait(named, {})));
});
