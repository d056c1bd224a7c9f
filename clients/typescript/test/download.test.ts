// A roster's download over one shared link, in simulated time.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { RetryBudget } from "../src/budget.js";
import { Download } from "../src/download.js";
import type { Gateway, Service } from "../src/gateway.js";
import { MAX_ROSTER_BYTES, type Roster } from "../src/roster.js";
import { ensure, SealedError } from "../src/wire.js";

const [PAGES, PAGE_BYTES, TICK_MS] = [15, 256 << 10, 50];
const named = { number: 1, digest: new Uint8Array(32) };
const roster = { number: 1, size: 0, covers: () => true } as unknown as Roster;

type Page = { part: Uint8Array; more: boolean };
/** Answers a request, given the honest answer. */
type Liar = (honest: Page) => Promise<Page>;
const after = (ms: number, page: Page) => new Promise<Page>((resolve) => setTimeout(() => resolve(page), ms));

/** The first gateways lie. The link carries one page in pageMs, and is shared evenly. */
function simulate(t: TestContext, gateways: number, pageMs: number, liars: Liar[] = []) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const all = Array.from({ length: gateways }, (_, k) => ({ name: `g${k}` }) as Gateway);
  const onLink = new Set<{ left: number; arrive: () => void }>();
  const site = { pages: 0, held: undefined as Roster | undefined };

  const serve = async (gateway: Gateway, offset: number): Promise<Page> => {
    if (offset === MAX_ROSTER_BYTES) return { part: new Uint8Array(), more: false };
    const honest = { part: new Uint8Array(PAGE_BYTES).fill(1), more: offset < (PAGES - 1) * PAGE_BYTES };
    const page = await (liars[all.indexOf(gateway)]?.(honest) ?? honest);
    site.pages++;
    await new Promise<void>((arrive) => onLink.add({ left: (pageMs * page.part.length) / PAGE_BYTES, arrive }));
    return page;
  };
  const timed = (page: Promise<Page>, ms = 15_000) => Promise.race([page, new Promise((_, fail) => setTimeout(() => fail("late"), ms))]);
  const download = new Download({
    turnMs: 5000,
    budget: new RetryBudget(5000),
    gateways: () => all,
    service: (gateway) => ({ roster: ((r, ms) => timed(serve(gateway, Number(r.offset)), ms)) as Service["roster"] }),
    held: () => site.held,
    verify: (pages) => (ensure(pages.length === PAGES * PAGE_BYTES && !pages.includes(0), "bad_config", "junk"), [roster, ""]),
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
  return { site, download, run };
}

for (const pageMs of [1000, 7000, 15_000]) {
  test(`a roster crosses a link of ${pageMs} ms a page from 12 gateways`, async (t) => {
    const { download, run } = simulate(t, 12, pageMs);
    assert.equal(await run(download.wait(named, { timeoutMs: 2 * PAGES * pageMs })), roster);
  });
}

// The leader's page and two trials take this link of 100 kbit/s longer than a trial is allowed.
test("a roster crosses a very slow link from 12 gateways", async (t) => {
  const { download, run } = simulate(t, 12, 21_000);
  assert.equal(await run(download.wait(named, { timeoutMs: 3 * PAGES * 21_000 })), roster);
});

test("calls share a download that outlives them", async (t) => {
  const { site, download, run } = simulate(t, 1, 2000);
  const halfway = { code: "stale_roster", message: /KB have come from g0/ };
  await run(Promise.all([1, 2, 3].map(() => assert.rejects(download.wait(named, { timeoutMs: 15_000 }), halfway))));
  await run(new Promise((resolve) => setTimeout(resolve, 20_000)));
  assert.deepEqual(site, { pages: PAGES, held: roster });
});

test("a download that no gateway serves ends soon after its last call", async (t) => {
  const { download, run } = simulate(t, 1, 50, [() => Promise.reject(new Error("no roster"))]);
  await run(assert.rejects(download.wait(named, { timeoutMs: 3000 }), { code: "stale_roster", message: /no gateway has served/ }));
  await run(new Promise((resolve) => setTimeout(resolve, 7000)));
  assert.ok(download.ended);
});

test("a download comes back when its gateway says", async (t) => {
  let sheds = 0;
  const busy: Liar = async (honest) => {
    if (Date.now() < 200 || Date.now() > 60_000) return honest;
    sheds++;
    throw new SealedError("overloaded", "trades come first", 20_000);
  };
  const { site, download, run } = simulate(t, 1, 50, [busy]);
  assert.equal(await run(download.wait(named, { timeoutMs: 95_000 })), roster);
  assert.ok(sheds > 0 && sheds <= 3, `${sheds} pages were shed in a minute`);
  assert.equal(site.pages, PAGES);
});

const silent: Liar = () => new Promise(() => {});
const dripping: Liar = (honest) => after(4000, honest);
const endless: Liar = async ({ part }) => ({ part, more: true });

// Each liar may cost 15 s, and the time that the link takes over the 24 pages of a lead.
for (const [name, liars] of Object.entries<Liar[]>({
  silent: [silent],
  "dripping pages": [dripping],
  "dripping bytes": [() => after(900, { part: Uint8Array.of(1), more: true })],
  junk: [async ({ more }) => ({ part: new Uint8Array(PAGE_BYTES), more })],
  endless: [endless],
  several: [dripping, silent, endless],
})) {
  for (const pageMs of [50, 1000]) {
    test(`lying gateways cannot hold up a roster: ${name}, at ${pageMs} ms a page`, async (t) => {
      const { download, run } = simulate(t, liars.length + 1, pageMs, liars);
      const timeoutMs = 2 * PAGES * pageMs + liars.length * (15_000 + 24 * pageMs);
      assert.equal(await run(download.wait(named, { timeoutMs })), roster);
    });
  }
}

/** Whichever liar is tried sends a page of a size at once, and then holds its next one until another has been tried. */
function swapping(liars: number, size: number): Liar[] {
  const page = { part: new Uint8Array(size), more: true };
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
      assert.equal(await run(download.wait(named, { timeoutMs: liars * 20_000 })), roster);
    });
  }
}

test("one byte does not win the lead from a gateway whose first page is on its way", async (t) => {
  let asked = 0;
  const grabbing: Liar = async ({ part }) => ({ part: asked++ ? part : Uint8Array.of(1), more: true });
  const { download, run } = simulate(t, 2, 7000, [async (honest) => honest, grabbing]);
  assert.equal(await run(download.wait(named, { timeoutMs: 1.5 * PAGES * 7000 })), roster);
});
