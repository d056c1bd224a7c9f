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
