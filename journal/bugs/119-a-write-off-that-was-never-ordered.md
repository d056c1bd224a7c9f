# 119. A write-off that was heeded but never ordered made dealers give a batch up in silence

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes.

**How it showed.** A new committee waited for two lost batches. A write-off of the first ended `unconfirmed`, since the second still held up the vote. A write-off of the second got the same number and was ordered. All dealers then said `ready`, with no stuck batch. When the first batch's columns came back, its trade stayed unreadable, and `settle` stopped at it with no line to say why. The runbook led there by itself if over 32 batches were lost, because a status named only 32.

**Cause.** A committee that has sealed no block heeds a write-off that it cannot yet order. It did so by deleting the gaps from its store, and nothing but the next pass of the scrub opened them again.

**Fix.** Only a write-off on the ledger closes a gap. One that is merely posted is kept in memory, and only excuses its batches when the dealer decides whether it may begin to vote. So the dealer goes on searching for them and reporting them, and a restart has nothing to undo. All unexpired ones count together: if only the last did, anyone could keep the committee waiting by posting a partial one again. A status now also gives the positions of all stuck batches, which `sealed status --node` prints as `all stuck` if there are over 32. Beyond the 1,024 spans that a write-off can name it joins the closest, and says how many positions that adds.

**Tests.** With the gaps closed as before, `TestAWriteOffThatIsNeverOrderedGivesNoBatchUp` prints `the store lists 0 of 2 gaps`. There are also `TestAnExpiredWriteOffIsNotHeeded`, `TestOneWriteOffCanNameMoreBatchesThanAStatusLists` and `TestSpansAreJoinedWhereTheyAreClosest`. The tester's case now ends with the trade read. On real processes, a new committee that waited for 36 lost batches was sent a write-off of 32, and all nodes were restarted. The dealers then reported all 36, and one write-off of the `all stuck` positions let saving go on.

**Cost.** A status may be 16 KiB longer. A dealer that restarts before its committee's first block waits until the write-off is posted again, which `sealed authority apply` does while it runs. A node's account of its holes is renewed 50 ms later for every 256 stuck batches. It still tracks at most 65,536 of them.

**Attempts to break it.** An independent tester found no break on real processes with 4 seats. In 7 runs, a new committee that waited for six lost batches was sent partial write-offs, while dealers and the gateway were killed.
Each time it reported exactly the batches that no block had written off, and their trades were read once the columns were back. A write-off also ended the wait after every process was restarted, in a refresh, and on a ledger dated two days ahead.
With 1,040 lost batches, no two adjacent, the status named 1,024 spans and 16 added positions. One write-off of those cleared the alarm, and `settle` still read the 16 trades.
A partial write-off that ended `unconfirmed` can still be ordered later, even after its columns are back or in place of another with its number. `apply` then says `replayed` of the other.
