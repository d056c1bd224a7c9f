package status

import (
	"context"
	"math"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Trail returns the pages from a pin, or from genesis if that is nil, to the latest
// committee that a survey has proven. It stops short once it has gone by seals for limit epochs.
func (o *Observer) Trail(ctx context.Context, pin *committee.Summary, limit int) (*ledger.Trail, error) {
	return o.trail(ctx, pin, nil, limit)
}

// AnchoredTrail is a Trail from genesis that goes by the newest anchor. A Trail takes that from any one node, which may lag.
func (o *Observer) AnchoredTrail(ctx context.Context) (*ledger.Trail, error) {
	return o.trail(ctx, nil, o.NewestAnchor(ctx), math.MaxInt)
}

// trail first crosses an anchor, unless that is nil.
func (o *Observer) trail(ctx context.Context, pin *committee.Summary, anchor *ledger.Decree, limit int) (*ledger.Trail, error) {
	t, goal := &ledger.Trail{Verifier: ledger.NewVerifier(o.Genesis)}, o.verifier.Pin()
	t.PinTo(pin)
	t.Heed(o.succession())
	if epoch := anchor.AnchoredEpoch(); epoch > 0 && epoch <= goal.Epoch {
		if err := o.crossAnchor(ctx, t, anchor); err != nil {
			return nil, code.Unavailable.Errorf("no node proves the anchored committee of epoch %d; try again when more can be reached", epoch)
		}
	}
	if err := follow.Retrace(ctx, o.sources(), t, goal.Epoch, limit); err != nil {
		return nil, err
	}
	if reached := t.Pin(); reached.Epoch == goal.Epoch && reached != goal {
		return nil, errFork(goal.Epoch)
	}
	if len(t.Since) > 0 && o.hasRival(ctx, t.LatestProven()) {
		return nil, errFork(t.Pin().Epoch)
	}
	return t, ctx.Err()
}

// crossAnchor takes a trail from genesis to the committee that an anchor names.
func (o *Observer) crossAnchor(ctx context.Context, t *ledger.Trail, anchor *ledger.Decree) error {
	page, err := fromAnyNode(ctx, o, func(ctx context.Context, from remote.Node) (*ledger.Page, error) {
		proof, err := from.Committee(ctx, anchor.AnchoredEpoch())
		if err != nil {
			return nil, err
		}
		page, trial := &ledger.Page{Anchor: anchor, Committee: proof}, ledger.NewVerifier(o.Genesis)
		trial.Heed(o.succession())
		_, err = trial.Cross(page)
		return page, err
	})
	if err == nil {
		_, err = t.Cross(page)
	}
	return err
}

// succession returns the latest that surveys have proven.
func (o *Observer) succession() genesis.Succession {
	if r := o.registry.Load(); r != nil {
		return r.Succession
	}
	return nil
}

func errFork(epoch uint64) error {
	return code.BadCommittee.Errorf("nodes prove two committees of epoch %d, so keys have been stolen; tell every operator", epoch)
}

// hasRival reports whether a node proves that the committee before c has sealed another successor. Old voting keys
// can forge the last step of a walk. It asks the seeds and one node of each pool of genesis, since c may list the thief's own nodes, until
// more name c than can lie. Silence counts for nothing, so that nodes which have moved hold up no revocation.
func (o *Observer) hasRival(ctx context.Context, c *ledger.ProvenCommittee) (found bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	successor := func(ctx context.Context, from remote.Node) (digest.Hash, error) {
		named, err := from.Lineage(ctx, ledger.Stretch{From: c.Epoch - 1, To: c.Epoch})
		if err != nil || slices.Equal(*named, ledger.Lineage{c.Hash()}) {
			return c.Hash(), err
		}
		before := ledger.NewVerifier(o.Genesis)
		if handover := c.Proof.Handover; handover != nil {
			before.PinTo(&handover.Outgoing.Summary)
		}
		proven, err := follow.Next(ctx, from, before)
		if err != nil {
			return digest.Hash{}, err
		}
		return proven.Hash(), nil
	}
	wanted := c.Size().Threshold()
	search := follow.Search{Sources: append(remote.Seeds(o.links, o.seeds), follow.Shuffled(remote.Dealers(o.links, o.Genesis.Founders()))...), Width: wanted, Hedge: retryPause}
	_ = follow.Ask(ctx, search, successor, func(_ remote.Node, named digest.Hash, err error) (useful, enough bool) {
		if err != nil {
			return false, false
		}
		found = named != c.Hash()
		wanted--
		return true, found || wanted == 0
	})
	return found
}

// AnchorFile lists every committee up to the latest that a survey has proven: by the newest anchor, and from there by seals.
func (o *Observer) AnchorFile(ctx context.Context) (*ledger.AnchorFile, error) {
	return o.list(ctx, o.NewestAnchor(ctx))
}

// list is AnchorFile, by way of a given anchor, or if that is nil of any that a node has.
func (o *Observer) list(ctx context.Context, anchor *ledger.Decree) (*ledger.AnchorFile, error) {
	t, err := o.trail(ctx, nil, anchor, math.MaxInt)
	if err != nil {
		return nil, err
	}
	f := &ledger.AnchorFile{Ledger: o.ledger(), Decree: t.Anchor, Succession: o.succession()}
	if t.Anchor != nil {
		f.Lineage, err = o.lineage(ctx, &t.Anchor.Anchor)
		if err != nil {
			return nil, code.Unavailable.Errorf("no node lists the committees up to the anchor of epoch %d; try again when more can be reached", t.Anchor.AnchoredEpoch())
		}
	}
	f.Lineage = append(f.Lineage, t.Since...)
	o.listed.Store(f)
	return f, nil
}

// lineage brings in further nodes slowly, since each has to read every closing block.
func (o *Observer) lineage(ctx context.Context, a *ledger.Anchor) (found ledger.Lineage, err error) {
	err = follow.Ask(ctx, follow.Search{Sources: o.sources(), Width: 1, Hedge: askTimeout}, func(ctx context.Context, from remote.Node) (ledger.Lineage, error) {
		return follow.Lineage(ctx, from, a)
	}, func(_ remote.Node, answer ledger.Lineage, err error) (useful, enough bool) {
		found = answer
		return err == nil, err == nil
	})
	return found, err
}

// checkPast checks that a committee which the verifier has learned does not rest on the chain key alone.
func (o *Observer) checkPast(ctx context.Context, c *ledger.ProvenCommittee) error {
	if c.Epoch == 0 || o.verifier.Followed(c.Epoch) {
		return nil
	}
	if f := o.listed.Load(); f == nil || uint64(len(f.Lineage)) < c.Epoch {
		_, err, _ := o.listing.Do("", func() (any, error) { return o.list(ctx, nil) })
		if err != nil {
			return err
		}
	}
	return o.listed.Load().Lists(&c.Proof.Last().Next)
}

// WithTimeout is context.WithTimeout, but the time starts again if the Observer has spent it on
// a long walk by seals. A command keeps no checkpoint, so it could otherwise never finish that walk.
func (o *Observer) WithTimeout(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for pinned := o.verifier.Pin().Epoch; retry.Sleep(ctx, d); pinned = o.verifier.Pin().Epoch {
			if surveyed := o.registry.Load() != nil; surveyed || o.verifier.Pin().Epoch == pinned {
				return
			}
		}
	}()
	return ctx, cancel
}
