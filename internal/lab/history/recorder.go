package history

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// A Recorder collects a History from many goroutines. Each method takes the
// error that the client got, and fills in Done and Outcome.
//
// No client ever waits for it. On a machine that is short of CPU a lock passes from one
// waiter to the next more slowly than trades end, and its queue would show as the ledger's.
// So a client leaves its entry on a stack, and files all that are there only if nobody else is doing so.
type Recorder struct {
	unfiled  atomic.Pointer[entry]
	readable atomic.Pointer[savedTrades] // as of the last filing

	mu sync.Mutex // held while filing
	savedTrades
	h       History
	resends list[Trade]
	bad     list[BadTrade]
	reads   list[Read]
	settled list[Settled]
	heard   list[Heard]

	firstSaved chan struct{}
}

// savedTrades finds the trades that have receipts among all that have ended.
type savedTrades struct {
	trades list[Trade]
	saved  list[int] // indexes into trades
}

// An entry is the end of one call.
type entry struct {
	done    time.Duration
	failure Failure
	file    func(done time.Duration, o Outcome)
	earlier *entry
}

// NewRecorder returns a Recorder for a load that begins at start.
func NewRecorder(start time.Time, bodies Bodies) *Recorder {
	return &Recorder{h: History{Start: start, Bodies: bodies}, firstSaved: make(chan struct{})}
}

// Trade records the end of a first submission.
func (r *Recorder) Trade(t Trade, err error) {
	r.add(err, func(done time.Duration, o Outcome) {
		t.Done, t.Outcome = done, o
		if err == nil {
			r.saved.add(r.trades.len)
		}
		r.trades.add(t)
	})
}

// Resend records the end of a second submission.
func (r *Recorder) Resend(t Trade, err error) {
	r.add(err, func(done time.Duration, o Outcome) {
		t.Done, t.Outcome = done, o
		r.resends.add(t)
	})
}

// Ending records the end of a cancellation.
func (r *Recorder) Ending(t Trade, err error) {
	r.add(err, func(done time.Duration, o Outcome) {
		t.Done, t.Outcome = done, o
		r.h.Endings = append(r.h.Endings, t)
	})
}

// Heard records the items of one answer of an inbox. Each has its own Done.
func (r *Recorder) Heard(items []Heard) {
	r.add(nil, func(time.Duration, Outcome) {
		for _, item := range items {
			r.heard.add(item)
		}
	})
}

// Outage records why a watch may be missing trades.
func (r *Recorder) Outage(p Outage, err error) {
	r.add(err, func(done time.Duration, o Outcome) {
		p.Done, p.Outcome = done, o
		r.h.Outages = append(r.h.Outages, p)
	})
}

// Watch records that a member has stopped following its inbox.
func (r *Recorder) Watch(w Watch) {
	r.add(nil, func(time.Duration, Outcome) {
		r.h.Watches = append(r.h.Watches, w)
	})
}

// Bad records the end of a cheat.
func (r *Recorder) Bad(t BadTrade, err error) {
	r.add(err, func(done time.Duration, o Outcome) {
		t.Done, t.Outcome = done, o
		r.bad.add(t)
	})
}

// Setback records that an attempt at an honest trade failed at a gateway.
func (r *Recorder) Setback(gateway string, err error) {
	r.add(err, func(_ time.Duration, o Outcome) {
		r.h.setback(Setback{gateway, r.h.Failure(o).Code}, 1)
	})
}

// Lookup records the end of a look-up.
func (r *Recorder) Lookup(l Lookup, err error) {
	r.add(err, func(_ time.Duration, o Outcome) {
		l.Outcome = o
		r.h.Lookups = append(r.h.Lookups, l)
	})
}

// Read records the end of a read.
func (r *Recorder) Read(read Read, err error) {
	r.add(err, func(done time.Duration, o Outcome) {
		read.Done, read.Outcome = done, o
		r.reads.add(read)
	})
}

// Settled records a line of the settlement stream.
func (r *Recorder) Settled(s Settled, err error) {
	r.add(err, func(done time.Duration, o Outcome) {
		s.Done, s.Outcome = done, o
		r.settled.add(s)
	})
}

