// Does what the Go tests in client/typescript_test.go ask: a line of JSON in, a line out.

import { existsSync, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import {
  FinalError,
  judge,
  type Member,
  parseOffer,
  PendingError,
  SealedError,
  verifyReceipt,
  type News,
  type Watch,
} from "../src/index.js";
import { officesOf, openProfile, pinned } from "../src/node.js";

const watches = new Map<string, { watch: Watch; news: AsyncGenerator<News, void> }>();
const members = new Map<string, Member>();
let lastRead: Awaited<ReturnType<Member["read"]>>;
const encode = (b: Uint8Array) => Buffer.from(b).toString("base64");
const decode = (text: string) => Buffer.from(text, "base64");

/** Takes terms as Go writes them, where the year 1 stands for no expiry. */
const termsOf = (t: any) => ({
  ...t,
  price: t.price_millionths_per_kwh,
  amountWh: t.amount_wh,
  start: new Date(t.start),
  end: new Date(t.end),
  expires: t.expires.startsWith("0001") ? undefined : new Date(t.expires),
  extensions: t.extensions && decode(t.extensions),
});

/** How many calls all members have made to gateways. */
let calls = 0;

const counted: typeof pinned = (gateway) => {
  const route = pinned(gateway);
  return { ...route, fetch: (...request) => (calls++, route.fetch!(...request)) };
};

async function perform({ profile, patienceMs, noRoster, verb, key, to, body, draft, id, receipt, ...options }: any): Promise<object> {
  const member =
    members.get(profile) ??
    openProfile(profile, { patienceMs, route: counted, ...(noRoster && { roster: undefined, fetchedRoster: undefined }) });
  members.set(profile, member);
  switch (verb) {
    case "prepare":
      return { draft: encode(member.prepare(to, decode(body))) };
    case "submit":
      return { receipt: await member.submit(to, decode(body), options) };
    case "newKey":
      return { key: member.newKey() };
    case "orderId":
      return { id: member.orderId(key ?? "") };
    case "place":
      const placed = await member.place({ key, to, body: decode(body) }, options);
      return { receipt: placed, repeated: placed.repeated };
    case "withdraw":
      return { receipt: await member.withdraw(key, options) };
    case "propose":
      return { offer: await member.propose({ key, ...termsOf(options.terms) }, options) };
    case "proposeCancel":
      return { offer: await member.proposeCancel(parseOffer(JSON.stringify(options.offer)).terms, options) };
    case "accept":
      const accepted = await member.accept(JSON.stringify(options.offer), { ...options, key });
      return { receipt: accepted, repeated: accepted.repeated };
    case "judge":
      const judged = await member.read(id, options);
      return { verdict: judge(judged, await member.rosterFor(judged, options)) };
    case "watch":
      await watches.get(profile)?.news.return();
      const watch = member.watch({ ...options, offices: officesOf(profile) });
      watches.set(profile, { watch, news: watch[Symbol.asyncIterator]() });
      return {};
    case "expect":
      watches.get(profile)!.watch.expect(new Date(options.offer.expires));
      return {};
    case "news":
      const news = (await watches.get(profile)!.news.next()).value!;
      const items = news.items.map((item) => ({ ...item, body: "body" in item ? encode(item.body) : undefined }));
      return { news: { ...news, items, calls, outage: news.outage?.message } };
    case "burst":
      return { receipt: (await Promise.all([...Array(8)].map(() => member.submit(to, decode(body), options))))[0] };
    case "save":
      return { receipt: await member.save(decode(draft), options) };
    case "lookup":
      return { receipt: await member.lookup(id, options) };
    case "verify":
      return { receipt: member.verifyReceipt(JSON.stringify(receipt)) };
    case "verifyAnchored":
      return { receipt: verifyReceipt(readFileSync(`${profile}/genesis`, "utf8"), JSON.stringify(receipt), decode(body)) };
    case "parties":
      const saved = await member.read(id, options);
      return (await member.rosterFor(saved, options)).parties(saved);
    case "rosterOfLastRead":
      return member.rosterFor(lastRead, options).then(() => ({}));
    case "read":
      const trade = (lastRead = await member.read(id, options));
      return { receipt: trade.receipt, body: encode(trade.body), author: member.roster?.nameOf(trade.author) };
  }
  throw new Error(`no such verb: ${verb}`);
}

for await (const line of createInterface({ input: process.stdin })) {
  const [{ stopFile, ...request }, stop] = [JSON.parse(line), new AbortController()];
  const watch = stopFile && setInterval(() => existsSync(stopFile) && stop.abort(), 10);
  const reply = await perform({ ...request, signal: stopFile && stop.signal }).catch((err) => {
    if (!(err instanceof SealedError)) throw err;
    const draft = err instanceof PendingError ? encode(err.draft) : undefined;
    return { code: err.code, message: err.message, draft, receipt: err instanceof FinalError ? err.receipt : undefined };
  });
  clearInterval(watch);
  console.log(JSON.stringify(reply));
}
