package read_test

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/read"
	"tidewater.example/sealed/internal/read/readtest"
	"tidewater.example/sealed/internal/share"
)

// timed keeps the dealers' time apart from the reader's.
type timed struct {
	*readtest.World
	spent time.Duration
}

func (s *timed) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	defer func(began time.Time) { s.spent += time.Since(began) }(time.Now())
	return s.World.Ask(ctx, q, want, avoid)
}

// BenchmarkRead reads 2 KB trades from 64 dealers, one at a time and 256 at a time.
func BenchmarkRead(b *testing.B) {
	w := readtest.New(b, 64)
	drafts, block := w.Trade(256, 2048)
	one, key := jobFor(b, w, drafts[100].ID(), readtest.Settlement)
	all := read.ForEntry(block.Block, 0, block.Manifest, 0)
	liar := readtest.Faults{Liars: 1, Lie: readtest.Liars["wrong unless proven"]}
	for _, test := range []struct {
		name   string
		job    *read.Job
		road   read.Road
		faults readtest.Faults
	}{
		{"one/keys", one, read.KeyRoad, readtest.Faults{}},
		{"one/vault", one, read.VaultRoad, readtest.Faults{}},
		{"one/new-liar", one, read.AnyRoad, liar},
		{"batch/keys", all, read.KeyRoad, readtest.Faults{}},
		{"batch/vault", all, read.VaultRoad, readtest.Faults{}},
		{"batch/new-liar", all, read.AnyRoad, liar},
	} {
		b.Run(test.name, func(b *testing.B) {
			w.Break(test.faults)
			now, source, trades := time.Now(), &timed{World: w}, 0
			r := read.NewReader(w.Verifier, func() time.Time { return now })
			for b.Loop() {
				now = now.Add(24 * time.Hour) // liars are forgotten
				results, err := r.Read(b.Context(), source, test.job, key, test.road)
				if err != nil || results[0].Err != nil {
					b.Fatal(results, err)
				}
				trades += len(results)
			}
			b.ReportMetric(float64((b.Elapsed()-source.spent).Microseconds())/float64(trades), "reader-µs/trade")
			b.ReportMetric(float64(source.spent.Microseconds())/float64(trades), "dealers-µs/trade")
		})
	}
}

// BenchmarkBesideLiars reads one trade again and again beside 21 liars that answer
// first. A grant holder learns to avoid them, and a party must not.
func BenchmarkBesideLiars(b *testing.B) {
	w := readtest.New(b, 64)
	drafts, _ := w.Trade(256, 2048)
	for _, lie := range []string{"wrong shares", "wrong unless proven", "wrong shape", "denies"} {
		for name, who := range map[string]*share.Keys{"party": readtest.Counterparty, "grant": readtest.Settlement} {
			b.Run(lie+"/"+name, func(b *testing.B) {
				w.Break(readtest.Faults{Liars: seats(0, 21), Lie: readtest.Liars[lie]})
				job, key := jobFor(b, w, drafts[100].ID(), who)
				r, source := newReader(w), &timed{World: w}
				w.Queries()
				for b.Loop() {
					if _, err := r.Read(b.Context(), source, job, key, read.AnyRoad); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(len(w.Queries()))/float64(b.N), "queries/read")
				b.ReportMetric(float64((b.Elapsed()-source.spent).Microseconds())/float64(b.N), "reader-µs/read")
				b.ReportMetric(float64(source.spent.Microseconds())/float64(b.N), "dealers-µs/read")
			})
		}
	}
}
