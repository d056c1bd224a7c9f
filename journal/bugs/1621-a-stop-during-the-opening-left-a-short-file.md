# 1621. A stop during the office's opening succeeded, and left a short file

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An upgraded office was stopped while it waited for another program's reader. It exited with 0, and a copy of its file had no tables. With no reader, in 604 rounds of kills and stops, two stops left 0 of 11 trades and 74 of 75.

**Cause.** The log was copied into the file only if the opening had succeeded, and after a signal the opening's error is dropped. So the commits that an earlier office had left in the log stayed there.

The 74 of 75 looked like an ordinary stop under load, since the log's last lines were `starting` and `stopped`. But a killed office logs no end, and one that is stopped while it opens logs no start.
Tried apart, 153 ordinary stops under load left no short file. Of 118 stops that came soon after a kill and a new start, 25 did, each before `starting` was logged.

**Fix.** One function opens the books, uses them, completes the file and closes them, and it completes the file even if the opening fails. It first closes the writer, since a caller's request can outlive the server during a migration. That second case was found by reading.

**Cost.** A stop during the opening, or an opening that fails, takes up to three seconds longer beside a reader.

**Test.** `TestAStopThatInterruptsTheOpeningCompletesTheFile`.
