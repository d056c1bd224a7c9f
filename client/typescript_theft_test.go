//go:build typescript

// Here the TypeScript client meets the thieves of theft_test.go.

package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// robbed returns a site in epoch 4, and the profile of a member that has traded there. The thief is its only gateway.
func robbed(t *testing.T) (s *site, p *thief, early *readtest.Block, ts *script, profile string) {
	t.Parallel()
	s, p, early = newRobbedSite(t)
	ts, profile = newScript(t), s.profile(t, ann, s.bad)
	ts.saves(s.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body})
	return s, p, early, ts, profile
}

func TestTypeScriptTakesNoForgedReceiptForAKeptDraft(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	draft := ts.expect("", task{Profile: profile, Verb: "prepare", To: "bob", Body: body}).Draft
	s.Break(readtest.Faults{Liars: 0b11, Lie: func(*read.Query, *read.Holding, *read.Disclosure) {}})
	thief.usesOldVotingKeys(s, early)
	for thief.count(reads) < 3 {
		ts.expect(code.Unavailable, task{Profile: profile, Verb: "save", Draft: draft, TimeoutMs: 1000})
	}

	// A true receipt of an earlier epoch takes only a threshold of honest dealers.
	thief.forge.Store(nil)
	first := ts.saves(s.Genesis, task{Profile: profile, Verb: "save", Draft: draft})
	s.Handover()
	s.Break(readtest.Faults{Liars: 0b11, Lie: readtest.Liars["someone else"], Down: 0b1100})
	if again := ts.saves(s.Genesis, task{Profile: s.profile(t, ann, s.good), Verb: "save", Draft: draft}); again.Position != first.Position {
		t.Errorf("one draft has the positions %d and %d", first.Position, again.Position)
	}
}

func TestTypeScriptIsNotFooledByOldChainShares(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	thief.usesOldChainShares(s, early, committee.Version)
	restarted := profile + "/." // another member, which has only the checkpoint
	for _, profile := range []string{profile, restarted} {
		if ts.fooled(profile) {
			t.Fatal("it took a receipt from the thief's committee")
		}
	}

	thief.forge.Store(nil)
	thief.set(vice{})
	for range 3 {
		s.Handover()
	}
	if r := ts.saves(s.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body}); r.Epoch != s.Epoch() {
		t.Errorf("once the thief is gone, a trade is saved in epoch %d", r.Epoch)
	}
}

func TestTypeScriptTakesNoForgedLookUp(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	lookup := task{Profile: profile, Verb: "lookup", ID: early.Manifest.ID(0)}
	ts.saves(s.Genesis, lookup)
	thief.misdates(s, early)
	lookup.TimeoutMs = 1000
	for before := thief.count(reads); thief.count(reads) == before; {
		ts.expect(code.Unavailable, lookup)
	}
}

// fooled reports whether a member takes a receipt from the thief, who is its only gateway.
func (s *script) fooled(profile string) bool {
	var got reply
	must(s.T, s.in.Encode(task{Profile: profile, Verb: "submit", To: "bob", Body: body, TimeoutMs: 2000}), s.out.Decode(&got))
	return got.Code == ""
}

// The profile was given a new roster while the controller was off, and its pin is later than the checkpoint.
func TestTypeScriptWithANewRosterIsNotFooledByOldChainShares(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	s.Handover()
	path := filepath.Join(profile, "roster")
	roster, err := client.LoadRoster(path, s.Genesis)
	must(t, err)
	roster.Pin = new(s.Verifier.Pin())
	roster.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, roster.Digest())}
	must(t, os.Remove(path), roster.Save(path))

	thief.usesOldChainShares(s, early, committee.Version)
	if ts.fooled(profile + "/.") {
		t.Fatal("it took a receipt from the thief's committee")
	}
	thief.forge.Store(nil)
	thief.set(vice{})
	s.Handover()
	s.Handover()
	ts.saves(s.Genesis, task{Profile: profile + "/.", Verb: "submit", To: "bob", Body: body})
}

func TestTypeScriptTakesNoForgedTip(t *testing.T) {
	t.Parallel()
	g, early := newRobbedGrid(t)
	ts, submit := newScript(t), task{Profile: g.install(ann), Verb: "submit", To: "bob", Body: body, TimeoutMs: 1000}
	g.setBoth(g.forgesTheTip(early))
	for g.calls(api.GatewayServiceTipProcedure) < 3 {
		ts.expect(code.Unavailable, submit)
	}
	if sent := g.calls(submits); sent > 0 {
		t.Fatalf("a trade was sent %d times to keys that are retired", sent)
	}
	g.setBoth(vice{})
	submit.TimeoutMs = 0
	ts.saves(g.Genesis, submit)
}

