package readtest

import (
	"crypto/rand"
	"slices"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/read"
	"tidewater.example/sealed/internal/share"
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
