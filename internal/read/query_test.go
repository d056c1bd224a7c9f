package read

import (
	"math/bits"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/merkle"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/vault"
	"tidewater.example/sealed/internal/wire"
)

// The largest honest answer is from a dealer whose root was forged, about a trade of the largest size in a full batch.
func TestAnHonestAnswerIsWithinItsQuerysBound(t *testing.T) {
	for n := quorum.Size(4); n <= quorum.MaxSeats; n++ {
		piece := share.ClassOf(share.MaxBody).PieceSize(n)
		path := make(merkle.Path, bits.Len(batch.MaxTrades/batch.RunLength))
		run := &batch.Run{Classes: make([]byte, batch.RunLength), Pieces: make([]byte, batch.RunLength*piece), Path: path}
		for text, d := range map[Text]*Disclosure{
			NoText:       {Parts: slices.Repeat([]Part{{Verdict: Given}}, batch.MaxTrades)},
			Pieces:       {Parts: []Part{{Verdict: Given}}, Pieces: slices.Repeat([]Piece{{Bare: make([]byte, piece)}}, n.Threshold())},
			ProvenPieces: {Parts: []Part{{Verdict: Given}}, Pieces: slices.Repeat([]Piece{{Run: run}}, n.Threshold())},
		} {
			d.Proof = new(vault.Proof)
			q := &Query{Trades: make([]int, len(d.Parts)), Text: text}
			answer := wire.Marshal(d.seal(newCipher(group.Encoded{}, group.Encoded{}, digest.Hash{}, 0)))
			if len(answer) > q.MaxAnswer(n) {
				t.Errorf("at %d seats, text %d takes %d bytes, and the bound is %d", n, text, len(answer), q.MaxAnswer(n))
			}
		}
	}
}