func TestTypeScriptTakesNoForgedWriteOff(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	s.Handover()
	thief.writesOffTheFirstTrade(s, early)
	for thief.count(api.GatewayServiceRegistryProcedure) < 3 {
		ts.expect(code.Unavailable, task{Profile: profile, Verb: "read", ID: early.Manifest.ID(0), TimeoutMs: 1000})
	}
}

func TestTypeScriptTakesNoWriteOffByThePinsClosingBlock(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	ts, profile := newScript(t), s.profile(t, ann, s.bad)
	s.pinRoster(t, profile, 0)
	thief.writesOffByTheClosing(t, s)
	for thief.count(api.GatewayServiceRegistryProcedure) < 3 {
		ts.expect(code.Unavailable, task{Profile: profile, Verb: "read", ID: early.Manifest.ID(0), TimeoutMs: 1000})
	}
}

func TestTypeScriptTakesNoTipByAForgedClosingBlock(t *testing.T) {
	t.Parallel()
	g, early := newRobbedGrid(t)
	ts, submit := newScript(t), task{Profile: g.install(ann), Verb: "submit", To: "bob", Body: body, TimeoutMs: 1000}
	forging, _ := g.forgesTheClosing(t, func(h *ledger.Header) { h.Roster = early.Header.Roster })
	g.setBoth(forging)
	for g.calls(api.GatewayServiceTipProcedure) < 3 {
		ts.expect(code.Unavailable, submit)
	}
	if sent := g.calls(submits); sent > 0 {
		t.Fatalf("a trade was sent %d times to keys that are retired", sent)
	}
}

func TestTypeScriptReadsByNoForgedReceipt(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	reading := task{Profile: profile, Verb: "read", ID: early.Manifest.ID(0)}
	ts.expect("", reading)
	thief.misdates(s, early)
	reading.TimeoutMs = 1000
	for before := thief.count(reads); thief.count(reads) == before; {
		ts.expect(code.Unavailable, reading)
	}
}

// The member was last on in epoch 1, so it takes the thief's receipt for one of the sitting committee.
func TestTypeScriptReadsByNoForgedReceiptOfThePinsOwnEpoch(t *testing.T) {
	t.Parallel()
	w := readtest.New(t, 7)
	_, early := w.Trade(1, 100)
	thief := newThief(t, w)
	s, ts := &site{World: w, bad: thief.fake}, newScript(t)
	reading := task{Profile: s.profile(t, ann, s.bad), Verb: "read", ID: early.Manifest.ID(0)}
	ts.expect("", reading)
	s.Handover()
	s.Handover()
	thief.misdates(s, early)
	reading.TimeoutMs = 3000
	ts.expect(code.Unavailable, reading)
	thief.last.Store(nil)
	reading.TimeoutMs = 0
	ts.expect("", reading)
}

func TestTypeScriptForgetsAFalsePastCommittee(t *testing.T) {
	t.Parallel()
	s, thief, id := newSiteWithAFalsePast(t)
	ts, lookup := newScript(t), task{Profile: s.profile(t, ann, s.bad), Verb: "lookup", ID: id, TimeoutMs: 1000}
	for thief.count(api.GatewayServiceLookupProcedure) < 2 {
		ts.expect(code.Unavailable, lookup)
	}
	thief.set(vice{})
	lookup.TimeoutMs = 20_000
	ts.saves(s.Genesis, lookup)
}

// pinRoster has a profile's roster pin the sitting committee, and say that it took its seats so long ago.
func (s *site) pinRoster(t *testing.T, profile string, age time.Duration) {
	path := filepath.Join(profile, "roster")
	roster, err := client.LoadRoster(path, s.Genesis)
	must(t, err)
	pinned := s.rosterAged(age)
	roster.Pin, roster.PinTimeMs = pinned.Pin, pinned.PinTimeMs
	roster.Endorsements = []genesis.Endorsement{genesis.Endorse(readtest.Authority, roster.Digest())}
	must(t, os.Remove(path), roster.Save(path))
}

func TestTypeScriptNewcomerIsNotFooledByOldChainShares(t *testing.T) {
	t.Parallel()
	s, thief, early := newRobbedSite(t)
	ts, profile := newScript(t), s.profile(t, ann, s.bad)
	s.pinRoster(t, profile, 365*24*time.Hour)

	thief.usesOldChainShares(s, early, committee.Version)
	if ts.fooled(profile) {
		t.Fatal("it took a receipt from the thief's committee")
	}
	thief.forge.Store(nil)
	thief.set(vice{})
	for range 3 {
		s.Handover()
	}
	ts.saves(s.Genesis, task{Profile: profile, Verb: "submit", To: "bob", Body: body})
}
