# 1382. Salvage missed a dealer's votes if its history was named by itself

**Status: fixed.**

**Found by.** An independent tester, a model, by trying the neighbours of [bug 1201](1201-salvage-ignored-the-signing-record.md) on real processes.

**How it showed.** Three dealers' histories came from a backup, beside later signing records. Given `left/*`, salvage failed at the gap. Given `left/*/history`, it printed 29 trades of 32 and exited with 0.
A folder that had lost its history and kept its signing record was refused, with the advice to leave it out.

**Cause.** Salvage takes a history by itself, and looked for the signing record only inside the folder that it was given.

**Fix.** It also looks beside a history, and takes a folder that has nothing but that record.

**Test.** `TestADealersVotesCountHoweverItsFolderIsNamed`.
