package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	stepBytes = 5423 // at 64 seats

	// maxKeptSteps bounds the steps in memory, to 22 MB at 64 seats. It covers six weeks of rounds.
	maxKeptSteps = 4096

	// stepsLifetime is how long steps are kept. The gateway checks them from a past committee,
	// which a thief of old keys can forge, and members would then refuse its pages for as long.
	stepsLifetime = time.Minute
)

// handovers holds what a gateway's pages are made of.
type handovers struct {
	anchor   atomic.Pointer[ledger.Decree] // the newest, or nil
	fetching singleflight.Group            // by stretch
	checking sync.Mutex                    // keeps the checks of long pages to one core

	mu    sync.Mutex
	steps map[uint64]ledger.KeyedStep // by the epoch that they closed
	since time.Time                   // when steps was last emptied
}

func (g *gateway) servePage(ctx context.Context, r *api.CommitteeRequest) (*api.CommitteeResponse, error) {
	page, err := g.page(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := holdAnswer(ctx, len(page)); err != nil {
		return nil, err
	}
	return &api.CommitteeResponse{Page: page}, nil
}

// page returns the encoded ledger.Page that a member asks for, or nothing if it wants only an anchor and there is none.
func (g *gateway) page(ctx context.Context, r *api.CommitteeRequest) ([]byte, error) {
	if err := g.limiters.onlyMembers(ctx); err != nil {
		return nil, err
	}
	page, end, anchor := new(ledger.Page), r.Epoch, g.handovers.anchor.Load()
	var err error
	switch anchored := anchor.AnchoredEpoch(); {
	case anchored > r.KnownEpoch && anchored <= r.GoalEpoch:
		page.Anchor, end = anchor, anchored
	case end == 0:
		return nil, nil
	case end <= r.KnownEpoch || end-r.KnownEpoch > ledger.MaxPageSteps:
		return nil, code.Malformed.Errorf("a page covers from 1 to %d epochs", ledger.MaxPageSteps)
	default:
		page.Steps, err = g.steps(ctx, ledger.Stretch{From: r.KnownEpoch, To: end - 1})
	}
	if err != nil {
		return nil, err
	}
	err = g.verifier.Doubting(func() error {
		c, err := g.pastCommittee(ctx, end)
		if err != nil {
			return err
		}
		page.Committee = c.Encode()
		if !leadsTo(page, c) {
			return code.BadCommittee
		}
		return nil
	})
	if err == code.BadCommittee {
		return nil, code.Unavailable.Errorf("the dealers disagree about the committee of epoch %d", end)
	}
	return wire.Marshal(page), err
}

func leadsTo(p *ledger.Page, c *ledger.ProvenCommittee) bool {
	if p.Anchor != nil {
		return p.Anchor.Anchor.Committee == c.Proof.Last().Next
	}
	return len(p.Steps) == 0 || p.Steps[len(p.Steps)-1].Next == c.Proof.Handover.Outgoing.Summary
}

// steps returns those that closed some epochs. Calls that lack the same ones share one fetch.
func (g *gateway) steps(ctx context.Context, epochs ledger.Stretch) (ledger.Steps, error) {
	// A long page is bulk data, and waits for trades before it costs any work.
	if count := int(epochs.To - epochs.From); count > ledger.FirstStride {
		for bytes := count * stepBytes; bytes > 0; bytes -= admission.BulkBurst {
			if err := g.limiters.pace(ctx, bytes); err != nil {
				return nil, err
			}
		}
	}
	steps := g.handovers.kept(epochs)
	epochs.From += uint64(len(steps))
	if epochs.From == epochs.To {
		return steps, nil
	}
	fetched, err := fetchShared(ctx, g, &g.handovers.fetching, fmt.Sprint(epochs), func(ctx context.Context, from remote.Node) (ledger.Steps, error) {
		return g.fetchSteps(ctx, from, epochs)
	})
	return append(steps, fetched...), err
}

// fetchSteps checks a dealer's steps before it keeps them, or a liar could have members shun this gateway.
func (g *gateway) fetchSteps(ctx context.Context, from remote.Node, epochs ledger.Stretch) (ledger.Steps, error) {
	steps, err := from.Steps(ctx, epochs)
	if err != nil {
		return nil, err
	}
	if uint64(len(*steps)) != epochs.To-epochs.From {
		return nil, code.Malformed.Errorf("%s sent %d steps for epochs %d to %d", from.Name, len(*steps), epochs.From, epochs.To)
	}
	err = follow.Checking(ctx, from, g.verifier, func() error {
		outgoing, err := g.verifier.Committee(epochs.From)
		if err != nil {
			return err
		}
		if len(*steps) > ledger.FirstStride {
			g.handovers.checking.Lock()
			defer g.handovers.checking.Unlock()
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		_, err = g.verifier.CheckSteps(outgoing.Summary(), *steps)
		return err
	})
	if err != nil {
		return nil, err
	}
	g.handovers.keep(*steps)
	return *steps, nil
}

// kept returns the steps of the epochs, up to the first that is not in memory.
func (h *handovers) kept(epochs ledger.Stretch) (steps ledger.Steps) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.since) > stepsLifetime {
		h.steps = nil
	}
	for epoch := epochs.From; epoch < epochs.To; epoch++ {
		step, ok := h.steps[epoch]
		if !ok {
			break
		}
		steps = append(steps, step)
	}
	return steps
}

func (h *handovers) keep(steps ledger.Steps) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.steps == nil || len(h.steps)+len(steps) > maxKeptSteps {
		h.steps, h.since = make(map[uint64]ledger.KeyedStep), time.Now()
	}
	for _, step := range steps {
		h.steps[step.Header.Epoch] = step
	}
}

// noteAnchor keeps a decree if it is a true anchor, and the newest. It may be nil.
func (g *gateway) noteAnchor(d *ledger.Decree) {
	h := &g.handovers
	if d.AnchoredEpoch() == 0 || g.verifier.CheckAnchor(d) != nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if d.AnchoredEpoch() > h.anchor.Load().AnchoredEpoch() {
		h.anchor.Store(wire.Clone(d))
		g.metrics.anchorEpoch.Set(float64(d.AnchoredEpoch()))
		g.metrics.anchorTime.Set(float64(d.Anchor.TimeMs) / 1000)
	}
}

// seekAnchor asks the dealers of an epoch for an anchor that was ordered in a block which the gateway has not seen.
func (g *gateway) seekAnchor(e *epoch) {
	for _, d := range e.dealers {
		g.running.Go(func() {
			ctx, cancel := context.WithTimeout(e.ctx, fetchTimeout)
			defer cancel()
			anchor, _ := d.Anchor(ctx, g.handovers.anchor.Load().AnchoredEpoch()) // one honest answer is enough
			g.noteAnchor(anchor)
		})
	}
}
