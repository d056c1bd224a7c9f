# 925. Volumes that were mounted late forked the order

**Status: fixed.**

**Found by.** An engineer, a model, who had not written the code and aimed faults at double signing on real processes. d4cfc1f8 has it too.

**How it showed.** Two dealers of four each started once without their data volumes, and later without their key volumes. They sealed a trade with a third dealer, and all were killed.
They then started without their data volumes again, beside the fourth dealer, and sealed another trade. Both receipts had position 5. No file was lost or restored, and nobody lied.
It showed in the one run of each order of the two volumes, and in the one run on d4cfc1f8.

**Cause.** A dealer whose key folder was a bare mount point began a watermark there, abstained for two blocks, and then voted with the keys from its data folder.
Its true watermark missed those votes. The first start had left a signing record beneath the data's mount point, so the last one found two sound copies, and both were old.
Every argument about an old or empty data folder assumes that the watermark never goes back in time, and the node itself had made it do so.

**Fix.** A watermark that is begun in a folder with no key stays unsure until the node has a key, and a dealer does not vote on an unsure watermark.
One that is found in a known bare mount point is made unsure. If the volume leaves a running node, the node keeps writing to the open file, and begins no other.
See [files-that-are-away](../files-that-are-away.md#a-stand-in-for-the-watermark).

**Cost.** A dealer that has lost its whole key folder does not vote until its operator has made a reset. It used to vote until the end of the epoch. One that has lost only its key file votes as before.
A late winner that is reinstalled from its spare now abstains for two blocks, where it voted at once with no record. If the ledger cannot go on without it, that takes its operator's consent.

**What is left.** An operator can still make the watermark old, by giving a node a second folder with a key in it. `vote-anyway-at-N` beside a missing key folder did so too, until [1537](1537-consent-confirmed-a-stand-in.md).

**Tests.** `TestADealerSignsNothingWhileItsKeyFolderIsAway`, `TestAWatermarkInABareMountPointIsUnsure`, `TestAVolumeThatLeavesARunningNodeReturnsWithEveryVote`.
