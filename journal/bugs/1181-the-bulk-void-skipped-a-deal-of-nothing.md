# 1181. Voiding a member's deals skipped those that had been adjusted to nothing

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes.

**How it showed.** A thief sold 9,000 Wh twice under a member's key, and the meter's readings lowered those deals to 0 and 1 Wh. `sealed deal void --member` voided only the second, and exited with 0.
Corrected readings then raised the first, and the statement billed 4,000 Wh of it.

**Cause.** The command finds the deals among the corrections since a position. Those left out a deal whose amount was the same at both ends, and the command dropped any whose last amount was zero.
Both took "nothing is owed" for "it has ended", though an adjustment can be raised and an ending is final.

**Fix.** Corrections list a deal that has come to stand, even if its adjustments then take all of it back. The command voids every deal that they list.

**Test.** `cmd/sealed/testdata/readings.txt` now lowers one of the thief's deals to nothing before the void.
