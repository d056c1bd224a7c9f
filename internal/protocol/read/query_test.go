package read

import (
	"math/bits"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/vault"
	"tidewater.example/sealed/internal/protocol/batch"
)

// The largest honest answers are from a dealer whose root was forged, about a trade in a full batch.
// They hold at least one text, and all of that dealer's if the trades are of the usual size.
func TestAnHonestAnswerIsWithinItsQuerysBound(t *testing.T) {
	path := make(merkle.Path, bits.Len(batch.MaxTrades/batch.RunLength-1))
	for n := quorum.Size(4); n <= quorum.MaxSeats; n++ {
		check := func(q *Query, d *Disclosure) {
			q.Trades, d.Proof = make([]int, len(d.Parts)), new(vault.Proof)
			answer := wire.Marshal(d.seal(newCipher(group.Encoded{}, group.Encoded{}, digest.Hash{}, 0)))
			if len(answer) > q.MaxAnswer(n) || len(answer) > MaxAnswer {
				t.Errorf("at %d seats, text %d takes %d bytes, and the bound is %d", n, q.Text, len(answer), q.MaxAnswer(n))
			}
		}
		all := slices.Repeat([]Part{{Verdict: Given}}, batch.MaxTrades)
		check(&Query{Text: NoText}, &Disclosure{Parts: all})
		column := batch.Column{Pieces: make([]byte, batch.MaxBytes/n.Threshold())}
		check(&Query{Text: Columns, ColumnSize: len(column.Pieces)}, &Disclosure{Parts: all, Columns: []batch.Column{column}})
		for class := share.Class(0); class.Valid(); class++ {
			size := share.KeyedForm.PieceSize(class, n)
			run := &batch.Run{Classes: make([]byte, batch.RunLength), Pieces: make([]byte, batch.RunLength*size), Path: path}
			for text, piece := range map[Text]Piece{Pieces: {Bare: make([]byte, size)}, ProvenPieces: {Run: run}} {
				q := &Query{Text: text}
				fit := q.fitting(n, share.KeyedForm, slices.Values(slices.Repeat([]Piece{piece}, n.Threshold())))
				if len(fit) == 0 || class.Capacity() <= 2048 && len(fit) < n.Threshold() {
					t.Errorf("at %d seats, only %d of text %d fit for trades of %d bytes", n, len(fit), text, class.Capacity())
				}
				check(q, &Disclosure{Parts: all[:1], Pieces: fit})
			}
		}
	}
}
