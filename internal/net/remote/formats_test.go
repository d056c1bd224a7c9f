package remote

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func FuzzBlocksRequest(f *testing.F) { wiretest.Fuzz(f, nil, &BlocksRequest{Height: 1, WaitMs: 5}) }

func FuzzStatusReply(f *testing.F) {
	wiretest.Fuzz(f, nil, &StatusReply{Handover: "idle"},
		&StatusReply{Progress: &Progress{Winners: []string{"n0", "n5"}}})
}

func FuzzBlocksReply(f *testing.F) {
	l := ledgertest.New(f, 4)
	o := l.Offer(nil, l.Draft())
	seed := &BlocksReply{
		Blocks:  []ledger.Block{*l.Add(ledger.Proposal{Offers: []ledger.Offer{o}})},
		Batches: []Attachment{{Batch: o.Certificate.Batch, Manifest: *o.Manifest, Columns: ColumnList{{Pieces: []byte("pieces")}}}},
	}
	wiretest.Fuzz(f, func(_ *testing.T, r *BlocksReply) {
		for i := range r.Batches {
			CheckManifest(l.State.Scope(1), r.Batches[i].Batch, &r.Batches[i].Manifest)
		}
	}, seed)
}

// So nodes that know of budgets and nodes that do not can ask each other for blocks.
func TestABudgetTravelsWhereAPositionWould(t *testing.T) {
	const height = 8 // its last byte, after the version
	want := wire.Marshal(&BlocksRequest{Position: 7, WaitMs: 5})
	want[height] = 1
	if got := wire.Marshal(&BlocksRequest{Height: 1, Budget: 7, WaitMs: 5}); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
