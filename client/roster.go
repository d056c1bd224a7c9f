package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/member"
	"tidewater.example/sealed/internal/wire"
)

// rosterRetry is the pause before a gateway that lacks a roster is asked again. A
// gateway looks at its roster's file as often.
const rosterRetry = time.Second

// Roster returns the newest roster that the Ledger has: that of the Options, or one
// that it has fetched since. It may be nil. A fetched roster is fit for judging
// the trades that it covers, but the ledger may never have ordered its latest change,
// so take the address for a new trade from Member.Resolve.
func (l *Ledger) Roster() *Roster { return l.roster.Load() }

// RosterFor returns a roster by which the trade can be judged: the one in force at
// the trade's block, or one that descends from it. If the Ledger has none, it fetches one
// from the gateways. It waits for one of them to have it, and returns ErrStaleRoster if
// its context ends first.
//
// The block's sealed header names the roster, so a gateway can withhold that roster
// but cannot pass off another, and no member can cause a fetch.
func (m *Member) RosterFor(ctx context.Context, t *Trade) (*Roster, error) {
	r := m.covering(ctx, t.Roster)
	if r == nil {
		return nil, code.StaleRoster.Errorf("trade %d was saved under the ledger's roster %d, which no gateway has served; "+
			"copy that roster or a later one to the gateways or the profile, and run again", t.Position, max(t.Roster.Number, 1))
	}
	return r, nil
}

// covering returns a roster that covers the one that a verified block names, or
// nil if it has none by the end of the context.
func (m *Member) covering(ctx context.Context, named RosterRef) *Roster {
	r := m.ledger.Roster()
	if !r.Covers(named) {
		r = m.fetchRoster(ctx, named)
	}
	if r != nil {
		m.ledger.noteNamed(r, named)
	}
	return r
}

// fetchRoster downloads and stores a roster. Every member needs each new roster, which
// has megabytes, so calls that overlap give the first of them time to get it for all.
func (m *Member) fetchRoster(ctx context.Context, named RosterRef) *Roster {
	l := m.ledger
	ctx, cancel := m.timed(ctx)
	defer cancel()
	select {
	case l.fetching <- struct{}{}:
		defer func() { <-l.fetching }()
	case <-time.After(favouritism * l.options.Patience):
	case <-ctx.Done():
	}
	if r := l.Roster(); r.Covers(named) {
		return r
	}
	r, err := m.awaitRoster(ctx, named)
	for err == errRelisted {
		r, err = m.awaitRoster(ctx, named)
	}
	if err != nil {
		return nil
	}
	storeUnlessCovered(&l.roster, r, r.Ref())
	// A gateway can also serve a later roster that the holders signed, and whose decree then
	// expired or was cancelled. Its gateways and its pin must not outlast this process.
	if path := l.options.FetchedRoster; path != "" && r.Number == named.Number {
		_ = r.Save(path) // a full disk is no reason to hold up a trade
	}
	return r
}

// awaitRoster asks the member's own gateway for a roster. Once that has failed or had
// its time, it asks all the others too, so that none can delay the rest.
func (m *Member) awaitRoster(ctx context.Context, named RosterRef) (*Roster, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alone, widen := context.WithTimeout(ctx, favouritism*m.ledger.options.Patience)
	defer widen()
	race := m.newRace(policy{duty: listing}, time.Now())
	lanes := race.lanes
	found := make(chan *Roster, len(lanes))
	for i := range lanes {
		go func() {
			if i > 0 {
				<-alone.Done()
			}
			for ctx.Err() == nil {
				if r := m.ledger.Roster(); r.Covers(named) { // it was put in the profile meanwhile
					found <- r
					return
				}
				r, err := m.downloadRoster(ctx, lanes[i].gateway, named.Number)
				if err == nil && r.Covers(named) {
					found <- r
					return
				}
				widen()
				select {
				case <-time.After(rosterRetry):
				case <-ctx.Done():
				}
			}
		}()
	}
	select {
	case r := <-found:
		cancel() // before the others are let in
		return r, nil
	case <-race.relisted:
		return nil, errRelisted
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// A namedRoster is what a verified block named, with a roster that covers it.
type namedRoster struct {
	ref    RosterRef
	roster *Roster
}

// noteNamed remembers the newest roster that a block has named, and takes up its gateways.
func (l *Ledger) noteNamed(r *Roster, ref RosterRef) {
	l.useNamed(r, ref)
	for {
		held := l.named.Load()
		if held != nil && held.ref.Number >= ref.Number || l.named.CompareAndSwap(held, &namedRoster{ref, r}) {
			return
		}
	}
}

// newestRoster returns the roster that an earlier run fetched, unless the given one is newer.
func newestRoster(g *Genesis, o Options) *Roster {
	if o.FetchedRoster == "" {
		return o.Roster
	}
	fetched, err := LoadRoster(o.FetchedRoster, g)
	if err != nil || o.Roster != nil && o.Roster.Number > fetched.Number {
		return o.Roster
	}
	return fetched
}

// storeUnlessCovered stores r, which ref names, unless another call has stored it or a later one.
func storeUnlessCovered(to *atomic.Pointer[Roster], r *Roster, ref RosterRef) {
	for {
		held := to.Load()
		if held.Covers(ref) || to.CompareAndSwap(held, r) {
			return
		}
	}
}

// downloadRoster fetches a gateway's roster page by page, and verifies it. If the
// gateway takes a new roster between two pages, the result fails to verify.
func (m *Member) downloadRoster(ctx context.Context, g *gateway, atLeast uint64) (*Roster, error) {
	var data []byte
	for more := true; more; {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := g.api.Roster(call, m.credential, atLeast, uint64(len(data)))
		cancel()
		if err != nil {
			return nil, err
		}
		more = page.More
		if len(data)+len(page.Part) > member.MaxRosterBytes || more && len(page.Part) == 0 {
			return nil, errors.New("the gateway's roster has no end")
		}
		data = append(data, page.Part...)
	}
	r := new(Roster)
	if err := wire.Unmarshal(data, r); err != nil {
		return nil, err
	}
	return r, r.Verify(m.ledger.genesis)
}
