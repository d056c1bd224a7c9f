package read_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// A meter is a gateway that counts the calls and the bytes of a read. It takes each liar's
// answer to be as large as a gateway lets it be, and empties a larger one as a gateway does.
type meter struct {
	*readtest.World
	liars        quorum.Seats
	calls, bytes int
}

func (m *meter) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	answers, err := m.World.Ask(ctx, q, want, avoid)
	m.calls++
	for seat, answer := range answers {
		if len(answer) > q.MaxAnswer(m.Size) {
			answers[seat] = nil
		}
		if m.liars.Has(seat) {
			m.bytes += q.MaxAnswer(m.Size)
		} else {
			m.bytes += len(answers[seat])
		}
	}
	return answers, err
}

// 21 liars answer first, and only 22 honest dealers are up. In the worst case a gateway has forged the roots
// of all but one of those, and the trade's neighbours are so large that an answer has room for few runs.
func TestLiarsCanPadNoRungBeyondASlowLink(t *testing.T) {
	const most = 3_750_000 // what 1 Mbit/s carries in the 30 s for which `sealed read` waits
	liars := seats(1, 21)
	for name, c := range map[string]struct {
		forged quorum.Seats
		sizes  []int
	}{
		"true roots":                   {0, []int{2000, 2000}},
		"forged roots":                 {seats(43, 21), []int{2000, 2000}},
		"forged roots of large trades": {seats(43, 21), []int{2000, share.MaxBody, share.MaxBody, share.MaxBody, share.MaxBody}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := readtest.New(t, 64)
			var drafts []*share.Draft
			var splits []*share.Split
			for i, size := range c.sizes {
				drafts = append(drafts, w.Draft(size))
				splits = append(splits, w.Splitter().Split(drafts[i]))
			}
			b, err := w.Save(c.forged, splits...)
			if err != nil {
				t.Fatal(err)
			}
			encoded, err := w.Receipt(drafts[0].ID())
			if err != nil {
				t.Fatal(err)
			}
			receipt, err := w.Verifier.Receipt(encoded)
			if err != nil {
				t.Fatal(err)
			}
			key, _ := readtest.Settlement.GrantKey()
			w.Break(readtest.Faults{Down: seats(22, 21), Liars: liars, Lie: func(q *read.Query, h *read.Holding, d *read.Disclosure) {
				readtest.WrongShares(q, h, d)
				for i := range d.Pieces {
					d.Pieces[i] = read.Piece{Seat: d.Pieces[i].Seat, Bare: make([]byte, len(d.Pieces[i].Bare))}
				}
				d.Columns = nil
			}})
			for kind, job := range map[string]*read.Job{"one trade": read.ForReceipt(receipt), "the entry": read.ForEntry(b.Block, 0, b.Manifest, 0)} {
				m := &meter{World: w, liars: liars}
				results, err := newReader(w).Read(t.Context(), m, job, &key, read.AnyRoad)
				if err != nil {
					t.Fatalf("%s: %v", kind, err)
				}
				wantTrades(t, drafts[:len(results)], results...)
				t.Logf("%s took %d calls and %d bytes", kind, m.calls, m.bytes)
				if m.bytes > most {
					t.Errorf("for %s, the liars had the reader sent %d bytes", kind, m.bytes)
				}
			}
		})
	}
}

// A budgeted is a meter that returns the answers so far once six runs have filled its budget.
type budgeted struct{ meter }

func (b *budgeted) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	if q.Text == read.ProvenPieces {
		want = min(want, 6)
	}
	return b.meter.Ask(ctx, q, want, avoid)
}

// The liars answer first, and all lend the same run that the reader lacks, in order to be asked again.
func TestLiarsCannotPadAReadByLendingOneRun(t *testing.T) {
	w := readtest.New(t, 64)
	draft, liars := w.Draft(2000), seats(43, 21)
	b := w.SaveAmongTheLargest(draft, 0)
	w.Break(readtest.Faults{Down: seats(22, 21), Liars: liars, Lie: func(q *read.Query, h *read.Holding, d *read.Disclosure) {
		if q.Text != read.ProvenPieces {
			readtest.WrongText(q, h, d)
			return
		}
		lacking := slices.Collect((w.Size.All() &^ q.Held).Each())[0]
		theirs, _ := read.Disclose(q, w.Holding(b, q.Epoch, lacking))
		d.Pieces = theirs.Pieces
	}})
	source := &budgeted{meter{World: w, liars: liars}}
	job, key := jobFor(t, w, draft.ID(), readtest.Counterparty)
	results, err := newReader(w).Read(t.Context(), source, job, key, read.AnyRoad)
	if err != nil {
		t.Fatal(err)
	}
	wantTrades(t, []*share.Draft{draft}, results...)
	if source.bytes > 2_500_000 {
		t.Errorf("the liars had the reader sent %d bytes", source.bytes)
	}
	t.Logf("the read took %d calls and %d bytes", source.calls, source.bytes)
}

func TestColumnsAreLentOneAtATime(t *testing.T) { sharetest.InBothForms(t, columnsAreLentOneAtATime) }

func columnsAreLentOneAtATime(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 64, form)
	id, b, faults := w.SaveJunkAmongLenders()
	for _, f := range faults {
		w.Break(f)
		one := readOne(t, w, newReader(w), id, readtest.Counterparty, read.AnyRoad)
		entry := readBlock(t, w, newReader(w), b, readtest.Settlement, read.AnyRoad)
		if !errors.Is(one.Err, code.MalformedTrade) || !errors.Is(entry[0].Err, code.MalformedTrade) {
			t.Errorf("a party finds %v, and settlement %v", one.Err, entry[0].Err)
		}
	}
}
