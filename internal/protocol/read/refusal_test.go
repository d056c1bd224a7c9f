package read_test

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// A grant is in force for trades that were saved before it. The reader hears only
// the liars, and from one to all of the honest dealers that can have missed its block.
func TestLaggingDealersDoNotRefuseANewGrant(t *testing.T) {
	for _, n := range []quorum.Size{4, 64} {
		w := readtest.New(t, n)
		drafts, b := w.Trade(2, 100)
		w.Grant(readtest.Stranger, 1)
		one, key := jobFor(t, w, drafts[0].ID(), readtest.Stranger)
		for _, lagging := range []int{1, int(n) - n.Quorum()} {
			f := readtest.Faults{Liars: seats(0, n.Faulty()), Lie: readtest.Liars["denies"], Unaware: seats(n.Faulty(), lagging)}
			for _, road := range roads {
				f.Down = n.All() &^ f.Liars &^ f.Unaware
				w.Break(f)
				for _, job := range []*read.Job{one, read.ForEntry(b.Block, 0, b.Manifest, 0)} {
					if results, err := newReader(w).Read(t.Context(), w, job, key, road); err != nil {
						t.Fatal(err)
					} else if !errors.Is(results[0].Err, code.Unconfirmed) {
						t.Fatalf("%d of %d seats lag, and the holder is told %v", lagging, n, results[0].Err)
					}
				}
				f.Down = 0
				w.Break(f)
				wantTrades(t, drafts, readBlock(t, w, newReader(w), b, readtest.Stranger, road)...)
			}
		}
	}
}

// A refusal takes a quorum of the sitting committee, each sure of its answer.
func TestWhatARefusalTakes(t *testing.T) {
	w := readtest.New(t, 7)
	drafts, _ := w.Trade(1, 100)
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Stranger)
	for range 2 { // in the trade's epoch, and in its grace
		for _, test := range []struct {
			readtest.Faults
			want code.Code
		}{
			{readtest.Faults{Down: seats(0, 2)}, code.NotAuthorized},
			{readtest.Faults{Liars: seats(0, 2), Lie: readtest.Liars["holds nothing"]}, code.NotAuthorized},
			{readtest.Faults{Down: seats(0, 3)}, code.Unconfirmed},
			{readtest.Faults{Down: seats(0, 2), Unsure: seats(2, 1)}, code.Unconfirmed},
			{readtest.Faults{Down: seats(0, 5)}, code.Unavailable},
		} {
			w.Break(test.Faults)
			results, err := newReader(w).Read(t.Context(), w, job, key, read.AnyRoad)
			if err == nil {
				err = results[0].Err
			}
			if code.Of(err) != test.want {
				t.Errorf("%+v: %v", test, err)
			}
		}
		w.Handover()
	}
}
