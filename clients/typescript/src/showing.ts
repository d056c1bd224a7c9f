// Showing the last block's seal to dealers that voted for that block and missed it (docs/spec/reading.md).

import type { Committee } from "./committees.js";
import type { Service } from "./gateway.js";
import type { SealedHeader } from "./verifier.js";
import { type Bytes, join } from "./wire.js";

/** The latest block that a verified receipt has shown. No earlier seal can be lacking, since its voters have the blocks before it. */
export class LastBlock {
  #last?: { epoch: number; height: number; sealed: Bytes; trades: Set<string> };

  /** Takes a trade's verified proof. The epoch counts first, since the stolen keys of an old one can seal any height. */
  note(id: string, { header, seal }: SealedHeader) {
    const { epoch, height } = header;
    const later = this.#last ? epoch - this.#last.epoch || height - this.#last.height : 1;
    if (later > 0) this.#last = { epoch, height, sealed: join(header.encoded, seal.encoded), trades: new Set() };
    if (later >= 0) this.#last!.trades.add(id);
  }

  /**
   * Returns the seal of a trade's own block, or else the public one that closed the last epoch.
   * Any other would tell a gateway in which block the member has traded through another.
   */
  sealFor(id: string | undefined, latest: Committee): Bytes | undefined {
    const last = this.#last;
    return last && last.epoch >= latest.epoch && id !== undefined && last.trades.has(id) ? last.sealed : latest.namedUnder;
  }
}

/**
 * Returns a service for one attempt, whose look-ups and reads carry a seal once that is due. It also comes due when a read falls
 * short, since liars who answer one at a time can keep the attempt from failing for longer than the member waits.
 */
export function showing(service: Service, seal: () => Bytes | undefined, due: boolean): Service {
  const sealed = () => (due ? seal() : undefined);
  return {
    ...service,
    lookup: ({ id, challenge }) => service.lookup({ id, challenge, sealed: sealed() }),
    async read({ query, want = 0, avoid }) {
      const response = await service.read({ query, want, avoid, sealed: sealed() });
      due ||= response.answers.length < want;
      return response;
    },
  };
}
