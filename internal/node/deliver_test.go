package node

import (
	"testing"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/handover"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/node/agenda"
	"tidewater.example/sealed/internal/share"
)

// A batch with one bad trade is never ordered whole. If it reaches a dealer after
// its block, no later block would refund a charge for it.
func TestBatchesThatComeAfterTheirBlocksCostNoQuota(t *testing.T) {
	l := ledgertest.New(t, 4)
	n := new(node)
	n.view.Store(&view{State: l.State})
	term := &term{node: n, committee: l.State.Committee, keys: &handover.Keys{Delivery: new(group.Scalar)}, agenda: agenda.New(4)}

	offer := l.Offer(batch.Bitmap{0b10}, l.Draft(), l.Draft())
	large := *offer.Manifest
	large.Commitments = append(large.Commitments, make([]byte, batch.MaxTrades*share.CommitmentSize)...)
	for i := range 1000 {
		c := *offer.Certificate
		c.Batch = batch.ID{byte(i), byte(i >> 8)}
		term.strike(&ledger.Block{Body: ledger.Body{Entries: []ledger.Entry{{Certificate: c}}}}, l.State)
		if ackless, err := term.admit(large.Gateway, c.Batch, &large); ackless || err != nil {
			t.Fatalf("batch %d: ackless is %v, and the error %v", i, ackless, err)
		}
	}
}
