# 1761. The proofs of large trades fill an office's disk

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Members saved 2,500 trades of 64 KB, and the proofs lay beside the SQLite file on a disk of 128 MB. The office exited with `database or disk is full` at each of eight starts. When the proofs were deleted, it read them again, and stopped again. By arithmetic, any member can do this to a disk with under 4.3 GB of room.

**Cause.** `keeper.prune` drops only files before the last, and one file holds 65,536 proofs of any size. `keeper.put` and `keeper.mend` never look at the room.

**Fix.** None yet, and none was tried. No proof should be written while the disk is nearly full, and those should count as expired.

**Test.** `TestProofsLeaveTheLastOfADiskToTheBooks`, which is expected to fail.
