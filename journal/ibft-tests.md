# The tests that went with CometBFT

Older entries cite tests of the package `node/order`, which [the new engine](ibft.md) replaced. They are in the history up to the commit "Run both ordering engines side by side, to compare them".

| Deleted | What tests that behaviour now |
|---|---|
| Twins, Liars, LossAndReordering, CrashesUnderLoad, LockSurvivesACrash, LocksHoldThroughCrashesBesideLiars, OrderingUnscriptedLiars, Scenario, ACrashAfterADoubleVoteStopsNothing, SignerNeverGoesBack, AnOldFolderDoesNotForkTheOrder, AnEarlierRoundDoesNotTakeThePlaceOfAPrecommit, ALockedDealerOnAnOldFolderStopsNothing, AVoteThatCannotBeRepeatedStopsNothing, ALockThatOneDealerAloneHasStopsNothing, LogsLostBetweenTwoRoundsStopNothing | `TestChaosNeitherForksNorHalts`, `TestPowerFailsAroundEveryWrite`, `TestPowerFailsAtEveryWriteOfEveryDealer` |
| NoLiarHoldsABatchForTwoSeconds, HonestRoundsDoNotFail, ProposersThatWasteTheirTurn, ProposalWithheldFromOne, FalseDoubtsAboutClocksCostNoHonestRound, ADealerThatLeavesAFutileRoundEarlyCostsNoHonestRound | `TestAdaptiveLiarsHoldNoBatchForLongAndGrowNoWait`, `TestARowOfAllLiarsHoldsABatchForSixSecondsAtMost` |
| AVeryBusyCommitteeAdaptsPromptly, ABusyCommitteeAdaptsOnce, LiarsCannotKeepTheTimeoutsUp, OrderingResumesPromptlyAfterAShortPartition, OrderingResumesPromptlyAfterALongPartition, GrownTimeoutsAreNotSpentOnTheDead, OrderingResumesPromptlyBesideTheDeadAfterManyFailedLaps, OrderingResumesPromptlyBesideASeatThatHasJustDied, OrderingResumesPromptlyBesideTheDeadWhenOnlySomeAreLocked, ManyWrongClocksBesideMuteLiarsStallNothing | `TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds` |
| TimeoutsGrowAcrossHeights, OldBlocksDoNotHoldTheTimeoutsDown, DelaysBeyondEveryTimeout, TimeoutsGrowOnlyWhenMostSeatsMissTheirTurn | `TestWaitsGrowUntilHonestTurnsSeal` |
| ABusyCommitteeAdaptsBesideLockers, MisleadingLinksStallNothing, WorkAtOneDealerGetsOrdered | `TestOtherTroublesHaltNothing` |
| SlowClocksStopNoBlock, AFewFastClocksStallNothing, ManySlowClocksStallNothing, ManyFastClocksStallNothing, WrongClocksBesideTheDeadStallNothingInAnyOrder, LiarsAndAFewFastClocksCannotDateABlockAhead | `TestWrongClocksStallNothing`, `TestADealerLocksOnlyOnADateThatMostSeatsAccept`, `TestOneWrongClockIsOverruledButARefusalIsNot` |
| SixtyFourWithTwentyOneDead, BareQuorum | `TestSixtyFourSeatsOrderBesideTwentyOneDead` |
| ALiarCannotMakeUsKeepMuch, VotesOfFarRoundsAreCheckedRarely, RepeatedDoubtsAndVotesCauseNoWork, AnEmptyCitationHoldsUpNoRound | `TestALiarCannotHaveMuchCheckedOrSent`, `TestALockThatNobodyCanProveHoldsUpNoProposer` |
| DoubleVotesAreProvenAndNobodyIsFramed | `TestOnlyGenuineDoubleVotesAreAccused`, `TestDoubleVotesLeaveProofsOfTodaysFormat` |
| PowerFailsAtEveryWriteOfARecordAndItsMirror, SignerForgetsNoSignatureThatLeft, ATornSlotOnEveryDealerStopsNothing, AFolderWithASignatureThatNeverLeftContradictsNothing, NoRollbackOfOneDiskMakesTheSignerForget | `TestPowerFailsAtEveryWrite`, `TestFirstOneCopyGoesBackAndThenTheOther` |
| RotOneBitAndADealerSignsTwice, RotTwoBitsAndTheOrderForks, ABadSectorInTheRecordCostsNothing, AReadErrorIsNotTakenForALostRecord | `TestAnyOnePageMayDecayOrFailToBeRead`, `TestDamageToTheFolderNeverPassesForAnOlderRecord`, `TestAnUnreadableSlotStopsTheStartAndChangesNothing` |
| SignerAbstainsWithoutItsOwnRecord, ADealerThatLostItsRecordGetsItsVoteBackWithNoWork, TooManyLostRecordsNeedAnOperatorsConsent | `TestALostCopyMeansAbstainingUntilTheOperatorConsents`, `TestADealerThatLostItsRecordCatchesUpAbstainsAndVotesAgain` |
| ALockedBlockOutlivesEveryLog, ALockedBlockIsProposedAgainWithoutItsPolka | `TestATornWriteSparesTheFoldersLastProof`, `TestAProposerFetchesTheBlockOfAReportedLock`, `TestALockBindsWithoutItsProof` |
| NoSignatureLeavesIfTheMirrorFails, SignerStaysBrokenAfterAFailedSync, FailuresSurface | `TestACommitLeavesOnlyOnceAllThatRestsOnItIsDurable`, `TestAfterAFailedWriteEverySaveFails`, `TestAFailureOfTheAppStopsTheEngine` |
| ARecordThatWasBegunAcrossAKillSurvivesALossOfPower | `TestAKillAndALossOfPowerAtANewSeatCostNoVote` |
| ASignatureCostsOneSync | `TestABlockTakesThreeSyncsAndFiveMessagesADealer` |
| ProposersFollowTheTurns, IdleMakesOnlyTheFirstBlock, IntervalSpacesBlocks, BodySizes | `TestBlocksAreMadeOnlyForWorkAndAnIntervalApart`, `TestAnyFPlusOneTurnsHaveDifferentProposersAndEachLapHasAll`, `TestBodiesOfAnyAllowedSizeAreOrdered` |
| PartitionStallsAndHeals, AStalledEngineSaysWhatItWaitsFor | `TestAStalledEngineSaysWhomItWaitsForAndResumes` |
| StopWhileTheAppBlocks, NothingLeaks | `TestStopDoesNotWaitForTheApp` |
| SealIsCometsCommit, ProposalBytesAreComets, BlockIDIsPinned | `TestTheOldPathIsCometBFTs`, `TestAHiddenSealOfCometBFTsHoldsThroughTheUpgrade`, `TestAStoredBlockHasASealOfTodaysFormat` |
| The six tests of seats that are "gone" | The rule is gone too. A dealer passes over a dead seat at once, and waits for no vote beyond a quorum. |
| The tests of CometBFT's own state machine and log, and EngineLog in the lab's model of a disk | Nothing: there is no log, and the engine writes only through the node's file system. |
