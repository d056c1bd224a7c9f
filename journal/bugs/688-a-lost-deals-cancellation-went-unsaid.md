# 688. Corrections say nothing when a written-off deal is cancelled

**Status: open.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** June was closed with `--lost`, so a written-off deal was billed by hand. Its cancellation was saved later. `--corrections` exited with 0, and listed nothing.

**Cause.** `between` drops an ending whose deal has no row, which is right only if no acceptance is lost.

**Tried.** While trades are written off, the summary counts such endings and gives the first one's position, and the command says so. They can be no lines, since a deal can also be cancelled unaccepted. Counting only the period's failed `TestAMigrationThatIsHeldUpGivesAnswersThatItDoesNotConfirm`, since an earlier build's endings have no delivery. Counting those of all periods passed the office's tests, and the case on processes. It came too late for the commands' tests to be run whole, so it was not kept.

**Test.** `TestCorrectionsTellOfTheEndingOfADealThatIsWrittenOff` is expected to fail.
