// The errors of a save that say more than their code.

import type { Receipt } from "./verifier.js";
import { type Bytes, SealedError } from "./wire.js";

/** The trade may or may not have been saved, or may yet be. Saving the draft again settles it. */
export class PendingError extends SealedError {
  readonly #draft: Bytes;

  constructor(
    cause: SealedError,
    readonly id: string,
    draft: Bytes,
  ) {
    super(cause.code, `${cause.reason}; trade ${id} may yet be saved`, cause.retryAfterMs);
    this.#draft = draft;
  }

  /** A getter, so that logging the error does not log the trade. */
  get draft(): Bytes {
    return this.#draft;
  }
}

/**
 * The order's key has a trade that is not this order, or may not be. A repeat gives the same answer.
 * The code is replayed if that trade binds, ended if it binds nobody, and written_off if it cannot be read.
 * It is expired_offer if the trade accepts an offer too late.
 */
export class FinalError extends SealedError {
  constructor(
    code: string,
    reason: string,
    readonly receipt: Receipt,
  ) {
    super(code, `the key has trade ${receipt.id}, and ${reason}`);
  }
}

export const oldLedger = () =>
  new SealedError(
    "old_ledger",
    "the ledger does not run version 4 of the protocol yet; save with the earlier release of this package until it does",
  );

/** The trade is saved. With unknown_member it binds nobody, so it may be made again. With stale_roster that is unknown. */
export class UnboundError extends SealedError {
  constructor(
    code: string,
    reason: string,
    readonly receipt: Receipt,
  ) {
    super(code, `trade ${receipt.id} is saved, but ${reason}`);
  }
}
