package gateway

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/pipeline"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// A ticket is a trade in the pipeline, and in the end its outcome.
type ticket struct {
	claim
	visit *visit

	done  chan struct{} // closed once the rest is set
	err   error
	place place // zero if the trade turned out to have been saved before
}

// A claim is one member's attempt at an ID. Members do not share attempts, so
// that a spoilt copy of someone's split can neither delay nor discredit it.
type claim struct {
	member sign.PublicKey
	id     share.ID
}

// Submit implements api.GatewayServiceHandler.
func (g *gateway) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	split := new(share.Split)
	if err := wire.Unmarshal(r.Split, split); err != nil {
		return nil, code.Malformed.Errorf("the split: %v", err)
	}
	r.Split = nil // the request outlives the batch, which is all that needs these bytes
	receipt, err := g.save(ctx, ctx.Value(visitKey{}).(*visit), split)
	if err != nil {
		return nil, err
	}
	return &api.SubmitResponse{Receipt: receipt}, nil
}

func (g *gateway) save(ctx context.Context, v *visit, split *share.Split) ([]byte, error) {
	mine := &ticket{claim: claim{v.member, split.Commitment.ID()}, visit: v, done: make(chan struct{})}
	if p, ok := g.recent.find(mine.id); ok {
		return p.receipt(), nil
	}
	e, err := g.epochFor(ctx, max(split.Epoch, 1)) // the founders take no trades
	if err != nil {
		return nil, err
	}
	prepared, err := batch.Prepare(e.scope, split)
	if err != nil {
		return nil, err
	}
	for {
		t, err := e.enqueue(pipeline.Trade[*ticket]{Prepared: prepared, Member: v.member, Gone: ctx.Done(), Ticket: mine})
		if err != nil {
			return nil, err
		}
		if t == mine {
			v.queued, prepared = true, nil // it is large, and not needed for the wait
		}
		select {
		case <-t.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		switch {
		case t.err == nil && t.place.entry != nil:
			return t.place.receipt(), nil
		case t.err == nil:
			return g.duplicate(ctx, t.id)
		case t == mine:
			return nil, t.err
		}
		// An earlier split with this ID failed, which says nothing about this one.
	}
}

// duplicate returns the receipt of a trade that a block has shown to be saved.
func (g *gateway) duplicate(ctx context.Context, id share.ID) ([]byte, error) {
	receipt, err := g.lookup(ctx, id)
	if errors.Is(err, code.UnknownID) {
		err = code.Unavailable.After(100*time.Millisecond, "the trade is saved, but no dealer has its receipt yet")
	}
	return receipt, err
}
