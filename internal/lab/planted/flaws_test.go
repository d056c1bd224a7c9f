package planted

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A flaw takes one part of the rules of docs/spec/keys.md or ordering.md out of the code. It is caught by
// packages' own tests, where a bug is caught by a run of the lab.
type flaw struct {
	name  string
	edits []edit
	// caughtBy lists tests that must each fail, as package.Name with the package's path under internal.
	caughtBy string
}

const (
	tableGo       = "internal/protocol/ratchet/table.go"
	fileGo        = "internal/protocol/ratchet/file.go"
	noteGo        = "internal/protocol/ratchet/ratchet.go"
	nodekeyGo     = "internal/protocol/handover/nodekey.go"
	rekeyGo       = "internal/protocol/handover/rekey.go"
	dutiesGo      = "internal/protocol/handover/duties.go"
	participantGo = "internal/protocol/handover/participant.go"
	escrowGo      = "internal/protocol/handover/escrow.go"
	reshareGo     = "internal/protocol/handover/reshare.go"
	offerGo       = "internal/protocol/handover/note.go"

	heists = " protocol/handover.TestHeists"
)

var flaws = []flaw{
	{"K1 a key never changes", []edit{
		{fileGo, "Pending{Note: note, Key: newKey(rand)}", "Pending{Note: note, Key: new(*f.Key)}"},
	}, "protocol/handover.TestOldCopiesWinNoShares" + heists},
	{"K1 a late offer is refused with its rekey", []edit{
		{rekeyGo, "|| s.phase == Closed {", "|| s.phase == Closed || r.Offer() != nil && s.phase != Keying {"},
	}, "protocol/handover.TestLateWinnersAndSilentLiars" + heists},
	{"K1 a rekey need not bear the next count", []edit{
		{tableGo, "!n.IsReset() && n.Position != Position{e.Generation, e.Count + 1}", "false"},
	}, "protocol/ratchet.TestRefusals"},
	{"K1 no allowance", []edit{
		{tableGo, "!n.IsReset() && e.rekeys >= Allowance", "false"},
	}, "protocol/ratchet.TestAllowances protocol/handover.TestAFloodOfRekeysIsBoundedAndDelaysNothing" + heists},
	{"K1 an allowance of three", []edit{
		{tableGo, "!n.IsReset() && e.rekeys >= Allowance", "!n.IsReset() && e.rekeys >= 3"},
	}, "protocol/handover.TestTheAllowanceIsEnough"},
	{"K1 the next key need not sign", []edit{
		{noteGo, " && n.Next.Verify(possession(hash), n.Possession)", ""},
	}, "protocol/ratchet.TestTheNextKeyMustSignAndBeSound"},
	{"K1 the next key may be of small order", []edit{
		{noteGo, " && n.Next.Sound()", ""},
	}, "protocol/ratchet.TestTheNextKeyMustSignAndBeSound"},
	{"K1 a decree names a node by its current key", []edit{
		{"internal/protocol/handover/members.go", "err := s.Add(node)\n", "err := s.Add(node)\nif s.keys.Entry(old).Key != old { err = code.BadNote.Errorf(\"no such node\") }\n"},
	}, "protocol/ledger.TestRekeysDoNotThwartDecrees"},

	{"K2 only winners rekey", []edit{
		{nodekeyGo, "e.Draws < s.drawsEnded()", "false"},
	}, "protocol/handover.TestOldCopiesWinNoShares" + heists},
	{"K2 a rekey is sent before it is saved", []edit{
		{nodekeyGo, "offer, p.rand)\n\tp.keyDirty = true", "offer, p.rand)"},
	}, "protocol/handover.TestStorms" + heists},
	{"K2 the keeper sends before it saves", []edit{
		{"internal/node/custody/custody.go", "if !out.NewlySeated {\n", "k.send(host, s, out)\nif !out.NewlySeated {\n"},
	}, "node/custody.TestARekeyIsDurableBeforeItIsSent"},
	{"K2 the key file may lie in the data folder", []edit{
		{"internal/storage/config/config.go", "inside(n.Dir, n.Key)", "false"},
	}, "storage/config.TestTheKeyFileLiesOutsideTheDataFolder"},
	{"K2 an offer is sent before its keys are saved", []edit{
		{dutiesGo, "p.saved.Secrets, p.dirty = append(p.saved.Secrets, k), true", "p.saved.Secrets = append(p.saved.Secrets, k)"},
	}, "protocol/handover.TestStorms" + heists},
	{"K2 a refused offer is repeated", []edit{
		{dutiesGo, "k != nil && k.Position != p.key.Position", "false"},
	}, "protocol/handover.TestARefusedOfferDoesNotStopTheRatchet"},
	{"K2 the keeper sends before it saves the key file", []edit{
		{"internal/node/custody/custody.go", "\tif !out.NewlySeated {\n", "k.send(host, s, out)\nif out.KeyFile != nil { time.Sleep(20 * time.Millisecond) }\nif !out.NewlySeated {\n"},
	}, "lab/theft.TestPowerFailsAtEveryWriteOfARekey"},

	{"K3 no alarm", []edit{
		{fileGo, ">= 0:\n\t\treturn LockedOut, false", ">= 0:\n\t\treturn Behind, false"},
	}, "protocol/ratchet.TestVerdicts" + heists},
	{"K3 rekeys are told apart by their next key alone", []edit{
		{fileGo, " && e.Note == f.Pending.Note.Hash(ledger)", ""},
	}, "protocol/ratchet.TestVerdicts protocol/handover.TestAThiefCannotHideBehindThePendingKey" + heists},
	{"K3 a node that is behind raises the alarm", []edit{
		{fileGo, "\t}\n\treturn Behind, false", "\t}\n\treturn LockedOut, false"},
	}, "protocol/ratchet.TestVerdicts protocol/handover.TestANodeReturnsByItselfAfterManyRounds" + heists},

	{"K4 no reset", []edit{
		{tableGo, "n.IsReset() && n.Generation <= e.Generation", "n.IsReset()"},
	}, "protocol/handover.TestAResetEvictsAThiefWhoRekeysAsFastAsItCan" + heists},
	{"K4 a reset must bear the next generation", []edit{
		{tableGo, "n.IsReset() && n.Generation <= e.Generation", "n.IsReset() && n.Generation != e.Generation+1"},
	}, "protocol/handover.TestAResetEvictsAThiefWhoRekeysAsFastAsItCan" + heists},
	{"K4 a reset can be replayed", []edit{
		{tableGo, "n.IsReset() && n.Generation <= e.Generation", "false"},
	}, "protocol/ratchet.TestRefusals protocol/handover.TestAnUnusedResetLastsUntilALaterOne" + heists},
	{"K4 resets share the allowance of rekeys", []edit{
		{tableGo, "n.IsReset() && e.resets >= Allowance", "n.IsReset() && e.resets+e.rekeys >= Allowance"},
	}, "protocol/ratchet.TestAllowances"},
	{"K4 a node takes up any reset", []edit{
		{nodekeyGo, "!p.WantsReset() || e == nil", "e == nil"},
	}, "protocol/handover.TestAResetKeepsALateWinnersVote"},
	{"K4 the tool goes by its clock alone", []edit{
		{"internal/ops/setup/reset.go", "max(generation, binary.BigEndian.Uint64(last)+1)", "max(generation)"},
	}, "ops/setup.TestAResetMadeByAFastClockDiesWithTheNext"},
	{"K4 keys from before a reset are kept", []edit{
		{dutiesGo, "return k.Attempt == s.number })", "return false })"},
	}, "protocol/handover.TestResetsDoNotCrowdOutTheVotingKey"},
	{"K4 a dealer that is reset keeps keys that a thief may have", []edit{
		{dutiesGo, " || t.secrets.Generation < p.key.Generation", ""},
	}, "protocol/handover.TestADealerThatIsResetReplacesItsSeatKeys"},

	{"K5 the first key signs for a seat", []edit{
		{"internal/protocol/handover/apply.go", "\tcase kind == kindAsk:\n", "\tcase kind == kindAsk, n.Sender == s.author(n).Key:\n"},
	}, "protocol/handover.TestACopiedNodeKeyForgesNoAccept" + heists},
	{"K5 the current node key signs for a seat", []edit{
		{"internal/protocol/handover/apply.go", "\tcase kind == kindAsk:\n", "\tcase kind == kindAsk, n.Sender == s.NodeKey(s.author(n).Key):\n"},
	}, "protocol/handover.TestACopiedNodeKeyForgesNoAccept"},
	{"K5 a late winner votes with its first key", []edit{
		{"internal/protocol/handover/state.go", "return s.NodeKey(s.winners[seat].Key)", "return s.winners[seat].Key"},
	}, "protocol/handover.TestLateWinnersAndSilentLiars" + heists},
	{"K5 a late winner has no vote", []edit{
		{participantGo, "p.voteWithNodeKey(t, seat.Signing)", ""},
	}, "protocol/handover.TestLateWinnersAndSilentLiars" + heists},
	{"K5 a rekey destroys a late winner's vote", []edit{
		{nodekeyGo, "if changed {\n", "if changed {\np.destroy(func(k *Secrets) bool { return k.Late })\n"},
	}, "protocol/handover.TestLateWinnersAndSilentLiars" + heists},

	{"K6 erasure waits for the next committee", []edit{
		{participantGo, "k.Epoch < s.sitting.Epoch", "k.Epoch < s.sitting.Epoch && (p.tenure == nil || s.progress > p.tenure.began)"},
		{participantGo, "&tenure{epoch: s.sitting.Epoch}", "&tenure{epoch: s.sitting.Epoch, began: s.progress}"},
		{participantGo, "type tenure struct {\n", "type tenure struct {\nbegan uint64\n"},
	}, "protocol/handover.TestCutOffExDealersHoldNothingOrAreOverdue protocol/handover.TestOldSecretsAreDestroyed protocol/handover.TestNoClockOrRestartDelaysAnErasure" + heists},

	{"K7 a node's first key keeps its standing", []edit{
		{"internal/node/directory.go", "d.outsiders[p.ID]; listed && p.Holds(key)", "d.outsiders[p.ID]; listed && (p.Holds(key) || p.Holds(p.ID))"},
	}, "lab/theft.TestRetiredKeysFloodLinksToNoEffect"},
	{"K7 strangers displace links that have standing", []edit{
		{"internal/net/peer/guest.go", "return o.is(Caller{}) && known", "return o.caller.Load() != nil && known"},
	}, "lab/theft.TestRetiredKeysFloodLinksToNoEffect lab/theft.TestHundredsOfStrangersKeepOutNoRekeyOrReset"},
	{"K7 a height counts under any key", []edit{
		{"internal/node/catchup.go", "case proven && !s.Behind:", "case !s.Behind:"},
	}, "node.TestFalseHeightsUnderOtherKeysEndNoSurvey"},

	{"H7 a late offer is taken after a dealing by version 1", []edit{
		{escrowGo, "o.version >= escrowVersion && ", ""},
	}, "protocol/handover.TestTheFirstCommitteeOfVersion2HasNoEscrow"},
	{"H7 a seat may make a second late offer", []edit{
		{escrowGo, "!s.Unclaimed().Has(seat)", "!s.origin.inEscrow(seat)"},
	}, "protocol/handover.TestAThiefsLateOfferMakesTheSeatCountAndRaisesTheAlarm"},
	{"H7 a complaint under the key of zeros convicts", []edit{
		{reshareGo, " || public.IsIdentity()", ""},
	}, "protocol/handover.TestEscrowsRevealNothingOfAnHonestDealer"},
	{"H7 a seat that offered may complain of an escrow", []edit{
		{escrowGo, " || keys[seat] != (group.Encoded{})", ""},
	}, "protocol/handover.TestEscrowsRevealNothingOfAnHonestDealer"},
	{"H7 a re-sharing's proof does not cover it", []edit{
		{reshareGo, ", wire.Marshal(&unproven))", ")"},
	}, "protocol/handover.TestAnOldKeyFileGivesNoShareInSilence"},
	{"H7 a release may be encrypted to the identity", []edit{
		{escrowGo, "shared.IsIdentity()", "false"},
	}, "protocol/handover.TestAFlippedLateKeyOpensNoRelease"},
	{"H7 an escrow's pad repeats", []edit{
		{escrowGo, ", ephemeral[:])", ")"},
	}, "protocol/handover.TestNoEscrowPadServesTwice"},
	{"H7 a release is made only once", []edit{
		{"internal/protocol/handover/opening.go", "clear(a.releases[:])", ""},
	}, "protocol/handover.TestNoSingleFaultStrandsASeatInEscrow"},
	{"H8 a wiped dealer votes without its columns", []edit{
		{"internal/node/holdings.go", "held < reached", "held < reached && false"},
	}, "lab/sim.TestDealersThatReturnByTheirTwinsLoseNoTrade"},
	{"H8 a restart cancels the debt", []edit{
		{"internal/storage/watermark/debt.go", "errors.Is(err, fs.ErrNotExist)", "err == nil || errors.Is(err, fs.ErrNotExist)"},
	}, "lab/sim.TestDealersThatReturnByTheirTwinsLoseNoTrade"},

	// The ledger gives no reason for dropping an offer, so each of its checks is taken out by itself.
	{"an offer's signing key is not proved", []edit{{offerGo, " && o.Signing.Verify(context, o.SigningProof)", ""}}, copiedKeys},
	{"an offer's delivery key is not proved", []edit{{offerGo, "return delivery &&", "return (delivery || true) &&"}}, copiedKeys},
	{"an offer's re-sharing key is not proved", []edit{{offerGo, "&& resharing &&", "&& (resharing || true) &&"}}, copiedKeys},
	{"an offer may use one key twice", []edit{{rekeyGo, "used := o.Delivery == o.Resharing", "used := false"}}, copiedKeys},
	{"an offer may use a winner's node key", []edit{{rekeyGo, " || o.Signing == s.NodeKey(s.winners[i].Key)", ""}}, copiedKeys},
	{"an offer may use a sitting delivery key", []edit{{rekeyGo, " || o.uses(old.Delivery)", ""}}, copiedKeys},
	{"an offer may use another's signing key", []edit{{rekeyGo, " || o.Signing == other.Signing", ""}}, copiedKeys},
	{"an offer may use another's delivery key", []edit{{rekeyGo, " || o.uses(other.Delivery)", ""}}, copiedKeys},
}

