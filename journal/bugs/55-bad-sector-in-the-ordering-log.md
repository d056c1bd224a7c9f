# 55. A bad sector in the engine's log stopped a node at every start

**Status: fixed.**

**Found by.** An independent review of ordering, at 1724c7b.

**How it showed.** By reading, and then in a test. A dealer whose `wal-*` could not be read stopped as soon as it had a block to vote on, and did so again after each restart.

**Cause.** Recovery dropped the log from its first bad checksum on, but took a failed read for a fatal error. Yet the log can be lost with no harm: the signing record holds the lock, and the spare holds the locked block.

**Fix.** A failed read ends the log, as a bad checksum does, and the node logs a warning. What came before is written to a new file, even if that is nothing, because a write over a bad sector can fail too. A log that cannot be opened still stops the node, since it may be whole.

**Tests.** [StartsFromALogWithABadSector](../ibft-tests.md) puts a file that gives a real `EIO` in each of three places, and without the fix printed `recovering …/wal: read …/wal: input/output error` for each. [ALogThatCannotBeOpenedIsKept](../ibft-tests.md) holds the other rule. No real disk with a bad sector was tried.

**Cost.** None.

**Attempts to break it.** An independent review read the recovery for a crash between its steps, and the reading of the spare copies for the same bug, and found nothing. A read that fails only once also costs the rest of the log, which is no worse than the lost logs of [LocksHoldThroughCrashesBesideLiars](../ibft-tests.md). It ran the two tests under the race detector, and no new attack.
