# 1761. The proofs of large trades fill an office's disk

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** Members saved 2,500 trades of 64 KB, and the proofs lay beside the SQLite file on a disk of 128 MB. The office exited with `database or disk is full` at each of eight starts. When the proofs were deleted, it read them again, and stopped again. By arithmetic, any member could do this to a disk with under 4.3 GB of room.

**Cause.** `keeper.prune` dropped only files before the last, and one file holds 65,536 proofs of any size. `keeper.put` and `keeper.mend` never looked at the room.

**Fix.** Every proof now goes through `keeper.store`, which looks at the room before each megabyte, and has the oldest proofs give way. If only the latest file is left, its older half becomes a hole. Where files cannot have holes, that file goes whole.
With nothing left to give way, the write fails as on a full disk, and the proof is read from the ledger again once there is room.

The obvious fix was to write nothing and call the new proofs expired. That saves the books, but the full file stays until 65,536 positions have passed, so one member would still end every watch on a small ledger for weeks.

**Cost.** One `statfs` for each write. The office does not store what has expired early, so after a restart it reads some of that again before it finds that there is no room.
A disk that is already quite full still needs its folder of proofs deleted once, since the books are opened first.

**Test.** `TestProofsLeaveTheLastOfADiskToTheBooks` and `TestTheLatestProofsTakeThePlaceOfOlderOnesInTheirOwnFile`.
