# Tests that are gone

The journal cites tests by name, and some have since been deleted or renamed. Each row gives a commit that still has the test, so
`git grep NAME COMMIT` finds it, and says what guards its promise now.

| Test | Commit | What took its place |
|---|---|---|
| `TestABackupThatIsTakenDuringATradeDoublesNothing` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestABackupWithADraftAndALaterStampDoublesNothing` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestACheckThatCannotEndStopsNoTrade` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAConfirmationGoesInNoList` | d4cfc1f8 | From version 4 dealers answer confirmations in lists. Heir `TestAConfirmationGoesInAListOnlyFromVersion4`, which keeps the old rule for earlier versions. |
| `TestACrashDoesNotMakeAnothersReceiptPass` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestACrashLeavesNoTradeInTheOutboxForGood` | d4cfc1f8 | Heir `TestProcessesThatAreKilledLoseNothingOfEachOther` (no file is left). |
| `TestACrowdedGatewayCutsFewerBatches` | d4cfc1f8 | The crowded gap is gone. Heirs are `TestSlowAcksMakeFewerBatches` and `TestDealersWhoseTimeGoesOnBatchesAsSuchGetLargeOnes`. |
| `TestADamagedDraftIsNeverSent` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestADamagedEntryIsListedAndNeverSent` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestADamagedSlipIsNamedAndHoldsUpNoOther` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestADiskImageKnowsAnotherSpellingOnALongLedger` | d4cfc1f8 | Heirs `TestEverySpellingOfATypedKeyHasOneTrade` and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestADiskImageSavesANewEqualOrderAfterForget` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestADiskImageThatReplaysForgetDoublesNothing` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAFolderThatIsMadeWhereOneWasLostContinuesIt` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAFormerKeyIsNotLookedUpForEver` | d4cfc1f8 | Heirs `TestANewKeyMarksNoDatedOrder` and `TestANewKeyMarksNoOrderWithNoTime`. |
| `TestAGatewayOfVersionOneIsToldToUpgrade` | d4cfc1f8 | Nothing. It guarded peers older than d4cfc1f8, which need no longer run beside this build. |
| `TestAKeylessRepeatIsRefusedIfItsCallerLostTheAnswer` | d4cfc1f8 | Heir `TestAnAgentRefusesAnOrderWithNoKey`. |
| `TestAKeylessRepeatIsRefusedIfTheAgentDiedBeforeItsAnswer` | d4cfc1f8 | Heir `TestAnAgentRefusesAnOrderWithNoKey`. |
| `TestAKeylessRepeatIsRefusedIfTheAnswerWasNotRead` | d4cfc1f8 | Heir `TestAnAgentRefusesAnOrderWithNoKey`. |
| `TestAKeylessTradeBlocksNoEqualOneOnceItsOutcomeIsKnown` | d4cfc1f8 | Heir `TestAnAgentRefusesAnOrderWithNoKey`. |
| `TestALaterTradeOfItsReferenceHidesNoEarlierBuildsTrade` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestALiarsWordOnItsDiskLengthensNoQueue` | d4cfc1f8 | Nothing. A gateway no longer asks dealers about their disks. |
| `TestALockedSlipDoesNotOutlastTheTimeout` | d4cfc1f8 | Heir `TestALockedOutboxHoldsUpNoReceiptAndOutlastsNoTimeout`; Weaker: one lock covers the whole queue, so a stopped holder keeps Flush and new orders out until their deadlines. |
| `TestALongListOfUsesTakesLittleMemory` | d4cfc1f8 | Deleted with the outbox's list of uses. No reference is ever freed, so there is no heir. |
| `TestAMemberReadsWhatAThiefSignedWithItsKey` | d4cfc1f8 | Heir `TestAMemberReadsWhateverAThiefBindsItTo`. A hidden trade now binds nobody; one that binds is read. |
| `TestAMiscomputedDraftHoldsUpNoOther` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestAMoveAdoptsNoSiblingThatTheOutboxKnew` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestANewLedgerIsFoundedAtVersionTwo` | d4cfc1f8 | Heir `TestAGenesisFoundsTheVersionOfItsFormat` (all three formats). |
| `TestAPeriodEndsOnAnIdleLedgerOfAnEarlierBuild` | d4cfc1f8 | Expected failures for builds that no longer run beside this one. No heirs. I found no code that served only those four. |
| `TestAQueuedAcceptanceThatAProgramOvertakesIsNotTheFirst` | d4cfc1f8 | Heirs `TestAnAgentAcceptsAnOfferUnderOneKey` and `TestAnAgentAcceptsOneOfferUnderAKey`. Weaker by design: after `agent/keys` is lost, or beside another program, a second key may get a receipt and not `replayed`. |
| `TestAReceiptHidesNoGapFromRecover` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARecoveredImageThatReplaysForgetDoublesNothing` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARecoveredTradeThatBindsNobodyKeepsItsReference` | d4cfc1f8 | A trade counts only under its own roster, so no placeholder is needed; heir: the seeded test of order keys. |
| `TestARecoveredTradeWithNoMarkIsNotRepeatedUnasked` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestARecoveryAdoptsAnEarlierBuildsTradeBesideAnOlderSlip` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestARecoveryAfterAMoveAdoptsNoLiveSibling` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARecoveryNeedsNoBlockFromBeforeItsBackup` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARecoveryRevivesNoReferenceThatIsForgottenMeanwhile` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAReferenceThatOneOutboxForgetsIsFreeInAnother` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARefusalOutlivesARestartUnlessTheTradeIsInDoubt` | d4cfc1f8 | Heirs `TestARefusedOrderIsNotSavedWhenItsCauseHasPassed` and `TestOnlyARefusalEndsTheAttempts`. |
| `TestARemovedMemberIsNotToldToRetry` | d4cfc1f8 | Heirs `TestARemovedMemberIsNotToldThatItsSavedTradeFailed` and `TestAnAgentWhoseKeyIsRefusedFailsNothingAndTakesNoMore`; `unknown_member` is never final now. |
| `TestARepeatAfterAFailedWithdrawalIsOnDisk` | d4cfc1f8 | A withdrawal ends the key on the ledger; heirs `TestAnAgentSaysWithdrawnOnlyOnceTheLedgerHasEndedTheKey`, `TestAnAgentWithdrawsNothingThatAnEarlierBuildSaved` and `TestAWithdrawalEndsTheAttemptsAtItsOrder`. |
| `TestAReplacedKeyIsNotToldThatItsSavedTradeFailed` | d4cfc1f8 | Heirs `TestARemovedMemberIsNotToldThatItsSavedTradeFailed` and `TestAnAgentWhoseKeyIsRefusedFailsNothingAndTakesNoMore`; `unknown_member` is never final now. |
| `TestARequestThatOnlyTheLedgerKnowsIsNotWithdrawn` | d4cfc1f8 | A withdrawal ends the key on the ledger; heirs `TestAnAgentSaysWithdrawnOnlyOnceTheLedgerHasEndedTheKey`, `TestAnAgentWithdrawsNothingThatAnEarlierBuildSaved` and `TestAWithdrawalEndsTheAttemptsAtItsOrder`. |
| `TestARestoredDiskImageDoublesNothing` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARestoredDiskImageDoublesNothingOnALongLedger` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARestoredDiskImageRefusesAnotherBody` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARestoredDiskImageRefusesAnotherBodyOnALongLedger` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARestoredDraftThatWasPassedOnIsNotMadeAgain` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARestoredMemberGetsItsFirstReceipt` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARestoredMemberIsNotToldThatASavedOfferExpiredUnsaved` | d4cfc1f8 | Heir `TestNoCopyIsToldThatASavedOfferExpiredUnsaved`. |
| `TestARestoredOutboxMakesNoTradeWithoutAQuorum` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARestoredSlipHidesNoLaterTradeOfItsReference` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestARetryKnowsItsOwnTradeWithoutReadingIt` | d4cfc1f8 | No draft is kept, so a repeat reads its trade, by design. |
| `TestARunningProcessFindsUsesAcrossTheEndOfASegment` | d4cfc1f8 | Deleted with the outbox's list of uses. No reference is ever freed, so there is no heir. |
| `TestASecondDeviceThatIsRecoveredSwallowsNoOrder` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestASignedDecreeAllowsNoVersionThatANodeHasGoneBackFrom` | d4cfc1f8 | Deleted; its check (CheckAllowing in Post) went in cbde11ce. No heir. |
| `TestASlipThatWasDeletedBeforeTheUpgradeFreesItsReference` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestASnapshotFromBeforeADraftDoublesNothing` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestASnapshotOfATidiedOutboxIsRecovered` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestASnapshotOfHardLinksDoublesNothing` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestASnapshotThatMissesTheStampsPositionDoublesNothing` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAStandbyAdoptsTheLatestTradeOfAReference` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAStandingOrderIsSavedEachWeekOfAnOutboxThatKeepsOnlyItsStamp` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestATradeThatALaterKeyHasInFlightIsNotCalledVoid` | d4cfc1f8 | A trade counts only under its own roster, so no placeholder is needed; heir: the seeded test of order keys. |
| `TestATradeThatALaterKeyHasMadeAgainIsNotCalledVoid` | d4cfc1f8 | A trade counts only under its own roster, so no placeholder is needed; heir: the seeded test of order keys. |
| `TestATradeThatReturnsFromAWriteOffGetsItsReferenceBack` | d4cfc1f8 | Heir `TestAKeyWhoseTradeIsWrittenOffHasAnAnswer`. |
| `TestATypedReferenceIsFoundHoweverItIsSpelled` | d4cfc1f8 | Heirs `TestEverySpellingOfATypedKeyHasOneTrade` and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAWithdrawnAcceptanceFreesItsKey` | d4cfc1f8 | A withdrawal ends the key on the ledger; heirs `TestAnAgentSaysWithdrawnOnlyOnceTheLedgerHasEndedTheKey`, `TestAnAgentWithdrawsNothingThatAnEarlierBuildSaved` and `TestAWithdrawalEndsTheAttemptsAtItsOrder`. |
| `TestAnAcceptanceIsKnownAfterItsSlipIsDeleted` | d4cfc1f8 | Heir `TestNoCopyIsToldThatASavedOfferExpiredUnsaved`. |
| `TestAnAdoptedAcceptanceIsKnownAfterItsSlipIsDeleted` | d4cfc1f8 | Heir `TestNoCopyIsToldThatASavedOfferExpiredUnsaved`. |
| `TestAnAgentListsAnOrderThatAnotherOutboxHasSavedAsFailed` | d4cfc1f8 | An equal order is a retry; heir `TestAnAgentListsAnOrderWhoseKeyHasAnotherTradeAsFailed`. |
| `TestAnAgentStoresAKeyAsItIsGiven` | d4cfc1f8 | Heirs `TestEverySpellingOfATypedKeyHasOneTrade` and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAnAgentThatCannotQueueStillAnswersForASentTrade` | d4cfc1f8 | Heir `TestAnAgentThatCannotQueueStillAnswersForASavedTrade`; Weaker by design: in an outage no file names a saved trade. |
| `TestAnAgentWithdrawsNoTradeThatWasSavedAfterItsImage` | d4cfc1f8 | A withdrawal ends the key on the ledger; heirs `TestAnAgentSaysWithdrawnOnlyOnceTheLedgerHasEndedTheKey`, `TestAnAgentWithdrawsNothingThatAnEarlierBuildSaved` and `TestAWithdrawalEndsTheAttemptsAtItsOrder`. |
| `TestAnAuthorThatIsRetiredInFlightGetsItsVerdict` | d4cfc1f8 | Heir `TestAnAuthorThatIsRetiredInFlightSavesNothing`. |
| `TestAnEarlierBuildLearnsThatItIsTooOldForAnUrge` | d4cfc1f8 | Expected failures for builds that no longer run beside this one. No heirs. I found no code that served only those four. |
| `TestAnEarlierBuildsDraftIsNotSentBesideItsEqualTrade` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAnEarlierBuildsEqualTradeIsNeitherRepeatedNorPassedOff` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAnEarlierBuildsTradeIsFoundHoweverItIsSpelled` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAnEarlierBuildsTradeTakesNoOtherOutboxsReference` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAnEarlierNodeThatLacksColumnsLetsNoMateRetire` | d4cfc1f8 | Deleted; its check for builds before d4cfc1f8 went in cbde11ce. |
| `TestAnEmptiedOutboxDoublesNothing` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAnEmptyOutboxSearchesAShortLedgerHoweverLongThatTakes` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAnEntryLeavesTheOutboxOnceItsSlipIsMended` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestAnOddlyTypedReferenceIsRefusedUnlessItIsKnown` | d4cfc1f8 | Heirs `TestEverySpellingOfATypedKeyHasOneTrade` and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAnOfferThatWasCalledExpiredIsNeverSent` | d4cfc1f8 | Heirs `TestAnOfferThatWasCalledExpiredNeverCounts` and `TestNoOfferIsCalledExpiredWhileTheLedgerStandsBeforeItsDeadline`; a copy in flight may be saved, and counts for nothing. |
| `TestAnOrderByAddressHasTheSameIDInAnOutage` | d4cfc1f8 | Heir `TestAnOrderByAddressHasOneIDWhateverRosterIsAtHand`. |
| `TestAnOutboxHasOnlyTheReferencesThatItHolds` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAnOutboxNeverPassesOffAnothersReceipt` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAnOutboxThatIsLostAfterAMoveKnowsItsTrades` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAnOutboxThatWasNotRestoredNeedsNoRecovery` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestAnUnaskedRecoveryKeepsATradeWithNoMarkAndNewerKeys` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestAnotherOutboxsAcceptanceIsNotMadeAgain` | d4cfc1f8 | Heir `TestNoCopyIsToldThatASavedOfferExpiredUnsaved`. |
| `TestAnotherOutboxsVoidTradeTakesNoReference` | d4cfc1f8 | A trade counts only under its own roster, so no placeholder is needed; heir: the seeded test of order keys. |
| `TestDeletingASlipFreesItsReference` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestDeletingAVoidTradesSlipFreesItsReference` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestDeletingTheFoldersOwnSlipsFreesARecoveredReference` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestDeletingTheFoldersOwnSlipsFreesAnEarlierBuildsReference` | d4cfc1f8 | Only the upgrade reads earlier builds' trades; heirs in client/upgrade_test.go and `TestAnAgentUpgradesItsMemberAndSavesAnEarlierQueueOnce`. |
| `TestEveryAnswerAboutAReferenceAgreesWithSettlement` | d4cfc1f8 | Heir `TestAKeyHasOneTrade`. |
| `TestFlushDoesNotSpendItsCallersTimeOnALockedSlip` | d4cfc1f8 | Heir `TestALockedOutboxHoldsUpNoReceiptAndOutlastsNoTimeout`; Weaker: one lock covers the whole queue, so a stopped holder keeps Flush and new orders out until their deadlines. |
| `TestFlushLeavesANewerSlipAlone` | d4cfc1f8 | No key is freed; heir `TestEveryAnswerOfAnAgentAgreesWithTheLedger`. |
| `TestFollowingTheAdviceForADamagedSlipDoublesNothing` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestForgetFreesAReferenceInAFolderThatHasLostItsList` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestForgetMakesRoomOnAFullDisk` | d4cfc1f8 | Heirs `TestAFullDiskTakesNoNewOrderAndStillAnswersARepeat` and `TestAFullQueueTakesNoMoreButStillTakesARepeat`. |
| `TestGatewaysHearOfSlowWritesOnlyAsFarAsTheyLast` | d4cfc1f8 | Dealers are no longer asked. Heir `TestANarrowLinkHasLittleInFlightThroughStalls`. |
| `TestNoReceiptIsGivenUntilItsUseIsListed` | d4cfc1f8 | Heirs `TestAFullDiskTakesNoNewOrderAndStillAnswersARepeat` and `TestAFullQueueTakesNoMoreButStillTakesARepeat`. |
| `TestNoRefusalTakesADiskImageAtItsWord` | d4cfc1f8 | Heir `TestNoCopyIsToldThatASavedOfferExpiredUnsaved`. |
| `TestNoSearchRevivesAReferenceThatWasFreed` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestNoStateOfTheIndexHidesAUse` | d4cfc1f8 | Deleted with the outbox's list of uses. No reference is ever freed, so there is no heir. |
| `TestOnABusyLedgerANewKeyMarksNoTrade` | d4cfc1f8 | Heirs `TestANewKeyMarksNoDatedOrder` and `TestANewKeyMarksNoOrderWithNoTime`. |
| `TestOnALongLedgerARestoredOutboxRefusesUntilItIsRecovered` | d4cfc1f8 | No outbox is searched or recovered; heirs `TestNothingThatBefallsAnOutboxChangesAnAnswer` and `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestOnAQuietLedgerANewKeyMarksNoTrade` | d4cfc1f8 | Heirs `TestANewKeyMarksNoDatedOrder` and `TestANewKeyMarksNoOrderWithNoTime`. |
| `TestOneEarlierDealerDoesNotShowAStandbyToBeInTouch` | d4cfc1f8 | Expected failures for builds that no longer run beside this one. No heirs. I found no code that served only those four. |
| `TestOnlySlowWritesEarnAnAllowanceAndOnlyUntilBatchesAreFull` | d4cfc1f8 | The allowance is gone. Heir `TestAnOverloadedPathCarriesItsCapacityWhateverItsFixedDelay`. |
| `TestOnlyTheRequestThatAcceptedAnOfferIsToldSo` | d4cfc1f8 | Heirs `TestAnAgentAcceptsAnOfferUnderOneKey` and `TestAnAgentAcceptsOneOfferUnderAKey`. Weaker by design: after `agent/keys` is lost, or beside another program, a second key may get a receipt and not `replayed`. |
| `TestOnlyWhatWasNeverSentCanBeWithdrawn` | d4cfc1f8 | A withdrawal ends the key on the ledger; heirs `TestAnAgentSaysWithdrawnOnlyOnceTheLedgerHasEndedTheKey`, `TestAnAgentWithdrawsNothingThatAnEarlierBuildSaved` and `TestAWithdrawalEndsTheAttemptsAtItsOrder`. |
| `TestRecoveryMendsADamagedSlip` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestRemovingADamagedDraftDoesNotDoubleItsTrade` | d4cfc1f8 | Heirs `TestADamagedOrderIsNeverSentAndHoldsUpNoOther` and `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost`; the queue keeps no draft. |
| `TestStatusSeesAGatewayWhoseBatchesNoDealerTakes` | d4cfc1f8 | Expected failures for builds that no longer run beside this one. No heirs. I found no code that served only those four. |
| `TestTheManualStaysShort` | d4cfc1f8 | Nothing. Its cap on words squeezed the manual until it could not be understood. |
| `TestTheWindowLeavesRoomForTheCapacityWhenAnOverloadBegins` | d4cfc1f8 | Heir `TestTheCapacityIsUsedFromTheStartOfAnOverload`. |
| `TestTwoOutboxesMayGiveAReferenceToDifferentTrades` | d4cfc1f8 | No key is freed, and all outboxes of a member share its keys; heir `TestAKeyIsNeverFreedAndNeverTakesASecondTrade`. |
| `TestTypeScriptSendsNothingToAKeyThatIsRetiredInAnOutage` | d4cfc1f8 | Heirs are `TestTypeScriptSavesNothingForAKeyThatIsRetiredInAnOutage` (a draft: unknown_member, nothing saved) and `TestTypeScriptFollowsANameWhoseKeyIsRetiredInAnOutage` (by name: one trade, which the new key reads). |
| `TestUrgentRenewalsAreNotAllowedBesideAnEarlierDealerThatWasReplaced` | d4cfc1f8 | Nothing. It guarded peers older than d4cfc1f8, which need no longer run beside this build. |
| `TestUrgentRenewalsAreNotAllowedBesideAnEarlierNode` | d4cfc1f8 | Nothing. It guarded peers older than d4cfc1f8, which need no longer run beside this build. |
| `TestWhatCannotBeKeptIsRefusedAndNeverSent` | d4cfc1f8 | Heirs `TestAFullDiskTakesNoNewOrderAndStillAnswersARepeat` and `TestAFullQueueTakesNoMoreButStillTakesARepeat`. |
