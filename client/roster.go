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
// that RosterFor has fetched since. It may be nil. A fetched roster is fit for judging
// the trades that it covers, but the ledger may never have ordered its latest change,
// so take the address for a new trade from Resolve.
func (l *Ledger) Roster() *Roster { return l.roster.Load() }

// RosterFor returns a roster by which the trade can be judged: the one in force at
// the trade's block, or one that descends from it. If the Ledger has none, it fetches one
// from the gateways. It waits for one of them to have it, and returns ErrStaleRoster if
// its context ends first.
//
// The block's sealed header names the roster, so a gateway can withhold that roster
// but cannot pass off another, and no member can cause a fetch.
func (m *Member) RosterFor(ctx context.Context, t *Trade) (*Roster, error) {
	l := m.ledger
	if r := l.Roster(); r.Covers(t.Roster) {
		l.noteEnacted(r, t.Roster)
		return r, nil
	}
	ctx, cancel := m.timed(ctx)
	defer cancel()

	// Every gateway is asked at once, so that none can delay the others. Rosters are rare.
	found := make(chan *Roster, len(l.gateways))
	for _, g := range l.gateways {
		go func() {
			for ctx.Err() == nil {
				r, err := m.downloadRoster(ctx, g, t.Roster.Number)
				if err == nil && r.Covers(t.Roster) {
					found <- r
					return
				}
				select {
				case <-time.After(rosterRetry):
				case <-ctx.Done():
				}
			}
		}()
	}
	select {
	case r := <-found:
		storeUnlessCovered(&l.roster, r, r.Ref())
		l.noteEnacted(r, t.Roster)
		return r, nil
	case <-ctx.Done():
		return nil, code.StaleRoster.Errorf("trade %d was saved under the ledger's roster %d, which no gateway has served; "+
			"copy that roster or a later one to the gateways or the profile, and run again", t.Position, max(t.Roster.Number, 1))
	}
}

// noteEnacted takes a roster that covers the one that a block names, and lets it resolve
// names only if it is that very one. A gateway can also serve a later roster that the
// holders signed, and whose decree then expired or was cancelled.
func (l *Ledger) noteEnacted(r *Roster, named RosterRef) {
	if r.Number == named.Number {
		storeUnlessCovered(&l.enacted, r, named)
	}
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
