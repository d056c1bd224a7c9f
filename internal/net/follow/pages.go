package follow

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/pages"
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	pageTarget = askTimeout / 3
	pageHedge  = 500 * time.Millisecond // the least time for which a node has the link to itself
)

// A pager walks by pages from nodes.
type pager struct{ pages.Walker }

func newPager(v pages.Verifier) *pager {
	return &pager{pages.Walker{Verifier: v, Interval: pageHedge, Target: pageTarget, Budget: pull.Unlimited{}}}
}

// walk returns one node's part in the walk.
func (p *pager) walk(ctx context.Context, from remote.Node) ledger.Walk {
	return func(goal uint64) error {
		return p.Walk(ctx, goal, func(ctx context.Context, pinned, end uint64) (*ledger.Page, error) {
			return fetchPage(ctx, from, pinned, end, goal)
		})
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

// A limitedTrail stops its walk once it has gone by seals for so many epochs.
type limitedTrail struct {
	*ledger.Trail
	limit int
	stop  context.CancelFunc
}

func (t limitedTrail) Cross(page *ledger.Page) (*ledger.ProvenCommittee, error) {
	c, err := t.Trail.Cross(page)
	if len(t.Since) >= t.limit {
		t.stop()
	}
	return c, err
}

// Retrace extends a trail to the committee of the goal's epoch. It stops short once the trail has gone by seals for limit epochs.
func Retrace(ctx context.Context, sources []remote.Node, t *ledger.Trail, goal uint64, limit int) error {
	walking, stop := context.WithCancel(ctx)
	defer stop()
	p := newPager(limitedTrail{t, limit, stop})
	var nodes sync.WaitGroup
	for _, from := range Shuffled(slices.Clone(sources)) {
		nodes.Go(func() {
			_ = p.Walk(walking, goal+1, func(ctx context.Context, pinned, end uint64) (*ledger.Page, error) { // the trail shows the result
				return fetchPage(ctx, from, pinned, end, goal)
			})
		})
	}
	nodes.Wait()
	if t.Pin().Epoch < goal && len(t.Since) < limit {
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
