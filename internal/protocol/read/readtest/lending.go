package readtest

import (
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/read"
)

// SaveJunkAmongLenders saves a trade that only whole columns can show to be malformed, in a batch whose last f
// roots are forged. It returns the trade's ID and block, and two sets of faults under which a reader must ask some
// dealers again and again. In the first, only those f and one other are up. In the second, f liars
// all give the same column that the reader lacks, and deny the trade each time.
func (w *World) SaveJunkAmongLenders() (share.ID, *Block, []Faults) {
	f := w.Size.Faulty()
	some := quorum.Size(f).All()
	forged, liars := some<<(int(w.Size)-f), some<<w.Size.Threshold()
	dealing := w.Splitter().Deal(w.Draft(100))
	rand.Read(dealing.Ciphertext)
	split := w.Splitter().Seal(dealing)
	b, err := w.Save(forged, split)
	w.must(err)
	lend := func(q *read.Query, h *read.Holding, d *read.Disclosure) {
		if q.Text != read.Columns {
			return
		}
		lacking := slices.Collect((w.Size.All() &^ q.Held).Each())[0]
		*d = read.Disclosure{Parts: make([]read.Part, len(d.Parts)), Columns: []batch.Column{b.holdings[lacking].Columns[0]}}
	}
	return split.Commitment.ID(), b, []Faults{{Down: w.Size.All() &^ forged &^ 1}, {Down: w.Size.All() &^ forged &^ liars &^ 1, Liars: liars, Lie: lend}}
}

// A Staller is an honest gateway beside liars who answer only when the honest answers are too few, a few at a time,
// at the last moment, and with as much junk as a gateway passes on. One of them spoils the bare pieces at once.
type Staller struct {
	*World
	Pause time.Duration // how long the first query that waits really lasts, for a reader whose clock cannot be set

	liars  quorum.Seats
	atOnce int
	waits  atomic.Int64
}

// SaveAmongStallers saves a trade, and a run's worth of the largest neighbours, in a batch whose last f roots are forged.
// Only those f and one other honest dealer are up, beside f liars of whom so many answer at a time.
func (w *World) SaveAmongStallers(d *share.Draft, atOnce int) *Staller {
	f := w.Size.Faulty()
	some := quorum.Size(f).All()
	forged, liars := some<<(int(w.Size)-f), some<<w.Size.Threshold()
	w.SaveAmongTheLargest(d, forged)
	spoiler := quorum.Seats(1) << w.Size.Threshold()
	w.Break(Faults{Down: w.Size.All() &^ forged &^ spoiler &^ 1, Liars: spoiler, Lie: WrongText})
	return &Staller{World: w, liars: liars &^ spoiler, atOnce: atOnce}
}

// SaveAmongFillers is like SaveAmongStallers, but only one honest dealer's root is forged, so a reader lacks just one
// key share or run. The liars give exactly as many answers as are wanted, so that no response comes back short.
// If spoiled is set, one of them at once gives a true key share and a wrong piece.
func (w *World) SaveAmongFillers(d *share.Draft, spoiled bool) *Staller {
	some := quorum.Size(w.Size.Faulty()).All()
	forged, liars := quorum.Seats(1)<<(w.Size-1), some<<w.Size.Threshold()
	w.SaveAmongTheLargest(d, forged)
	var spoiler quorum.Seats
	if spoiled {
		spoiler.Add(w.Size.Threshold())
	}
	w.Break(Faults{Down: w.Size.All() &^ forged &^ spoiler &^ some, Liars: spoiler, Lie: WrongText})
	return &Staller{World: w, liars: liars &^ spoiler, atOnce: liars.Len()}
}

// SaveAmongTheLargest saves a trade whose neighbours are so large that an answer has room for one run.
func (w *World) SaveAmongTheLargest(d *share.Draft, forged quorum.Seats) *Block {
	splits := []*share.Split{w.Splitter().Split(d)}
	for range batch.RunLength - 1 {
		splits = append(splits, w.Splitter().Split(w.Draft(share.MaxBody)))
	}
	b, err := w.Save(forged, splits...)
	w.must(err)
	return b
}

// Waits returns how many queries would each have lasted for the gateway's 3 s.
func (s *Staller) Waits() int { return int(s.waits.Load()) }

// Ask implements read.Source.
func (s *Staller) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	answers, err := s.World.Ask(ctx, q, want, avoid)
	if err != nil || len(answers) == want {
		return answers, err
	}
	if s.waits.Add(1) == 1 {
		time.Sleep(s.Pause)
	}
	size, most := 0, min(want, len(answers)+s.atOnce)
	for _, answer := range answers {
		size += len(answer)
	}
	for seat := range (s.liars &^ avoid).Each() {
		if len(answers) == most || q.Text != read.Columns && size >= read.PieceBudget {
			break
		}
		answers[seat] = make([]byte, q.MaxAnswer(s.Size))
		size += len(answers[seat])
	}
	return answers, nil
}