const copiedKeys = "protocol/handover.TestCopiedKeysAreRefused"

func TestEveryFlawHasItsPlace(t *testing.T) {
	for _, f := range flaws {
		t.Run(f.name, func(t *testing.T) { overlay(t, f.edits) })
	}
}

func TestEveryFlawIsCaught(t *testing.T) {
	if !*long {
		t.Skip("run `make test-keys-planted`")
	}
	areCaught(t, flaws)
}

func areCaught(t *testing.T, flaws []flaw) {
	for _, f := range flaws {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			index := overlay(t, f.edits)
			for _, test := range strings.Fields(f.caughtBy) {
				pkg, name, _ := strings.Cut(test, ".")
				// On few cores, subtests that each wait out their patience would use up the test's ten minutes.
				out, _ := exec.CommandContext(t.Context(), "go", "test", "-failfast", "-vet=off", "-overlay", index, "-run", "^"+name+"$", root+"/internal/"+pkg).CombinedOutput()
				if !strings.Contains(string(out), "--- FAIL: "+name+" ") {
					t.Errorf("%s did not fail:\n%s", test, out)
					continue
				}
				lines := strings.Split(string(out), "\n")
				why := slices.IndexFunc(lines, failure.MatchString)
				t.Logf("%s: %s", test, strings.TrimSpace(lines[max(why, 0)]))
			}
		})
	}
}

var failure = regexp.MustCompile(`_test\.go:\d+: `)
