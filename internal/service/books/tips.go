package books

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	// tipEvery is how often an office proves the ledger's tip if nobody calls. Blocks with no trades reach it only so.
	tipEvery = 3 * time.Second
	// datingGap is the least time between two of its requests for a dated block.
	datingGap = time.Second
	// maxUnreached bounds the tips that wait for the books to reach them.
	maxUnreached = 64
)

// tips is what an office knows of the ledger's end: who is a member, how late it is, and whether the books are behind.
type tips struct {
	member *client.Member
	fresh  *fresh[*provenTip]
	spans  *fresh[[]client.Span]
	first  chan struct{} // closed at the first tip
	proven chan struct{} // has a token after each new tip
	wished chan struct{} // has a token while wanted may be ahead of the latest tip

	mu        sync.Mutex
	latest    *provenTip
	unreached []*provenTip  // the oldest first
	wanted    time.Time     // the earliest since the last request, or zero
	lost      []client.Span // that are written off
	lostAsOf  *provenTip    // no later than they were learned, or nil
}

type provenTip struct {
	client.Tip
	roster  *client.Roster
	askedAt time.Time
}

type rosterInForce struct {
	roster *client.Roster
	ref    client.RosterRef
}

func newTips(ctx context.Context, m *client.Member) *tips {
	t := &tips{member: m, first: make(chan struct{}), proven: make(chan struct{}, 1), wished: make(chan struct{}, 1)}
	t.fresh = newFresh(func() (*provenTip, error) { return t.prove(ctx) })
	t.spans = newFresh(func() ([]client.Span, error) { return m.WrittenOff(ctx) })
	return t
}

func (t *tips) prove(ctx context.Context) (_ *provenTip, err error) {
	tip := &provenTip{askedAt: time.Now()}
	if tip.Tip, tip.roster, err = t.member.Tip(ctx); err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		close(t.first)
	}
	t.latest, t.unreached = tip, append(t.unreached[:min(len(t.unreached), maxUnreached-1)], tip)
	signal(t.proven)
	return tip, nil
}

func (t *tips) awaitFirst(ctx context.Context) error {
	select {
	case <-t.first:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// signal leaves a token in a channel that has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// run keeps the latest tip fresh until the context ends. A ledger that does not answer shows in the age of that tip.
func (t *tips) run(ctx context.Context) error {
	for {
		t.fresh.get(ctx)
		if !retry.Sleep(ctx, tipEvery) {
			return ctx.Err()
		}
	}
}

// want asks for a tip that is dated so late.
func (t *tips) want(late time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wanted.IsZero() || late.Before(t.wanted) {
		t.wanted = late
	}
	signal(t.wished)
}

// date asks an idle ledger for one block for all who want one, until the context ends. Whoever is left waiting asks again.
func (t *tips) date(ctx context.Context) error {
	for {
		select {
		case <-t.wished:
		case <-ctx.Done():
			return ctx.Err()
		}
		t.mu.Lock()
		wanted := t.wanted
		t.wanted = time.Time{}
		t.mu.Unlock()
		if t.time().Before(wanted) {
			t.member.EndAfter(ctx, wanted)
			t.fresh.get(ctx)
			retry.Sleep(ctx, datingGap)
		}
	}
}

// last returns the latest tip, or nil.
func (t *tips) last() *provenTip {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latest
}

// time returns that of the latest tip, or zero.
func (t *tips) time() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		return time.Time{}
	}
	return t.latest.Time
}

// position returns that of the latest tip's last trade, or zero.
func (t *tips) position() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		return 0
	}
	return int(t.latest.End - 1)
}

// roster returns that of the latest tip, or nil.
func (t *tips) roster() *rosterInForce {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil {
		return nil
	}
	return &rosterInForce{t.latest.roster, t.latest.Roster}
}

// reached returns the latest tip that has no trade after a position, unless it has returned that before.
func (t *tips) reached(position uint64) (tip *provenTip) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.unreached) > 0 && t.unreached[0].End-1 <= position {
		tip, t.unreached = t.unreached[0], t.unreached[1:]
	}
	return tip
}

// writtenOff returns the spans that are written off as of the latest tip, of which there must be one. It asks only after a decree.
func (t *tips) writtenOff(ctx context.Context) ([]client.Span, error) {
	t.mu.Lock()
	latest, lost, asOf := t.latest, t.lost, t.lostAsOf
	t.mu.Unlock()
	if asOf != nil && asOf.Registry == latest.Registry {
		return lost, nil
	}
	lost, err := t.spans.get(ctx)
	if err != nil {
		return nil, code.Unavailable.Errorf("the office cannot learn which trades are written off (%s)", code.Of(err))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lost, t.lostAsOf = lost, latest
	return lost, nil
}
