# 508. After an urgent renewal, an auditor of e4252846 calls a sound ledger bad

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** That build's `sealed audit` ends with `bad_block` and `a note of kind 10`, where it should say `too_old`. Its nodes stop with the same words, and resume once upgraded.

**Cause.** It learns that it is too old only from a committee's version, and no committee bears version 3.

**Why it is open.** [Committees of version 3](../urgent-renewals.md) were built, and cure this. But they stop every member and gateway of that build too, which is worse.

**Tests.** `TestAnEarlierBuildLearnsThatItIsTooOldForAnUrge` is expected to fail. It shows the cause, and runs no earlier build.
