# 44. Full disks on all nodes stop reads too

**Status: open.**

**How it showed.** A review found it by reading, and the test below shows it. Every node keeps the same history, so disks of one size fill on the same day. No trade can then be read until operators make room. Nothing is lost.

**Cause.** A node stops at its first failed write, and a start must write.

**Fix.** Not yet attempted. A node that is short of room should stop acknowledging and voting while it can still write, say so, go on serving reads across a restart, and resume by itself.

**Tests.** `TestTradesAreReadWhileEveryDiskIsFull` is expected to fail, with `a saved trade cannot be read since the disks filled`. Its control is `TestTradesAreReadOnceFullDisksHaveRoom`. The simulated disk fills at once, so a fix that keeps a reserve will need one that fills by degrees.

**Cost.** None so far.

**Attempts to break it.** There is no fix to break. An independent review ran the test 12 times on a busy machine. Each run failed with this symptom, and the control passed.
