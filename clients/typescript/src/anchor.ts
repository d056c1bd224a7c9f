// The authority's anchors, and the file that `sealed anchor` writes (docs/spec/ledger.md).

import type { Genesis } from "./genesis.js";
import { readSigners, readSuccession, type Retirement, retirementBy, signedByAuthority } from "./succession.js";
import { readSummary, type Summary } from "./summary.js";
import { type Bytes, checking, decode, type Decoder, ensure, equal, H, hex, list } from "./wire.js";

const ANCHOR_ACT = 10;

/** Reads a decree, which must be an anchor. */
export function readAnchorDecree(d: Decoder) {
  const signed = d.keep(() => {
    d.fixed(8 + 40 + 8); // its number, the decree that it follows and its expiry, which concern only the dealers
    ensure(d.u8() === ANCHOR_ACT, "bad_committee", "the decree is not an anchor");
    const { encoded, ...anchor } = d.keep(() => ({ summary: readSummary(d), timeMs: d.u64(), lineage: d.hash() }));
    return { ...anchor, hash: hex(H("anchor", encoded)) };
  });
  return { ...signed, ...readSigners(d) };
}

/** Checks that the authority signed an anchor. Of keys that are known to be retired, it takes only the last. */
export function checkAnchorDecree(genesis: Genesis, decree: ReturnType<typeof readAnchorDecree>, retirement: Retirement) {
  const legacy = retirement(decree.succession).last;
  ensure(
    !legacy || legacy.anchor === decree.hash,
    "bad_committee",
    "the anchor is by keys that the authority has retired, and is not their last",
  );
  ensure(
    signedByAuthority(genesis, H("decree", genesis.id, decree.encoded, list([])), decree),
    "bad_committee",
    "the authority did not sign the anchor",
  );
}

const readFile = (d: Decoder, size: number) => ({
  ...d.keep(() => ({
    version: d.version(),
    ledger: d.hash(),
    decree: d.optional(readAnchorDecree),
    succession: readSuccession(d),
    lineage: d.list(size / 32, d.hash),
  })),
  checksum: d.hash(),
});

/** Checks a file from `sealed anchor`, and returns the hashes of the committees from epoch 1 on. */
export function parseAnchorFile(genesis: Genesis, data: Bytes): Bytes[] {
  return checking("bad_config", () => {
    const { encoded, ledger, decree, succession, lineage, checksum } = decode(data, (d) => readFile(d, data.length));
    ensure(equal(checksum, H("anchor-file", encoded)), "bad_config", "anchor: the file is damaged; write it again with `sealed anchor`");
    ensure(equal(ledger, genesis.id), "bad_config", "anchor: the file is not of the ledger that this genesis founded; check both files");
    if (decree) {
      checkAnchorDecree(genesis, decree, retirementBy(genesis.id, undefined, succession));
      const digest = lineage.slice(0, decree.summary.epoch).reduce((before, hash) => H("lineage", before, hash), new Uint8Array(32));
      ensure(equal(digest, decree.lineage), "bad_config", "anchor: the authority did not sign the file's committees");
    }
    return lineage;
  });
}

/** Throws bad_receipt unless the lineage lists this committee, or unconfirmed if it ends before its epoch. */
export function ensureListed(lineage: Bytes[], { epoch, encoded }: Summary) {
  const later = `the anchor ends at epoch ${lineage.length}, so the committee of epoch ${epoch} is later or forged`;
  ensure(epoch <= lineage.length, "unconfirmed", `${later}; write the anchor again with \`sealed anchor\``);
  ensure(
    equal(lineage[epoch - 1], H("committee", encoded)),
    "bad_receipt",
    `the committee of epoch ${epoch} is not the one that the anchor lists`,
  );
}
