# 203. After a loss of power, a liar's lock cost honest proposers their turns

**Status: fixed.**

**Found by.** An independent tester, by reading the code.

**How it showed.** At four seats, with the test playing three. The liar had hidden the prepares of one block in round 0, and one honest dealer had locked on another in round 1. All had then lost power. The next proposer asked only for the liar's block, and did not propose. By reading, the same holds for every honest proposer but the locked one, which can be up to two laps away.

**Cause.** A proposer fetched the block of the oldest lock that was late enough, from the seats that had prepared it. But a block that was only prepared is not on disk.

**Fix.** One of each two requests goes to a seat that has reported such a lock, for that seat's own block. An honest seat that shows its lock's prepares has that block.

**Tests.** `TestALockWhoseBlockNobodyHasHoldsUpNoProposer`.

**Cost.** None in messages.

**Attempts to break it.** By arithmetic, 21 liars that all report locks can still put the one honest holder 22nd in line. A turn has time for four to six of those requests, and each proposer has its own order, so that costs a few turns. [A second reading](../second-reading.md) ran one such turn, and tried forged locks.
