# 5. Refreshes could lose a saved trade for good

**Status: fixed.**

**Found by.** An independent review of keys and the handover, and an independent review of storage, both at 1724c7b.

**How it showed.** Two reviews found it apart, with whole nodes in simulated time. One dealer of four was wiped in each of three epochs while requests for columns were slow. Each came back with new keys and voted, without its column. After the third, the trade could not be read, although no committee had had more than one faulty dealer. A liar that asks for refreshes could do the same to a trade of any age.

**Cause.** Each epoch has its own 21 faulty dealers, so each must begin with 22 honest holders of every batch. A draw makes sure of that, and a refresh did not. Its first block waits only for the last epoch's batches, on the ground that the offers vouch for the older ones. They did not: a dealer that still had keys offered whatever it lacked, and any dealer ignored the last 64 blocks, which can span several epochs.

**Fix.** A sitting dealer is ready only with its columns of all earlier epochs, and syncs them before it offers. One that is not ready, but has keys, offers once 43 others have. So the first 43 offers vouch for the older batches, and one missing column still costs nobody its keys. Readiness is judged after the state is read, and again when keys that were saved before a restart are offered.

Another fix was rejected, in which a dealer that lacks a column never offers. Beside 21 silent liars, one such dealer without keys stops saving.

**Tests.** Each runs whole nodes, has a control that passes, and printed `no committee had more faulty dealers than it may, and a saved trade is lost` without the fix: `TestOneWipeInEachEpochLosesNoTrade`, [ALiarThatAsksForRefreshesLosesNoOldTrade](../escrow-tests.md), `TestWipedDealersReturnWithTheirColumns` and `TestDealersThatKeepTheirKeysAndLoseTheirHistoryLoseNoOldTrade`. No test in the suite cuts the power between a fetch and its sync.

**Cost.** A refresh lapses, as a draw does, while more than 21 dealers are silent or lack an old column. So a batch that is lost for good blocks refreshes until it is written off. A dealer syncs its history once more before it offers.

**Attempts to break it.** An independent review had a dealer without its history fetch its column while a refresh waited for its offer, and cut its power at each of the next 40 writes. No refresh closed on its offer unless the column had survived. That test was not kept. By reading, one window is left: a dealer that takes its seat and offers in one step saves the offer just before it syncs its history, and repeats that offer after a crash. It was not reproduced. Also by reading, the argument needs a dealer that loses its history after its offer to count in the incoming committee.
