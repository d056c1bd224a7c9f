package digest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPiecesOfAFlatDigestVerifySingly(t *testing.T) {
	const label = CommitteeWhole
	onePiece := PieceSize - len(label.prefix())
	for _, size := range []int{1, onePiece - 1, onePiece, onePiece + 1, onePiece + PieceSize, 70_000} {
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		a := &Assembly{Label: label, Sum: Sum(label, data)}
		for a.Data() == nil {
			p := PieceOf(label, data, a.Held())
			lies := map[string]func(*Piece){
				"a changed byte": func(p *Piece) { p.Data[len(p.Data)/2] ^= 1 },
				"a byte less":    func(p *Piece) { p.Data = p.Data[:len(p.Data)-1] },
				"a byte more":    func(p *Piece) { p.Data = append(p.Data, 0) },
				"a later index":  func(p *Piece) { p.Index++ },
			}
			if p.Index > 0 {
				lies["another chaining value"] = func(p *Piece) { p.Before[0] ^= 1 }
				lies["the piece before"] = func(p *Piece) { *p = *PieceOf(label, data, a.Held()+1) }
			}
			for name, lie := range lies {
				forged := &Piece{p.Index, p.Before, slices.Clone(p.Data)}
				lie(forged)
				if a.Add(forged) == nil {
					t.Fatalf("piece %d of %d bytes passes with %s", p.Index, size, name)
				}
			}
			if err := a.Add(p); err != nil {
				t.Fatalf("piece %d of %d bytes: %v", p.Index, size, err)
			}
		}
		if !bytes.Equal(a.Data(), data) || PieceOf(label, data, a.Held()) != nil {
			t.Errorf("%d pieces do not make the %d bytes", a.Held(), size)
		}
	}
}
