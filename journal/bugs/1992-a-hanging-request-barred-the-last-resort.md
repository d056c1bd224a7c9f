# 1992. One liar kept a dealer with few links from asking its neighbours

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Three of 13 dealers were dead, and a fourth signed for its columns and left requests for them hanging. Two honest dealers had links only to it and to one other. No trade of 40,000 bytes got a receipt.

**Cause.** A dealer asked its neighbours for their spares only when no request was open, and the liar kept one open for as long as the search lasted.

**Fix.** It asks them once all open requests are overdue and may all be to liars, which is when fewer than 2f signers have answered or may yet. The call runs beside those requests, so a late answer still counts.
Neighbours that have left a request hanging are asked last. If the search is still open after all have been asked, it goes round again 2 s later.

**Cost.** Where the open requests could still end the search, the call is paid for from the budget for hedges. A liar that gives its own column and then stalls this call costs 4 s whenever it is asked, and is then asked after the others.

**Tests.** `TestLargeTradesArePromptThoughManyDealersHaveFewLinks`, `TestSlownessSendsLastResortsOnlyFromTheBudget`.
