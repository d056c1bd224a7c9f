package member

import (
	"bytes"
	"errors"
	"iter"
	"maps"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/merkle"
)

// A piece is one part of a log, with its path to the root.
type piece struct {
	data []byte
	path merkle.Path
}

func (p *piece) Code(c *wire.Codec) {
	c.Bytes(&p.data, PieceBytes)
	p.path.Code(c)
}

// A Served is a roster in the form in which it is sent.
type Served struct {
	*Roster
	Head []byte // for ParseHead

	whole  []byte
	summed logSum
}

// Serve encodes a roster for sending.
func Serve(r *Roster) *Served {
	s := &Served{Roster: r, whole: r.log()}
	s.summed = logSum{}.with(s.whole)
	h := headOf(r, s.summed)
	h.roster.digest = r.digestWith(s.summed)
	s.Head = wire.Marshal(wire.Func(h.code))
	return s
}

// Size returns the size of the log, in bytes.
func (s *Served) Size() uint64 { return uint64(len(s.whole)) }

// After returns what the log has beyond a size, unless that is more than a piece.
func (s *Served) After(size uint64) []byte {
	rest := s.whole[min(size, uint64(len(s.whole))):]
	if len(rest) > PieceBytes {
		return nil
	}
	return rest
}

// Piece returns a piece of the log as it was at a size, with its proof, or nil if there is
// no such piece. So a download can go on although the roster has changed since it began.
func (s *Served) Piece(size uint64, index uint32) []byte {
	start := uint64(index) * PieceBytes
	if size > uint64(len(s.whole)) || start >= size {
		return nil
	}
	full := size / PieceBytes
	then := logSum{s.summed.full[:full], s.whole[full*PieceBytes : size]}
	return wire.Marshal(&piece{s.whole[start:min(start+PieceBytes, size)], then.tree().Path(int(index))})
}

// An Assembly collects the pieces of one head's log.
//
// It presumes that the log begins as that of the roster at hand does, and has the pieces that an earlier run
// kept. Either may be of a roster that was never ordered. The root shows that, and they are then fetched too.
type Assembly struct {
	*Head
	base     *Roster
	shared   int            // how many of the first pieces are presumed to be those of base
	pieces   map[int][]byte // by index
	presumed map[int]bool   // those of the pieces that were not proven against this head
}

// NewAssembly begins to collect what a head's log has beyond that of base, which may be nil.
func NewAssembly(h *Head, base *Roster) *Assembly {
	base = base.orEmpty()
	return &Assembly{
		Head: h, base: base, shared: min(len(base.sum.full), max(h.size-1, 0)/PieceBytes),
		pieces: make(map[int][]byte), presumed: make(map[int]bool),
	}
}

func (a *Assembly) count() int { return (a.size + PieceBytes - 1) / PieceBytes }

// Missing yields the indexes of the pieces that are still needed.
func (a *Assembly) Missing() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := a.shared; i < a.count(); i++ {
			if a.pieces[i] == nil && !yield(i) {
				return
			}
		}
	}
}

// Presume takes a missing piece with no proof. The last piece is never presumed, so that Add has the last word.
func (a *Assembly) Presume(index int, data []byte) {
	if index < a.count()-1 && len(data) == PieceBytes {
		a.pieces[index], a.presumed[index] = data, true
	}
}

// Add verifies and keeps the answer to a request for a piece, and returns the piece without its proof.
func (a *Assembly) Add(index int, answer []byte) ([]byte, error) {
	var p piece
	if wire.Unmarshal(answer, &p) != nil || len(p.data) != min(a.size-index*PieceBytes, PieceBytes) ||
		!p.path.Proves(a.root, pieceHash(p.data), index, a.count()) {
		return nil, ErrOtherLog
	}
	a.pieces[index] = p.data
	delete(a.presumed, index)
	return p.data, nil
}

// Roster returns the verified roster, or nil while pieces are missing. An error means that the head is of no valid roster.
func (a *Assembly) Roster() (*Roster, error) {
	for range a.Missing() {
		return nil, nil
	}
	var fetched []byte
	for i := a.shared; i < a.count(); i++ {
		fetched = append(fetched, a.pieces[i]...)
	}
	base := a.base
	events, extends := bytes.CutPrefix(fetched, base.sum.tail)
	if !extends || a.shared < len(base.sum.full) {
		base, events = nil, append(base.log()[:a.shared*PieceBytes], fetched...)
	}
	r, err := base.Extend(a.Head, events)
	switch {
	case !errors.Is(err, ErrOtherLog):
		return r, err
	case len(a.presumed) > 0:
		maps.DeleteFunc(a.pieces, func(index int, _ []byte) bool { return a.presumed[index] })
		clear(a.presumed)
	case a.shared > 0: // two logs part near their ends, so go back twice as far each time
		a.shared = max(2*a.shared-len(a.base.sum.full)-1, 0)
	default:
		return nil, err
	}
	return a.Roster()
}
