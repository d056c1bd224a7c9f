# 364. A node kept a closed epoch's share until it had caught up

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** A dealer lost its data folder, and its epoch closed while it replayed over a slow link. The share stayed for 65 to 71 s, and was even copied to the new disk.

**Cause.** Erasure followed the node's own height, and did not begin until its history was open. So it also waited for an index, an archive or a snapshot, and never came if the data disk took no writes.

**Fix.** A sentry seeks the next committee's first seal from the moment that the process starts. [Its entry](../erasing-before-catching-up.md) has the design. The same case then took 1 s.

**Cost.** Two small requests a second, from a node that has secrets and lags.

**Tests.** `TestAnExDealerErasesBeforeItHasCaughtUp`, which also shows that nothing goes without that seal, `TestAnExDealerThatWasLongAwayNeedsNoOldBlockToErase`, and `TestAThiefOfTheChainKeyCannotHaveAShareErased`.
