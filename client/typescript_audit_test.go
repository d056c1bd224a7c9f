//go:build typescript

package client_test

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/profiles"
)

func TestTypeScriptOpensTheTradesOfEveryAuditKey(t *testing.T) {
	t.Parallel()
	s, drafts := acrossAuditKeys(t)
	ts := newScript(t)
	s.Grant(readtest.Stranger, 1)
	for _, who := range []byte{ann, bob, settlement, stranger} {
		profile := s.profile(t, who, s.good)
		for _, d := range drafts {
			ts.reads(profile, d.ID(), "any", d.Body)
		}
	}
}

func TestTypeScriptWithoutTheAuditKeyJudgesNoTrade(t *testing.T) {
	t.Parallel()
	ts := newScript(t)
	for _, spoil := range badBoxes {
		s, drafts := acrossAuditKeys(t)
		s.grantWithBoxes(spoil)
		profile, last := s.profile(t, stranger, s.good), drafts[4]
		ts.expect(code.NoAuditKey, task{Profile: profile, Verb: "read", ID: last.ID()})
		ts.reads(profile, drafts[3].ID(), "any", drafts[3].Body)

		s.Grant(readtest.Stranger, 1)
		ts.reads(profile, last.ID(), "any", last.Body)
	}
}

func TestTypeScriptCallsATradeLostOnlyIfNoGrantHasItsAuditKey(t *testing.T) {
	t.Parallel()
	s, drafts := withLostAuditKey(t)
	ts := newScript(t)
	read := task{Profile: s.profile(t, stranger, s.good), Verb: "read", ID: drafts[4].ID()}
	ts.expect(code.NoAuditKey, read)
	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 5, Last: 5}}})
	ts.expect(code.WrittenOff, read)
	s.Grant(readtest.Settlement, 1)
	ts.expect(code.NoAuditKey, read)
}

func TestTypeScriptBelievesNoGatewayThatHidesItsAuditKey(t *testing.T) {
	t.Parallel()
	s, drafts := acrossAuditKeys(t)
	ts := newScript(t)
	s.grantWithBoxes(badBoxes["empty"])
	s.Grant(readtest.Stranger, 1)
	for _, v := range s.hidingBoxes() {
		s.bad.set(v)
		ts.expect(code.Unavailable, task{Profile: s.profile(t, stranger, s.bad), Verb: "read", ID: drafts[4].ID(), TimeoutMs: 1500})
		ts.reads(s.profile(t, stranger, s.bad, s.good), drafts[4].ID(), "any", drafts[4].Body)
	}
}

func TestTypeScriptSavesATradeInFlightUnderTheNewAuditKey(t *testing.T) {
	s, ts := scripted(t, 4)
	s.changeAuditKeyInFlight()
	r := ts.saves(s.Genesis, task{Profile: s.profile(t, ann, s.bad), Verb: "submit", To: "bob", Body: body})
	if trade, err := s.as(readtest.Settlement).Read(within(t, ample), r.ID); err != nil || r.Epoch != 2 || !bytes.Equal(trade.Body, body) {
		t.Errorf("a trade of epoch %d: %v", r.Epoch, err)
	}
}

func TestTypeScriptReadsAllAgainUnderAReplacedKey(t *testing.T) {
	t.Parallel()
	s, drafts := acrossAuditKeys(t)
	ts, profile := newScript(t), s.profile(t, settlement, s.good)
	p, err := profiles.Load(profile)
	must(t, err)
	must(t, p.ReplaceKey([32]byte{stranger}))
	_, old := readtest.Settlement.GrantKey()
	s.Decree(&ledger.Decree{Act: ledger.RevokeGrant, Grant: genesis.Grant{Key: old}})
	s.Grant(readtest.Stranger, 1)
	for _, d := range drafts {
		ts.reads(profile, d.ID(), "any", d.Body)
	}
}
