# 508. After an urgent renewal, an auditor of e4252846 calls a sound ledger bad

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** That build's `sealed audit` ends with `bad_block` and `a note of kind 10`, where it should say `too_old`. Its nodes stop with the same words, and resume once upgraded.

**Cause.** It learns that it is too old only from a committee's version, and no committee bears version 3.

Two more faults have that cause. Both come from reading.

- **Version 3 waits for no offers.** `propose` and `apply` [check the nodes](581-allowing-version-3-went-unchecked.md) instead, but e4252846's commands do not. So a decree that they enacted too early lets a reset stop the dealers that are not upgraded yet. A quorum has sealed that block, so saving goes on unless liars in it fall silent.
- **Honest dealers can differ on whether urges are allowed,** if a new ledger's founding was followed by nodes of e4252846. An urge then [needs 33 dealers that allow it](628-dealers-gave-way-to-an-urge.md). With fewer, a reset brings no renewal until `allow-version 3` is enacted.

**Why no code cured it.** [Committees of version 3](../urgent-renewals.md) were built, and cure this. But they stop every member and gateway of that build too, which is worse.

**How it ended.** A live cluster now rolls only from d4cfc1f8, so no node or auditor of e4252846 meets an urge. No code changed.

**Tests.** The test that showed the cause is gone. It ran no earlier build.
