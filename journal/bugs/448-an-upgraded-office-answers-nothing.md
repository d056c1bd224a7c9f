# 448. An upgraded office answered nothing while archives were down

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An office of e4252846 had whole books. After the upgrade every call timed out.

**Cause.** [The migration](../proven-tables.md#the-migration) checks each old row against the ledger, and calls waited for all of that.

**Fix.** If the migration stands still for 5 s, or outlasts the call's wait, the office reads the new trades and answers from the rows as they are. Statements, corrections and inboxes are printed, and then fail as `unconfirmed`.

**Cost.** Until the archives are back no such answer exits with 0, and the agent's inbox gives only the error. Exit 0 would vouch for rows in which [one flipped bit](333-a-flipped-bit-bills-wrongly.md) bills wrongly. Going back to e4252846 still takes a backup or an empty database.

**Tests.** `TestAMigrationThatIsHeldUpGivesAnswersThatItDoesNotConfirm`, on both databases.
