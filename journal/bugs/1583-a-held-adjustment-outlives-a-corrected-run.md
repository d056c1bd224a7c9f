# 1583. A held adjustment outlives a corrected run

**Status: fixed.**

**Found by.** A model, by reading, while it added the check for stale shares. Another then showed it on real processes.

**How it showed.** A deal's buyer had been removed. A run with a wrong reading of 300 Wh was killed while a proxy held its adjustment. A run with the true 5,000 Wh found the right amount and succeeded. The proxy let go, and the month was billed with 300.

**Cause.** Such an adjustment is whole with one trade, so no first half on the ledger shows the corrected run that it must be overridden.

**Fix.** `deal.Adjust` announces such a revision before it sends it, by withdrawing an order key that is named for the deal and the revision. That trade binds nobody and is in no inbox, so offices of 0.4.0 take it.
A run asks for that key for each such deal that seems right. If the key has a trade, the run saves that revision itself, which uses up the held trade's key, or else the next revision. An announcement that is itself held changes no amount.

Two other cures were rejected. Saving the next revision for every such deal in every run would leave no repeat free of trades. A record of the begun revisions in the profile would serve only a run from the same profile.

**Cost.** Adjusting a deal with a removed party takes two trades, like any other, where it took one. Each listing of a run asks once more for the roster, and asks for one key for each such deal that has the right amount. A run of 0.4.0 announces nothing, so its held trade is not seen.

**Test.** The last scene of `cmd/sealed/testdata/readings.txt`. On real processes the proxy held each of a run's large writes in turn. One of three gave the wrong bill before, and none of four does now.
