# 150. A crash could leave a damaged column that nothing fetched

**Status: fixed.**

**Found by.** An independent tester of operations, by reading. A test of the store then showed it. It was not played on real processes.

**How it showed.** After a crash, the index could disagree with itself about a column. A suspect with no gap looks like one that was waived, so the node would neither fetch it nor warn of it until the scrub came by. A gap with no suspect would list a column as missing that is there.

**Cause.** Marking or clearing a record and changing its gap were two writes. Pebble flushes whenever its memory is full, and so could keep the first alone.

**Fix.** They are one batch.

**Tests.** `TestNoCrashPartsASuspectFromItsGap` marks and clears a column until Pebble flushes, and opens what a crash would leave, eight times. Without the fix it printed `the column is a suspect: false, and has a gap: true`.

**Cost.** None is expected. It was not timed.

**Attempts to break it.** An independent tester removed or halved half of a stopped node's log files, 37 times, on real processes with four dealers at 380509e. Each time it killed the node five times, 0.1 to 1.2 s after a start. The node always came to hold every record again with no reader, and all 473 trades were settled. Such kills are unlikely to meet the very flush that showed the bug. The new test passed 141 times, and took 26 to 86 s under the race detector on a busy machine.
