# 870. TypeScript needed old blocks for a new order

**Status: fixed.**

**Found by.** An [independent tester](../testing-the-upgrade.md), a model, by reading the client against Go's history. A test with gateways that withhold old blocks then showed it. It was in no release.

**How it showed.** Once a member had replaced its key, the first dated order of each process failed with `unavailable` while an old block could not be had, as when an archive is down. Go saved the same order.

**Cause.** The search for the time of a retirement bisected the whole ledger, and always went on to the exact block. Go had been mended for this, and TypeScript had not.

**Fix.** The search goes back from the newest header in steps that double, and stops at a block that shows the card to be retired early enough. The tester wrote this fix, and nobody else has judged it.

**What is left.** TypeScript keeps the result only in memory. So a member that joined an upgraded ledger searches back to its admission in each process, where Go does so once for a profile.

**Test.** `TestTypeScriptNeedsNoOldBlockForANewOrder`.
