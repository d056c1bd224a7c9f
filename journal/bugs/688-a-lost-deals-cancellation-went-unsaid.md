# 688. Corrections said nothing when a written-off deal was cancelled

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** June was closed with `--lost`, so a written-off deal was billed by hand. Its cancellation was saved later. `--corrections` exited with 0, and listed nothing.

**Cause.** An ending whose deal has no row was dropped, which is right only if no acceptance is lost.

**Fix.** While trades are written off, the summary counts such endings and gives the first one's position, and the command says so. They are no lines, since a deal can also be cancelled unaccepted, and only the caller knows what it billed by hand.

**Cost.** The count is of all periods, like that of write-offs. Keeping to one period was tried first, and `TestAMigrationThatIsHeldUpGivesAnswersThatItDoesNotConfirm` failed, since an earlier build's endings have no delivery. With `--member`, a void is counted only for the party whose copy was saved last.

**Test.** `TestCorrectionsCountTheEndingOfADealThatIsWrittenOff`.
