# 78. Steps of the runbook failed under the systemd unit

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** A review found three by reading. The runbook said to set `dir` to a larger disk, where the unit forbids writing. A `key.reset` that root moved into place was unreadable, and the log said to make another. And the example layout kept the key on the data's disk, so a lost disk locked the node out.

**Cause.** The runbook was only ever run without the unit.

**Fix.** The unit waits for a volume at the data's folder, and its instructions make one. The runbook mounts the new disk in the old one's place, and installs a reset for the right user. A node that may not read a reset says to `chown` it.

**Tests.** `TestAnUnreadableResetIsNotCalledBad` printed `remove the file and make a new one` without the fix. `TestTheRunbookFitsTheUnit` holds the texts against one another, and failed on all three points. The unit itself has not been run, for want of systemd on the test machine.

**Cost.** None.

**Attempts to break it.** An independent review read the changes to the unit and the runbook, and found no fault. It did not run the unit either.
