package read_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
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

// BenchmarkBesideCheats settles 256 trades of 2 KB, of which a member has spoilt one or 5%.
func BenchmarkBesideCheats(b *testing.B) {
	cheats := map[string]func(*readtest.World, *share.Draft) *share.Split{
		"none": func(w *readtest.World, d *share.Draft) *share.Split { return w.Splitter().Split(d) },
		"junk": func(w *readtest.World, d *share.Draft) *share.Split {
			dealing := w.Splitter().Deal(d)
			rand.Read(dealing.Ciphertext)
			return w.Splitter().Seal(dealing)
		},
		"signature": func(w *readtest.World, d *share.Draft) *share.Split {
			d.Sign(readtest.Counterparty, w.Verifier.Ledger())
			return w.Splitter().Split(d)
		},
		"shares": func(w *readtest.World, d *share.Draft) *share.Split {
			s := w.Splitter().Split(d)
			for _, victim := range mathrand.Perm(len(s.Sealed))[:w.Size.Faulty()] {
				s.Sealed[victim][0]++
			}
			return s
		},
	}
	for _, name := range slices.Sorted(maps.Keys(cheats)) {
		for _, count := range []int{1, 13} { // of 256
			w := readtest.New(b, 64)
			splits := make([]*share.Split, 256)
			for i := range splits {
				splits[i] = cheats["none"](w, w.Draft(2048))
			}
			for i := range count {
				splits[19*i] = cheats[name](w, w.Draft(2048))
			}
			block, err := w.Save(0, splits...)
			if err != nil {
				b.Fatal(err)
			}
			job := read.ForEntry(block.Block, 0, block.Manifest, 0)
			key, _ := readtest.Settlement.GrantKey()
			for _, road := range []read.Road{read.AnyRoad, read.VaultRoad} {
				b.Run(fmt.Sprintf("%s/%d/vault=%v", name, count, road == read.VaultRoad), func(b *testing.B) {
					r, source := newReader(w), &timed{World: w}
					w.Queries()
					for b.Loop() {
						if _, err := r.Read(b.Context(), source, job, &key, road); err != nil {
							b.Fatal(err)
						}
					}
					trades := float64(b.N * len(splits))
					b.ReportMetric(float64(len(w.Queries()))/float64(b.N), "queries/entry")
					b.ReportMetric(float64((b.Elapsed()-source.spent).Microseconds())/trades, "reader-µs/trade")
					b.ReportMetric(float64(source.spent.Microseconds())/trades, "dealers-µs/trade")
				})
			}
		}
	}
}
