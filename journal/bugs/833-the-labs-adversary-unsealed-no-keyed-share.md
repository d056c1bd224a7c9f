# 833. The lab's adversary unsealed no share of the keyed form

**Status: fixed.**

**Found by.** `TestLiars/hollow`, in the first whole run of the tests on version 4. The fault was the lab's, and was in no release.

**How it showed.** The control of P10 failed: two dealers of four opened 0 of 89 trades by key shares. It had passed before, and passed beside every other liar.

**Cause.** The adversary checked each share that it had unsealed from the traffic as one of the first form, so it kept none. It also reads the key shares on a dealer's disk, which hid that. A hollow dealer stores none, so the control failed only if that one was pooled.

**Fix.** The check is given the form and K.

**Test.** `TestEveryBugIsCaught` now requires that its trial unseals some shares.
