# 542. A wiped dealer does not vote while its own archive is down

**Status: fixed in part.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With one more dealer of four dead, nothing was saved until the store was back.

**Cause.** A node that joins from a snapshot owed its volumes until a survey had ended, whatever its mark said.

**Fix.** If the mark shows that it has read back every volume of its snapshot from that archive, it votes and offers keys while that does not answer. It is not ready.

**The first fix lost trades.** It also excused the volumes that had been on the disk, on the guess that they had been put. During an outage they have not. Another tester, a model, wiped three dealers in turn in simulation, each once the last voted, and one column was left. No release had that.

**Tests.** `TestAWipedNodeOffersKeysWhileTheArchiveThatItHasReadIsDown`, and `TestAWipedDealerDoesNotVoteWithoutColumnsThatItNeverArchived`, which fails on the first fix.

**Cost.** None.

**What is left.** With the default `hot_volumes` a snapshot is as a rule beyond the mark, so the dealer still waits, unless it starts empty with `full_replay`. The cure is a snapshot no later than the mark, which dealers do not offer. `TestAWipedDealerReplaysWhatItsFailingArchiveMayLack` is expected to fail.

Two more cures were weighed, and not built. A replay whenever the archive is down passes that test, but fills the disk on any long ledger. Fetching only the volumes beyond the mark, into the folder `kept`, would do. But that folder gives way to any failure or want of room, and its files would then be columns on which a vote rests.
