# The tests that changed with escrow

[Escrow](escrow.md) deleted the refresh. Names are given without their prefix.

| Test | What became of it | Why |
|---|---|---|
| NoOrderOfRequestsGivesLiarsMoreRefreshes, LiarsCannotKeepTheLedgerRefreshing | LiarsAddNoEpochAtTheDefaultPeriodAndFewInLongerOnes and ALapsedDrawEarnsLiarsNoRenewal: the same periods, and 0 extra epochs where 17 were allowed | No rule depends on who asks, or on the number of seats |
| LiarsCannotLengthenAnHonestRestAmongSixtyFour, LiarsCannotLengthenAnHonestRestInALongRound (bug 51) | ADealerThatMissesManyHandoversNeverWaitsForItsShares: 10 s where 45 were allowed | No rests |
| SavingResumesWithinAMinuteOfASecondLossOfKeys, and …Third… | …WithinTenSeconds…, the same scene | |
| ADealerWaitsForOneStalledAttemptAtMost, ADealerWaitsForNoRetryAfterAStalledRefresh (bug 52) | ADealerWaitsForNoStalledAttempt: all their scenes, liars that garble releases, and 10 s where 58 were allowed | |
| RequestsPutOffARetryOnlyOnce | RequestsPutOffNoRetry, for a draw and a renewal | No paused draw |
| ARefreshDoesNotWaitForDealersThatAQuorumHasLongNotReached, ADealerWhoseRekeyIsHeardIsNotUnreachable, NoDrawIsShortenedByUnreachableDealers, SilenceIsCountedAcrossTheLossOfALink | Version1ReplaysARefreshAndBeginsNone. The four SavingResumesWithinTenSeconds… of a partition hold the behaviour, unchanged | No probes, and no note `unreachable` |
| LiarsRefreshesDoNotLengthenAReturningMembersStart (bug 114) | AReturningMemberFetchesOneCommitteeForEachRound: 16 epochs and at most 32 fetches, where it had 800 and 722 | It made its epochs directly. The first row shows how many liars can make |
| Refresh | Renewal. Its case "late" is AThirdReturnsBesideAThirdOfLiars | |
| LateWinnersAndSilentLiars, ALateWinnerAndASilentLiarStopNothing | The share must come in the same epoch | They waited for a refresh |
| NothingIsSealedToAKeylessSeat | NothingIsSealedToTheKeyOfAnAbsentWinner: the pair must open neither as it is nor under the key of zeros | It demanded zeros |
| OneFlippedBitGivesAwayNoSubShare | If the flipped snapshot is refused, it goes on with the flipped state | The proof now covers the sealed pairs |
| Storms, Heists and the rest of package `handover` | They run version 2, with 3 s before a renewal so that renewals still mix with draws. Liars deal for themselves, and the thief makes late offers and claims them. The seeds are the same, and their runs differ | An altered re-sharing is now refused |
| Whole nodes whose liar asks: LiarsInARowLeaveNoPromptDealerWithoutKeys, SavingResumesWhenACutMoves…, ALiarThatAsksForRefreshesLosesNoOldTrade and ARefreshTurnsNoLostKeyFileIntoAHaltForGood, now with Renewal in their names | The request comes after 15 simulated minutes | No renewal opens sooner |
| OneWipeInEachEpochLosesNoTrade | Another dealer's request ends each epoch | A wipe ends none |
| WipedDealersReturnWithTheirColumns | Each may return in its own epoch | Likewise |
| DealersThatKeepTheirKeysAndLoseTheirHistoryLoseNoOldTrade, AWinnerThatLostItsSittingKeysIsHeard | The twin is removed too. In the first, the authority calls each handover | The keys would survive |
| ADataFolderThatIsLostNeedsNoOperator | The twin stays beside the key file | It stood for a lost data folder by keeping the key file alone |
| AGatewayWhoseBatchesWereNeverOrderedIsNotShutOut | The batches are stranded 15 minutes into the epoch. The limit is still 10 s | It stranded them at once, past the quota that makes that take 15 minutes |
| AKeylessDealerWaitsForNoPoolMate | ADealerThatLostItsHistoryWaitsForNoPoolMate | A late offer needs no column |
| ADealerWaitsOnlyForTheColumnsThatItsVoteVouchesFor | After a renewal it must wait for older batches too | Stricter |
| AFreshCopyRaisesTheAlarmAndTheResetEvictsIt, and the lab's thief | The authority calls a draw after the reset | **Weaker, by design:** a reset alone evicts the thief only at the next handover |
| The storms of the search | No wait is excused as bug 51 or 52. The planted bug 5 is now a missing debt of columns | |
| Runbook | After the loss of a whole machine the authority calls a round. With the wrong genesis, the twin is refused before the watermark | **Weaker, by design:** a seat that has lost both folders waits for a handover |
| The referee of Heists | A copy of a late winner that is locked out, and so still has its old voting key, counts in that committee. Two seeds in three of Storms and Heists now have a notice | By the rule it has not erased that key, but the referee took it for erased once the ledger listed another. Seed 13 at 4 seats showed it |
