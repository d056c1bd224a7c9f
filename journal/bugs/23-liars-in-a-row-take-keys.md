# 23. Liars whose turns came in a row took honest dealers' keys

**Status: fixed.**

**Found by.** An independent review of keys and the handover, at 1724c7b.

**How it showed.** A review had five liars of 16 ask for a refresh just before their turns to propose. They ordered a quorum of offers, left out four honest ones, and held the turn for 10 s. Those four dealers began the next epoch without keys, so no trade could be saved without the liars.

**Cause.** The wait for the last offers ends after 7 s, once 22 dealers say "enough". An honest dealer said so even while a missing winner's offer waited on its own agenda.

**Fix.** A dealer goes on waiting for each winner whose rekey it has heard within those 7 s, for as long as a rekey of that winner waits on its agenda, with gaps of under 2 s.

The first attempt waited for any missing winner's rekey, whenever it came. By reading, lying winners could then stretch every wait to 45 s, by showing rekeys one after another. So a winner that is first heard after the 7 s is not waited for, one that has been given up stays so, and a dealer waits for at most two rekeys of each: an honest winner has at most one ahead of its offer.

A second attempt had dealers pass those rekeys on, lest a liar tell only dealers whose turns are far off. It made no difference and was taken out. To hold the wait open a liar must tell 22 honest dealers, and that many make the others take their turns with empty blocks. At 16 seats such a rekey was ordered after 0.7 s either way.

**Tests.** `TestLiarsInARowLeaveNoPromptDealerWithoutKeys` runs 16 whole nodes. Without the fix it printed `the refresh took their keys from [n0 n3 n4 n7], who had offered new ones at once`. `TestADealerWaitsOnlyForWinnersThatItHeardInTime` pins the rule and its bounds. No test in the suite has 64 seats.

**Cost.** A lying winner can add 4 s to a handover, and the turns that it takes to order two of its rekeys. No format changes.

**Attempts to break it.** An independent review ran the test's row at 64 seats, with 21 liars that took 0.8 s each after an outage. The refresh took 16 s, and nobody lost keys. By reading, it looked for a rekey that waits on an agenda and can never be ordered, by which a liar could hold every wait open, and found none. Nor can 21 turns reach the limit of 45 s, since a block counts for at most 2 s.
