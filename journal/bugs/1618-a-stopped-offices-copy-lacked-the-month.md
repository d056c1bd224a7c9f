# 1618. A copy of a stopped office's file lacked the month, in silence

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Another program had a read transaction open. The office was stopped, exited with 0, and a copy of its file had 1 deal of 41.

**Cause.** SQLite copies no commit into the file that is later than a reader's snapshot, and the office did not check at its stop.

**Fix.** A stopping office copies its log, and waits up to three seconds for readers. If the file is still short, it logs the cause and exits with an error. The guide copies the file only after a stop that succeeded.

**Cost.** Such a stop takes three seconds longer.

**Test.** `TestAStopFailsIfAReaderKeepsCommitsOutOfTheFile`.
