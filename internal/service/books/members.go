package books

// Each member's part of a stretch is a list, with a sum. Moving two of those sums for every deal would cost as much as all its rows.
// So the lists of the latest stretches are in memory, and are read there. Each sum is stored once, some way into the next stretch.

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// The members are dealt into memberGroups. One group's sums are stored every groupEvery positions, so that no commit stores them all.
	memberGroups = 256
	groupEvery   = 1 << 9
)

func groupOf(member string) int64 { return int64(xxhash.Sum64String(member) % memberGroups) }

// storedAt returns the position from which sums has the lists of a group for a stretch.
func storedAt(stretch, group int64) int64 { return (stretch+1)<<stretchBits + group*groupEvery }

// stored reports whether sums has a member's list once the books have reached a position.
func (l list) stored(position int64) bool {
	return position >= storedAt(l.major, 0) && position >= storedAt(l.major, groupOf(l.member))
}

// A naming says that a trade is in a member's list.
type naming struct {
	member   string
	position int64
}

func (t *trade) appendNamings(to []naming) []naming {
	for _, name := range []optional{t.author, t.counterparty} {
		if name != "" {
			to = append(to, naming{string(name), t.position})
		}
	}
	return to
}

// A stretch is the members' lists for one stretch. A trade from a member to itself is in its list twice, as it is in two indexes.
type stretch struct {
	mu     sync.RWMutex
	groups [memberGroups]map[string]*[]uint32 // the positions' low bits
}

func (s *stretch) add(n naming) {
	s.mu.Lock()
	defer s.mu.Unlock()
	group := &s.groups[groupOf(n.member)]
	if *group == nil {
		*group = make(map[string]*[]uint32)
	}
	own := (*group)[n.member]
	if own == nil {
		own = new([]uint32)
		(*group)[n.member] = own
	}
	low := uint32(n.position & (1<<stretchBits - 1))
	at := len(*own)
	for at > 0 && (*own)[at-1] > low { // only a trade that has returned comes out of order
		at--
	}
	*own = slices.Insert(*own, at, low)
}

// between returns a member's positions from one to another of the stretch.
func (s *stretch) between(member string, first, last int64) (positions []int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	own := s.groups[groupOf(member)][member]
	if own == nil {
		return nil
	}
	base := first &^ (1<<stretchBits - 1)
	at, _ := slices.BinarySearch(*own, uint32(first-base))
	for ; at < len(*own) && base+int64((*own)[at]) <= last; at++ {
		positions = append(positions, base+int64((*own)[at]))
	}
	return slices.Compact(positions)
}

// recentMembers holds each stretch that has a trade and of which some list is not stored. A view takes the stretches before
// it begins. So whichever list it does not find there is in its sums, or has no trade up to the position that it was asked for.
type recentMembers struct {
	stretches atomic.Pointer[map[int64]*stretch] // replaced, and never changed
}

func (m *recentMembers) current() map[int64]*stretch {
	if known := m.stretches.Load(); known != nil {
		return *known
	}
	return nil
}

// firstRecent returns the first stretch of which some list is not stored at a position.
func firstRecent(position int64) int64 {
	return max(position-(memberGroups-1)*groupEvery, 0) >> stretchBits
}

// add is called by the one writer, once it has committed some trades and reached a position.
func (m *recentMembers) add(named []naming, position int64) {
	next, first := make(map[int64]*stretch), firstRecent(position)
	maps.Copy(next, m.current())
	maps.DeleteFunc(next, func(number int64, _ *stretch) bool { return number < first })
	for _, n := range named {
		number := n.position >> stretchBits
		if number < first {
			continue
		}
		if next[number] == nil {
			next[number] = new(stretch)
		}
		next[number].add(n)
	}
	m.stretches.Store(&next)
}

// load reads the recent stretches from the rows of trades, of which none may be missing.
func (m *recentMembers) load(v *view) error {
	after := max(firstRecent(v.head.position)<<stretchBits-1, 0)
	for first, last := range stretches(uint64(after), uint64(v.head.position), runBits) {
		trades, err := v.tradesBetween(uint64(first-1), uint64(last))
		if err != nil {
			return err
		}
		var named []naming
		for i := range trades {
			named = trades[i].appendNamings(named)
		}
		m.add(named, v.head.position)
	}
	return nil
}

// sumMembers moves the sums of the members' lists that are stored once the edit is, which began at a position.
func (e *edit) sumMembers(began int64) {
	enter := func(l list, position int64) { e.changes[l] = plus(e.changes[l], checksumOf(&position)) }
	for _, n := range e.named {
		if l := ofMember(n.member, n.position); l.stored(e.head.position) {
			enter(l, n.position)
		}
	}
	for number, recent := range e.members { // the writer alone changes them, so it reads them with no lock
		for group, lists := range recent.groups {
			if due := storedAt(number, int64(group)); due <= began || due > e.head.position {
				continue
			}
			for member, own := range lists {
				for _, low := range *own {
					enter(ofMember(member, number<<stretchBits), number<<stretchBits+int64(low))
				}
			}
		}
	}
}
