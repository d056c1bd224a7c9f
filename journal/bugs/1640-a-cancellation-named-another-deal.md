# 1640. A request to cancel one deal got the cancellation of another

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two deals had equal amounts, prices and deliveries. Under one key the second request got 200, with the first deal's cancellation.

**Cause.** The agent overwrote the nonce and the expiry with the stored offer's before it compared, and only those tell such deals apart.

**Fix.** It overwrites them only for the offer of a deal.

**Cost.** None.

**Test.** `TestAnAgentCancelsOneDealUnderAKey`.
