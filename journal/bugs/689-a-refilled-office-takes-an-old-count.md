# 689. An office that was filled again takes an old `--lost` for later write-offs

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** 24 trades were written off, and a monthly job got `--lost 24`. They returned. Others were written off, and the office filled an empty database. The job, which had no `--lost-through`, exited with 0 and lacked a deal. With its old database the office fails it.

**Cause.** A count is called unclear only if the database has a record of a return.

**Tried.** The caller reads the write-offs from the ledger, and calls the count unclear if the office has any trade among them before the last lost one. That makes the test below pass. By reading, it also fails a true `--lost` at every office that read part of a span before it was written off, where nothing has returned. That breaks scripts that follow the documents, and there was no time left to have it tested, so it was not kept.

**Fix.** A count over zero always needs `--lost-through`, at every office. That breaks a script which gave `--lost` alone, with an error that names the position to give. The changelog has the step.

**Second fix.** Another tester, a model, played the same story with a second write-off of *earlier* positions, and got an empty bill with exit 0. The count and the position were only upper bounds. Both must now be exact. What is left is a swap of equally many trades before one that stays lost, which needs the caller to name the positions themselves.

**Tests.** `TestAnOldCountStandsForNoEarlierWriteOff` and `TestAnOldCountOfLostTradesHidesNoNewWriteOffFromAnOfficeThatWasFilledAgain`. Four other tests now give the position beside their counts, and expect what they did before.
