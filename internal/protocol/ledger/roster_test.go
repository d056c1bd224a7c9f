package ledger_test

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestHeadersNameTheRosterInForceAndItOnlyMovesForward(t *testing.T) {
	l := ledgertest.New(t, 4)
	second := ledger.RosterRef{Number: 2, Digest: digest.Hash{2}}
	change := func(r ledger.RosterRef) ledger.Note {
		return l.Decree(ledger.Decree{Act: ledger.ChangeMembers, Roster: r, Amends: second.Digest})
	}
	if note := change(second); !errors.Is(l.State.Try(&note, l.State.Tip.TimeMs), code.BadNote) {
		t.Error("the ledger takes a second roster before it has named the first")
	}
	first := ledger.RosterRef{Number: 1, Digest: second.Digest} // which every change amends
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.ChangeMembers, Roster: first})}})
	before := l.State
	block := l.Add(ledger.Proposal{Notes: []ledger.Note{change(second)}})
	later := l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.RemoveGateway, Old: l.Gateway.Public()})}})
	if block.Header.Roster != second || later.Header.Roster != second {
		t.Errorf("the headers name %v and %v", block.Header.Roster, later.Header.Roster)
	}
	for _, r := range []ledger.RosterRef{{}, {Number: 1}, {Number: 2, Digest: digest.Hash{3}}, {Number: 4}} {
		note := change(r)
		if err := l.State.Try(&note, l.State.Tip.TimeMs); !errors.Is(err, code.BadNote) {
			t.Errorf("roster %d after roster 2: %v", r.Number, err)
		}
	}
	forged := *block
	forged.Header.Roster.Number++
	if _, err := before.Apply(&forged); err == nil {
		t.Error("a header named a roster that no decree did")
	}
}