// Receipt keeps a whole receipt.
func (r *Recorder) Receipt(receipt Receipt) {
	r.add(nil, func(time.Duration, Outcome) {
		r.h.Receipts = append(r.h.Receipts, receipt)
	})
}

// add takes the time at which a call ended, and sees to it that file is called with r.mu held.
func (r *Recorder) add(err error, file func(done time.Duration, o Outcome)) {
	e := &entry{done: time.Since(r.h.Start), failure: failureOf(err), file: file, earlier: r.unfiled.Load()}
	for !r.unfiled.CompareAndSwap(e.earlier, e) {
		e.earlier = r.unfiled.Load()
	}
	r.tryFiling()
}

// tryFiling must also follow every release of r.mu, for the entries that came while it was held.
func (r *Recorder) tryFiling() {
	for r.unfiled.Load() != nil && r.mu.TryLock() {
		r.fileAll()
		r.mu.Unlock()
	}
}

// fileAll empties the stack, oldest first. The caller holds r.mu.
func (r *Recorder) fileAll() {
	var entries []*entry
	for e := r.unfiled.Swap(nil); e != nil; e = e.earlier {
		entries = append(entries, e)
	}
	before := r.saved.len
	for _, e := range slices.Backward(entries) {
		e.file(e.done, r.h.outcome(e.failure))
	}
	if r.saved.len == before {
		return
	}
	r.readable.Store(new(r.savedTrades))
	if before == 0 {
		close(r.firstSaved)
	}
}

// inspect calls look once all entries so far are filed.
func (r *Recorder) inspect(look func()) {
	r.mu.Lock()
	r.fileAll()
	look()
	r.mu.Unlock()
	r.tryFiling()
}

// FirstSaved is closed once a trade has been saved.
func (r *Recorder) FirstSaved() <-chan struct{} { return r.firstSaved }

// neighbourhood is how far from the chosen trade Saved looks for one that suits.
const neighbourhood = 256

// Saved returns one of the trades saved so far, if there is any. Choose is given
// their number, and returns a place among them, oldest first. The trade is the one
// nearest that place that suits, or the chosen one if none in its neighbourhood does.
func (r *Recorder) Saved(choose func(saved int) int, suits func(Trade) bool) (Trade, bool) {
	s := r.readable.Load()
	if s == nil {
		return Trade{}, false
	}
	chosen := choose(s.saved.len)
	for distance := range neighbourhood {
		for _, place := range [...]int{chosen - distance, chosen + distance} {
			if place >= 0 && place < s.saved.len && suits(s.at(place)) {
				return s.at(place), true
			}
		}
	}
	return s.at(chosen), true
}

func (s *savedTrades) at(place int) Trade { return s.trades.at(s.saved.at(place)) }

// Counts returns how many trades have been saved, given up and settled.
func (r *Recorder) Counts() (saved, failed, settled int) {
	r.inspect(func() {
		saved, failed, settled = r.saved.len, r.trades.len-r.saved.len, r.settled.len
	})
	return saved, failed, settled
}

// History returns all that has been recorded.
func (r *Recorder) History() *History {
	var h History
	r.inspect(func() {
		h = r.h
		h.Trades, h.Resends, h.Reads, h.Settled = r.trades.all(), r.resends.all(), r.reads.all(), r.settled.all()
		h.Heard, h.Bad, h.Setbacks = r.heard.all(), r.bad.all(), maps.Clone(h.Setbacks)
	})
	return &h
}

func failureOf(err error) Failure {
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return Failure{Unanswered, err.Error()}
	case err != nil:
		return Failure{code.Of(err), err.Error()}
	}
	return Failure{}
}

// A list grows without moving or changing what it holds, so a copy of it can be read while it grows.
type list[T any] struct {
	chunks []*[chunk]T
	len    int
}

const chunk = 4096

func (l *list[T]) add(v T) {
	if l.len%chunk == 0 {
		l.chunks = append(l.chunks, new([chunk]T))
	}
	l.chunks[l.len/chunk][l.len%chunk] = v
	l.len++
}

func (l *list[T]) at(i int) T { return l.chunks[i/chunk][i%chunk] }

func (l *list[T]) all() []T {
	all := slices.Grow([]T(nil), l.len)
	for _, c := range l.chunks {
		all = append(all, c[:min(chunk, l.len-len(all))]...)
	}
	return all
}
