package client_test

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestAGapIsNamedOnlyOnProofAndAfterAFailedRead(t *testing.T) {
	s := newSite(t, 4)
	s.Trade(1, 100)
	drafts, lostBlock := s.Trade(2, 100)
	s.Trade(1, 100)
	reader := s.as(readtest.Counterparty)
	setAll := func(v vice) { s.bad.set(v); s.good.set(v) }
	// settle returns a letter for each trade: R if it was rebuilt, and W if it is written off.
	settle := func(m *client.Member) (marks string, err error) {
		for trade, err := range m.Settle(within(t, ample), 1, false) {
			switch {
			case err != nil:
				return marks, err
			case trade.WrittenOff && trade.Body == nil && !trade.Malformed && trade.ID == drafts[trade.Position-2].ID():
				marks += "W"
			case trade.Body != nil && !trade.WrittenOff:
				marks += "R"
			default:
				t.Fatalf("settle yields %+v", trade)
			}
		}
		return marks, nil
	}
	hiding := vice{relays: func(q *read.Query) quorum.Seats {
		if q.Height == lostBlock.Header.Height {
			return 1 // one column is left
		}
		return quorum.Size(4).All()
	}}
	unproven := func(what string, v vice) {
		t.Helper()
		setAll(v)
		if _, err := reader.WithTimeout(5*patience).Read(within(t, ample), drafts[1].ID()); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("%s, a read gives %v", what, err)
		}
		if marks, err := settle(s.as(readtest.Settlement).WithTimeout(5 * patience)); err == nil || len(marks) > 1 {
			t.Errorf("%s, settle gives %q and %v", what, marks, err)
		}
	}
	unproven("with no decree", hiding)
	unproven("on the gateways' word", refusingOnly(api.GatewayServiceReadProcedure, math.MaxInt32, code.WrittenOff.Errorf("trust us")))
	forging := hiding
	forging.record = func(r *ledger.RegistryRecord) { r.WrittenOff = ledger.Spans{{First: 1, Last: 4}} }
	unproven("with a forged record", forging)
	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 2, Last: 2}}})
	unproven("with another position written off", hiding)

	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 3, Last: 3}}})
	if _, err := reader.Read(within(t, ample), drafts[1].ID()); !errors.Is(err, client.ErrWrittenOff) {
		t.Errorf("a read of the lost trade gives %v", err)
	}
	if marks, err := settle(s.as(readtest.Settlement)); marks != "RWWR" || err != nil {
		t.Errorf("settle gives %q and %v", marks, err)
	}

	setAll(vice{})
	if trade, err := reader.Read(within(t, ample), drafts[1].ID()); err != nil || !bytes.Equal(trade.Body, drafts[1].Body) {
		t.Errorf("a write-off hides a trade that can be rebuilt: %v", err)
	}
	if marks, err := settle(s.as(readtest.Settlement)); marks != "RRRR" || err != nil {
		t.Errorf("once the batch is back, settle gives %q and %v", marks, err)
	}
}

// The batch is back, or was written off by mistake. The member tries the liar first.
func TestOneGatewayCannotPassARecoverableTradeOffAsAGap(t *testing.T) {
	s := newSite(t, 4)
	drafts, _ := s.Trade(1, 100)
	s.Decree(&ledger.Decree{Act: ledger.WriteOff, Lost: ledger.Spans{{First: 1, Last: 1}}})
	hiding := vice{relays: func(*read.Query) quorum.Seats { return 1 }}
	s.bad.set(hiding)
	// With this much Patience, no wait for the honest gateway runs out.
	l, err := client.Connect(s.Genesis, client.Options{Gateways: []client.Gateway{s.bad.Gateway, s.good.Gateway}, Patience: ample})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if _, err := l.Member(readtest.Counterparty).Via("bad").Read(within(t, ample), drafts[0].ID()); err != nil {
		t.Errorf("a read gives %v", err)
	}
	for trade, err := range l.Member(readtest.Settlement).Via("bad").Settle(within(t, ample), 1, false) {
		if err != nil || trade.WrittenOff {
			t.Errorf("settle gives %+v and %v", trade, err)
		}
	}

	// Nor can one gateway keep a real gap from being named, by never admitting a failure.
	s.good.set(hiding)
	s.bad.set(refusingOnly(api.GatewayServiceReadProcedure, math.MaxInt32, code.Overloaded.Errorf("try again")))
	if _, err := s.as(readtest.Counterparty).Read(within(t, ample), drafts[0].ID()); !errors.Is(err, client.ErrWrittenOff) {
		t.Errorf("a read of a lost trade gives %v", err)
	}
}
