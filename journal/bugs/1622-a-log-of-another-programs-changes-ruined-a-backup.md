# 1622. A log of another program's changes was replayed over a backup

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `REINDEX` was run on a quiet office's file. The office was killed seconds later, and a backup was copied into the file's place. The next start damaged the backup's indexes.

**Cause.** The office emptied the log only after its own commits, so another program's stayed there. Such a commit need not write the file's header, which has the stamps, and a log with no header passed for fitting. The fix of [1617](1617-a-look-at-a-restored-file-ruined-it.md) made that common, since the office's own frames no longer came first.

**Fix.** The office looks at the log each second, and empties it whoever wrote it. If a start still finds commits and no header there, it renames the log when the file was made by `.backup`.
Beside a plain copy or the office's own file, nothing tells the two apart, so it touches neither file, and fails with the step for each case. See [the options](../backups-of-the-office.md).

**Cost.** One `stat` a second. A start needs one command from the operator if the log has only such changes: when the office died within about a second of them or beside a long reader, or when they were made while it was down, and some program crashed with the file open or still has it open.

**Test.** `TestALogOfAnotherProgramsChangesAloneIsNeverGuessedAt`, and `TestACopyOfAQuietOfficesFileHasEveryTrade`.
