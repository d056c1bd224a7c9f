// How far a watch has come, at whichever offices, and which items it gives. Nothing here makes a call.

import { type Loss, MAX_LOSSES, type Pushed } from "./frames.js";
import type { Contents } from "./pushed.js";
import { parseSummary, type Summary } from "./summary.js";
import { type Bytes, checking, ensure, H4, hex, unhex, utf8 } from "./wire.js";

/** One of the member's trades, verified and judged. Other trades' positions are the office's word, and are 0 if there is none. */
export type Item = Contents & {
  position: number;
  id: string;
  time: Date;
  /** Whether it accepts a deal that no earlier trade had accepted, and that has not ended. What ends it later comes as an item of its own. */
  live: boolean;
  /** The position that accepted this deal first. */
  repeats: number;
  /** The position that has ended the deal which this trade is about. A void that lacks it has not taken effect yet. */
  endedBy: number;
  /** The deal's adjustment that bills count, if it has one. */
  adjusted?: Adjusted;
  /** The trade is half of a void or an adjustment, which changes nothing until the other party has been sent it too. */
  pending: boolean;
  /** The trade lies behind the cursor, and was written off for a time. It may be new to the member, or a repeat. */
  returned: boolean;
  /**
   * The trade comes again, because a void or an adjustment of its deal has taken effect, by a trade to the other party.
   * It is the member's own half, or the deal's acceptance if the member was off the roster and was sent none.
   */
  amended: boolean;
  /** The position of that other trade. */
  amendedAt: number;
};

export interface Adjusted {
  revision: number;
  amountWh: number;
}

const overrides = (a?: Adjusted, b?: Adjusted) =>
  !!a && (!b || a.revision > b.revision || (a.revision === b.revision && a.amountWh < b.amountWh));

export function itemOf({ position, id, timeMs, repeats, returned, amended, ...record }: Pushed, contents: Contents): Item {
  const ends = contents.kind === "cancel" || (contents.kind === "void" && contents.alone);
  const endedBy = record.endedBy || (ends ? position : 0);
  const live = contents.kind === "deal" && !repeats && !endedBy;
  const { revision = 0, amountWh = 0, pending = false } = record;
  const standing = { live, repeats, endedBy, pending, ...(revision > 0 && { adjusted: { revision, amountWh } }) };
  const amendedAt = amended ? record.amendedAt || record.endedBy : 0;
  return { ...contents, position, id, time: new Date(timeMs), ...standing, returned, amended, amendedAt };
}

/** Brings each of the items up to date with the others of its deal. The office's word on a deal is only as of when it sent that. */
export function linked(items: Item[]): Item[] {
  const [endings, adjustments] = [new Map<string, number>(), new Map<string, Adjusted>()];
  for (const item of items) {
    if (!("deal" in item)) continue;
    if (item.endedBy && !endings.has(item.deal)) endings.set(item.deal, item.endedBy);
    if (overrides(item.adjusted, adjustments.get(item.deal))) adjustments.set(item.deal, item.adjusted!);
  }
  return items.map((item) => {
    if (!("deal" in item) || item.kind === "cancel") return item;
    const [endedBy, adjusted] = [item.endedBy || (endings.get(item.deal) ?? 0), adjustments.get(item.deal)];
    const own = item.kind === "adjust" ? item : undefined;
    const pending = item.pending && !endedBy && (!own || overrides(own, adjusted));
    return { ...item, live: item.live && !endedBy, endedBy, pending, ...(adjusted && { adjusted }) };
  });
}

/** The deals that a watch has given, for as long as another trade could accept them. So an office cannot pass a repeat off as live. */
export class Accepted {
  readonly #first = new Map<string, { position: number; expires: Date }>();
  #sweepAt = 0;

