package history

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/code"
)

// A Recorder collects a History from many goroutines. Each method takes the
// error that the client got, and fills in Done and Outcome.
type Recorder struct {
	mu      sync.Mutex
	h       History
	trades  list[Trade]
	resends list[Trade]
	bad     list[BadTrade]
	reads   list[Read]
	settled list[Settled]
	saved   list[int] // indexes into trades

	firstSaved chan struct{}
}

// NewRecorder returns a Recorder for a load that begins at start.
func NewRecorder(start time.Time, bodies Bodies) *Recorder {
	return &Recorder{h: History{Start: start, Bodies: bodies}, firstSaved: make(chan struct{})}
}

// Trade records the end of a first submission.
func (r *Recorder) Trade(t Trade, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.Done, t.Outcome = r.stamp(err)
	if err == nil {
		if r.saved.len == 0 {
			close(r.firstSaved)
		}
		r.saved.add(r.trades.len)
	}
	r.trades.add(t)
}

// Resend records the end of a second submission.
func (r *Recorder) Resend(t Trade, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.Done, t.Outcome = r.stamp(err)
	r.resends.add(t)
}

// Bad records the end of a cheat.
func (r *Recorder) Bad(t BadTrade, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.Done, t.Outcome = r.stamp(err)
	r.bad.add(t)
}

// Setback records that an attempt at an honest trade failed at a gateway.
func (r *Recorder) Setback(gateway string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, outcome := r.stamp(err)
	r.h.setback(Setback{gateway, r.h.Failure(outcome).Code}, 1)
}

// Lookup records the end of a look-up.
func (r *Recorder) Lookup(l Lookup, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, l.Outcome = r.stamp(err)
	r.h.Lookups = append(r.h.Lookups, l)
}

// Read records the end of a read.
func (r *Recorder) Read(read Read, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	read.Done, read.Outcome = r.stamp(err)
	r.reads.add(read)
}

// Settled records a line of the settlement stream.
func (r *Recorder) Settled(s Settled, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.Done, s.Outcome = r.stamp(err)
	r.settled.add(s)
}

// Receipt keeps a whole receipt.
func (r *Recorder) Receipt(receipt Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Receipts = append(r.h.Receipts, receipt)
}

// FirstSaved is closed once a trade has been saved.
func (r *Recorder) FirstSaved() <-chan struct{} { return r.firstSaved }

// neighbourhood is how far from the chosen trade Saved looks for one that suits.
const neighbourhood = 256

// Saved returns one of the trades saved so far, if there is any. Choose is given
// their number, and returns a place among them, oldest first. The trade is the one
// nearest that place that suits, or the chosen one if none in its neighbourhood does.
func (r *Recorder) Saved(choose func(saved int) int, suits func(Trade) bool) (Trade, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.saved.len == 0 {
		return Trade{}, false
	}
	chosen := choose(r.saved.len)
	for distance := range neighbourhood {
		for _, place := range [...]int{chosen - distance, chosen + distance} {
			if place >= 0 && place < r.saved.len && suits(r.savedAt(place)) {
				return r.savedAt(place), true
			}
		}
	}
	return r.savedAt(chosen), true
}

func (r *Recorder) savedAt(place int) Trade { return r.trades.at(r.saved.at(place)) }

// Counts returns how many trades have been saved, given up and settled.
func (r *Recorder) Counts() (saved, failed, settled int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.saved.len, r.trades.len - r.saved.len, r.settled.len
}

// History returns all that has been recorded.
func (r *Recorder) History() *History {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.h
	h.Trades, h.Resends, h.Reads, h.Settled = r.trades.all(), r.resends.all(), r.reads.all(), r.settled.all()
	h.Bad, h.Setbacks = r.bad.all(), maps.Clone(h.Setbacks)
	return &h
}

func (r *Recorder) stamp(err error) (time.Duration, Outcome) {
	var f Failure
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		f = Failure{Unanswered, err.Error()}
	case err != nil:
		f = Failure{code.Of(err), err.Error()}
	}
	return time.Since(r.h.Start), r.h.outcome(f)
}

// A list grows without copying, which under the lock would hold up every client
// and show in the figures.
type list[T any] struct {
	chunks [][]T
	len    int
}

const chunk = 4096

func (l *list[T]) add(v T) {
	if l.len%chunk == 0 {
		l.chunks = append(l.chunks, make([]T, 0, chunk))
	}
	l.chunks[l.len/chunk] = append(l.chunks[l.len/chunk], v)
	l.len++
}

func (l *list[T]) at(i int) T { return l.chunks[i/chunk][i%chunk] }
func (l *list[T]) all() []T   { return slices.Concat(l.chunks...) }
