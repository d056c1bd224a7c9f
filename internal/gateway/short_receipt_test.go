package gateway

import (
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestOnlyTheCallThatSavesATradeGetsAShortReceipt(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		isShort := func(d *share.Draft, allowed bool) bool {
			response, err := r.client.SubmitRequest(r.ctx, r.as(0), &api.SubmitRequest{Split: wire.Marshal(r.split(d)), ShortReceipt: allowed})
			r.must(err)
			_, err = r.position(d.ID(), response.Receipt, nil)
			r.must(err)
			var receipt ledger.Receipt
			r.must(wire.Unmarshal(response.Receipt, &receipt))
			return receipt.IsShort()
		}
		d := r.draft(0)
		if !isShort(d, true) {
			t.Error("a new trade gets a full receipt")
		}
		if isShort(d, true) {
			t.Error("a repeat gets a short receipt, by which the member cannot read the saved trade")
		}
		if isShort(r.draft(0), false) {
			t.Error("a caller gets a short receipt unasked")
		}
	})
}

// Members refuse a short receipt in a look-up, so one lying dealer could otherwise spoil every gateway's answers.
func TestADealersShortReceiptIsNotRelayed(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		id, _ := r.trade(0)
		r.handOver()
		r.with(func() {
			var receipt ledger.Receipt
			r.must(wire.Unmarshal(r.receipts[id], &receipt))
			receipt.Inclusion = receipt.Shortest()
			r.receipts[id] = wire.Marshal(&receipt)
		})
		_, err := r.lookup(r.startGateway(), id)
		r.want(code.Unavailable, err)
	})
}
