//go:build typescript

// Here the TypeScript client meets the thieves of theft_test.go.

package client_test

import (
	"testing"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/read"
	"tidewater.example/sealed/internal/read/readtest"
)

// robbed returns a site in epoch 4, and the profile of a member that has traded there. The thief is its only gateway.
func robbed(t *testing.T) (s *site, p *thief, early *readtest.Block, ts *script, profile string) {
	t.Parallel()
	s, p, early = newRobbedSite(t)
	ts, profile = newScript(t), s.profile(t, ann, s.bad)
	ts.saves(s.Genesis, request{Profile: profile, Verb: "submit", To: "bob", Body: body})
	return s, p, early, ts, profile
}

func TestTypeScriptTakesNoForgedReceiptForAKeptDraft(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	draft := ts.expect("", request{Profile: profile, Verb: "prepare", To: "bob", Body: body}).Draft
	s.Break(readtest.Faults{Liars: 0b11, Lie: func(*read.Query, *read.Holding, *read.Disclosure) {}})
	thief.usesOldVotingKeys(s, early)
	for thief.count(reads) < 3 {
		ts.expect(code.Unavailable, request{Profile: profile, Verb: "save", Draft: draft, TimeoutMs: 1000})
	}

	// A true receipt of an earlier epoch takes only a threshold of honest dealers.
	thief.forge.Store(nil)
	first := ts.saves(s.Genesis, request{Profile: profile, Verb: "save", Draft: draft})
	s.Handover()
	s.Break(readtest.Faults{Liars: 0b11, Lie: readtest.Liars["someone else"], Down: 0b1100})
	if again := ts.saves(s.Genesis, request{Profile: s.profile(t, ann, s.good), Verb: "save", Draft: draft}); again.Position != first.Position {
		t.Errorf("one draft has the positions %d and %d", first.Position, again.Position)
	}
}

func TestTypeScriptIsNotFooledByOldChainShares(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	thief.usesOldChainShares(s, early, committee.Version)
	restarted := profile + "/." // another member, which has only the checkpoint
	for _, profile := range []string{profile, restarted} {
		var got reply
		must(t, ts.in.Encode(request{Profile: profile, Verb: "submit", To: "bob", Body: body, TimeoutMs: 2000}), ts.out.Decode(&got))
		if got.Code == "" {
			t.Fatal("it took a receipt from the thief's committee")
		}
	}

	thief.forge.Store(nil)
	thief.set(vice{})
	for range 3 {
		s.Handover()
	}
	if r := ts.saves(s.Genesis, request{Profile: profile, Verb: "submit", To: "bob", Body: body}); r.Epoch != s.Epoch() {
		t.Errorf("once the thief is gone, a trade is saved in epoch %d", r.Epoch)
	}
}

func TestTypeScriptTakesNoForgedLookUp(t *testing.T) {
	s, thief, early, ts, profile := robbed(t)
	lookup := request{Profile: profile, Verb: "lookup", ID: early.Manifest.ID(0)}
	ts.saves(s.Genesis, lookup)
	thief.misdates(s, early)
	lookup.TimeoutMs = 1000
	for before := thief.count(reads); thief.count(reads) == before; {
		ts.expect(code.Unavailable, lookup)
	}
}
