# 361. A draw seated standbys that still ran 8315baf

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it shows.** All dealers had been upgraded, and saving had resumed. A draw named standbys that had yet to follow. The handover finished, and nothing was saved until they were upgraded.

**Cause.** Notes of a handover have the same form in both builds, so the old winners could offer and accept. They could not vote.

**Fix.** `CheckRetired` keeps an offer of version 1 out of new blocks, and the accept of a winner whose offer was ordered before the upgrade. Such winners then count as absent. Sealed blocks replay as before.

Refusing every rekey that carries such an offer would be wrong. A node signs no other rekey until its pending one is taken, so its key would never change again. The rekey is taken once its offer is too late to count.

**Cost.** A draw that is open at the upgrade lapses, even if its winners are upgraded in time. `sealed status` still calls such a standby silent.

**Tests.** `TestNoNewBlockSeatsAWinnerOfTheOldBuild`.
