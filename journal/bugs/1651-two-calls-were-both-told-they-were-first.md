# 1651. Two acceptances with no key were both told that they were the first

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One call waited out a cut of 3 s, while the agent, the command or a copy of the profile accepted the same offer. Both succeeded, so a script that skips repeats acted twice on one deal.

**Cause.** The fix of [1638](1638-a-first-acceptance-was-called-a-repeat.md) went by clocks. It credited a waiting call with any trade that was saved after the call began, whoever had made it.

**Fix.** No clock decides. A call is the first if the ledger took its own draft, or one that a flush or an agent had assigned to it before sending. A draft is assigned to one call at most: to the oldest that waits in the same process, or else to the one that has locked the offer's file in the outbox. Of two such requests at one agent, which share a job, only the older can succeed.

Recording the sender's success afterwards was considered. It loses a race, because the waiting call can get the receipt first.

**Cost.** An acceptance with no key at the agent now makes and removes one file too, with no sync. If the credited call is killed, nobody is told of success, as with any lost answer. The margin of 2 s is gone.

**Test.** `TestOnlyOneOfTwoAcceptancesWithNoKeyIsTheFirst`.
