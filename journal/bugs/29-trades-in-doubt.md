# 29. Cheaters and one silent dealer crowded out honest trades

**Status: fixed.**

**Found by.** An independent review of the gateway and the save path, at 1724c7b.

**How it showed.** A review had forty members spoil f shares of each trade, while one more dealer left deliveries unanswered. In simulation, 459 of 700 honest trades got no receipt in 20 s, and no cheater was blamed. This is the complaint storm that the ledger must withstand.

**Cause.** Such a trade stayed in doubt for 10 s. It held its place all that time, could not be made to give way, and ended with no blame. The comparison convicted nobody, since the cheaters used a size that no honest trade had. Once the room was full nothing was saved, so the window closed and the attack got cheaper.

**Fix.** A trade that has no certificate 200 ms after a quorum has answered gives back its places, and its call waits in a room of its own. While over 2,048 places have lately been dealt in vain, a member may have only one trade more than it has earned by saved ones (`internal/gateway/credit.go`). The review tried the first rule alone, and 526 of 700 honest trades still got no receipt.

**Tests.** `TestTradesInDoubtKeepNoHonestTradeOut` checks both rules on a small scale. Without the fix it printed `50 of 50 honest trades were turned away`. `TestATradeInDoubtIsStillSavedAndLeavesNothingHeld` checks that a framed member loses nothing. `make test-overloads` runs the review's own case, `TestAStormOfTradesInDoubtKeepsNoHonestTradeOut`. On the fix it saved all 700, with a p99 under 0.3 s.

**Cost.** During such a storm, and for some minutes after it, a busy member starts slowly at a gateway that has saved none of its trades: its trades in flight double with each round of receipts. A gateway can hold 32,768 more calls. The window no longer sees how late a dealer is that liars make necessary by refusing every share ([bug 100](100-unpaced-doubt.md)).

**Attempts to break it.** An independent review had a liar refuse every share beside an overloaded honest dealer, and saving collapsed. That is [bug 100](100-unpaced-doubt.md), which is fixed in part. Its fix also takes a cheater's credit away within seconds. On that fix the review ran `TestAStormOfTradesInDoubtKeepsNoHonestTradeOut` again, which passed. By reading, it found no place that is given back twice or never.
