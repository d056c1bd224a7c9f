package planted

import "testing"

const (
	ibftDir      = "internal/protocol/ibft/"
	signingDir   = "internal/storage/signing/"
	watermarkDir = "internal/storage/watermark/"
	votingGo     = ibftDir + "voting.go"
	patienceGo   = ibftDir + "patience.go"
	actionsGo    = "internal/node/consensus/actions.go"

	mountOrders = "node.TestNoOrderOfMountsMakesADealerSignTwice"
	mountLosses = "node.TestNoLossAroundAHandoverMakesADealerSignTwice"
	ibftChaos   = "protocol/ibft.TestChaosNeitherForksNorHalts"
	ibftBugs    = "protocol/ibft.TestTheScenariosOfCometBFTsBugsResumeWithinTenSeconds"
	ibftGather  = "protocol/ibft.TestLiarsThatGatherQuorumsCostNoHonestTurn"
	ibftRow     = "protocol/ibft.TestARowOfAllLiarsHoldsABatchForSixSecondsAtMost"
	ibftGrows   = "protocol/ibft.TestWaitsGrowUntilHonestTurnsSeal"
)

// orderingFlaws each take one rule out of the ordering engine, its record or its driver.
var orderingFlaws = []flaw{
	{"a new block ignores the reported locks", []edit{{votingGo, "return p.Reports.highestMark() == 0", "return true"}}, ibftChaos},
	{"older prepares override a lock", []edit{{votingGo, "p.Prepares.mark() >= p.Reports.highestMark() && ", ""}}, "protocol/ibft.TestOnlyTheLatestReportedLockMayBeProposed"},
	{"prepares for another block count", []edit{{votingGo, "p.Prepares.Block == p.Block.ID() && ", ""}}, "protocol/ibft.TestOnlyTheLatestReportedLockMayBeProposed"},
	{"reports of another round count", []edit{{votingGo, "p.Reports.Round != p.Round || ", ""}}, ibftChaos},
	{"a quorum's signatures are not checked", []edit{{votingGo, " && m.cfg.Signer.Forged(m.h, v) == 0", ""}}, ibftChaos},
	{"a quorum is one short", []edit{{ibftDir + "votes.go", "v.Seats.Len() >= n.Quorum() && sure > int(n)/2", "sure >= n.Quorum()-1"}}, ibftChaos},
	{"a dealer locks on another block than was prepared", []edit{{votingGo, "m.prepares.Block == b.ID() && ", ""}}, "protocol/ibft.TestADealerDoesNotLockOnABlockThatItLacks"},
	{"a restart forgets the lock", []edit{{ibftDir + "machine.go", "m.before.Round, m.before.Lock", "m.before.Round, Proven{}"}}, ibftChaos},
	{"a restart forgets the round", []edit{{ibftDir + "machine.go", "m.before.Round, m.before.Lock", "0, m.before.Lock"}}, ibftChaos},
	{"a restart prepares again", []edit{{votingGo, "return m.before.covers(m.h, m.r)", "return false"}}, ibftChaos},
	{"a restart prepares again at the next height", []edit{{votingGo, "return m.before.covers(m.h, m.r)", "return m.h == m.before.Height && m.r <= m.before.Round"}}, ibftChaos},
	{"a prepare leaves before its round is durable", []edit{{votingGo, "m.durable.covers(m.h, m.r) && !m.spent()", "!m.spent()"}}, "protocol/ibft.TestAPrepareWaitsUntilItsRoundIsDurable"},
	{"a report leaves before its round is durable", []edit{{votingGo, "m.r > 0 && m.durable.covers(m.h, m.r) &&", "m.r > 0 &&"}}, ibftChaos},
	{"a commit leaves before its lock is durable", []edit{{votingGo, "m.durable.Lock.Votes; m.durable.Height == m.h &&", "m.lock.Votes;"}}, ibftChaos},
	{"a lost record is taken for a new one", []edit{{votingGo, "return m.h <= m.before.Forgotten || ", "return "}}, ibftChaos},
	{"an old copy wins", []edit{{ibftDir + "record.go", "s.Height > r.Height", "s.Height < r.Height"}}, ibftChaos},
	{"any block answers a request", []edit{{ibftDir + "fetch.go", " || b.ID() != m.wantedFrom(from)", ""}, {ibftDir + "fetch.go", "b.ID() != s.owes", "false"}}, ibftChaos},

	{"a proposer keeps prepares that it is shown", []edit{{votingGo, "m.onPrepares(v)", "m.prepares = v"}}, ibftGather},
	{"a dealer that owes a vote keeps the seal", []edit{{votingGo, "from != proposer && !hasVoted", "false && hasVoted"}}, ibftGather},
	{"a fetched block's seal is kept", []edit{{ibftDir + "machine.go", "m.deciding() && tip.Height == m.h", "false"}}, ibftGather},
	{"a commit excuses a prepare", []edit{{votingGo, "m.cast[Prepare] && ", ""}}, "protocol/ibft.TestADealerThatOwesAVoteGivesTheProposerTheSeal"},
	{"gathered votes are not checked", []edit{{ibftDir + "ballots.go", "seats.Len() >= m.n.Quorum() && unchecked != 0", "false"}}, "protocol/ibft.TestAForgedVoteMakesNoQuorumAtAnyDealer"},
	{"an early commit replaces its prepare", []edit{{ibftDir + "receive.go", "Prepare: earlyPrepare,", "Prepare: earlyCommit,"}}, "protocol/ibft.TestADealerThatIsABlockBehindSealsFromEarlyVotes"},

	{"a turn gets its time again", []edit{{ibftDir + "rounds.go", "m.start, m.againAt = s.begunAt, m.now", "m.againAt = m.now"}}, ibftRow},
	{"a dealer that is left behind is not told", []edit{{ibftDir + "machine.go", "m.send(waiting, m.status())", "_ = waiting"}}, "protocol/ibft.TestASeatThatHasGivenUpIsToldOfTheNextHeight"},
	{"liars alone make turns long", []edit{{patienceGo, "a.Round > p.n.Faulty()", "a.Round > 0"}}, "protocol/ibft.TestAdaptiveLiarsHoldNoBatchForLongAndGrowNoWait"},
	{"long turns have a cap", []edit{{patienceGo, "p.troubledFor.Seconds()", "min(60, p.troubledFor.Seconds())"}}, ibftGrows},
	{"liars' blocks keep the waits short", []edit{{patienceGo, " || p.failed.Len() > p.discounted(0)", ""}}, ibftGrows},
	{"a slow block is forgotten at once", []edit{{patienceGo, "longer := p.carried", "longer := Time(0)"}}, "protocol/ibft.TestSixtyFourSeatsSendNoMoreOverSlowLinks"},
	{"a slow disk gets no time", []edit{{patienceGo, "2*a.Syncing, ", ""}}, "node/consensus.TestSyncsOfThreeSecondsStillSeal"},
	{"slow storing gets no time", []edit{{patienceGo, "4*a.Work", "0"}}, "protocol/ibft.TestHonestTurnsDoNotFail"},
	{"the dead are taken for quick", []edit{{patienceGo, "return a.Absent &^ p.indulged", "return 0"}}, "protocol/ibft.TestWaitsFollowASlowDealerAsSoonAsTheDeadMakeItNeeded"},
	{"each liar that comes back is indulged", []edit{{patienceGo, "a.Absent &^ p.indulged", "a.Absent"}}, "protocol/ibft.TestOnlyTwoLiarsGainByComingAndGoing"},
	{"the absent are never taken for honest", []edit{{patienceGo, "min(needed, trustingWait)", "needed"}}, "protocol/ibft.TestLiarsCannotDoubleTheirTurnsInAPartition"},
	{"a seat that comes and goes passes for dead", []edit{{ibftDir + "rounds.go", "s.fickle |= s.gone & only(seat)", ""}}, "protocol/ibft.TestLiarsThatFlapTheirLinksGrowNoWait"},
	{"nobody is a bystander", []edit{{ibftDir + "machine.go", "m.n.All() &^ tip.Sealed.Votes.Seats", "0"}}, "protocol/ibft.TestFaultyTurnsDoNotGrowWithTheBlocks"},
	{"a seat's return curbs nothing", []edit{{ibftDir + "rounds.go", "s.returned.Add(seat)", ""}}, "protocol/ibft.TestOrderingResumesPromptlyAfterTenMinutesOfPartitionBesideLiars"},
	{"a seat's return curbs every long turn", []edit{{patienceGo, "p.returned |= a.Returned", ""}}, "protocol/ibft.TestEachSeatsReturnCurbsOneLongTurn"},

	{"the folder's copy is not synced", []edit{{signingDir + "pages.go", "file.SyncData()", "error(nil)"}}, "node/consensus.TestACommitLeavesOnlyOnceAllThatRestsOnItIsDurable"},
	{"a lock is named before its proof is durable", []edit{{signingDir + "signing.go", "return s.cfg.Mirror.SetSpare(s.files.epoch, slot, proof)", "return nil"}}, "storage/signing.TestPowerFailsAtEveryWrite"},
	{"a proof is written over the last", []edit{{signingDir + "proofs.go", "proofsAt+size <= e.from", "true"}}, "storage/signing.TestATornWriteSparesTheFoldersLastProof"},
	{"decay passes for a torn write", []edit{{signingDir + "pages.go", "case len(witnessed) == 0:", "case false:"}}, "storage/signing.TestDamageToTheFolderNeverPassesForAnOlderRecord"},
	{"a start does not rewrite the mirror", []edit{{signingDir + "signing.go", "s.writeBoth(inMirror, func() error { return s.files.replace(content) })", "s.files.replace(content)"}}, "storage/signing.TestFirstOneCopyGoesBackAndThenTheOther"},
	{"the upgrade drops the lock", []edit{{signingDir + "comet.go", "lock.height == last.height", "false"}}, "node/consensus.TestAHiddenSealOfCometBFTsHoldsThroughTheUpgrade"},
	{"the upgrade stays in the last round", []edit{{signingDir + "comet.go", "last.round+1", "last.round"}}, "storage/signing.TestPowerFailsAtEveryWriteOfTheImport"},
	{"the old build can open the watermark", []edit{{"internal/storage/watermark/watermark.go", "ownerOf(digest.FencedWatermark,", "ownerOf(digest.Watermark,"}}, "storage/watermark.TestOpeningAWatermarkFencesTheOldBuildOut"},
	{"a stand-in for the watermark is confirmed", []edit{{"internal/node/watermark.go", " || fo.mark.StandsIn()", ""}}, mountOrders},
	{"a survey speaks for the next committee", []edit{{"internal/node/catchup/place.go", "p.Epoch == now.Epoch && ", ""}}, mountLosses},
	{"a survey is trusted just before a closing block", []edit{{"internal/node/catchup/place.go", "!p.MayClose ||", "true ||"}}, mountLosses},
	{"a stand-in takes the votes of a running dealer", []edit{{watermarkDir + "displaced.go", "case f.keeper.KeysAreAway():", "case f.keeper.KeysAreAway() && err != nil:"}}, mountOrders},
	{"a start goes on in another folder", []edit{{watermarkDir + "folder.go", "disk.Named(d.fs, path, d.was)", "error(nil)"}}, "node.TestNoMishapAtAnyCallMakesADealerSignTwice"},
	{"a start tells of an old lock", []edit{{actionsGo, "r.Lock.Votes != last.Lock.Votes", "r != last"}}, "node/consensus.TestAStartDoesNotTellOfAnOldLockAgain"},
}

func TestEveryOrderingRuleHasItsPlace(t *testing.T) {
	for _, f := range orderingFlaws {
		t.Run(f.name, func(t *testing.T) { overlay(t, f.edits) })
	}
}

func TestEveryOrderingFlawIsCaught(t *testing.T) {
	if !*long {
		t.Skip("run `make test-ordering`")
	}
	areCaught(t, orderingFlaws)
}
