# 112. A kill and a loss of power lost a new signing record, and ordering stopped

**Status: fixed.**

**How it showed.** [Storms](../../docs/search.md#storms) found it at seed 5269, in one of about 600 trials. An honest dealer was killed just as it took a new seat, and its next run lost power before it voted. It then abstained until the others had decided two blocks. Beside f silent dealers they never could, so nothing was saved until an operator stepped in. No disk was damaged.

**Cause.** `order.CreateRecord` renames a draft and then syncs the folder. A process that was killed between the two left the name only in the page cache. Its next run saw the file and synced nothing, yet noted durably that the record had been begun. A loss of power then took the name, and a record that is missing after that note counts as lost.

**Fix.** `CreateRecord` syncs the folder also when the record is already there.

**Tests.** `TestARecordThatWasBegunAcrossAKillSurvivesALossOfPower` kills at each step, and without the fix printed `after a kill at step 5 and a loss of power, the record is lost`. `TestAKillAndALossOfPowerAtANewSeatCostNoVote` plays the storm's sequence with whole nodes, and printed `with one silent dealer of four, nothing is saved`. It stands in for the seed, since no plan replays exactly.

**Cost.** One sync of a folder, after a restart at that moment.

**Attempts to break it.** None yet.
