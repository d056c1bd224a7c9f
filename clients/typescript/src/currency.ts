// Whether one connection of a watch is up to date. It is the rule of Go's office/currency.go.

import type { Pong } from "./frames.js";

/** How long an office may have been unsure of holding the whole ledger. */
const MAX_STALE_MS = 12_000;
/** A burst of so many frames shows that the member was not reading them as they came. */
export const FULL_BURST = 256;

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
}

export class Currency {
  current = false;
  /** By the last pong, since a trade says nothing of how many more the office lacks. */
  #stale = false;
  /** An overrun lasts until no frame waits, which proves nothing, since the office may still be sending. A pong then ends the probing. */
  #backlog: "none" | "overrun" | "probing" = "none";

  /** Takes the ledger's last position when the session began. */
  constructor(readonly through: number) {}

  /** Reports whether to ping. It asks for one ping for each overrun. */
  take({ frames, pong, position, waiting }: Intake): boolean {
    if (pong) this.#stale = isStale(pong);
    if (frames >= FULL_BURST) this.#backlog = "overrun";
    else if (this.#backlog === "probing" && pong?.timeMs) this.#backlog = "none";
    const ping = this.#backlog === "overrun" && !waiting;
    if (ping) this.#backlog = "probing";
    this.current = position >= this.through && !this.#stale && this.#backlog === "none" && !waiting;
    return ping;
  }
}
