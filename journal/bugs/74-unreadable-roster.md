# 74. A gateway never retried a roster that it could not open, so a removed member stayed in

**Status: fixed.**

**Found by.** An independent review of what an operator runs, at 1724c7b.

**How it showed.** A review put a new roster in place that the gateway could not read, as a copy by root is, and then mended its mode. The gateway had logged the failure once, and kept to the old roster until it restarted. A removed member's stolen key went on reading through it.

**Cause.** The gateway skipped a file whose inode, size and time it had seen, whether or not it had read that file. A change of owner or mode alters none of those.

**Fix.** A file that could not be read, for any reason, is tried again every second. The failure is still logged once. A file that was read and found bad is not read again until it changes.

**Tests.** `TestARosterThatCouldNotBeReadIsTriedAgain` is the review's case. Without the fix it printed "the file is readable and holds roster 2, and the gateway keeps to roster 1".

**Cost.** One failed system call a second, and one for each unknown caller, while the file is unreadable.

**Attempts to break it.** An independent review tried a file that was missing from the start, was deleted, became a folder, became a loop of links, or was cut short. The gateway kept its roster each time, and took the next good one.
