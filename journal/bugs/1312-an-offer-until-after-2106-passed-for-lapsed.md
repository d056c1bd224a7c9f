# 1312. An offer that expires after 2106 passed for lapsed

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** The agent's `GET /v1/offers/{deal}` takes the expiry from the deal's ID, which holds it in 32 bits. An offer until 2110 thus seems to have expired in 1973.
It would be called `lapsed`, which is final, while its taker could still accept it.

**Cause.** Terms allow an expiry up to the year 9999, and the ID does not.

**Fix.** Neither client makes an offer of a deal that expires after 7 February 2106. The verdict on saved trades is unchanged, so that no bill changes.

**What is left.** The agent may still misjudge such an offer if an earlier release or another program has made it.

**Test.** `cmd/sealed/testdata/readings.txt` and `TestTypeScriptAndGoMakeOneOfferUnderAKey`.
