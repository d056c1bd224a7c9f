# 1975. An office that stores no proof is ready

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Another file took the disk of an office's proofs to 4% free. Its watchers heard of no trade until room was made, and `/readyz` answered 200 all the while.

**Cause.** The fix of [1761](1761-proofs-of-large-trades-fill-the-disk.md) leaves the last of a disk to the books, and told only the log when it did so.

**Fix.** `/readyz` fails while the last proofs found no room and there is still none. The watchers wait as before, since the reserve is what keeps billing alive.

**Cost.** One `statfs` for each such check, and only after a failure.

**Test.** `TestProofsLeaveTheLastOfADiskToTheBooks`.
