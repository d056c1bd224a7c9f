# 1537. An operator's consent confirmed a stand-in for the watermark

**Status: fixed.**

**Found by.** An engineer, a model, who noted it as left over from an earlier fix.

**How it showed.** By reading, and then in a test of a whole node. A dealer whose key folder was missing took `vote-anyway-at-N` as leave to trust the watermark that it had just begun there. Its true watermark would miss those votes, and be trusted on its return, which is how [925](925-late-mounts-forked-the-order.md) forked the order.

**Cause.** The consent was looked at before the question whether the watermark is a stand-in.

**Fix.** A stand-in takes no consent. That holds beside a mistyped `key` as well as a known bare mount point.

**Cost.** A dealer that has truly lost its whole key folder needs its reset before the consent counts.

**What is left.** A second folder with a copy of the key and an old watermark is trusted beside a data folder that is just as old. The node then has no file that says otherwise. Nor can it tell a stand-in that 0.3.0 confirmed in the same epoch from a watermark whose key alone was lost, and refusing both would silence every such dealer.

**Tests.** `TestConsentDoesNotMakeAStandInTheWatermark`.
