# 1552. An old watermark in a second folder is trusted beside old data

**Status: open.**

**Found by.** An engineer, a model, as what [925](925-late-mounts-forked-the-order.md), [955](955-a-stand-in-took-the-votes-of-a-running-dealer.md) and [1537](1537-consent-confirmed-a-stand-in.md) left.

**How it showed.** By reading, and in a test of the signing record. It was not run on real processes. A dealer starts on an old data folder, and `key` leads to a second folder with an old watermark. That folder has a copy of the key,
or else its watermark is a stand-in that 0.3.0 confirmed in the same epoch. The dealer may then vote again where it has voted, so it counts among the 21, and 22 such dealers can fork the order.

**Cause.** Both copies of the signing record are sound and agree, and nothing that the node reads leads to the true ones.

**Fix.** None. These options were weighed by reading, and none was built.

| Option | Outcome |
|---|---|
| Note the key's folder in the data folder | The old data folder can be from the time when the second folder was the true one. The node then reads the very bytes of an honest restart, which is [97](97-whole-machine-rollback.md). |
| Bind the watermark to its path, device or inode | It catches a copy, but not an original that was left behind by a move. It needs a new format, and every honest move, or change of a device's number, would make a dealer abstain. |
| Trust no watermark that has no key beside it | It closes the case of the stand-in. But a dealer whose key file alone is lost would stop voting until its reset, which itself needs 43 voters. |

**Tests.** `TestADealerForgetsNoVoteBesideASecondFolderWithItsKey` and `TestADealerForgetsNoVoteBesideAStandInOfTheSameEpoch`, which are expected to fail.
