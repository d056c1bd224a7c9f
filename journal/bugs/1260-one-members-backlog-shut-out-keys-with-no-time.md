# 1260. On a long ledger, one member's backlog shut out everybody's keys with no time

**Status: fixed.**

**Found by.** Reading [the budget for strays](../aged-index.md) beside the fix of [989](989-one-members-backlog-shut-out-the-rest.md), and then a test of one gateway in simulated time.

**Cause.** From 2²⁷ trades on, a gateway refused every stray for as long as it rationed trades, even with the whole budget unused. One busy member is enough for rations, and its own dated trades were still saved.
The refused keys include those of `deal.Accept`, of `sealed deal accept` without `--ref`, and of voids, so offers could expire meanwhile.

**Fix.** While trades are rationed, each member may have one stray waiting, and all strays together an eighth of the window.
To let them all wait would give up to 264 places of a window that may have only 128.

**Tests.** `TestAQuietMembersStrayIsNotRefusedForAnothersBacklog` and `TestStraysWaitInLittleOfARationedWindow`.
