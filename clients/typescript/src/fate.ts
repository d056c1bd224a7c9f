// What has become of an offer, by the rule of docs/spec/deals.md, and the call by which a member asks an office about one.

import type { Deadline } from "./deadline.js";
import type { Keys } from "./keys.js";
import type { Office } from "./offices.js";
import type { Pipe } from "./pipe.js";
import { HTTP, secure } from "./tls.js";
import { type Bytes, ensure, join, SealedError, utf8 } from "./wire.js";

export type Fate = "open" | "accepted" | "lapsed" | "ended" | "unknown";

/** All that an offer's fate depends on. Times are in milliseconds. */
export interface Facts {
  deadlineMs: number;
  /** Whether the offer was made for this ledger. */
  ofThisLedger: boolean;
  /** An office has read every trade from before this, but for its losses. */
  readUntilMs: number;
  /** When the first trade was saved that is written off, and that the office has not read. */
  firstLossMs?: number;
  accepted?: boolean;
  ended?: boolean;
}

export function fateOf({ deadlineMs, ofThisLedger, readUntilMs, firstLossMs = Infinity, accepted, ended }: Facts): Fate {
  if (ended) return "ended";
  if (accepted) return "accepted";
  if (!ofThisLedger) return "unknown";
  if (readUntilMs < deadlineMs) return "open";
  return firstLossMs < deadlineMs ? "unknown" : "lapsed";
}

/** An office's word on one deal. The IDs are those of the trades that accepted and ended it. */
export interface Word {
  acceptance?: string;
  ending?: string;
  ended: boolean;
  firstLossMs: number;
}

/** The longest that one office is waited for. */
const OFFICE_TIME_MS = 5000;
const MAX_ANSWER_BYTES = 1 << 20;

/** Asks an office about a deal, as the ledger was at a position. It takes no more than its share of the time that is left for so many offices. */
export async function askOffice(
  { address, connect }: Office,
  keys: { own: Keys; office: Bytes },
  question: { ledger: string; through: number; deal: string },
  rest: Deadline,
  untried: number,
): Promise<Word> {
  ensure(connect, "bad_config", "an office answers this question only on a socket, which a page cannot open; read the inbox");
  const [{ timeoutMs = Infinity, signal }, { ledger, through, deal }] = [rest(), question];
  const body = JSON.stringify({ ledger, through, wait_ms: OFFICE_TIME_MS, query: [deal] });
  const pipe = connect(address);
  const timer = setTimeout(pipe.close, Math.min(OFFICE_TIME_MS, timeoutMs / untried));
  signal?.addEventListener("abort", pipe.close);
  try {
    await pipe.opened;
    const secured = await secure(pipe, keys.own, keys.office, HTTP);
    // Version 1.0 has no chunks, so the answer is its lines as they are.
    secured.write(utf8(`POST /v1/acceptances HTTP/1.0\r\nContent-Length: ${body.length}\r\n\r\n${body}`));
    return wordOf(await readFrames(secured), deal);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", pipe.close);
    pipe.close();
  }
}

interface DealTrade {
  deal: string;
  id?: string;
}

interface Frame {
  item?: DealTrade;
  end?: { endings?: DealTrade[]; losses?: { from: string }[] };
  code?: string;
}

/** Returns the frames of an answer, up to the one that ends it. */
async function readFrames(pipe: Pipe): Promise<Frame[]> {
  for (let data: Bytes = new Uint8Array(); data.length < MAX_ANSWER_BYTES;) {
    data = join(data, await pipe.read());
    const [, content = ""] = new TextDecoder().decode(data).split("\r\n\r\n");
    const lines = content.split("\n").slice(0, -1);
    const frames = lines.filter(Boolean).map((line): Frame => JSON.parse(line));
    if (frames.some(({ end, code }) => end || code)) return frames;
  }
  throw new SealedError("bad_inbox", "the office's answer is too long");
}

function wordOf(frames: Frame[], deal: string): Word {
  const { end, code } = frames.at(-1)!;
  ensure(end, "unavailable", `the office refuses, as ${JSON.stringify(code?.slice(0, 40))}`);
  ensure(end.losses, "unavailable", "the office is of a release that does not say which trades it lacks; have it upgraded");
  const acceptance = frames.find(({ item }) => item?.deal === deal)?.item;
  const ending = end.endings?.find((each) => each.deal === deal);
  const firstLossMs = Math.min(...end.losses.map(({ from }) => Date.parse(from) || 0));
  return { acceptance: acceptance?.id, ending: ending?.id, ended: !!ending, firstLossMs };
}
