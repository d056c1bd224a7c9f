# 1553. A binary file at `key` passed for a lost key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With `key` naming a binary file, a node ran as one that has lost its key. A reset would have overwritten that file.

**Cause.** [1543](1543-a-node-took-another-kind-of-key-for-its-own.md) refused only text.

**Fix.** A node also refuses a file that is larger than any key file, or that has the sound checksum of its other records.

**Cost.** None.

**What is left.** Any other binary file of up to 8 KiB, such as a member's checkpoint, passes for a damaged key.

**Tests.** `TestAnotherKindOfKeyIsNotTakenForALostOne`.
