# 83. A shared checkpoint moved back

**Status: fixed.**

**Found by.** An independent review of what clients and gateways believe, and an independent review of a member's own machine, both at 1724c7b.

**How it showed.** Two processes shared a profile. One that was shown a true old committee, or that had been idle and looked up an old trade, overwrote the other's newer checkpoint. A review saw it in both SDKs.

**Cause.** A process compared a committee only with what it had itself read or written.

**Fix.** A writer reads the file again under a lock, and keeps it if it proves a later committee. The lock is a folder, so that Go and Node can share it. A writer that has waited 5 s takes the holder to have been killed. One that was paused for longer between its check and its rename could still cross another. So each writer now makes its temporary file first, removes any other's, and only then checks (`TestAWriterThatIsPausedAfterItsCheckUndoesNoLaterWrite`).

**Tests.** Without the fix, `TestACheckpointNeverMovesBack` and `TestTypeScriptCheckpointNeverMovesBack` printed that the checkpoint went from epoch 5 to epoch 2. `TestACheckpointWaitsForAnotherWriterButNotForEver` covers the lock in Go.

**Cost.** The Go SDK checks one more proof at each handover, in the background. A process that is killed while it writes delays the next write, and so that Ledger's `Close`, by 5 s.

**Attempts to break it.** An independent review read both writers for a lock that is left behind and for writes that cross, and found only the paused writer. It reran the tests, `TestACheckpointNeverMovesBack` also under the race detector, and mounted no new attack.
