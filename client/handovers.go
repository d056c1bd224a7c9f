package client

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/pages"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// handoverPageTarget is how long a page of handovers should take at most.
const handoverPageTarget = callTimeout / 2

// A committeeFetch gets one committee from one gateway, and the pages that lead to it from the pin.
type committeeFetch struct {
	ledger *Ledger
	from   *gateway
	as     *api.Credential

	refusal atomic.Pointer[error] // of the credential, which says nothing of others who share the fetch
}

func (f *committeeFetch) learn(ctx context.Context, epoch uint64) error {
	v := f.ledger.verifier
	if _, err := v.Committee(epoch); err == nil && epoch > 0 {
		return nil // a fetch ended just before this one began
	}
	data, err := largeCall(ctx, f.ledger, f.from, func(ctx context.Context) ([]byte, error) {
		return f.from.api.Committee(ctx, f.as, &api.CommitteeRequest{Epoch: epoch, KnownEpoch: v.Latest().Epoch})
	})
	if err != nil {
		return f.failed(err)
	}
	walk := func(goal uint64) error {
		var others []pages.Fetch
		for _, g := range f.ledger.inUse() {
			if g != f.from {
				other := &committeeFetch{ledger: f.ledger, from: g, as: f.as}
				others = append(others, other.pagesTo(math.MaxUint64))
			}
		}
		return f.ledger.walker.Walk(ctx, goal, f.pagesTo(goal), others...)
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
	if refusesMember(err) {
		f.refusal.Store(&err)
	}
	if errors.Is(err, code.Overloaded) {
		return err
	}
	return code.Unavailable.Errorf("asking for a committee: %v", err)
}

// pagesTo returns the gateway as a source of pages on the way to the committee of an epoch.
func (f *committeeFetch) pagesTo(goal uint64) pages.Fetch {
	return func(ctx context.Context, pinned, end uint64) (*ledger.Page, error) {
		data, err := largeCall(ctx, f.ledger, f.from, func(ctx context.Context) ([]byte, error) {
			return f.from.api.Page(ctx, f.as, &api.CommitteeRequest{KnownEpoch: pinned, Epoch: end, GoalEpoch: goal})
		})
		if err != nil {
			return nil, f.failed(err)
		}
		if len(data) == 0 && end == 0 {
			return nil, nil
		}
		page := new(ledger.Page)
		if err := wire.Unmarshal(data, page); err != nil {
			return nil, code.BadCommittee.Errorf("not in the form of a page of handovers: %v", err)
		}
		return page, nil
	}
}

// outlasts waits for d, and reports whether ctx is still live then.
func outlasts(ctx context.Context, d time.Duration) bool {
	wait, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	<-wait.Done()
	return ctx.Err() == nil
}
