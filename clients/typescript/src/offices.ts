// Which office a watch dials next, and when (docs/spec/office.md#several-offices). The rules are those of the Go package office.

import { sha256 } from "@noble/hashes/sha2.js";
import type { Pipe } from "./pipe.js";
import { hex, type SealedError, utf8 } from "./wire.js";

/** How to reach an office. The way there is not trusted: the server must prove the key that its member has under the roster in force. */
export interface Office {
  /** For a page, the URL of a WebSocket, such as wss://office.example.org/v1/watch. */
  address: string;
  /** The member that runs it. The default is "settlement". */
  member?: string;
  /** The lowest is tried first, so give far offices a higher one. The default is 0. */
  priority?: number;
  /** Opens a connection, in place of a WebSocket. The function officesOf sets it. */
  connect?: (address: string) => Pipe;
}

/** How a connection to an office has ended. */
export interface Parting {
  error: SealedError;
  /** The office had brought the watch up to date. */
  served: boolean;
  /** It had given a trade. */
  advanced: boolean;
  /** How much longer the watch would have taken to find out by its own pings, which are spread already. */
  spareMs?: number;
}

/** How many watchers of the whole roster dial again in a second, when their offices have failed at one instant. */
const REDIAL_RATE = 6667;
const [MIN_SPREAD_MS, MAX_SPREAD_MS] = [1000, 30_000];
/** Trying the same office again would end in the same error. */
const LASTING = ["bad_inbox", "expired_cursor", "unknown_member", "bad_config", "malformed", "too_old"];

/** Returns the time over which so many members spread something that all of them would do at once. */
export const spreadOf = (members: number) => Math.min(Math.max((1000 * members) / REDIAL_RATE, MIN_SPREAD_MS), MAX_SPREAD_MS);

/** Offices of one priority are ordered by a hash with the member's name, so that members spread evenly over them. */
export function ranked(offices: Office[], name: string): Office[] {
  const weight = ({ address }: Office) => hex(sha256(utf8(`${name}\0${address}`)));
  const byRank = (a: Office, b: Office) => (a.priority ?? 0) - (b.priority ?? 0) || (weight(a) < weight(b) ? -1 : 1);
  return offices.map((office) => ({ ...office })).sort(byRank);
}

/** Goes round all the offices before it waits again. */
export class Rotation {
  readonly #ranked: Office[];
  /** The first is in use. */
  #order: Office[];
  #untried: number;
  /** How many rounds have passed with no office serving. */
  #rounds = 0;
  /** How many offices have been left since one served. */
  #vainMoves = 0;
  readonly #lasting = new Map<Office, SealedError>();

  constructor(offices: Office[], name: string) {
    this.#order = this.#ranked = ranked(offices, name);
    this.#untried = offices.length - 1;
  }

  get office(): Office {
    return this.#order[0];
  }

  /**
   * Returns for how long to bear with this office once it is behind the ledger. One that has stopped is left at once, unless all
   * the others have just failed. One that is only slow is left by few members at a time, since the others may be as slow.
   */
  patienceMs(advancing: boolean, spreadMs: number): number {
    if (this.#order.length === 1) return Infinity;
    const least = this.#untried === 0 ? MAX_SPREAD_MS : 0;
    return advancing ? least + Math.random() * 8 * spreadMs * 2 ** Math.min(this.#vainMoves, 4) : least;
  }

  /** Moves on, and returns how long to wait before the next dial. It throws once every office has given a lasting error. */
  leave({ error, served, advanced, spareMs = Infinity }: Parting, spreadMs: number): number {
    const [left, ...others] = this.#order;
    if (advanced) this.#lasting.clear();
    this.#lasting.delete(left);
    if (LASTING.includes(error.code)) this.#lasting.set(left, error);
    // A caller can get round an expired cursor, so that says more than another office's fault.
    if (this.#lasting.size === this.#order.length) throw [...this.#lasting.values()].find(({ code }) => code === "expired_cursor") ?? error;

    this.#order = [...(served ? this.#ranked.filter((office) => office !== left) : others), left];
    this.#vainMoves = served ? 0 : this.#vainMoves + 1;
    const asked = Math.min(error.retryAfterMs, MAX_SPREAD_MS);
    if (!served && this.#untried > 0) {
      this.#untried--;
      return asked;
    }
    [this.#untried, this.#rounds] = [others.length, served ? 0 : Math.min(this.#rounds + 1, 5)];
    return Math.max(asked, Math.random() * Math.min(spreadMs << this.#rounds, MAX_SPREAD_MS, served ? spareMs : Infinity));
  }
}
