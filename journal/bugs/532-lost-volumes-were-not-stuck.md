# 532. The status did not say which archived trades were lost

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** With one volume's columns gone from every archive, all nodes said `columns unproven` and listed nothing as stuck. The log named the whole volume for a write-off, which may be a million trades.

**Cause.** A refill ended at the first batch that it could not get, and told only the log.

**Fix.** A refill goes on past such a batch, and the status lists each as stuck once a quorum of seats has answered. So the runbook's "Lost batch" applies as it is. A node whose own archive is unmounted lists none.

**Tests.** `TestAWriteOffOfWhatIsStuckMakesANodeWholeAndCostsNoOtherTrade`. On real processes, writing off the `stuck` lines made all four nodes ready within a second.

**Cost.** One more search for each lost batch in each run. Later attempts stop at the first known loss, as before.
