# 112. A kill and a loss of power lost a new signing record, and ordering stopped

**Status: fixed.**

**Found by.** The seeded search, in one of its storms.

**How it showed.** [Storms](../../docs/search.md#storms) found it at seed 5269, in one of about 600 trials. An honest dealer was killed just as it took a new seat, and its next run lost power before it voted. It then abstained until the others had decided two blocks. Beside f silent dealers they never could, so nothing was saved until an operator stepped in. No disk was damaged.

**Cause.** `order.CreateRecord` renames a draft and then syncs the folder. A process that was killed between the two left the name only in the page cache. Its next run saw the file and synced nothing, yet noted durably that the record had been begun. A loss of power then took the name, and a record that is missing after that note counts as lost.

**Fix.** `CreateRecord` syncs the folder also when the record is already there.

**Tests.** [ARecordThatWasBegunAcrossAKillSurvivesALossOfPower](../ibft-tests.md) kills at each step, and without the fix printed `after a kill at step 5 and a loss of power, the record is lost`. `TestAKillAndALossOfPowerAtANewSeatCostNoVote` plays the storm's sequence with whole nodes, and printed `with one silent dealer of four, nothing is saved`. It stands in for the seed, since no plan replays exactly.

**Cost.** One sync of a folder, after a restart at that moment.

**Attempts to break it.** An independent review found no way round the fix, and looked for its kind in the other files. Each of its tests kills at every write, starts again on what is in the page cache, and then loses power. Two smaller cases failed and were mended. Those mends have had no second reader.

- A proof that a dealer signed twice was taken as kept although its name was not durable. `TestAProofThatWasKeptAcrossAKillSurvivesALossOfPower` printed `after a kill at step 5 and a loss of power, the proof is lost`. `Keep` now syncs the folder in that case too.
- If a data folder, an outbox or a profile needed new parents, a kill could leave one of those unsynced for good, and with it all that was later put there. `TestFoldersThatWereMadeAcrossAKillSurviveALossOfPower` printed `after a kill at step 1 and a loss of power, the folder is lost`. `disk.MakeHome` now syncs above an empty parent.

These held:

| Files | Test |
|---|---|
| The watermark, and the block and the lock's spare beside it | `TestWhatAWatermarkShowsAfterAKillSurvivesALossOfPower` |
| Secrets, and their erasure | `TestWhatIsLoadedAfterAKillSurvivesALossOfPower` |
| The history and its index | `TestWhatAStoreShowsAfterAKillSurvivesALossOfPower` |
| Pending batches | `TestAPendingBatchThatIsFoundAfterAKillSurvivesALossOfPower` |
| Spare columns | `TestSparesThatAreFoundAfterAKillSurviveALossOfPower` |

By reading alone: the folders of the key file and of its spare are synced before either is read; the engine writes its record and its log anew at a start; key shares use the same kind of log as the history; and the outbox syncs its folder before it sends any draft. A member's checkpoint is renamed with no sync of its folder, so a loss of power can bring back the one before, whether or not there was a kill.
