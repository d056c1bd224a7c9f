package agent

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/agent/notes"
)

// listName is that of the one record which holds the office's list, however long that is.
var listName = fingerprint("list")

// commitments holds what the member's limits are computed from. Memory is the truth while the agent runs.
// The folder has the origin's mark only while it holds all of that, so the next run knows whether it can go by the folder.
type commitments struct {
	records
	writing   namedLocks    // by a deal, so that whoever finds one in own knows that its write has ended
	reviewing chan struct{} // held by the one caller that uses findAbandoned
	released  atomic.Uint64 // counts releases

	saving sync.Mutex // held by save; it is taken before writing

	mu        sync.Mutex
	own       map[deal.ID]commitment // what this profile has signed or accepted, and the deals that a watch has proven
	reserved  map[deal.ID]commitment // the offers that wait for their pledges; nobody has them, so they are never stored
	standing  map[deal.ID]commitment // the deals of the office's last list, and those that its watch has given since
	complete  bool                   // an office has listed the deals for this very folder
	origin    origin
	notesMark origin           // that of the notes' folder, which a command renames with each note
	unsaved   map[deal.ID]bool // those of own that the folder lacks
	listDirty bool             // the folder lacks the last list
	placing   map[deal.ID]int  // the requests that may be about to queue an acceptance
	abandoned map[deal.ID]bool // see findAbandoned
}

// counted yields each deal once. The caller holds mu.
func (s *commitments) counted(yield func(commitment) bool) {
	for id, c := range s.own {
		if c.Price == nil {
			c.Price = s.standing[id].Price
		}
		if !yield(c) {
			return
		}
	}
	for id, c := range s.standing {
		if _, isOwn := s.own[id]; !isOwn && !yield(c) {
			return
		}
	}
	for id, c := range s.reserved {
		_, isOwn := s.own[id]
		if _, stands := s.standing[id]; !isOwn && !stands && !yield(c) {
			return
		}
	}
}

func (s *commitments) count() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range s.counted {
		n++
	}
	return n
}

func (s *commitments) isComplete() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.complete
}

func (s *commitments) stands(id deal.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, stands := s.standing[id]
	return stands
}

// has reports whether a deal counts on more than an office's word.
func (s *commitments) has(id deal.ID) bool {
	defer s.writing.lock(id.String())()
	_, has := s.find(id)
	return has
}

func (s *commitments) find(id deal.ID) (commitment, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, has := s.own[id]
	return c, has
}

// repeat reports whether a commitment counts already. It then records what is new about it.
func (s *commitments) repeat(c commitment) (counted bool, _ error) {
	defer s.writing.lock(c.Deal.String())()
	held, has := s.find(c.Deal)
	if !has || c.Offered && !held.Offered {
		return false, nil
	}
	return true, s.merge(held, c)
}

// merge notes another reason why a deal counts. The caller holds the deal's lock.
func (s *commitments) merge(held, c commitment) error {
	tickets := ticketsWith(held.Tickets, c)
	if slices.Equal(tickets, held.Tickets) {
		return nil
	}
	held.Tickets = tickets
	if err := s.store(held); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.own[c.Deal] = held
	delete(s.abandoned, c.Deal)
	return nil
}

// reserve counts an offer until unreserve or keep, unless that would pass a limit. It then also returns those that stand in the way.
func (s *commitments) reserve(c commitment, limits Limits) (rivals []commitment, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, has := s.own[c.Deal]; !has {
		rivals, err = limits.checkBeside(c, s.counted)
	}
	if err == nil {
		s.reserved[c.Deal] = c
	}
	return rivals, err
}

func (s *commitments) unreserve(id deal.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.reserved, id)
}

// keep durably records an offer in place of its reservation, which may be for another expiry and so have another ID.
func (s *commitments) keep(reservation deal.ID, c commitment) (err error) {
	defer s.saveAfter(&err)
	defer s.writing.lock(c.Deal.String())()
	if held, has := s.find(c.Deal); has {
		return s.merge(held, c)
	}
	s.mu.Lock()
	s.own[c.Deal] = c
	delete(s.reserved, reservation)
	s.mu.Unlock()
	return s.storeNew(c)
}

// alike returns the deals that count with a commitment's amount and delivery.
func (s *commitments) alike(c commitment) (deals []deal.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other := range s.counted {
		if other.Sells == c.Sells && other.Wh == c.Wh && other.Start.Equal(c.Start) && other.End.Equal(c.End) {
			deals = append(deals, other.Deal)
		}
	}
	return deals
}

// add is reserve for an acceptance, which it records durably at once.
func (s *commitments) add(c commitment, limits Limits) (rivals []commitment, err error) {
	defer s.saveAfter(&err)
	defer s.writing.lock(c.Deal.String())()
	if held, has := s.find(c.Deal); has {
		return nil, s.merge(held, c)
	}
	s.mu.Lock()
	rivals, err = limits.checkBeside(c, s.counted)
	if err == nil {
		s.own[c.Deal] = c
	}
	s.mu.Unlock()
	if err != nil {
		return rivals, err
	}
	return nil, s.storeNew(c)
}

