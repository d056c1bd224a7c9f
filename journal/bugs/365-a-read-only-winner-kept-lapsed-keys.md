# 365. A read-only winner kept the keys of a lapsed attempt

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** A winner offered keys, its disk filled, and it restarted read-only. The attempt lapsed in Dealing. Both its disks kept the keys, which open a vault share on the ledger.

**Cause.** They were erased only in the overlay. The real disks were cleared by epoch, and these keys bear the next one's number.

**Fix.** A read-only node notes the offers that it finds at its start. It erases one from the real disks once the block that voids it has a successor.

A node whose overlay is full applies no more blocks, so it cannot see a lapse. Its keys go when their epoch ends. A node key that the ledger has replaced also stays in the real key file until there is room, because it may be a late winner's voting key, of which there is no other durable copy. It opens nothing.

**Cost.** None.

**Tests.** `TestAReadOnlyWinnerErasesTheKeysOfALapsedAttempt`.
