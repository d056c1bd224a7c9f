# 347. The office hung with its database

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** With PostgreSQL paused, calls outlived their timeouts and the office logged nothing. After a power cut, a restarted office waited silently for its dead session's lock, which takes two hours.

**Cause.** Heartbeats went by the clock, no query had a limit, and the database was opened before the log.

**Fix.** A probe runs each second. Heartbeats stop after 3 s without one, and the office exits after three have failed. Any statement fails after a minute's silence. The server ends a writer's session that is idle for 20 s.

**Cost.** An office that is paused for 20 s within a commit exits. Statements that are under way can fail when the database stalls for their timeout.

**Test.** `TestADatabaseThatHangsEndsTheOffice`, `TestADeadOfficesTransactionKeepsNoOtherOut`.
