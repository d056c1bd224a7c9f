package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// handoverPageTarget is how long a page of handovers should take at most.
	handoverPageTarget = failover.CallTimeout / 2

	// standBackRounds bounds the rest of a gateway whose page another had brought first, in multiples of that page's time.
	standBackRounds = 8

	// anchorInterval is how often each gateway is asked for an anchor during a long walk.
	anchorInterval = 30 * time.Second
)

// A committeeFetch gets one committee from one gateway, and the pages that lead to it from the pin.
type committeeFetch struct {
	ledger *Ledger
	from   *gateway
	as     *api.Credential

	refusal error // of the credential, which says nothing of others who share the fetch
}

func (f *committeeFetch) learn(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := f.ledger.verifier
	if _, err := v.Committee(epoch); err == nil && epoch > 0 {
		return nil // a fetch ended just before this one began
	}
	data, err := failover.LargeCall(ctx, f.ledger.pool, f.from, func(ctx context.Context) ([]byte, error) {
		return f.from.API.Committee(ctx, f.as, &api.CommitteeRequest{Epoch: epoch, KnownEpoch: v.Latest().Epoch})
	})
	if err != nil {
		return f.failed(err)
	}
	var seeking sync.Once
	walk := func(goal uint64) error {
		if goal > v.Pin().Epoch+ledger.MaxPageSteps {
			seeking.Do(func() { go f.seekAnchors(ctx) })
		}
		return f.nextPage(ctx, goal)
	}
	if epoch > 0 {
		c, err := v.LearnFrom(walk, data)
		if err == nil && c.Epoch != epoch {
			return code.BadCommittee.Errorf("the committee of epoch %d came in place of that of epoch %d", c.Epoch, epoch)
		}
		return err
	}
	if len(data) == 0 {
		return nil
	}
	_, err = v.AdvanceFrom(walk, data)
	return err
}

// failed returns what all who share the fetch are told of a gateway's error.
func (f *committeeFetch) failed(err error) error {
	if failover.RefusesMember(err) {
		f.refusal = err
	}
	if errors.Is(err, code.Overloaded) {
		return err
	}
	return code.Unavailable.Errorf("asking for a committee: %v", err)
}

// nextPage is the ledger.Walk of the fetch.
func (f *committeeFetch) nextPage(ctx context.Context, goal uint64) error {
	call, cancel := context.WithTimeout(ctx, failover.CallTimeout)
	defer cancel()
	l, stride := f.ledger, f.ledger.strideOf(f.from)
	pinned, began := l.verifier.Pin().Epoch, time.Now()
	if pinned >= goal-1 {
		return nil
	}
	page, err := f.from.API.Page(call, f.as, &api.CommitteeRequest{KnownEpoch: pinned, Epoch: stride.End(pinned, goal-1), GoalEpoch: goal})
	took := time.Since(began)
	stride.Took(took, err)
	if err != nil {
		return f.failed(err)
	}
	err = l.cross(page)
	if errors.Is(err, code.StaleCommittee) {
		l.standBack(ctx, goal, took)
	}
	return err
}

// strideOf returns what sizes the pages of g. Each gateway has its own, so that a slow one shrinks no other's.
func (l *Ledger) strideOf(g *gateway) *ledger.Stride {
	stride, _ := l.strides.LoadOrStore(g.Key, &ledger.Stride{Target: handoverPageTarget})
	return stride.(*ledger.Stride)
}

// cross moves the pin by an encoded page, and saves that progress in the checkpoint.
func (l *Ledger) cross(data []byte) error {
	var page ledger.Page
	if err := wire.Unmarshal(data, &page); err != nil {
		return code.BadCommittee.Errorf("not in the form of a page of handovers: %v", err)
	}
	defer l.checkpoint.update()
	_, err := l.verifier.Cross(&page)
	return err
}

// standBack leaves the link to a quicker gateway for a while, as long as that one moves the pin. So gateways
// that walk at once waste little, and a liar can keep the others back only by being nearly as quick as they are.
func (l *Ledger) standBack(ctx context.Context, goal uint64, pageTime time.Duration) {
	for range standBackRounds {
		pinned := l.verifier.Pin().Epoch
		if pinned >= goal-1 || !retry.Sleep(ctx, pageTime) || l.verifier.Pin().Epoch == pinned {
			return
		}
	}
}

// seekAnchors asks the other gateways for an anchor until ctx ends. Otherwise one that hides it could hold
// a newcomer for hours with true handovers. Each question takes a token, which a prompt answer returns.
func (f *committeeFetch) seekAnchors(ctx context.Context) {
	l := f.ledger
	for wait := l.options.Patience; retry.Sleep(ctx, min(wait, anchorInterval)); wait = anchorInterval {
		others := slices.DeleteFunc(slices.Clone(l.pool.InUse()), func(g *gateway) bool { return g == f.from })
		for _, i := range random.Shared.Perm(len(others)) {
			for !l.pool.Budget.Take(0, time.Now()) {
				if !retry.Sleep(ctx, l.pullInterval()) {
					return
				}
			}
			go f.askForAnchor(ctx, others[i])
		}
	}
}

func (f *committeeFetch) askForAnchor(ctx context.Context, g *gateway) {
	l, began := f.ledger, time.Now()
	_, err, _ := l.notesOn(g).following.Do("anchor", func() (any, error) {
		page, err := failover.LargeCall(ctx, f.ledger.pool, g, func(ctx context.Context) ([]byte, error) {
			return g.API.Page(ctx, f.as, &api.CommitteeRequest{KnownEpoch: l.verifier.Pin().Epoch, GoalEpoch: math.MaxUint64})
		})
		if err != nil || len(page) == 0 {
			return nil, err
		}
		return nil, l.cross(page)
	})
	if !failover.Shed(err) && time.Since(began) < l.options.Patience {
		l.pool.Budget.Credit(1, time.Now())
	}
}
