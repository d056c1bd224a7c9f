# 1692. A restore took a note of the command's away unnoticed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, before the release of 0.4.1.

**How it showed.** After a backup, the command sold 9,000 Wh while the agent was stopped. The backup was restored with `rsync -a --delete`, and the agent started with the office down. It offered 9,000 Wh more, under a limit of 10,000.

**Cause.** Only the agent renamed the mark that shows a restore, so a note changed nothing that the restore had to make anew.

**Fix.** The notes' folder has a mark of its own, which the command renames after each note. The agent checks it at its start, before each new deal and for health. See [the entry on limits](../a-controllers-limits.md#what-the-count-still-missed).

**Cost.** The command renames a file and syncs two more folders. The agent reads one small folder and two inodes for each new deal. Neither was timed. A command of 0.4.0 does not rename the mark.

**Test.** `TestARestoreThatTakesANoteAwayIsNoticed`.
