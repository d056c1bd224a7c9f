# Showing that an old ledger still opens

**The problem.** The ordering engine, the handover and the formats of notes and decrees were all about to change. Users hold folders, keys, receipts, outboxes and settlement files that 8315baf wrote, and every test made its ledger with the build under test. So nothing would have noticed a build that could read only its own files.

| Option | For | Against |
|---|---|---|
| Build 8315baf in the test, and have it make a ledger | Nothing binary is committed, and the ledger is always young | It needs the history and the old dependencies for ever. A young ledger is the easy case: users' are old, and their draw is overdue |
| Golden bytes for each format | Small, and a failure names its format | It misses what only shows together, such as a lock in one file and its round in another |
| **A stopped ledger in a tar** | It is what a user has. Nobody can bend it to fit a change | 1.5 MB in the repository. Its ports are fixed in genesis, so the test needs a network namespace |

[The test](../internal/lab/stored/stored_linux_test.go) takes the third. It pins the archive's hash, so that making it again shows in review. [The script that made it](../internal/lab/stored/testdata/make-version-1.sh) says what it holds: handovers, a refresh, a changed roster, a revoked grant, settlement files, and a trade that was in doubt in an outbox when the ledger stopped. No command leaves a trade in doubt on purpose, so a small program does.

The test uses only the commands. It verifies each old receipt, rebuilds each old trade, retries each reference, saves the stranded trade once, checks that the old decrees still bind, resumes the settlements, saves, hands over, and audits every node from genesis. It took 25 s when it was written.

**At later dates.** An independent tester built the test and its programs with an overlay of Go's `time` package that moves `Now` ahead. It passed 1 day, 200 days, 10 years and 100 years after the archive was made. The links' certificates run until the year 9999, and a grant has no date.
