package member

import (
	"cmp"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/merkle"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A roster's log holds its cards and its earlier digests as a sequence of events. A new roster only
// appends to the log, so a member that has one roster needs only the end of the next one's.

const (
	// PieceBytes is the size of each piece of a log but the last. The pieces are the leaves of a Merkle tree.
	PieceBytes = 16 << 10
	// maxLogBytes bounds a log. A card's admission and retirement take at most 154 bytes.
	maxLogBytes = 154*MaxCards + 33*maxEarlier
)

// The kinds of event, in the order in which one change has them.
const (
	follows uint8 = iota // the digest of the roster before
	admits
	retires
)

// An event is one entry of a log. It is about Earlier[index] or Cards[index].
type event struct {
	number uint64 // of the roster that added it
	kind   uint8
	index  int
}

// log returns the roster's whole log.
func (r *Roster) log() []byte {
	events := make([]event, 0, len(r.Cards)+2*len(r.Earlier))
	var number uint64
	for i := range r.Cards {
		c := &r.Cards[i]
		number = max(number, c.Since)
		events = append(events, event{number, admits, i})
		if c.Retired() {
			events = append(events, event{max(number, c.Until), retires, i})
		}
	}
	for i := range r.Earlier {
		events = append(events, event{uint64(i) + 2, follows, i})
	}
	slices.SortFunc(events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.kind, b.kind), cmp.Compare(a.index, b.index))
	})
	return wire.Append(make([]byte, 0, usualCardBytes*len(events)), wire.Func(func(c *wire.Codec) {
		for _, e := range events {
			r.codeEvent(c, e)
		}
	}))
}

// codeEvent encodes an event of r, or decodes one and applies it to r.
func (r *Roster) codeEvent(c *wire.Codec, e event) {
	c.U8(&e.kind)
	switch e.kind {
	case follows:
		itemAt(c, &r.Earlier, e.index).Code(c)
	case admits:
		card := itemAt(c, &r.Cards, e.index)
		c.String(&card.Name, committee.MaxText)
		card.Address.Code(c)
		c.U64(&card.Since)
	case retires:
		c.Int(&e.index, MaxCards)
		if c.Decoding() && (e.index >= len(r.Cards) || r.Cards[e.index].Retired()) {
			c.Fail("card %d cannot be retired", e.index)
			return
		}
		card := &r.Cards[e.index]
		c.U64(&card.Until)
		if card.Until <= card.Since || card.Until > r.Number {
			c.Fail("card %d cannot be retired by roster %d", e.index, card.Until)
		}
	default:
		c.Fail("an event of kind %d", e.kind)
	}
}

// itemAt returns the item to encode, or appends one to decode into.
func itemAt[T any](c *wire.Codec, list *[]T, index int) *T {
	if c.Decoding() {
		index = len(*list)
		*list = append(*list, *new(T))
	}
	return &(*list)[index]
}

// replay applies whole events to r.
func (r *Roster) replay(events []byte) error {
	return wire.Unmarshal(events, wire.Func(func(c *wire.Codec) {
		for c.More() {
			r.codeEvent(c, event{})
		}
	}))
}

// A logSum is as much of a log as it takes to find its root, and that of any longer one.
type logSum struct {
	full []digest.Hash // of each piece that is full
	tail []byte        // the rest
}

func pieceHash(piece []byte) digest.Hash { return digest.Sum(digest.RosterPiece, piece) }

func (s logSum) size() int { return len(s.full)*PieceBytes + len(s.tail) }

// with returns the sum of the log that goes on with more bytes.
func (s logSum) with(more []byte) logSum {
	full, rest := slices.Clip(s.full), slices.Concat(s.tail, more)
	for ; len(rest) >= PieceBytes; rest = rest[PieceBytes:] {
		full = append(full, pieceHash(rest[:PieceBytes]))
	}
	if len(full) > len(s.full) {
		rest = slices.Clone(rest) // or it would keep the whole log alive
	}
	return logSum{full, rest}
}

func (s logSum) tree() merkle.Tree {
	if len(s.tail) == 0 {
		return merkle.New(s.full)
	}
	return merkle.New(append(slices.Clip(s.full), pieceHash(s.tail)))
}
