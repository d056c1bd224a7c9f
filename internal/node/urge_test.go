package node

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// A lying operator resets its dealer, and proposes an urge again and again at one height. Sealed, it would stop every node of version 2.
func TestNoNumberOfProposalsWinsAnUrgeThatIsNotAllowed(t *testing.T) {
	for allowed, want := range map[uint32]error{2: consensus.ErrAhead, 3: nil} {
		l := ledgertest.AtSecondVersion(t, 4)
		reset := ratchet.Reset(l.State.Ledger, l.State.Committee.Seats[1].Key, 1, l.State.Tip.TimeMs+60_000, l.Operator, rand.Reader).Pending
		scope := l.State.Handover.Scope()
		l.Add(ledger.Proposal{Notes: []ledger.Note{
			l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: allowed}),
			{Handover: (&handover.Rekey{Note: reset.Note}).Encode()},
			{Handover: scope.Sign(1, reset.Key, new(handover.Ask))},
		}})
		voter := bareDealer(t, l)
		urge := ledger.Note{Handover: wire.Marshal(&handover.Note{Epoch: scope.Epoch, Attempt: scope.Attempt, Body: new(handover.Urge)})}
		b, _, err := l.State.Compose(ledger.Proposal{TimeMs: uint64(time.Now().UnixMilli()), Notes: []ledger.Note{urge}, Exact: true}, voter.node.store)
		if err != nil {
			t.Fatal(err)
		}
		for round := range 10 {
			if err := voter.Check(t.Context(), b.Header.Height, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body)); !errors.Is(err, want) {
				t.Errorf("with version %d allowed, proposal %d gets %v, want %v", allowed, round, err, want)
			}
		}
	}
}
