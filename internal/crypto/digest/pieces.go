package digest

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"errors"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
)

// PieceSize is how much of the hashed bytes, the label included, a Piece holds. The last holds the rest.
const PieceSize = 16 << 10

// A Piece is a run of the bytes under a flat digest, with SHA-256's chaining value before them. The last piece
// leads to the digest, and each other to the chaining value of the next, so pieces verify singly from the end.
//
// To forge one takes a pseudo-preimage of SHA-256. It would only spoil an Assembly, whose first piece starts from SHA-256's own value.
type Piece struct {
	Index  int
	Before Hash // zero in the first piece
	Data   []byte
}

func (p *Piece) Code(c *wire.Codec) {
	c.Int(&p.Index, 1<<16)
	p.Before.Code(c)
	c.Bytes(&p.Data, PieceSize)
}

// PieceOf returns the piece of data that an Assembly needs when it holds so many, or nil if it needs none.
func PieceOf(label Label, data []byte, held int) *Piece {
	hashed := append(label.prefix(), data...)
	index := (len(hashed)-1)/PieceSize - held
	if index < 0 || held < 0 {
		return nil
	}
	start := index * PieceSize
	p := &Piece{Index: index, Data: hashed[start:min(start+PieceSize, len(hashed))]}
	if index > 0 {
		p.Before, _ = (&Piece{Data: hashed[:start]}).after()
	}
	return p
}

func (l Label) prefix() []byte { return append([]byte{byte(len(l))}, l...) }

// after returns the chaining value that follows p, and the digest if p is the last piece.
// The layout of a saved state is one that package hash promises to keep.
func (p *Piece) after() (chaining, sum Hash) {
	const magic = "sha\x03"
	h := sha256.New()
	if p.Index > 0 {
		state := slices.Concat([]byte(magic), p.Before[:], make([]byte, sha256.BlockSize))
		err := h.(encoding.BinaryUnmarshaler).UnmarshalBinary(binary.BigEndian.AppendUint64(state, uint64(p.Index)*PieceSize))
		if err != nil {
			panic(err)
		}
	}
	h.Write(p.Data)
	state, err := h.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		panic(err)
	}
	return Hash(state[len(magic):]), Hash(h.Sum(nil))
}

// An Assembly gathers the data under a digest, from its last piece to its first.
type Assembly struct {
	Label  Label
	Sum    Hash
	pieces []*Piece
}

// ErrFalsePiece is for a piece that is not part of an Assembly's data, or comes out of turn.
var ErrFalsePiece = errors.New("the piece is not the next one of the digest")

// Held returns how many pieces have been verified.
func (a *Assembly) Held() int { return len(a.pieces) }

// Add verifies and keeps the next piece.
func (a *Assembly) Add(p *Piece) error {
	chaining, sum := p.after()
	fits := sum == a.Sum && len(p.Data) > 0
	if len(a.pieces) > 0 {
		next := a.pieces[len(a.pieces)-1]
		fits = chaining == next.Before && p.Index == next.Index-1 && len(p.Data) == PieceSize
	}
	if !fits || p.Index == 0 && !bytes.HasPrefix(p.Data, a.Label.prefix()) {
		return ErrFalsePiece
	}
	a.pieces = append(a.pieces, p)
	return nil
}

// Data returns the whole, or nil while a piece is missing.
func (a *Assembly) Data() []byte {
	if len(a.pieces) == 0 || a.pieces[len(a.pieces)-1].Index > 0 {
		return nil
	}
	var hashed []byte
	for _, p := range slices.Backward(a.pieces) {
		hashed = append(hashed, p.Data...)
	}
	return hashed[len(a.Label.prefix()):]
}
