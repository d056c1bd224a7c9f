# 411. The check for rollbacks let a trade double, and stalled others

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** After 33 trades with no reference, a disk image went unnoticed. On a link of 256 kbit/s every `submit --ref` timed out. A member's second outbox read all the first one's trades, for 118 s.

**Cause.** Safety rested on a search. Where it gave up it was wrong, and where it did not it was slow.

**Fix.** Safety rests on the [derived ID](../derived-ids.md). The search ends after 2 s or half of the call's time, and becomes a recovery only for a trade of an earlier build.

**Cost.** Up to 2 s for a process's first trade.

**Tests.** `TestACheckThatCannotEndStopsNoTrade`, `TestARestoredDiskImageRefusesAnotherBody`, and those of [316](316-a-disk-image-doubles-a-debt.md).
