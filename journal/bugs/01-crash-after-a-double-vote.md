# 1. A liar's double vote and one honest loss of power stopped ordering for good

**Status: fixed.**

**Found by.** An independent review of ordering, at 1724c7b.

**How it showed.** Liars prevoted two ways in one round and fell silent. The next, honest, proposer cited that polka. One honest dealer lost power while it wrote its precommit, and restarted with all that it had synced. It never precommitted, so no block was made again, on a perfect network. Restarting every dealer did not help. A blackout that cost f+1 dealers their logs between two rounds had the same end.

**Cause.** CometBFT begins its wait for prevotes only when a prevote arrives after its own. `Machine.ExpectQuorum` changes the vote set without going through the log, so a replay refused the liars' second votes, lacked the cited polka, and took in all of the round's prevotes before it had voted. Whatever it was given afterwards was a duplicate. With lost logs, the quorum of prevotes was gone altogether.

**Fix.** The driver begins that wait itself, once the dealer has prevoted, has sent five statuses in the round, and holds a quorum of prevotes or f+1 precommits. The wait ends in a precommit for no block, which cannot harm safety.

**Tests.** [ACrashAfterADoubleVoteStopsNothing](../ibft-tests.md) cuts the power at each of 16 steps on the disk, and without the fix printed `no block in a minute, after 1 loss of power` at five of them. [LogsLostBetweenTwoRoundsStopNothing](../ibft-tests.md) failed likewise. [OrderingUnscriptedLiars](../ibft-tests.md), which found the bug, halted in 5 of its first 40 seeds without the fix. CI runs 20 of its seeds, and `make test-ordering` 1,000.

**Cost.** None while votes flow. A dealer in that state waits about half a second before it moves on.

**Attempts to break it.** An independent review ran [OrderingUnscriptedLiars](../ibft-tests.md) once on 1,000 new seeds, from 270105000, with each dealer's watermark on a second disk that also loses power between any two writes. None halted or forked in 182,461 crashes, and the longest wait for two blocks was 52 s. Nor did any of 200 further seeds in which 30% of the crashes also lost the log.
