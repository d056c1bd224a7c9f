# 245. A quiet gateway took a burst for an overload

**Status: fixed.**

**Found by.** `burst` on the grid, at 653d9eb. One gateway, whose host took half of its CPU, refused 3,516 attempts, and the slowest trade took 8.6 s.

**Cause.** The window compared its backlog with a smoothed rate, which starts from the quiet load and takes seconds to rise. The refused members were then called back over 6 s, to a gateway that was idle after one.

**Fix.** A quiet gateway takes what its dealers would answer in 2 s, at the rate of their best tick. [The journal](../proofs-first.md#the-burst) has the records.

**Test.** `TestABurstThatIsAnsweredWithinTwoSecondsIsTakenWhole`.
