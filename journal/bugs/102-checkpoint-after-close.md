# 102. A closed client could still write its checkpoint

**Status: fixed.**

**Found by.** A run of the tests on a busy machine. The record does not say whose run it was, but the bug was entered with the attempts to break the fixes of members and rosters.

**How it showed.** On a busy machine, `TestACheckpointNeverMovesBack` failed once as it cleaned up, with "directory not empty".

**Cause.** Calls share the fetch of a committee, so that fetch can outlast the call that began it. `Close` waited for the writes that had begun, but a fetch that ended afterwards could begin another. This was found by reading, and the first failure was not reproduced.

**Fix.** No write begins after `Close`.

**Tests.** `TestAClosedLedgerWritesNoCheckpoint` printed "the folder holds [- checkpoint]" without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the fix, and found no hole. A call that learns a committee begins its write before it returns, so `Close` still waits for that one. This test and `TestACheckpointNeverMovesBack` passed 8 times of 8 under the race detector on a busy machine.
