package follow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	pageTarget = askTimeout / 3
	pageHedge  = 500 * time.Millisecond // the least time for which a node has the link to itself
)

// A pager fetches the pages of one walk by seals from nodes that take turns at random. So each page
// is fetched about once, and a liar can neither set the pace nor hide an anchor for long.
type pager struct {
	verifier *ledger.Verifier
	cross    func(*ledger.Page) (*ledger.ProvenCommittee, error)
	stride   ledger.Stride
	turn     chan struct{} // a semaphore
	lastPage atomic.Int64  // how long the last good page took, as a time.Duration
}

func newPager(v *ledger.Verifier) *pager {
	return &pager{verifier: v, cross: v.Cross, stride: ledger.Stride{Target: pageTarget}, turn: make(chan struct{}, 1)}
}

// walk returns one node's part in the walk.
func (p *pager) walk(ctx context.Context, from remote.Node) ledger.Walk {
	return func(goal uint64) error { return p.next(ctx, from, goal-1, goal) }
}

// next waits for the node's turn, and crosses one page: of steps up to the last epoch, or of an anchor up to the goal.
func (p *pager) next(ctx context.Context, from remote.Node, last, goal uint64) error {
	if err := p.takeTurn(ctx); err != nil {
		return err
	}
	release := sync.OnceFunc(func() { <-p.turn })
	defer release()
	defer time.AfterFunc(max(pageHedge, 3*time.Duration(p.lastPage.Load())), release).Stop()
	pinned, began := p.verifier.Pin().Epoch, time.Now()
	if pinned >= last {
		return nil
	}
	page, err := fetchPage(ctx, from, pinned, p.stride.End(pinned, last), goal)
	p.stride.Took(time.Since(began), err)
	if err != nil {
		return err
	}
	if _, err := p.cross(page); err != nil {
		return err
	}
	p.lastPage.Store(int64(time.Since(began)))
	return nil
}

// takeTurn goes to the back of the queue at random times, or else the liars that answered first would all be ahead.
func (p *pager) takeTurn(ctx context.Context) error {
	for {
		select {
		case p.turn <- struct{}{}:
			return nil
		case <-time.After(time.Duration(random.Shared.Int64N(int64(pageHedge)))):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// fetchPage returns a node's unchecked page from the pinned epoch to the end, or to its anchor if that is on the way to the goal.
func fetchPage(ctx context.Context, from remote.Node, pinned, end, goal uint64) (*ledger.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	anchor, err := from.Anchor(ctx, pinned)
	if err != nil {
		return nil, err
	}
	page := new(ledger.Page)
	var fetches errgroup.Group
	if epoch := anchor.AnchoredEpoch(); epoch > pinned && epoch <= goal {
		page.Anchor, end = anchor, epoch
	} else if end > pinned+1 {
		fetches.Go(func() error {
			steps, err := from.Steps(ctx, ledger.Stretch{From: pinned, To: end - 1})
			if err == nil {
				page.Steps = *steps
			}
			return err
		})
	}
	fetches.Go(func() (err error) {
		page.Committee, err = from.Committee(ctx, end)
		return err
	})
	return page, fetches.Wait()
}

// Retrace extends a trail to the committee of the goal's epoch. It stops short once the trail has gone by seals for limit epochs.
func Retrace(ctx context.Context, sources []remote.Node, t *ledger.Trail, goal uint64, limit int) error {
	walking, stop := context.WithCancel(ctx)
	defer stop()
	arrived := func() bool { return t.Pin().Epoch >= goal || len(t.Since) >= limit }
	var mu sync.Mutex
	p := newPager(t.Verifier)
	p.cross = func(page *ledger.Page) (*ledger.ProvenCommittee, error) {
		mu.Lock()
		defer mu.Unlock()
		c, err := t.Cross(page)
		if arrived() {
			stop()
		}
		return c, err
	}
	var nodes sync.WaitGroup
	for _, from := range sources {
		nodes.Go(func() {
			for moved := true; moved && walking.Err() == nil; {
				pinned := t.Pin().Epoch
				err := p.next(walking, from, goal, goal)
				moved = (err == nil || code.Of(err) == code.StaleCommittee) && t.Pin().Epoch > pinned
			}
		})
	}
	nodes.Wait()
	if !arrived() {
		return code.Unavailable.Errorf("no node proves the handovers after epoch %d; try again when more can be reached", t.Pin().Epoch)
	}
	return nil
}

// Lineage returns the whole lineage that an anchor names, from one node which it does not trust.
func Lineage(ctx context.Context, from remote.Node, a *ledger.Anchor) (whole ledger.Lineage, err error) {
	for next := uint64(0); next < a.Committee.Epoch; next += ledger.MaxPageSteps {
		call, cancel := context.WithTimeout(ctx, askTimeout)
		part, err := from.Lineage(call, ledger.Stretch{From: next, To: min(next+ledger.MaxPageSteps, a.Committee.Epoch)})
		cancel()
		if err != nil {
			return nil, err
		}
		whole = append(whole, *part...)
	}
	if whole.Digest() != a.Lineage {
		return nil, code.BadCommittee.Errorf("%s sent other committees than the anchor of epoch %d names", from.Name, a.Committee.Epoch)
	}
	return whole, nil
}
