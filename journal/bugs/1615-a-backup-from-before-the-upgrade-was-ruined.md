# 1615. A backup from before the upgrade was ruined by the new office's log

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An upgraded office died before its next trade, and an older backup of 0.4.0 was put in the file's place. No start gave a statement, and the file stayed damaged.

**Cause.** Every file without a stamp has the same identity, so the migration's commit seemed to follow from each of them.

**Fix.** The office first adopts a file: a commit that is alone in the log gives it a random cookie and a stamp, and is copied into it. No later commit fits a file that was not adopted. See [the options](../backups-of-the-office.md).

**Cost.** Two checkpoints, once for each file. That start waits up to a minute for another program's open transaction, and then fails with the cause.

**Test.** `TestALogIsNotReplayedOverABackupWhoseHeaderLooksLikeItsFiles`.
