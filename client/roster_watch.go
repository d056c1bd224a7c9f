package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/rosters"
)

const (
	// rosterCheck is how many times the Patience a Ledger goes on reading, on average, before it asks which roster is in force.
	// The blocks that it reads may all be old, and its gateway may have no new ones to show.
	rosterCheck = 60
	// backgroundFetch bounds the download of a roster that no call is waiting for.
	backgroundFetch = 10 * time.Minute
)

// A rosterWatch is the work by which a Ledger learns of a new roster while no call needs one.
type rosterWatch struct {
	mu      sync.Mutex // keeps work from starting while close waits
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	interval time.Duration // between routine checks; random, so that Ledgers which start together do not ask together
	fetching atomic.Bool
	checking atomic.Bool
	checked  atomic.Bool               // it has asked at least once
	sought   atomic.Pointer[time.Time] // when seekInForce last asked the gateways, or nil
	asked    atomic.Pointer[time.Time] // when the Ledger began, or last asked which roster is in force
}

func newRosterWatch(patience time.Duration) *rosterWatch {
	w := &rosterWatch{interval: rosterCheck*patience/2 + random.Duration(rosterCheck*patience)}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.asked.Store(new(time.Now()))
	return w
}

// noteAsked records that the Ledger is asking which roster is in force.
func (w *rosterWatch) noteAsked() {
	w.asked.Store(new(time.Now()))
	w.checked.Store(true)
}

// start runs work in the background, with a context that ends at close.
func (w *rosterWatch) start(work func(context.Context)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() == nil {
		w.running.Go(func() { work(w.ctx) })
	}
}

func (w *rosterWatch) close() {
	w.mu.Lock()
	w.cancel()
	w.mu.Unlock()
	w.running.Wait()
}

// followsGateways reports whether the Ledger's gateways are those of the roster in force.
func (l *Ledger) followsGateways() bool {
	return len(l.options.Gateways) == 0 && l.followsRoster()
}

// learnRoster has the Ledger take up the gateways of a roster that a confirmed block names.
// It does not wait for the download, since the caller's work needs no roster.
func (m *Member) learnRoster(named RosterRef) {
	l := m.ledger
	if named.Number == 0 || !l.followsGateways() {
		return
	}
	if r := l.Roster(); r.Speaks(l.verifier, named) {
		l.useNamed(r, named)
		return
	}
	if l.watch.fetching.Swap(true) {
		return
	}
	l.watch.start(func(ctx context.Context) {
		defer l.watch.fetching.Store(false)
		m.WithTimeout(backgroundFetch).covering(ctx, named)
	})
}

// watchRoster asks which roster is in force, if a call's doubt makes that due.
func (m *Member) watchRoster(doubt failover.Doubt) {
	switch l := m.ledger; {
	case !l.followsGateways():
	case doubt == failover.Routine:
		m.checkRoster(l.watch.interval)
	case !l.watch.checked.Load(): // the process may not live to see an interval pass
		m.checkRoster(0)
	default:
		m.checkRoster(failover.StuckAfter * l.options.Patience)
	}
}

// checkRoster asks in the background which roster is in force, for a token of
// the budget, unless the Ledger is asking or has asked within the interval.
func (m *Member) checkRoster(every time.Duration) {
	l, began := m.ledger, time.Now()
	if began.Sub(*l.watch.asked.Load()) < every || l.watch.checking.Swap(true) {
		return
	}
	paid := l.pool.Budget.Take(0, began)
	if !paid {
		l.watch.checking.Store(false)
		return
	}
	l.watch.noteAsked()
	l.watch.start(func(ctx context.Context) {
		defer l.watch.checking.Store(false)
		// It lasts long enough to be reported as delayed. Nothing else tells a gateway that is cut off from an idle ledger.
		m := m.WithTimeout(m.calls.Delay + failover.CallTimeout)
		tip, err := anyGateway(ctx, m, listing, m.awaitedTip)
		if err != nil {
			return
		}
		if time.Since(began) < l.options.Patience {
			l.pool.Budget.Credit(1, time.Now())
		}
		m.learnRoster(tip.Roster)
		m.seekInForce(tip.Roster)
	})
}

// seekInForce asks the gateways in the background for the very roster that a proven tip names, if the
// Ledger has only a later one. That may never be ordered, and while it is all that the Ledger has, no gateway is given up.
func (m *Member) seekInForce(named RosterRef) {
	l := m.ledger
	if !l.rosters.view.Load().lacks(named) || !l.followsGateways() {
		return
	}
	sought := l.watch.sought.Load()
	if sought != nil && time.Since(*sought) < rosterCheck*l.options.Patience || !l.watch.sought.CompareAndSwap(sought, new(time.Now())) {
		return
	}
	l.watch.start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, rosterCheck*l.options.Patience)
		defer cancel()
		fetch := m.rosterDownload(func(need *rosters.Need) { need.Wanted = []RosterRef{named} })
		fetch.Exact = true
		if r := fetch.Run(ctx); r != nil {
			l.useNamed(r, named)
		}
	})
}
