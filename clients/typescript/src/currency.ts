// Whether one connection of a watch is up to date. It is the rule of Go's office/currency.go.

import type { Pong } from "./frames.js";

/** How long an office may have been unsure of holding the whole ledger. */
const MAX_STALE_MS = 12_000;
/** A burst of so many frames shows that the member was not reading them as they came. */
export const FULL_BURST = 256;

/** Trades come back to back once so many bursts in a row have each come soon after the last. */
const [BACK_TO_BACK, SOON_AFTER_MS] = [4, 1000];

export const isStale = (pong?: Pick<Pong, "staleMs">) => !!pong && pong.staleMs > MAX_STALE_MS;

/** What a session knows once it has verified a burst of frames. */
export interface Intake {
  frames: number;
  /** The burst's last. */
  pong?: Pick<Pong, "staleMs" | "timeMs">;
  /** The position that the watch has reached. */
  position: number;
  /** Whether further frames have come. */
  waiting: boolean;
  /** When its trades came, if it has any. */
  tradesAt?: number;
}

export class Currency {
  current = false;
  /** By the last pong, since a trade says nothing of how many more the office lacks. */
  #stale = false;
  /** An overrun lasts until no frame waits, which proves nothing, since the office may still be sending. A pong then ends the probing. */
  #backlog: "none" | "overrun" | "probing" = "none";

  /** Whether the last pong was of a stream that had caught up. */
  #live = false;
  #lastTrades = -Infinity;
  /** The bursts of trades in a row that came soon after another. */
  #run = 0;

  /** Takes the ledger's last position when the session began. */
  constructor(readonly through: number) {}

  /** Reports whether to ping. It asks for one ping for each overrun. */
  take({ frames, pong, position, waiting, tradesAt }: Intake): boolean {
    const suspect = this.#noteTrades(tradesAt) || (this.#live && pong?.timeMs === 0);
    if (pong) [this.#stale, this.#live] = [isStale(pong), pong.timeMs !== 0];
    if (frames >= FULL_BURST || (this.#backlog === "none" && suspect)) this.#backlog = "overrun";
    else if (this.#backlog === "probing" && pong?.timeMs) this.#backlog = "none";
    const ping = this.#backlog === "overrun" && !waiting;
    if (ping) this.#backlog = "probing";
    this.current = position >= this.through && !this.#stale && this.#backlog === "none" && !waiting;
    return ping;
  }

  /** Reports whether trades are coming back to back. A narrow link gives them so, with nothing else to show that more are on it. */
  #noteTrades(at?: number): boolean {
    if (at === undefined) return false;
    this.#run = at - this.#lastTrades < SOON_AFTER_MS ? this.#run + 1 : 0;
    this.#lastTrades = at;
    return this.#run >= BACK_TO_BACK;
  }
}
