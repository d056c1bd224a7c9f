# 1440. The runbook gave trades up that salvage can recover, and left salvage's files out of the backups

**Status: fixed.**

**Found by.** A model that [read the manual as a newcomer](../newcomers.md#the-second-reader), by comparing the runbook with the page on salvage.

**How it showed.** Under "Lost site", the runbook said that if 43 dealers lose their disks, "the vault key is gone, and every trade with it". An operator who believed that might wipe the standbys' disks, from which salvage would have rebuilt every trade.
Its list "What to back up" had neither the deposit nor the audit keys, which salvage needs, nor an office's database. Other sections and pages did say to back each up.

**Cause.** The audit key and the deposit each got new sections of the runbook, and the older sections that they outdated were not rewritten.

**Fix.** "Lost site" leads to salvage, and the list has all three.

**Test.** `TestTheGuidesGiveTheWholeRule`.
