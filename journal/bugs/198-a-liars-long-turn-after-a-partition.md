# 198. After minutes of partition, a liar's long turn can delay saving for over 10 s

**Status: fixed.**

**Found by.** Ordering's simulator, with a partition ten times as long as that of [bug 49](49-slow-after-a-partition.md).

**How it showed.** One honest dealer of 64 was cut off for ten minutes, while 21 liars kept the rounds turning and withheld their votes. Once the network was whole, a batch waited 22 s, where P18 allows 10 s. The median over the next two minutes was 0.29 s.

**Cause.** Such a partition looks like a slow committee, so [every eighth turn grows](../../docs/spec/ordering.md#timeouts). It passes 10 s after about two minutes. If the partition ends in a liar's long turn, the liar can use up the rest of it. With no liars the rounds do not turn, and nothing grows.

**Fix.** Only the return of the dealer that was cut off tells a partition from a slow committee. When a seat speaks after a minute's silence, the long turn that is running, or else the next, is cut to 6 s. A liar can feign a return, so each seat is believed once while the trouble lasts, and the waits still have no cap. Over 16 seeds the longest wait fell from 21 s to about 6.

**Tests.** `TestOrderingResumesPromptlyAfterTenMinutesOfPartitionBesideLiars` and `TestEachSeatsReturnCurbsOneLongTurn`.

**Cost.** Liars can spoil one long turn each, in a committee whose rounds need over 6 s. By arithmetic that is about five minutes at 64 seats.

**Attempts to break it.** An independent tester read the rule, and found that a feigned return only shortens a turn. By reading, the long wait remains if the same dealer is cut off twice with no calm between, or is heard more often than once a minute. Each further liar in a row adds up to 2 s.
