package secrecy

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// A mark is eight bytes that nodes saw as part of one trade.
type mark struct {
	word  uint64
	trade *history.Trade
}

type marks []mark

// add cuts fields into words. A leak from the same code lands at the same offset
// of its field in every trade, so words need not overlap.
func (m *marks) add(t *history.Trade, fields ...[]byte) {
	for _, field := range fields {
		for ; len(field) >= 8; field = field[8:] {
			if word := binary.BigEndian.Uint64(field); word != 0 { // a seat with no key is sent zeros
				*m = append(*m, mark{word, t})
			}
		}
	}
}

// spoiltZeros reports whether a field has exactly one bit set. That is what a cheater's
// replay makes of the zeros for a seat with no key, and two such often match by chance.
func spoiltZeros(field []byte) bool {
	ones := 0
	for _, b := range field {
		ones += bits.OnesCount8(b)
	}
	return ones == 1
}

// links looks for bytes that recur among one member's trades and in nobody else's.
// It takes everything that any seat was sent of a trade or asked about it.
func (r *Run) links() {
	var seen marks
	for _, t := range r.targets {
		for _, s := range t.sightings {
			c := s.Manifest.At(s.index)
			seen.add(t.Trade, c.R[:], c.Readers[0][:], c.Readers[1][:], c.Serial[:], c.Binding[:], s.Manifest.Piece(&s.Column, s.index),
				s.item(s.Ts), s.item(s.Ks), s.item(s.Zeros), s.item(s.Responses), s.item(s.Paths))
			if sealed := s.item(s.Sealed); !spoiltZeros(sealed) || !r.Order.Committees[s.Manifest.Epoch].Seats[s.Column.Seat].Keyless() {
				seen.add(t.Trade, sealed)
			}
		}
	}
	var queries read.QueryList
	for _, name := range []string{remote.Read.Name, remote.ReadPast.Name} {
		r.messages(name, func(m *tap.Message) {
			var q read.Query
			if wire.Unmarshal(m.Request, &q) == nil {
				queries = append(queries, q)
			}
		})
	}
	r.messages(remote.ReadList.Name, func(m *tap.Message) {
		var list read.QueryList
		if wire.Unmarshal(m.Request, &list) == nil {
			queries = append(queries, list...)
		}
	})
	for _, q := range queries {
		if len(q.Trades) != 1 {
			continue
		}
		// A grant's key is public, and the same for every trade.
		if c, ok := r.Order.Commitment(q.Height, q.Entry, q.Trades[0]); ok && c.Admits(q.Reader) && r.honest[c.ID()] != nil {
			seen.add(r.honest[c.ID()], q.Reader[:], q.Ephemeral[:])
		}
	}
	for _, pair := range seen.links() {
		r.Add(linked, "%x and %x, by %016x", pair[0].trade.ID, pair[1].trade.ID, pair[0].word)
	}
	r.Checked("trades_compared_with_their_members_others", seen.linkable())
}

// links returns two trades for each word that only one member's trades have.
func (m marks) links() (pairs [][2]mark) {
	slices.SortFunc(m, func(a, b mark) int { return cmp.Compare(a.word, b.word) })
	for start, end := 0, 0; start < len(m); start = end {
		first := m[start].trade
		var other *history.Trade
		from, to := true, true
		for ; end < len(m) && m[end].word == m[start].word; end++ {
			if t := m[end].trade; t != first {
				other = t
				from = from && (t.From == first.From || t.To == first.From)
				to = to && (t.From == first.To || t.To == first.To)
			}
		}
		if other != nil && (from || to) {
			pairs = append(pairs, [2]mark{m[start], {m[start].word, other}})
		}
	}
	return pairs
}

// linkable counts the trades that have a member in common with another.
func (m marks) linkable() (count int) {
	trades, deals := make(map[*history.Trade]bool), make(map[int32]int)
	for _, mark := range m {
		if t := mark.trade; !trades[t] {
			trades[t] = true
			deals[t.From]++
			deals[t.To]++
		}
	}
	for t := range trades {
		if deals[t.From] > 1 || deals[t.To] > 1 {
			count++
		}
	}
	return count
}
