// This machine's clock, corrected by the ledger's blocks. Nothing that is saved rests on it: it only dates new keys.

/** A difference that is left uncorrected. */
const SLACK_MS = 2_000;

export class Clock {
  #skewMs = 0;

  /** In Unix milliseconds. */
  now(): number {
    return Date.now() + this.#skewMs;
  }

  /** Takes the time of a verified block of any age, which can only show that the clock is slow. */
  saw(blockMs: number) {
    if (blockMs > Math.max(Date.now() + SLACK_MS, this.now())) this.#skewMs = blockMs - Date.now();
  }

  /** Takes the time of a block that was sealed after this machine's time sinceMs. */
  sawNew(blockMs: number, sinceMs: number) {
    this.#skewMs = blockMs < sinceMs - SLACK_MS ? blockMs - sinceMs : 0;
    this.saw(blockMs);
  }
}
