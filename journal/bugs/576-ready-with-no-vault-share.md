# 576. A dealer with no vault share said that it was ready

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A dealer came back with only its `key`. `/readyz` gave 200, though `sealed status` did not say `ready`. Whoever went on to the next dealer on that word was destroying the vault key.

**Cause.** `/readyz` asked only about columns.

**Fix.** It gives 503 while a dealer has no share.

**Cost.** Such a dealer is not ready until its escrow or the next handover, though it votes.

**Tests.** `TestADealerWithNoVaultShareIsNotReady`.