// storeNew stores what the caller has just put into own, and takes it out again if that fails. The caller holds the deal's lock.
func (s *commitments) storeNew(c commitment) error {
	err := s.store(c)
	if err != nil {
		s.forgetOwn(c.Deal)
	}
	return err
}

// saveAfter catches the folder up once a write has shown that the disk has room.
func (s *commitments) saveAfter(err *error) {
	if *err == nil {
		_ = s.save() // until that succeeds the folder has no mark
	}
}

// include counts a commitment that was made elsewhere, whatever the limit, and even if it cannot be written.
func (s *commitments) include(c commitment) error {
	defer s.writing.lock(c.Deal.String())()
	s.mu.Lock()
	delete(s.abandoned, c.Deal)
	s.mu.Unlock()
	if held, has := s.find(c.Deal); has {
		return errors.Join(s.merge(held, c), s.saveOne(c.Deal))
	}
	s.mu.Lock()
	s.own[c.Deal], s.unsaved[c.Deal] = c, true
	s.mu.Unlock()
	return s.saveOne(c.Deal)
}

// hear counts a deal that a watch has proven.
func (s *commitments) hear(c commitment) {
	s.mu.Lock()
	s.standing[c.Deal] = c
	s.mu.Unlock()
	if !s.has(c.Deal) {
		_ = s.include(c) // save tries again
	}
}

// A list is an office's word on the deals that deliver in some time.
type list struct {
	deals    map[deal.ID]commitment
	from, to time.Time
	finished bool // the office has answered for all of that time
	lacks    bool // it has not read some trades that are written off
}

// takeList counts a list in place of the last. If the new one may lack deals, those of the last stay, while there are at most some number.
func (s *commitments) takeList(l list, most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, c := range s.standing {
		_, again := l.deals[id]
		superseded := l.finished && !l.lacks && c.End.After(l.from) && c.Start.Before(l.to)
		if !again && !superseded && len(l.deals) < most {
			l.deals[id] = c
		}
	}
	s.standing, s.listDirty, s.complete = l.deals, true, s.complete || l.finished
}

// beginPlacing keeps a deal from being taken for abandoned, until done is called.
func (s *commitments) beginPlacing(id deal.ID) (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.placing[id]++
	delete(s.abandoned, id)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.placing[id]--
		if s.placing[id] == 0 {
			delete(s.placing, id)
		}
	}
}

// findAbandoned returns the acceptances that nothing sends any more, and that no office has called a deal. They were refused or
// withdrawn, unless they have just been saved. Each stays abandoned until the next call, or until somebody accepts its offer again.
func (s *commitments) findAbandoned(listOutbox func() ([]client.Queued, error)) map[deal.ID]bool {
	s.mu.Lock()
	s.abandoned = make(map[deal.ID]bool)
	for id, c := range s.own {
		if _, stands := s.standing[id]; len(c.Tickets) > 0 && s.placing[id] == 0 && !stands {
			s.abandoned[id] = true
		}
	}
	none := len(s.abandoned) == 0
	s.mu.Unlock()
	if none {
		return nil
	}
	accepting, err := notes.Accepting(s.notesMark.dir) // first, since a command queues its acceptance before it ends
	if err != nil {
		return nil
	}
	entries, err := listOutbox()
	if err != nil {
		return nil
	}
	live := liveTicketsOf(entries)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.abandoned, func(id deal.ID, _ bool) bool { return accepting[id] || live.hold(s.own[id]) })
	return maps.Clone(s.abandoned)
}

// releaseAbandoned drops an acceptance that the ledger lacks, if it is still abandoned.
func (s *commitments) releaseAbandoned(id deal.ID) {
	defer s.writing.lock(id.String())()
	s.mu.Lock()
	abandoned := s.abandoned[id]
	s.mu.Unlock()
	if abandoned {
		s.forgetOwn(id)
		s.released.Add(1)
	}
}

// release drops a commitment that can never be owed.
func (s *commitments) release(id deal.ID) {
	defer s.writing.lock(id.String())()
	s.forgetOwn(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.standing, id) // the stored list keeps it, so it is released again after a restart
	s.released.Add(1)
}

// forgetOwn's caller holds the deal's lock.
func (s *commitments) forgetOwn(id deal.ID) {
	s.remove([]string{fingerprint(id)})
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.own, id)
	delete(s.unsaved, id)
}

// endedBefore returns the commitments whose delivery ended before a time, and the last of those ends.
func (s *commitments) endedBefore(t time.Time) (ended []deal.ID, last time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.counted {
		if !c.End.Before(t) {
			continue
		}
		ended = append(ended, c.Deal)
		if c.End.After(last) {
			last = c.End
		}
	}
	return ended, last
}
