package client_test

import (
	"slices"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

var noQuorum = vice{tip: func(digest.Hash) (*attest.TipProof, error) { return nil, code.Unconfirmed }}

func TestAGrantGivesUpItsAuditKeysWithNoQuorum(t *testing.T) {
	s, _ := acrossAuditKeys(t)
	s.setBoth(noQuorum)
	held, lacking, err := s.as(readtest.Settlement).AuditSecrets(within(t, ample))
	if err != nil || len(lacking) > 0 || len(held) != len(s.AuditKeys) {
		t.Errorf("it exports %d of %d audit keys and lacks %d: %v", len(held), len(s.AuditKeys), len(lacking), err)
	}
}

func TestSettlementPassesALostAuditKeyWithNoQuorum(t *testing.T) {
	s, _ := withLostAuditKey(t)
	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 5, Last: 5}}})
	s.setBoth(noQuorum)
	var lost []bool
	for trade, err := range s.ledger.Member(readtest.Stranger).Settle(within(t, ample), 1, false) {
		if err != nil {
			t.Fatalf("after %d trades: %v", len(lost), err)
		}
		lost = append(lost, trade.WrittenOff)
		if trade.Position == 6 {
			break // nothing can prove that it is the last
		}
	}
	if !slices.Equal(lost, []bool{false, false, false, false, true, false}) {
		t.Errorf("which trades are written off: %v", lost)
	}
}

func TestASplitThatWasKeptIsNotSentOnceItsAuditKeyIsReplaced(t *testing.T) {
	t.Parallel()
	s, m := idleMember(t, 0)
	splitter, err := m.Splitter(within(t, ample))
	if err != nil {
		t.Fatal(err)
	}
	draft, err := m.Prepare(counterparty, body)
	if err != nil {
		t.Fatal(err)
	}
	s.SetAuditKey()
	s.Handover()
	m.Ledger().Idle(leaseTerm)
	before := s.bad.count(api.GatewayServiceSubmitProcedure)
	_, err = m.SaveSplit(within(t, ample), splitter.Split(draft))
	if sent := s.bad.count(api.GatewayServiceSubmitProcedure) - before; sent > 0 || code.Of(err) != code.StaleEpoch {
		t.Errorf("it sent %d splits, and ended with %v", sent, err)
	}
}

func TestARangeIsSettledWhateverExcuseComesForTheLedgersEnd(t *testing.T) {
	t.Parallel()
	s, _ := acrossAuditKeys(t)
	s.setBoth(vice{tip: func(digest.Hash) (*attest.TipProof, error) { return nil, code.Overloaded }})
	m := s.as(readtest.Settlement)
	positions, err := positionsOf(m.SettleRange(within(t, ample), client.Range{To: 2}), func(uint64) bool { return true })
	if err != nil || !slices.Equal(positions, []uint64{1, 2}) {
		t.Errorf("it gives %v: %v", positions, err)
	}
}
