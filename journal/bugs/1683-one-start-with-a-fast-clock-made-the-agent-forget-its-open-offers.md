# 1683. One start with a fast clock made the agent forget its open offers

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** After a start with a clock that was a week fast, a second offer of 9,000 Wh passed a limit of 10,000.

**Cause.** Old commitments were deleted by the machine's clock alone.

**Fix.** The clock only suggests what is old. A proven block must have reached that time before anything is dropped. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** One proof of the tip in each hour in which something is old. Nothing is dropped while the ledger is out of reach.

**Test.** `TestNoCommitmentIsDroppedByTheMachinesClockAlone`.
