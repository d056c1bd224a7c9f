package books

// An index of trades by member would take two random insertions for each deal, which cost more than all else in a commit.
// So the members' lists of the latest stretch are in memory, and parties.go writes each stretch once it is full.

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/deal"
)

// A stretch is the members' lists for the positions that agree from stretchBits up.
type stretch struct {
	mu      sync.RWMutex
	lists   map[string][]uint32 // the positions' offsets in the stretch, in order
	entries int                 // in all lists
}

func offsetOf(position int64) uint32 { return uint32(position & (1<<stretchBits - 1)) }

// withOffset returns a list with an offset. It leaves as it was whatever part of the list somebody else may hold.
func withOffset(own []uint32, offset uint32) []uint32 {
	if len(own) == 0 || own[len(own)-1] < offset {
		return append(own, offset)
	}
	at, found := slices.BinarySearch(own, offset)
	if found {
		return own
	}
	return slices.Concat(own[:at], []uint32{offset}, own[at:])
}

// positionsBetween returns those of a list from one to another of its stretch.
func positionsBetween(own []uint32, first, last int64) (positions []int64) {
	base := first - int64(offsetOf(first))
	at, _ := slices.BinarySearch(own, offsetOf(first))
	for ; at < len(own) && base+int64(own[at]) <= last; at++ {
		positions = append(positions, base+int64(own[at]))
	}
	return positions
}

// allVoids is the name of the list of every void, which no member can have. It is part of version 4 of the tables, and releases up to 0.4.1 read it.
const allVoids = "#voids"

// members returns the names in whose lists a trade is.
func (t *trade) members() []string {
	names := []string{string(t.author), string(t.counterparty), ""}
	if t.kind == string(deal.KindVoid) {
		names[2] = allVoids
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func (s *stretch) add(t *trade) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range t.members() {
		s.lists[name] = withOffset(s.lists[name], offsetOf(t.position))
		s.entries++
	}
}

// The methods that read take nil for a stretch in which no trade names anybody.

func (s *stretch) list(member string) []uint32 {
	if s == nil {
		return nil
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lists[member]
}

// snapshot returns the lists, and a number that rises whenever they change.
func (s *stretch) snapshot() (lists map[string][]uint32, entries int) {
	if s == nil {
		return nil, 0
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return maps.Clone(s.lists), s.entries
}

// A memberIndex says where each stretch's lists are. It is replaced, and never changed. A view takes one before it begins,
// so the table has whatever that one says it has.
type memberIndex struct {
	stored int64              // the stretches before this one are in the table parties
	recent map[int64]*stretch // the others
}

// recentMembers holds the memberIndex. Only the holder of Books.writing changes it.
type recentMembers struct{ atomic.Pointer[memberIndex] }

// add enters a trade, unless its stretch is stored. That may be before it is committed, since nobody asks past the books' position.
func (m *recentMembers) add(t *trade) {
	if s := m.of(t.position >> stretchBits); s != nil {
		s.add(t)
	}
}

// of returns a stretch, which it makes if need be, or nil if that is stored.
func (m *recentMembers) of(number int64) *stretch {
	x := m.Load()
	if number < x.stored {
		return nil
	}
	if x.recent[number] == nil {
		x = &memberIndex{x.stored, maps.Clone(x.recent)}
		x.recent[number] = &stretch{lists: make(map[string][]uint32)}
		m.Store(x)
	}
	return x.recent[number]
}

// addReturned enters trades that lie before those of their lists. It copies each list once, and not for each trade.
func (m *recentMembers) addReturned(trades []trade) {
	for k, offsets := range offsetsByList(trades) {
		if s := m.of(k.stretch); s != nil {
			s.mu.Lock()
			s.lists[k.member] = sortedOnce(slices.Concat(s.lists[k.member], offsets))
			s.entries += len(offsets)
			s.mu.Unlock()
		}
	}
}

// A listKey names one member's list of one stretch.
type listKey struct {
	stretch int64
	member  string
}

func offsetsByList(trades []trade) map[listKey][]uint32 {
	offsets := make(map[listKey][]uint32)
	for _, t := range trades {
		for _, member := range t.members() {
			k := listKey{t.position >> stretchBits, member}
			offsets[k] = append(offsets[k], offsetOf(t.position))
		}
	}
	return offsets
}

// release forgets the first recent stretch, which has been stored.
func (m *recentMembers) release() {
	x := m.Load()
	next := &memberIndex{x.stored + 1, maps.Clone(x.recent)}
	delete(next.recent, x.stored)
	m.Store(next)
}

// load reads the stretches that are not stored from the rows of trades, of which none may be missing.
// Those that are full, as after a migration or a crash, it stores at once.
func (m *recentMembers) load(v *view) error {
	stored, err := v.storedStretches()
	if err != nil {
		return err
	}
	m.Store(&memberIndex{stored, make(map[int64]*stretch)})
	for first, last := range stretches(uint64(max(stored<<stretchBits-1, 0)), uint64(v.head.position), runBits) {
		trades, err := v.tradesBetween(uint64(first-1), uint64(last))
		if err != nil {
			return err
		}
		for i := range trades {
			m.add(&trades[i])
		}
		if number := last >> stretchBits; last == lastOf(number) {
			lists, _ := m.Load().recent[number].snapshot()
			if err := v.storeParties(number, partiesOf(number, lists), true); err != nil {
				return err
			}
			m.release()
		}
	}
	return nil
}

func lastOf(stretch int64) int64 { return (stretch+1)<<stretchBits - 1 }

// ownPositions returns those of a member's trades, in order, from one position to another of the same stretch.
func (v *view) ownPositions(member string, first, last int64) (own []int64, _ error) {
	number := first >> stretchBits
	switch {
	case v.trusting: // unchecked trades are in no list
		var position int64
		const query = `SELECT position FROM trades WHERE position BETWEEN $1 AND $2 AND (author = $3 OR counterparty = $3) ORDER BY position`
		err := v.query(query, []any{first, last, member}, []any{&position}, func() { own = append(own, position) })
		return own, err
	case number >= v.members.stored:
		return positionsBetween(v.members.recent[number].list(member), first, last), nil
	}
	offsets, err := v.storedList(number, member)
	return positionsBetween(offsets, first, last), err
}
