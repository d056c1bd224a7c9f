# 956. `may-stop` allowed the last vote of a quorum to stop

**Status: fixed.**

**Found by.** An independent tester, a model, by reading and then on real processes. It was in no release.

**How it showed.** One dealer of four was dead, and another had lost its key file, and still voted. `sealed may-stop` said `yes` for the second, and saving stopped with it.

**Cause.** The command counted only processes that call themselves `ready`, and took any other for no loss. But a dealer that is locked out or is fetching a column still votes and takes trades.
It also left out which dealers the remaining gateways reach, and which reach each other. The line `site loss now` of `sealed status` left out the last too, so it
called the loss of a site safe whose dealers were the only link of another. That one was shown in a test alone.

**Fix.** Both now ask what `sealed status` asks to say that trades are saved, of the processes that would remain.

**Tests.** `TestNothingMayStopThatSavingRestsOn`, `TestTheLossOfASiteThatCarriesAnotherDealersVotesWouldStopSaving`.
