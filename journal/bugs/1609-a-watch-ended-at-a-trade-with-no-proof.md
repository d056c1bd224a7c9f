# 1609. A watch ended for good at a trade that was written off before its proof was made

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An office had a deal but not its proof, after an upgrade from 0.3.0 or with its folder of proofs lost, and the deal was written off. Every watch from before it ended with `expired_cursor`, and so never gave later deals. That stayed so after the trade had returned.

**Cause.** The files marked the trade as unprovable, the watch treated that as a proof that had expired, and nothing took the mark back.

**Fix.** The watch gives the position as that of a returned trade with no proof, which both clients already report as a gap, and goes on. The office asks the ledger for marked trades again at a start, and when a watcher meets one.

**Cost.** While watchers keep meeting such a trade, the office spends up to a tenth of its mending on asking for it, and asks at most every 5 s for one file.

**Test.** `TestAWatchGoesPastATradeThatHasNoProofAndGetsTheProofOnceItReturns`.
