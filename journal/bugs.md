# Bugs

One line for each bug that was found in code that had been thought finished. The bugs found since commit 1724c7b are numbered, and each has a file in [bugs/](bugs).
The open ones are the [known issues](../docs/known-issues.md).

| What went wrong | Found by | Fix | Test |
|---|---|---|---|
| Dealers that restarted between a receipt and their commit denied the trade | [review](attacks.md) | 99d6839 | `TestVotersDoNotDenyATradeAfterARestart` |
| A receipt verified with a false copy of a field before the true one | review | ca8a15b | `TestAnyTamperingFails` |
| One lying dealer could keep a gateway ever further behind | review | ebb3285 | `TestOneLiarCannotKeepAFollowerBehind` |
| Nodes that claimed to be ahead could keep a dealer from catching up | review | 99d6839 | `TestFalseHintsDoNotKeepADealerBehind` |
| A caller with no token could keep all members from learning a new committee | review | a4b0692 | `TestAStrangerCannotKeepMembersFromNewCommittees` |
| A gateway gathered 210 MiB of liars' answers for one read | review | a4b0692 | `TestLiarsCannotFillAGatewayWithAnswers` |
| A gateway could replay another's certificates into that one's room | review | 99d6839 | `TestAGatewayCannotOfferAnothersCertificates` |
| One gateway's backlog at a dealer held up all the others | review | 7753364 | `TestAGatewaysBacklogDoesNotHoldUpAnother` |
| A padded proposal that was never checked held a round for 4.9 s | review | 621c5ff | [AnEmptyCitationHoldsUpNoRound](ibft-tests.md) |
| False notes, posted early, all fell due at one proposer | review | caa1c17 | `TestNotesThatFallDueTogetherCostAProposerLittle` |
| Votes of far rounds were checked without limit, under the engine's lock | review | 8358fcb | [VotesOfFarRoundsAreCheckedRarely](ibft-tests.md) |
| A voting dealer on a slow link never caught up: it spent a round trip on each block's manifests (block 37 of about 70, 2 s of delay) | [`slow_dealer`](faults.md) | fab74a9 | `TestAVotingDealerFetchesTheManifestsOfMissedBlocksTogether` |
| The same dealer asked one more node for each manifest every 40 ms, until it had asked them all | `slow_dealer` | 2f001fd, fab74a9 | `TestSilenceDoesNotOpenTheWindow` |
| A standby waited on its slow or mute dealer for every column, and its gaps piled up | `siege` | fab74a9 | `TestAMuteMateIsNotAskedForEveryColumn` |
| One mute dealer among those that a reader had named cost the read 3 s | `handover` | 2f001fd | `TestHasteSparesTheWaitForAMuteSource` |
| After the grace, mute ex-dealers cost each read 6 s before it turned to the vault | the `dripper` liar | 5ef0b51 | `TestReadAfterTheGrace` |
| At a handover, `sealed status` showed two dealers in one seat | the transcripts, on 2 cores under the race detector | 2eb3ebe | `cmd/sealed/testdata/newcomers.txt`, when the timing falls so |
| Each read of an old trade decoded its whole block, which cheaters had swollen; dealers fell behind for good | [`siege` at 20,000 a second](many-machines.md) | 1433b24 | the workload itself; no test of speed |
| Every standby of a failed dealer repaired every column for itself | `siege` at 20,000 a second | 51c027f | `TestAPoolWithoutItsDealerRebuildsEachColumnOnce` |
| A running settlement passed over positions that a new grant covered | review | "Go back for what a new grant covers" | `TestANewGrantLeavesNoGapInARunningStream` |
| A member who called within a second of being admitted was told `unknown_member` | `TestGuides` | 28f79f4 | `TestANewcomerNeedNotWaitForTheRoster` |
| Under overload, reads took the dealers' time and saving stopped | [five times the load](admission.md#when-reads-come-too) | 87a6c05 | `TestReadsYieldToTradesOnlyUnderOverload`, `TestReadersAreToldToReturnWhileTradesWait` |
| When all dealers were slow, every read was hedged to all of them | the same | 87a6c05 | `TestHedgingWaitsLongerOnlyWhenMostDealersAreSlow` |
| A look-up that was merely slow went to all 64 dealers, and none could shed it | a siege at full rate | af472cc | `TestAQuestionThatBusyDealersShedGoesNoFurther`, `TestQuestionsBeyondTheSlotsAreShed` |
| Nothing bounded a gateway's connections | review | 87a6c05 | `TestSquattersMakeWayAndCallersDoNot` |
| Settlement stood still for a whole overload, at a batch of one trade (brought in by 87a6c05) | `TestOverload` | 37e3a0e | `TestReadersAreToldToReturnWhileTradesWait` |
| At the onset of an overload, batches waited at the dealers until their members sent them again | `TestOverload` | 45495b5, c14eaaf | `TestDealersThatAreBehindGetFewerBatches` |
| Past 33,000 trades a second, a birth outlasted its bucket, and new IDs were looked for on disk | [the search for the ceiling](many-machines.md) | "Keep a birth in memory while it is still growing" | `TestABirthThatOutlastsCheckpointsIsAnsweredFromMemory` |
| A note that expired during a stall of 10 s was still "known", so its repeats were dropped: a decree or a draw could stay stuck until some other note came | reading | a39d2ec | `TestANoteOutlastsAStall` |
| A batch with a bad trade, taken up after its block, was charged to its gateway's quota for a minute, so a late dealer came to refuse an honest gateway | reading | e246e8a | `TestBatchesThatComeAfterTheirBlocksCostNoQuota` |
| A node panicked if the decree that replaced it came while it was repairing a column | reading | ed86bbc | `TestANodeThatLosesItsPoolGivesUpItsGaps` |
| A secrets file with a wrong checksum was ignored but not erased, and a standby might keep it for ever | reading | 206b2c2 | `TestADamagedSecretsFileOfAPastEpochIsErased` |
| In a data directory that the operator had made, any user could read the secrets file | reading | 1bde678 | `TestFilesArePrivateInAnOpenDirectory` |
| A clock that went back lengthened the grace, so secrets were erased late | [the check of the promises](earlier-checks.md), by reading | 6b5ed77 | `TestNoClockOrRestartDelaysAnErasure` |
| A follower that knew an epoch had closed still took later blocks sealed with that epoch's keys | reading | b127803 | `TestARetiredCommitteeCannotExtendTheOrder` |
| Lying standbys could fill a dealer's agenda with early notes. With 200 of them, each look through it held the term's lock for about 175 ms (a 32-core Xeon, shared with other work) | reading | 0b28cda | `TestOutsidersNotesStayOffTheAgenda`, `TestEarlyNotesAreNotDecodedAgainUntilTheHandoverMoves` |
| A standby held up to 640 KB of early votes from each node, for an engine that it would never start | reading | 0b28cda | `TestEarlyBallotsAreHeldOnlyAmongDealers` |
| A gateway that was cut off from the dealers said that there was no later block, so a settlement could end early and succeed | reading | b8a5002 | `TestACutOffGatewayDoesNotClaimTheTip` |
| A stored draft with a flipped bit was accepted, in Go and TypeScript: it would get a receipt, and nobody could read it | reading | eb396b1 | `TestADamagedDraftIsRefused`, `TestTypeScriptRefusesADamagedDraft` |
| The TypeScript client went on dialling a gateway that the roster had removed, and could not report an unknown ID while it was dead | reading | eb396b1 | `TestTypeScriptLeavesARemovedGatewayAlone` |
| The TypeScript client took a key file that other users could read | reading | eb396b1 | `TestTypeScriptRefusesAnExposedKey` |
| `energy.Open` panicked on the nil roster that the SDK may return | reading | a785887 | `TestOpenRefusesHiddenDebts` |
| With the ledger down, `sealed settle` and `sealed find` waited for ever, and said nothing | using the commands | d4540f4 | `cmd/sealed/testdata/trade.txt` |
| `sealed dev start`, straight after a kill, passed over a process that was still dying, and then failed | reading | 19d58a9 | `TestOneThatIsStillDyingIsRevived` |
| `sealed dev up` with a round of over a year left half a cluster behind | using the commands | a457360 | `cmd/sealed/testdata/usage.txt` |
| A node or gateway with a key that the ledger does not list ran as if all were well | using the commands | fe569fb | `cmd/sealed/testdata/newcomers.txt` |
| A partition of `all` cut no node off, and the run failed | every kind of fault with every `who` | 0ef01a2 | `TestFaults` |
| A controller that was killed while writing to its outbox left a temporary file for good, which may hold the trade | killing `sealed submit --ref` at random | c713e1b | `TestACrashLeavesNoTradeInTheOutboxForGood` |
| `sealed settle` printed `null` for the data of a junk trade, where base64 is promised | using the commands | 144f633 | `TestJunkHasEmptyData` |
| Liars who refused one trade each time that it was sent again got its member throttled | [reading](throttling.md#a-trade-that-comes-again) | c61aa42 | `TestLiarsFrameNobodyByATradeThatIsSentAgain` |
| A node with a slow disk never caught up: it synced each block, and its pulls multiplied | [a full disk, on many machines](catch-up.md#a-slow-return) | bd95ed9 | `TestMissedBlocksShareTheirSyncs`, `TestPullsThatWaitForTheDiskShareASync` |
| A winner that lacked columns hurried for them too late to offer keys, and a sitting dealer not at all | the same | bd95ed9 | `TestGapsThatNobodyAnswersForDoNotHoldUpTheOthers` |
| A dealer that lagged blamed honest gateways for a flood | the same | bd95ed9 | none |
| Damage on a disk was mended, and never logged | review | bd95ed9 | `TestRunbook` |
| Genesis and rosters were accepted with text after their end | review | abd2185 | `TestNothingMayFollowGenesis`, `TestNothingMayFollowARoster` |
| `SealedNodeBehind` fired on every healthy standby of an absent dealer, and the runbook waited for a gauge that then never reaches 0 | [rehearsing the runbook](runbook.md) | "Test the alert rules" | `make test-alerts` |
| A node with the wrong genesis blamed its peers for their blocks, and never said that the ledgers differ | using the commands | "Name the field and the next step" | `TestRunbook` |
| Go and TypeScript clients that knew an epoch had closed still took receipts for later blocks, sealed with that epoch's keys | reading | 6deb22c | `TestARetiredCommitteeCannotIssueReceipts` |
| Any node or gateway could fill the queue for late openings, so that a cheated dealer had to wait for a refresh | reading | 45e209e | `TestNobodyCanCrowdOutALateOpening` |
| A gateway could have a batch's key shares stored once for each of its trades, at no charge to its quota | reading | 199e8e3 | `TestABatchCannotBeDeliveredShareByShare` |
| A node that was replaced, and later put in another pool, took its old columns for that seat's, and would have sat as a dealer without them | reading | 9a054ff | A node can no longer change pools: `TestAnIDIsNeverListedAgain` |
| Each lying standby could leave 512 MiB of replies unread at a node, and nothing bounded the sum | reading | 879ba87 | `TestPeersThatReadNothingCannotFillMemory` |
| One standby could have a node read history for 4,096 calls at once, each with a thread and megabytes | reading | c225a59 | `TestHistoryIsReadForFewCallsAtOnce` |
| `SealedNodeBehind` fired on every healthy standby of an absent dealer, and the runbook waited for a gauge that then never reaches 0 | [rehearsing the runbook](runbook.md) | 57e43b0 | `make test-alerts` |
| A node with the wrong genesis blamed its peers for their blocks, and never said that the ledgers differ | using the commands | edb76fe | `TestRunbook` |
| The liars and one lagging dealer could refuse the holder of a new grant | [reading](reading.md#a-refusal-takes-a-quorum-209d736) | 209d736 | `TestLaggingDealersDoNotRefuseANewGrant` |
| Dealers denied a grant that they had voted into force, until they committed its block | reading | 209d736 | `TestVotersDoNotDenyAGrantThatMayBeInForce` |
| The founders' identity keys, stolen at any later time, forged a ledger for a new client | [review](setup.md#founding-keys) | b06492d | `TestKeysStolenAfterTheFoundingForgeNoLedger` |
| Anyone could replay an old decree at each gateway, and so use up the allowance that a new one needed, such as the revocation of its own grant | reading | 7305b4b | `TestReplaysDoNotKeepANewDecreeOut` |
| A node that changed pools stopped serving its old columns at the closing block, when the new committee might still need them (brought in by 9a054ff) | reading | "Go on serving the old seat's columns after a change of pools" | A node can no longer change pools: `TestAnIDIsNeverListedAgain` |
| Silent gateways could use up the wait before an honest one was asked, so that one liar's `unknown_id`, or its word that a stream had ended, was believed (Go and TypeScript) | reading | "Give every gateway the whole grace before believing a refusal" | `TestLiarsCannotUseUpAnHonestGatewaysGrace`, `failover.test.ts` |
| A run whose nodes served an empty log passed with nothing checked. Reads after the run, and attacks on trades, could be left out without a word | reading | "Fail a run on an empty ledger" | `TestAnEmptyLedgerIsAViolation`; none for the other two |
| A partition of a random part of `all` failed the run if a victim talked only to other victims | every kind of fault with every `who` | "Observe the cut at a quiet victim" | `TestFaults` (cut off most) |
| A pause could be reported as not in effect: a thread started while the others were being looked at, or another fault was reviving the victim. Neither is known to be the case that was seen | reading; the first then once in 11,000 stops of a program that churns threads | the same | none |
| A lying gateway could answer with millions of empty items: one response of 30 MiB took the TypeScript client 2.7 GB, and Go took 80 times a response's size. One error of 8 MiB kept a Go call computing for the 10 minutes that it was given | reading, and a hostile server | "Bound the fields of a gateway's response" | `TestALyingGatewayCannotFillAMembersMemory`, `gateway.test.ts` |
| A winner of a draw waited out a few unanswered gaps before it hurried for the rest, and so missed its keys | [`make test` on two cores](catch-up.md#a-winner-that-still-waited) | a71d42f | `TestGapsThatNobodyAnswersForDoNotHoldUpTheOthers` |
| A repair over a slow link asked every node. It may be why eight nodes stayed behind in a run, which is not proved | [`siege` with 600 nodes](catch-up.md#eight-nodes-that-stayed-behind) | a71d42f | `TestSilenceDoesNotOpenTheWindow` |
| One lying gateway's `throttled` became the code of a call that timed out (Go and TypeScript) | [the check on separate machines](earlier-checks.md) | 9db3830 | `TestOneGatewayCannotChooseACallsCode`, `failover.test.ts` |
| While the others were out of reach, one gateway could still end a lookup or a following stream with `throttled`, `unknown_member` or `unauthenticated`. While they refused the member's token, it could deny a saved trade, or end a settlement early and without error | [reading that fix](refusals.md) | af9899d | the same |
| A save that every gateway refused was not pending, though a liar among them could save it. A caller that set its clock and submitted again had traded twice (Go and TypeScript) | reading that fix | the same | `TestAGatewayMaySaveWhatItRefuses`, `TestTypeScriptRefusals` |
| In an outage, one gateway could make an outbox say `unknown_id` of a trade that it had seen saved | reading that fix | the same | `TestOneGatewayCannotDenyAnOutboxItsSavedTrade` |
| On a slow disk a dealer kept old secrets past the deadline | [the check on separate machines](erasure.md) | af33c99, edab7e0 | `TestTheGraceNeedsNoSyncToEnd`, `TestAnErasureGoesBeforeTheNewTerm` |
| The secrets file skipped the field that had held a deadline, so one value had many encodings | reading, then 11 s of `FuzzSaved` | "Give the secrets file one encoding again" | none: the older format is no longer read |
| Lying standbys could together fill a node's memory, with calls that wait, unfinished requests, unread refusals or replies for the tip: over 10 GiB in 8 s | reading, and then [measuring](standbys.md) | 0a9290d | `TestOutsidersCallsDoNotAddUp`, `TestOnlyInsidersMaySendMuch`, `TestUnreadRefusalsAreCounted`, `TestALinkDoesNotKeepTheRoomOfALongQueue` |
| Standbys could keep dealers and gateways from a node's history, and have a slow one's link closed (the latter brought in by 879ba87) | reading | 0a9290d | `TestStandbysThatFloodHoldUpOnlyTheirLike`, `TestLiarsCannotHaveASlowReaderCutOff` |
| A pool mate that kept redialling could leave any number of calls waiting on a repair | reading | 0a9290d | `TestCallsForARepairDoNotOutliveTheirLinks` |
| A stranger such as `sealed log`, asking one call at a time, could be refused as overloaded just after a large reply | rehearsing the check of the promises | 0a9290d | `TestAStrangerThatAsksOneCallAtATimeIsNotRefused` |
| **Partly open:** a node on a link of 1 MB/s never caught up, since its pulls overlapped until all timed out, and its repairs starved them | reading, and then [narrowing a link](catch-up.md#a-node-that-is-slow-itself) | 0557069 to da21715, [with limits](catch-up.md#smaller-replies-and-no-longer-waits) | `TestANodeOnASlowLinkCatchesUp`, `TestOnlyDealersCanRaiseThePatience` |
| Three that the attempts on it brought in: liars could keep a node on a good link behind for a minute; a winner missed its keys; liars could stall the ledger for over a minute | review; `TestGapsThatNobodyAnswersForDoNotHoldUpTheOthers`; `TestStorms` | b09cdbb, 5c26ff0 | those two |
| With syncs of 3 to 5 s, erasure still took 25 s | [the check on one machine](erasure.md) | ebf0565 | `TestAnErasureWaitsForNoOtherWork` |
| After a restart at the close of an epoch, old key shares waited for a slow save | review | adff2b6 | `TestKeySharesGoThoughTheirTermIsNeverOpened` |
| The lab took a bit that its own cheater had flipped, at a seat with no key, for a link between two trades | [a trial run](checking.md#a-false-link) | 3a16aab | `TestOnlyOneFlippedBitIsPutDownToACheater` |
| A test hid precommits for no block too, so one late round hung it for good. Dropping the first proposal gives the same symptom; that a late round caused the one failure seen is an inference | `go test -race` | "Let a test's late round end" | `TestVotersDoNotDenyATradeAfterARestart` |
| The lab reported keys as lost that a refresh during its checks had rightly erased, and excused any that were missing 10 s later | [`TestFaults`, once](checking.md#keys-that-were-rightly-gone) | f5404c6 | `TestOnlyItsClosingBlockRetiresAnEpoch`, `TestFaults` (roll back a disk late), a planted bug |
| A reply queued behind a pong passed for the oldest, so under attack a prompt reader's link could be cut off first | [repeating the tests](standbys.md#a-pong-in-the-queue) | 74862e5 | `TestAPongBeginsAQueue` |
| `sealed-lab layout` lets go of its ports when it ends, so another new cluster on the machine can take them before `start`, which does not notice that its nodes died. Taking the ports by hand gives the same message as the one failure seen, whose logs are gone: that it had this cause is an inference | `TestTranscripts/parts`, once in four runs of `make test` | none | none |
| The bug with ports above: a cluster's ports were guarded only while the program that laid it out ran, and `sealed-lab start` waited for nothing. Each block of ports now has a lease that lasts as long as the cluster's folder, and `start` fails with the last words of a process that exits | as above | "Keep a cluster's ports for as long as its folder" | `TestAStoppedClusterKeepsItsPorts`, `TestTranscripts/parts` |
| One flipped bit on each node rolled the ledger back, while every node said that it was ready | [an independent review](damaged-history.md) | "Mend a damaged history in place" | `TestScatteredBlocks`, `TestScatteredBlocksBeforeAHandover`, `TestNobodyDeniesALastBlockThatEveryNodeHasDamaged` |
| One bit in `format`, or in a block with a decree, set a whole history aside, and the runbook said to delete it | the same review | the same | `TestScatteredFormat`, `TestScatteredNotes` |
| A passing read error dropped a record from the index for good | the same review | "Keep a record whose read failed as a suspect" | `TestReadErrors`, `TestReadErrorsAtAStart` |
| After a failed fsync, the next start trusted pages that were never written | the same review | the same | `TestRotAFailedSyncIsForgottenByARestart` |
| A damaged closing block and its damaged successor each waited for the other to be mended | reading the code | "Mend a damaged history in place" | `TestAHoleAcrossAHandoverIsMendedToItsEnds` |
| Another store's intact `format` file made every record look damaged | reading the code | "Keep a record whose read failed as a suspect" | `TestTheMarkerIsRecoveredFromTheLog` |
| The lab's checker verified signatures by other rules than ZIP-215, so a liar could have raised a false alarm | [review](arithmetic.md) | "Check the arithmetic against outside references" | `TestSignaturesAreCountedAsTheDealersCountThem` |
| The arithmetic's tests missed 7 of 13 planted bugs, and did not say when a processor left a path untested | [review](arithmetic.md) | the same | `TestEveryBugIsCaught` and `TestEveryPath` in `lab/arithmetic` |
| One bit in a secrets file, or damage to any signing record, made a node erase its vault share | [review](secrets-and-votes.md) | "Never erase a vault share on suspicion" | `TestABitInEveryDealersSecretsLosesNothing`, `TestTheSigningRecordOfAFinishedEpochIsIgnored` |
| With `owner` damaged, a node with the wrong key claimed the directory, and so locked its owner out | reading | as above | `TestANodeRefusesAnothersDirectory` |
| One bit in the newer slot of the signing record made a dealer sign twice | [review](secrets-and-votes.md) | "Forget no signature, and keep the proof of a double vote" | [RotOneBitAndADealerSignsTwice](ibft-tests.md), [RotTwoBitsAndTheOrderForks](ibft-tests.md) |
| A deleted signing record was made afresh, so the dealer could sign twice | review | as above | `TestADealerWithoutItsEngineFolderAbstainsAndComesBack` |
| One bit in every dealer's write-ahead log lost the block that they were locked on, and ordering stopped for good | reading | as above | [ALockedBlockOutlivesEveryLog](ibft-tests.md) |
| 22 ex-founders confirmed a revocation that was never ordered, and hid the grant from `sealed status` | [an independent review](decrees.md) | "Have the authority's tools, status, audit and the console believe only proofs" | `TestStandbysConfirmARevocation`, `TestFoundersConfirmARevocation` |
| A lie of one second left the console at height 10¹² | the same review | the same | `TestStandbysPoisonTheConsole` |
| A decree signed under a future number undid a later revocation | the same review | 2e84a5c | `TestADormantDecreeUndoesARevocation` |
| `apply` reported a decree as ordered when a rival with the same effect had its number | reading the code | "Have the authority's tools, …" | `TestTranscripts/decrees` |
| `sealed audit` called a ledger valid however early its node chose to stop | reading the code | the same | `TestANodeIsHeldToTheProvenTip` |
| `sealed status` showed any node as a dealer if it said so | reading the code | the same | `TestFoundersConfirmARevocation` |
| Replays of a signed decree that could not be ordered used up a gateway's allowance for its replacement | reading the code | the same | `TestReplaysOfARivalDoNotKeepADecreeOut` |
| The last operator to hand in a descriptor could pick the founders | [an independent review](founders.md) | a84d9e7 | `TestTheLastDescriptorCannotPickTheFounders` |
| Settlement dropped the price of a new member's trades, and of all earlier trades of a member whose key was replaced | [an independent review](rosters.md) | 21399a1 | `TestTranscripts/settlement` |
| Settlement's JSON showed half an address, and so hid a debt that its debtor could not read | an independent review | 21399a1 | `TestTranscripts/settlement`, `TestPartiesVectors` |
| A card proved no possession of its keys, so a retired key could pass to another name | an independent review | 21399a1 | `TestACardNeedsItsKeysAndARetiredKeyStaysBound` |
| Go and TypeScript disagreed about rosters and genesis, and a signed file could show other parsers another name | an independent review; reading the code for genesis and shares | 21399a1 | `TestRosterVectors`, `TestGenesisVectors` |
| One bit in a key file, genesis or a slip gave advice that lost data or saved a trade twice, and `settle --out` resumed on a damaged file | an independent review | 720ee3e, 21399a1 | `TestTranscripts/damaged-files` |
| One damaged slip kept `Flush` from saving the trades after it | reading the code | 21399a1 | `TestADamagedSlipIsNamedAndHoldsUpNoOther` |
| After `replace-node`, neither its pool nor the next committee asked the outgoing dealer for its column, and the ledger halted | an independent review of 55a26c1 | [scrub](scrub.md#the-outgoing-dealers) | `TestAReplacedDealerIsAskedForItsColumn`, `TestAPoolCopiesColumnsFromItsReplacedDealer` |
| A new dealer voted before its fetched column was durable | the same review | [scrub](scrub.md#the-outgoing-dealers) | `TestANewDealerDoesNotVoteBeforeItsColumnIsDurable` |
| Rot in cold records went unseen, and a node with a hole of 40 blocks called itself fit | an independent review of 55a26c1 | [scrub](scrub.md#the-scrub) | `TestColdRotDoesNotGatherAcrossPools`, `TestADealerMendsAHoleOfManyColdBlocks` |
| One lost batch blocked every handover and every settlement, and after a restart all saving | the same review | [scrub](scrub.md#a-lost-batch) | `TestALostBatchIsWrittenOff`, `TestAWriteOffReachesACommitteeThatCannotVote` |
| 256 gaps that nobody could fill kept a node from fetching any later column, and each was sought from every node four times a second | reading the code, while writing the scrub | [scrub](scrub.md#a-lost-batch) | `TestAPageOfLostBatchesDoesNotHideTheNextGap`, `TestALostColumnIsSoughtEverLessOftenUnlessAVoteWaits` |
| The demo took the SIGPIPE of a write to a killed dealer's socket for a closed terminal, and ended early. Sending that signal by hand gives the same message as the one failure seen; that it had this cause is an inference | `TestDemoLeavesNothingBehind`, once | "Let the demo outlive a broken socket" | `TestDemoLeavesNothingBehind/a_broken_socket` |
| Whoever knew a counterparty's one-time key could answer for every dealer, with a refusal or a lie | [review](one-rule.md#a-refusal-that-the-author-could-forge) | 129fb5c | `TestKnowingTheReadersKeyForgesNoRefusal`, `TestKnowingTheReadersKeyFramesNoDealer` |
| Settlement booked a debt that its debtor could neither find nor read | [review](one-rule.md#one-rule) | 3ef360d | `TestTranscripts/hidden`, `TestATradeThatItsCounterpartyCannotReadIsMalformed` |
| Settlement accepted a trade whose body nobody could prove from its receipt | review | 3ef360d | `TestCheatingAuthors` |
| A gateway's control codes reached the terminal, and so did a node's in one message of `sealed dev` | review; reading the code | 56eafab | `TestAGatewayCannotWriteOnTheTerminal`, `TestANodeCannotWriteOnTheTerminal` |
| A logged `PendingError` held the trade and its secret | review | 56eafab | `TestALoggedErrorHoldsNoTrade` |
| `Flush` wrote an old slip over a newer one, or brought back one that was forgotten | review; its test | 56eafab | `TestFlushLeavesANewerSlipAlone` |
| A draft that changed between two splits reused its key and nonce | [review](one-rule.md#a-salt-in-every-split) | 56eafab | `TestAChangedDraftReusesNoKeyStream` |
| One flipped bit in a repeated split or proof revealed its secret | review | 56eafab, "Hedge the nonce of a dealer's proofs" | `TestOneFaultInARepeatedSplitKeepsTheSecret`, `TestOneFaultInARepeatedProofKeepsTheShare` |
| Dealers could mark a member by its list of suspects, or by its memory that the ex-dealers had gone | [review; reading the code](one-rule.md#a-reader-that-remembers-can-be-marked) | "Let no earlier read decide" | `TestDealersCannotMarkAMember` |
| 22 lying standbys started a gateway at block 1, and every node asked sent all the successions | [review](completeness.md) | "Find the tip from dealers' signed answers to a fresh challenge" | `TestLyingStandbysCannotStartAGatewayInThePast` |
| A dealer that waited for the closing block then denied a trade that the next committee had saved | the same review | the same | `TestADealerDoesNotDenyATradeAcrossAHandover` |
| One gateway ended a stream early, or had a saved trade called unknown, while the honest one was slow | [review](completeness.md) | "End a stream, pass over a trade and deny an ID only on proof" | `TestAGatewayCannotOutrunTheClientsOwnWork` |
| A gateway and 21 liars made settlement skip a chosen batch | the same review | the same | `TestAGatewayCannotMakeAStreamSkipAChosenBatch` |
| A following stream skipped trades that a later grant covered | the same review | the same | `TestFollowingGoesBackForTradesThatALaterGrantCovers` |
| Settlement fell silent, and exited 0, when its grant was revoked during a run | reading the code | the same | `TestALaterGrantSendsAStreamBackOrEndsIt` |
| A faulty proposer ordered an expired decree in a backdated block, and `apply` called a decree expired that could still be ordered | an independent attack | [decrees](decrees.md#attacked-independently) | `TestABackdatedBlockCannotOrderAnExpiredDecree`, `TestApplyCallsADecreeExpiredOnlyOnProof` |
| One signed decree that could never be ordered let anyone keep true decrees out, and have honest gateways blamed | the same attack | [decrees](decrees.md#attacked-independently) | `TestADormantDecreeDoesNotKeepLaterOnesOut`, `TestADormantDecreeTakesNoRoomOnTheAgenda`, `TestAGatewayIsBlamedOnlyForADecreeThatIsNotSigned` |
| One gateway made `Resolve` give an address from a roster that was never ordered | the same attack | [decrees](decrees.md#attacked-independently) | `TestARosterThatWasNeverOrderedResolvesNoName` |
| A dealer that had lost its history and its record counted its own height, and so abstained at the wrong heights | an independent attack | [secrets and votes](secrets-and-votes.md#attacked-independently) | `TestADealerThatLostItsHistoryAndItsRecordTakesNoOldHeightForTheEnd` |
| One bad sector in the signing record kept a node from starting | an independent attack | [secrets and votes](secrets-and-votes.md#attacked-independently) | [ABadSectorInTheRecordCostsNothing](ibft-tests.md) |
| A wiped late winner began a new signing record, and could sign twice | an independent attack | [secrets and votes](secrets-and-votes.md#attacked-independently) | `TestAWipedLateWinnerIsNotNewlySeatedAgain` |
| A double vote stopped a node that could not write its proof | an independent attack | [secrets and votes](secrets-and-votes.md#attacked-independently) | `TestAProofThatCannotBeKeptStopsNoNode` |
| A restart made a node forget that its log's end was unreadable or gone | an independent attack | [damaged history](damaged-history.md#attacked-independently) | `TestARestartDoesNotForgetThatTheLogsEndIsUnreadable`, `TestALostLastSegmentIsNotForgotten` |
| Liars that stalled kept a node from mending a block | the same attack | the same | `TestLiarsThatStallCannotKeepANodeBehind` |
| A delivery during a read error hid acknowledged key shares | the same attack | the same | `TestARedeliveryDuringAReadErrorHidesNoKeyShare` |
| Two passing read errors, at any distance, rebuilt the index | the same attack | the same | `TestOnlyALastingReadErrorRebuildsTheIndex` |
| One gateway made a written-off but recoverable trade a gap | the same attack | [scrub](scrub.md#attacked-independently) | `TestOneGatewayCannotPassARecoverableTradeOffAsAGap` |
| A dealer that had lost its voting key and won a seat again could not accept or complain, so one liar made the draw lapse | an independent attack | [node keys](node-keys.md#attacked-independently-on-clusters) | `TestAWinnerThatLostItsSittingKeysIsHeard` |
| A reset waited for its node to catch up, which a flood of strangers can prevent | the same attack | the same | `TestAResetGetsInThoughNoStrangerIsAnswered` |
| A crash while a reset was taken up left its file and key for good, in the way of the next reset | the same attack | the same | `TestPowerFailsWhileAResetIsTakenUp` |
| Strangers who posted resets and hung up queued fetches of the registry at a gateway, ahead of true resets | reading the code | the same | `TestStrangersQueueNoFetchesOfTheRegistry` |
| A past committee's keys could end a stream or deny a trade, for a client that knew a later committee (Go and TypeScript) | [an independent attack](completeness.md#attacked-independently) | "Refuse proofs by a committee that has left, notice grants between runs, and end on a busy ledger" | `TestAStreamRefusesFalseProofsOfItsEnd`, `TestLookupBelievesOnlyAProvenAbsence` |
| `settle --out` succeeded on a file that lacked a trade which a grant, issued between two runs, covered | reading the code | the same | `TestTranscripts/extended` |
| `settle` and `find` never ended on a ledger that made blocks faster than they fetched them | [an independent attack](completeness.md#attacked-independently) | the same | `TestAStreamEndsOnABusyLedger` |
| A roster made from one that was never ordered brought back a retired key, and changed past verdicts | an independent attack | [rosters](rosters.md#attacked-independently) | `TestARosterFromAnAbandonedOneChangesNoVerdict` |
| One computing fault in a token or card that was signed twice gave away the member's key | an independent attack | [one rule](one-rule.md#attacked-independently) | `TestOneFaultInARepeatedTokenKeepsTheKey`, `TestTwoProofsOfPossessionShareNoNonce` |
| A liar who offered a winner's copied keys made that winner use up its allowance, so that its ratchet stood still for a round with no alarm | an independent attack | [node keys](node-keys.md#attacked-independently-in-simulation) | `TestARefusedOfferDoesNotStopTheRatchet` |
| A dealer that was reset twice in one attempt stopped showing its voting key on its links | the same attack | [node keys](node-keys.md#attacked-independently-in-simulation) | `TestResetsDoNotCrowdOutTheVotingKey` |
| A key file inside the data folder was accepted if `dir` was `.`, or only one of the two paths was absolute | planting the model's flaws | [node keys](node-keys.md#attacked-independently-in-simulation) | `TestTheKeyFileLiesOutsideTheDataFolder` |
| A certificate or a hello of a few hundred kilobytes cost up to 20 MB to keep, before anyone was authenticated | an independent review of 55a26c1 | [memory](memory.md) | `TestADiallerRefusesACostlyCertificate`, `TestAClientRefusesACostlyCertificate` |
| A console kept the unknown fields in a gateway's status for five minutes | an independent review of 55a26c1 | [memory](memory.md) | `TestAClientKeepsNoUnknownFields` |
| A decoy with a batch's header made the batch free of its gateway's quota | an independent review of 55a26c1 | [memory](memory.md) | `TestADecoyDoesNotMakeItsBatchFree` |
| One gateway and stalling liars kept voters from a manifest, which halted ordering or let only the liars' blocks pass | an independent review | [stalls](stalls.md#a-withheld-manifest) | `TestWithheldManifestsDoNotHaltOrdering`, `TestALiarsBlockDoesNotStallItsCommit` |
| A block or a succession kept alive the whole reply that it came in, which one liar could pad until gateways died | an independent review of 55a26c1 | [memory](memory.md) | `TestABlockKeepsNoPaddingAlive`, `TestACommitteeKeepsNoPaddingAlive` |
| Liars in a row stalled every attempt at a repair, so that the next committee never voted | an independent review | [stalls](stalls.md#a-stalled-repair) | `TestStalledRepairsDoNotKeepADealerFromVoting` |
| Eight addresses with no token shut a gateway's look-ups, reads and successions | an independent review of 55a26c1 | [memory](memory.md) | `TestStrangersTakeNoPlacesFromMembers`, `TestACommitteeIsChargedItsSize` |
| One member slowed everyone's trades by asking for old blocks | an independent review of 55a26c1 | [memory](memory.md) | `TestOneMemberHasFewFetchesWithTheDealers` |
| One very full block stopped every stream through a distant gateway | an independent review | [stalls](stalls.md#a-full-block) | `TestAStreamPassesTheFullestBlockThroughADistantGateway` |
| `sealed log` and `sealed audit` gave up when other strangers displaced their link | the check on separate machines | [vm-check](vm-check.md) | `TestAWalkOutlastsADisplacedLink` |
| A proposer could make every voter look up 177,000 trades by replaying certificates | an independent review | [stalls](stalls.md#replayed-certificates) | `TestReplayedCertificatesCostNoLookUps` |
| Six members could keep the others from learning the next committee | an independent attack | [memory](memory.md#attacked-independently) | `TestMembersCannotKeepOutAnother` |
| A node took its routine rekey from one dealer to another before either had its turn, and was overdue under load | the check on VMs | [node-keys](node-keys.md#a-routine-rekey-goes-to-one-dealer) | `TestARoutineRekeyIsProposedWithinOneRoundOfTurns` |
| A node with an empty disk asked only the founders, and never caught up while they were down | `TestAnOldCopyOfAKeyFileGetsNothing`, whenever the draw had unseated every other founder | It also pulls from random nodes until a quorum answers | `TestANodeWhoseKnownDealersAreAllDownAsksOtherNodes` |
| One block dated far ahead stopped all handovers and decrees until that date | an independent review | [late-and-early](late-and-early.md) | `TestHandoversGoOnAfterABlockDatedFarAhead` |
| Liars could veto a draw by making one honest winner 7 s late | an independent review | [late-and-early](late-and-early.md) | `TestOneLateWinnerGivesLiarsNoVeto` |
| The lab's vigil read headers at their old offsets once they had a turn, and took every block for a closing one | `TestTranscripts/erasure` | The offset, and a test that ties it to the header | `TestTheOffsetsAreThoseOfAHeader` |
| The lab's check passed with meters' records missing, and reported costs of zero | an independent review | [real-clients](real-clients.md) | `TestFiguresThatWouldMisleadFailTheRun`, `TestTranscripts/parts` |
| The lab dropped a read that fell due before anything was saved | an independent review | [real-clients](real-clients.md) | `TestARecordMustHoldEveryTradeAndEveryRead`, `TestTranscripts/real` |
| An SDK client kept up to 1,024 checked placements, over 20 MB, however old | planning for 40,000 clients | [real-clients](real-clients.md) | `TestAMemoKeepsOnlyWhatIsRecent` |
| Six members could shut a gateway's reads, a few addresses its status and decrees, and a dozen members its trades | independent attacks; the last by reading | [frames](frames.md#one-rule-for-a-full-gateway) | `TestSixMembersCannotShutOutReads`, `TestStrangersCannotKeepOutStatusOrDecrees`, `TestMembersCannotKeepOutAnother` |
| Eight members could starve settlement of old blocks | an independent attack | [frames](frames.md#one-rule-for-a-full-gateway) | `TestGreedyMembersCannotStarveSettlementOfPages` |
| A stranger could keep 250 refused HTTP/2 streams open on each connection, and nothing counted them | reading `net/http` | [frames](frames.md#what-a-connection-keeps) | `TestRefusedStreamsCountAgainstTheirConnections` |
| A gateway admitted 32,768 connections on each listener, whatever its limit on open files | an independent review of 55a26c1 | [frames](frames.md#what-a-connection-keeps) | `TestConnectionsLeaveFilesForTheRest` |
| The founders' version came from the build, so two builds would have founded different ledgers from one genesis | adding [versions](versions.md) | 0fbee24 | `TestARollingUpgradeLosesNoTrade` |
| A node's start read the whole of a quiet ledger: 75 MB at 3,000 epochs | the first old ledger | 3ecd5bf | `TestAStartReadsNoMoreOfAnOlderLedger` |
| On a busy ledger that was dated far ahead, time still stood still, and so did handovers | an independent attack | [late-and-early](late-and-early.md#attacked-independently) | `TestABusyLedgerDatedAheadAdvancesAtHalfSpeed` |
| A node that restarted at once could find its own port still held, and exit | `TestPowerFailsAtEveryWriteOfARekey` on an overloaded machine; probably a child between fork and exec | It waits 2 s for the port | `TestListenWaitsForAPortThatIsAboutToBeFree` |
| Receipts, clients and a gateway's start grew by 13 KB with every epoch | an independent review | [committee-proofs](committee-proofs.md) | `TestNewcomersPayTheSameAtAnyAge`, `TestAVerifierKeepsFewCommittees` |
| Two vouches of equal Lagrange weight could change places in a committee's certificate | a test vector, accepted now and then | [committee-proofs](committee-proofs.md) | `TestVouchesCannotChangePlaces` |
| A new node or gateway could not join once every node of genesis had been replaced | an independent review | [committee-proofs](committee-proofs.md) | `TestSeedsLetNewcomersJoinWhenNoNodeOfGenesisIsLeft` |
| 21 liars hid locks, and stopped ordering for minutes | an independent review of 55a26c1 | [liveness](liveness.md) | [NoLiarHoldsABatchForTwoSeconds](ibft-tests.md) |
| Liars' empty blocks kept the timeouts from growing, so one slow honest dealer starved all trades | an independent review of 55a26c1 | [liveness](liveness.md) | [TimeoutsGrowAcrossHeights](ibft-tests.md) |
| A block's ID depended on CometBFT's default parameters | an independent review of 55a26c1 | 2186952 | [BlockIDIsPinned](ibft-tests.md) |
| A dealer that restarted with one copy of its locked block never wrote the other again | ordering's simulator | 6c70d38 | [LocksHoldThroughCrashesBesideLiars](ibft-tests.md) |
| With 43 voting keys of any old epoch, a gateway could give a pinned member a false receipt for its new trade | an independent attack | [attack on proofs](committee-proofs.md#attacked-independently) | `TestAPinnedMemberTakesNoReceiptFromBeforeItsTradeWasMade` |
| A verifier that such keys had once fooled refused every true committee for ever | an independent attack | [attack on proofs](committee-proofs.md#attacked-independently) | `TestAVerifierThatOldVotingKeysFooledRecovers` |
| One lying node could add 2.7 KB of signatures to every receipt that came through a gateway | an independent attack | [attack on proofs](committee-proofs.md#attacked-independently) | `TestCommitteeProofVectors` |
| Once re-sharings vouched, no test noticed if the ledger took a re-sharing of another secret | a planted bug | [attack on proofs](committee-proofs.md#attacked-independently) | `TestAResharingMustBeOfItsDealersShares` |
| A lying gateway could make its controllers wait over a second for every trade, for ever | an independent attack | [frames](frames.md#attacked-independently) | `TestALyingGatewayCannotHoldItsControllers` |
| Controllers sent each trade twice to an overloaded ledger, and six times to a stalled one | an independent attack | [frames](frames.md#attacked-independently) | `TestControllersAddLittleToASlowLedger` |
| A controller waited 1.4 s for a gateway that had restarted and not yet found the dealers | an independent attack | [frames](frames.md#attacked-independently) | `TestControllersWaitUnderASecondWhenTheirGatewayFails` |
| Strangers with many addresses could put out every idle controller's connection | an independent attack | [frames](frames.md#attacked-independently) | `TestManySmallHoldersCannotPutOutIdleControllers` |
| A lying gateway could make a client hold 32 MiB for each trade in flight | an independent attack | [frames](frames.md#attacked-independently) | `TestAnAnswerToATradeIsNoLargerThanAReceipt` |
| A node on a slow link, or short of CPU, asked for the same bytes again and again, and fell further behind | review, and a check on VMs | aa192cd | `TestCatchingUpOverAnyLink`, `TestNearLiarsAfterASlowSpell`, `TestAnswersThatWaitToBeCheckedBringNoMoreRequests` |
| A gateway's forged column roots cost the nodes 100 times its own traffic, without end | review | aa192cd | `TestAGatewayThatForgesRootsIsRefusedByAll` |
| A liar's reply with attachments and no block counted as full, and would have divided by zero (brought in by aa192cd) | reading | 5618a50 | `TestAPaddedReplyIsNotFull` |
| The lab's checker could read three logs that all lacked the last blocks, and report saved trades as missing | standbys' steps | aa192cd | `TestFaults` |
| A dealer that lost power and its log just after it locked could halt ordering for good, beside f liars | ordering's simulator | [liveness](liveness.md#attacked-independently) | [LocksHoldThroughCrashesBesideLiars](ibft-tests.md) |
| By having old blocks decided, liars made the timeouts climb anew at each height | an independent attack | [liveness](liveness.md#attacked-independently) | [OldBlocksDoNotHoldTheTimeoutsDown](ibft-tests.md) |
| A test of a damaged signing record waited in vain if one sync took over 220 ms | a run on an overloaded disk | [liveness](liveness.md#attacked-independently) | [RotOneBitAndADealerSignsTwice](ibft-tests.md) |
| A pool mate that answered just in time starved its pool of columns | an independent attack | [fetcher](fetcher.md#attacked-independently) | `TestMatesThatAnswerJustInTimeCannotStarveANode` |
| A member that cancelled its reads gave the dealers work which no limit counted | an independent attack | [beat](beat.md#attacked-independently) | `TestAListedReadKeepsItsPlaceWhenItsCallerLeaves` |
| A quiet ledger left a tiny table of IDs at each checkpoint, and a node's open files grew with them | `make test-flat` | [age](age.md#small-tables-of-ids) | `TestAQuietLedgerLeavesFewTablesOfIDs` |
| The console remembered every node and gateway that had ever been replaced | reading | `forgetReplaced` | `TestReplacedProcessesAreForgotten` |
| One false height kept a standby polling the dealers for good | an independent attack | [fetcher](fetcher.md#attacked-independently) | `TestAFalseHeightDoesNotKeepAStandbyPolling` |
| A restarted gateway's log blamed honest dealers when it had withdrawn its own question | [faults on VMs](vm-check.md) | `receiptFrom` | `TestADealerIsNotBlamedForAWithdrawnQuestion` |
| A dealer's log blamed an honest proposer when its ledger had passed that height | [faults on VMs](vm-check.md) | `order.ErrMovedOn` | `TestAProposerIsNotBlamedWhenTheLedgerHasMovedOn` |
| The lab blamed a committee that had not yet begun to vote for leaving strangers' reads unconfirmed | a run on a stalled disk | [checking](checking.md#three-checks-that-depended-on-luck) | `TestFaults` |
| The lab called a restarted node locked out, when only its own link had yet to redial | repeated runs | [checking](checking.md#three-checks-that-depended-on-luck) | `TestTheChecksWaitForLinksToARestartedNode` |
| A planted ack before its column's sync went unseen in 2 runs of 10 | repeated runs | [checking](checking.md#three-checks-that-depended-on-luck) | `TestEveryBugIsCaught` |
| No target ran `TestAGatewayThatForgesRootsIsRefusedByAll` | listing the build tags | [checking](checking.md#three-checks-that-depended-on-luck) | `make test-simulated` |
| `TestScatteredNotes` took a node's tip for the block of a decree, and could damage a later block that no restart reads. The two differed 29 times in 96 | a whole run of CI | [checking](checking.md#three-checks-that-depended-on-luck) | `TestScatteredNotes` |
| After an outage, a batch waited twice its length again for mute liars before it called up its reserve, and the gateway took no trades meanwhile | the seeded search | [search](search.md#an-hour-on-32-cores) | `TestAnOutageDoesNotPutOffTheReserve` |
| One member's refusals filled the retry schedule, and sent all others away for 10 to 20 s | reading the limiters | [cost-of-refusing](cost-of-refusing.md#attacks-on-the-design) | `TestOneMemberCannotFillTheRetrySchedule` |
| A look-up that was shed held up its member's trades by name | reading the client | [cost-of-refusing](cost-of-refusing.md#attacks-on-the-design) | `TestALookUpThatIsShedHoldsUpNoTrade` |
| A slow block failed every proof of the tip | a gateway's metrics on the grid | [cost-of-refusing](cost-of-refusing.md#attacks-on-the-design) | `TestAProofOfTheTipOutlastsASlowBlock` |
