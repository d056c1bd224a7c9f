package books_test

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/push"
	"tidewater.example/sealed/internal/service/books/markettest"
	"tidewater.example/sealed/internal/service/books/proofs"
	"tidewater.example/sealed/internal/service/daemon"
)

// A rebuildingSource spends on each trade what a stream spends on opening one of 2 KB. Like a stream that is behind,
// it works on many entries at once, so the office's own stages have to share the cores with those.
type rebuildingSource struct {
	source
	world   *sharetest.World
	attempt share.Attempt
}

func newRebuildingSource(b *testing.B, deals source) rebuildingSource {
	w, audit := sharetest.New(b, 64), share.NewAuditSecret()
	splitter, err := share.NewSplitter(w.Scope, w.Vault, audit.Public(), w.Delivery)
	must(b, err)
	w.Opener, err = share.NewOpener(w.Vault, audit.Public())
	must(b, err)
	draft := w.Draft(b, 2048)
	split := splitter.Split(draft)
	attempt := share.Attempt{Commitment: &split.Commitment, Ciphertext: split.Ciphertext, Secret: new(draft.PointSecret()), Recipient: audit.Recipient()}
	tried := []share.Attempt{attempt}
	w.Opener.OpenEach(w.Scope, tried)
	must(b, tried[0].Err)
	proof := &push.Proof{Block: make([]byte, 4000), Batch: make([]byte, 4000), Trade: make([]byte, 1100)}
	for _, t := range deals.trades {
		t.Proof = proof
	}
	return rebuildingSource{deals, w, attempt}
}

func (s rebuildingSource) Settle(context.Context, uint64, bool) iter.Seq2[*client.Trade, error] {
	const perEntry, atOnce = 200, 256
	return func(yield func(*client.Trade, error) bool) {
		entries := make(chan chan []*client.Trade, atOnce)
		go func() {
			defer close(entries)
			for trades := range slices.Chunk(s.trades, perEntry) {
				rebuilt := make(chan []*client.Trade, 1)
				entries <- rebuilt
				go func() {
					s.world.Opener.OpenEach(s.world.Scope, slices.Repeat([]share.Attempt{s.attempt}, len(trades)))
					rebuilt <- trades
				}()
			}
		}()
		for rebuilt := range entries {
			for _, t := range <-rebuilt {
				if !yield(t, nil) {
					return
				}
			}
		}
	}
}

// BenchmarkCatchUp times an office that is behind: it opens each trade, judges it, stores its proof and commits it to SQLite.
// Give it -benchtime 200000x, which is four times what its source reads ahead.
func BenchmarkCatchUp(b *testing.B) {
	if b.N == 1 {
		return
	}
	g := newGrid(b, 20_000*29*86400)
	deals := newRebuildingSource(b, g.signed(0, b.N))
	empty := open(b, markettest.Databases["SQLite"](b), g.Market)
	files, err := proofs.NewWriter(b.TempDir())
	must(b, err)
	defer files.Close()
	empty.BeforeCommit(func(trades []*client.Trade) {
		items := make([]proofs.Item, len(trades))
		for i, t := range trades {
			items[i] = proofs.Item{Position: t.Position, ID: t.ID, Proof: t.Proof}
		}
		if err := files.Put(items); err != nil {
			b.Error(err)
		}
	})
	daemon.PaceOfficesCollector()
	runtime.GC()
	own, _ := cpuTimes()
	b.ResetTimer()
	must(b, empty.Follow(b.Context(), deals))
	b.StopTimer()
	after, _ := cpuTimes()
	b.ReportMetric(float64((after-own).Microseconds())/float64(b.N), "office-µs/deal")
	b.ReportMetric(float64(after-own)/float64(b.Elapsed()), "cores")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "deals/s")
}
