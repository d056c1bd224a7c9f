# 365. A read-only winner kept the keys of a lapsed attempt

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** A winner offered keys, its disk filled, and it restarted read-only. The attempt lapsed in Dealing. Both its disks kept the keys, which open a vault share on the ledger.

**Cause.** They were erased only in the overlay. The real disks were cleared by epoch, and these keys bear the next one's number.

**Fix.** A read-only node notes the offers that it finds at its start. It erases one from the real disks once the block that voids it has a successor.

[503](503-lapsed-keys-on-a-lagging-node.md) and [504](504-a-read-only-node-kept-a-replaced-key.md) are what this left.

**Cost.** None.

**Tests.** `TestAReadOnlyWinnerErasesTheKeysOfALapsedAttempt`.
