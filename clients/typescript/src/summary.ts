// The summary of a committee (docs/spec/ledger.md).

import { type Bytes, decode, type Decoder } from "./wire.js";

/** The part of a committee that every version of the protocol can read. */
export const readSummary = (d: Decoder) =>
  d.keep(() => ({
    version: d.u32(),
    epoch: d.u64(),
    first: d.u64(),
    chainKey: d.hash(),
    nextChainKey: d.hash(),
    votingKeys: d.hash(),
    whole: d.hash(),
  }));
export type Summary = ReturnType<typeof readSummary>;
export const parseSummary = (data: Bytes) => decode(data, readSummary);
