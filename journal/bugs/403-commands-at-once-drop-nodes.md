# 403. Runs of `operator add-node` at once exited 0 and dropped nodes

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Sixty runs, five at a time, left 42 nodes in the descriptor.

**Cause.** Each read and replaced the descriptor with no lock. So did `add-gateway` and `recommit`. `reveal`, a reset's generation and `authority sign` had the same flaw with their own files.

**Fix.** They lock the operator's folder, and `sign` its proposal.

**Tests.** `TestCommandsThatRunAtOnceUndoNothingOfEachOthers`, which leaves out `reveal` and `sign`.

**Cost.** The folder needs a file system with locks.
