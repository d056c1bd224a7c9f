# Backups of the office's SQLite file

## The problem

An office's database can be the only copy of a trade that the ledger has written off. Testers showed that the plainest backup failed both ways:
a copy of the file [had no tables](bugs/1602-a-copy-of-the-offices-file-had-no-tables.md), and a sound copy [was ruined by its restore](bugs/1603-a-restore-after-a-crash-ruined-the-backup.md).
Both come from the write-ahead log, which is a second file that nobody was told of.

## Keeping the file up to date

The log is copied a second after a commit. A passive checkpoint stops at the oldest reader, so the office reads its result, and repeats it until every frame is copied.
A statement of all members copies it first, since a closing is when people make a backup. A copy that is taken during a checkpoint can still be torn. No program can prevent that, so the guide stops the office, or uses SQLite's own backup.

A rollback journal would keep the file current by itself. It was not tried: its readers block the writer, and a month's statement would hold up every watch.

## Telling whose log it is

These options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Tell people to remove the log. | Whoever forgets loses the backup, and whoever removes it without a restore may tear the file. |
| Never replay a log. | A crash during a checkpoint leaves a file that only its log makes whole. |
| Remember the file's inode. | `cp` over the file keeps the inode. |
| Check the whole database after a crash, before any checkpoint. | It reads every page at each such start, and a large office has hundreds of gigabytes. |
| Count commits in the header. | Two offices that were restored from one backup reach the same count with different pages. |
| A chain of random stamps in the header. | Chosen. |

Each commit puts a random number into `user_version`, and the identity of the header before it into `application_id`. So the log names the file that it began from, and each state that a checkpoint can have left.
The identity includes the schema's cookie. Without it, a copy by `VACUUM INTO` would have the log's last stamp and another layout, and that is just the backup that a quiet office is likely to have.

A log that does not fit is renamed, and never removed. If the judgement were ever wrong, moving it back undoes it.

## What a second tester broke

The stamps rested on two wrong guesses. One was that a header names one file, but [all files of 0.4.0 have the same](bugs/1615-a-backup-from-before-the-upgrade-was-ruined.md), and `.backup` counts its cookie from 1 again.
The other was that the office is the first to open a restored file, but [a look with `sqlite3` replays the log too](bugs/1617-a-look-at-a-restored-file-ruined-it.md).

| Option, weighed by reading | Verdict |
|---|---|
| Add the file's length to its identity. | Two files of one length can differ. |
| Demand equal cookies. | An index that another program adds raises the cookie, and nightly `.backup`s onto one file count up to any small number. |
| Open the file under another name, so that no other program finds the log. | Those that query a running office would read a torn file. |
| Give each file a large random cookie, by a commit that is alone in the log. | Chosen. |
| Empty the log whenever it has been copied and no commit has come since. | Chosen. Under load it would make commits wait for the disk, so there it is skipped. |

## What a third tester broke

Emptying the log had a cost that we missed. [Another program's commit](bugs/1622-a-log-of-another-programs-changes-ruined-a-backup.md) can now be alone in it, and need not write the header, so the log has no stamp to judge by.

| Option, weighed by reading | Verdict |
|---|---|
| Always rename such a log. | Beside its own file that loses the other program's commits, and tears the file if a checkpoint was under way. |
| Rename it if the file alone passes `integrity_check`. | It reads every page, and still loses those commits. |
| Keep a stamped header in the log at all times. | Any program would replay that over a backup, which undoes the fix of 1617. |
| Keep the last stamp in a third file. | It must be synced with every commit, or a power cut makes the office's own file look like a backup. |
| Empty the log within a second, whoever wrote it. | Chosen. It makes the case rare. |
| Refuse to start in what is left, and give the step for each case. | Chosen. Only the operator knows whether the file was replaced. |

## What is left

An office that dies within about a second of a commit, or beside a long reader, leaves a log that is not empty. No code of ours runs when another program replays that over a backup, so the guide's restore moves the dead office's files away first.

A log that 0.4.0 left has no stamps. Beside a backup that has none either, SQLite replays it as before. The changelog gives the step.
