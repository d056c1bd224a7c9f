package office

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/officeapi"
)

// minPingGap keeps a maker with many offers from asking about each one.
const minPingGap = time.Second

// deadlines holds the times that a watch's caller waits for News.Time to reach.
type deadlines struct {
	mu      sync.Mutex
	pending []int64       // in Unix milliseconds, rising
	asked   int64         // the one that the last ping carried, while it is pending
	changed chan struct{} // has room for one signal
	urgent  atomic.Bool   // a ping is wanted now
}

func (d *deadlines) add(t time.Time) {
	ms := t.Add(time.Millisecond - 1).UnixMilli()
	d.mu.Lock()
	defer d.mu.Unlock()
	if i, found := slices.BinarySearch(d.pending, ms); !found && ms > 0 {
		d.pending = slices.Insert(d.pending, i, ms)
		d.signal()
	}
}

// pass drops the deadlines that a News has reached.
func (d *deadlines) pass(t time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if reached, _ := slices.BinarySearch(d.pending, t.UnixMilli()+1); reached > 0 {
		d.pending, d.asked = slices.Delete(d.pending, 0, reached), 0
		d.signal()
	}
}

func (d *deadlines) signal() {
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// pingSoon has a ping sent at once.
func (d *deadlines) pingSoon() {
	d.urgent.Store(true)
	d.signal()
}

// first returns the earliest deadline, or zero, and whether a ping has yet to carry it.
func (d *deadlines) first() (deadline int64, unasked bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.pending) == 0 {
		return 0, false
	}
	return d.pending[0], d.pending[0] != d.asked
}

// noteAsked takes the deadline that a ping carries, or zero.
func (d *deadlines) noteAsked(deadline int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.asked = 0
	if slices.Contains(d.pending, deadline) {
		d.asked = deadline
	}
}

// ping sends a connection's pings until the context ends. If one cannot be sent, the silence that follows ends the connection.
// A deadline goes with a ping once it is due. Any earlier, the office would learn when the member's offers expire, and could do nothing yet.
func (d *deadlines) ping(ctx context.Context, conn net.Conn, regular routine, clock func() time.Time) {
	last := time.Now()
	d.noteAsked(0) // this office has been asked for none
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		deadline, unasked := d.first()
		wait, untilDue := time.Until(regular.after(last)), time.UnixMilli(deadline).Sub(clock())
		if unasked {
			wait = min(wait, max(untilDue, minPingGap-time.Since(last)))
		}
		urgent := d.urgent.Swap(false)
		if wait <= 0 || urgent {
			last = time.Now()
			if untilDue > 0 {
				deadline = 0
			}
			d.noteAsked(deadline)
			if send(conn, &officeapi.Ping{TimeMs: uint64(deadline)}) != nil {
				return
			}
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-d.changed:
		case <-ctx.Done():
			return
		}
	}
}

// A rosterFetcher fetches the roster in force when a pong names a new one. Were that left until a trade needs it,
// a gateway could tell from the fetch that the member has just had a trade.
type rosterFetcher struct {
	member   *client.Member
	fetching sync.WaitGroup
	busy     sync.Mutex // held during a fetch, and the rest after it
}

// named takes the number that a pong has named. That is only the office's word, so the fetch begins with a proof of the tip.
func (r *rosterFetcher) named(ctx context.Context, number uint64) {
	if r.has(number) || !r.busy.TryLock() {
		return
	}
	r.fetching.Go(func() {
		defer r.busy.Unlock()
		// Every member is told at the same moment.
		if !sleep(ctx, random.Duration(spreadOf(r.member.Ledger().Roster().Members()))) || r.has(number) {
			return
		}
		r.member.WithTimeout(maxSilence).RosterInForce(ctx) // if that fails, a later pong has it tried again
		if !r.has(number) {
			sleep(ctx, officeapi.PingEvery)
		}
	})
}

func (r *rosterFetcher) has(number uint64) bool { return rosterNumber(r.member) >= number }

// rosterNumber returns that of the roster at hand, or zero if there is none.
func rosterNumber(m *client.Member) uint64 {
	if held := m.Ledger().Roster(); held != nil {
		return held.Number
	}
	return 0
}

func (r *rosterFetcher) wait() { r.fetching.Wait() }