  /** Returns an item that is marked as a repeat if it is one. Only a returned item can come before those that have been given. */
  mark(item: Item): Item {
    if (item.kind !== "deal") return item;
    const first = this.#first.get(item.deal);
    if (first && first.position < item.position) return { ...item, live: false, repeats: item.repeats || first.position };
    if (this.#first.size >= this.#sweepAt) this.#forgetExpired(item.time);
    this.#first.set(item.deal, { position: item.position, expires: item.terms.expires });
    return item;
  }

  /** The time is a block's, and so is proven. */
  #forgetExpired(time: Date) {
    for (const [deal, { expires }] of this.#first) if (expires <= time) this.#first.delete(deal);
    this.#sweepAt = 2 * this.#first.size;
  }
}

const CURSOR = /^((\d{1,15})(?:\.([0-9a-f]{16})(?:\.([0-9a-f]{296}))?)?)(?:-([0-9a-f]{8}))?$/;

const checksumOf = (text: string) => hex(H4("cursor-checksum", utf8(text)).subarray(0, 4));

export class Progress {
  /** The member has had all its trades up to here, by an office's word. */
  position: number;
  /** It has had all from before this time, likewise. */
  timeMs = 0;
  /** But for these, which the offices that it has followed have not read. */
  losses: Loss[] = [];
  /** The position of the last trade that was given, or else the one that the caller gave. */
  #proven: number;
  /** A short hash of the ledger and the member's name, once that is known. */
  #owner?: string;
  /** By the position of each returned trade that was given, where its deal stood. */
  readonly #returned = new Map<number, Pick<Item, "endedBy" | "adjusted">>();

  /** The committee from which the trades after the caller's cursor are proven, if that cursor has one. */
  readonly firstTrusted?: Summary;

  /** Takes a cursor of Go's too, and one of 0.4.0, which has no checksum. */
  constructor(cursor: string | number = 0) {
    const [, text, position, owner, summary, checksum] = CURSOR.exec(String(cursor).trim()) ?? [];
    ensure(position, "malformed", "not in the form of a cursor; give one that a watch has given, or the position of your last trade");
    ensure(
      !checksum || checksum === checksumOf(text),
      "malformed",
      "the cursor fails its checksum, so its position may be wrong; go on from the position of your last trade",
    );
    this.position = this.#proven = Number(position);
    this.#owner = /[^0]/.test(owner ?? "") ? owner : undefined;
    this.firstTrusted = summary ? checking("malformed", () => parseSummary(unhex(summary))) : undefined;
  }

  cursor(trusted?: Summary): string {
    const text = [this.position, this.#owner, ...(trusted ? [hex(trusted.encoded)] : [])].join(".");
    return this.#owner ? `${text}-${checksumOf(text)}` : String(this.position);
  }

  /** Refuses the cursor of another member or ledger, which would skip trades in silence. */
  claim(ledger: Bytes, name: string) {
    const own = hex(H4("cursor-owner", ledger, utf8(name)).subarray(0, 8));
    this.#owner ??= own;
    ensure(this.#owner === own, "bad_config", "the cursor is of another member or ledger; give this member's own, or start with none");
  }

  /** Takes back an office's word that has put the cursor past the ledger's proven last position. Other offices would skip trades. */
  holdAgainst(last: number) {
    ensure(this.#proven <= last, "malformed", `the cursor is at position ${this.#proven}, but the ledger ends at ${last}`);
    if (this.position > last) this.position = this.#proven;
  }

  reach(position: number, timeMs: number) {
    [this.position, this.timeMs] = [Math.max(this.position, position), Math.max(this.timeMs, timeMs)];
  }

  /** Adds some losses. Beyond a bound it joins the earliest. */
  lose(losses: Loss[]) {
    const same = (a: Loss, b: Loss) => a.last === b.last && +a.from === +b.from && +a.until === +b.until;
    const all = [...this.losses, ...losses.filter((loss) => !this.losses.some((known) => same(known, loss)))];
    while (all.length > MAX_LOSSES) {
      const [a, b] = all;
      const [from, until] = [new Date(Math.min(+a.from, +b.from)), new Date(Math.max(+a.until, +b.until))];
      all.splice(0, 2, { last: Math.max(a.last, b.last), from, until });
    }
    this.losses = all;
  }

  /** Reports whether a verified item is to be given, and notes it. A trade returns once, and once more for each change of its deal. */
  admit({ position, time, endedBy, adjusted, returned, amended, amendedAt }: Item): boolean {
    if (amended) {
      const isNews = amendedAt > Math.max(this.position, position);
      if (isNews) this.reach(amendedAt, time.getTime());
      return isNews;
    }
    const before = this.#returned.get(position);
    if (returned) {
      const isNews = !before || (endedBy > 0 && !before.endedBy) || overrides(adjusted, before.adjusted);
      if (isNews) this.#returned.set(position, { endedBy, adjusted });
      return isNews;
    }
    ensure(position > this.position, "bad_inbox", `the office sends position ${position} out of order`);
    this.#proven = position;
    this.reach(position, time.getTime());
    return !before;
  }
}
