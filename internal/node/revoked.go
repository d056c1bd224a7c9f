package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A dealer that is back in touch may need minutes to reach the block of a revocation.
// So while its tip is old it looks ahead, at the grants in its peers' sealed tips.

// lookAheadEvery is the pause between the peers that it asks, however slowly they answer.
const lookAheadEvery = 500 * time.Millisecond

// grantsAhead is what a dealer knows of the grants beyond its own tip.
type grantsAhead struct {
	used   atomic.Bool // a grant's holder has asked since the last look
	proven atomic.Pointer[ledger.RegistryProof]
}

// revoke reports whether a sealed block after v has taken away a grant that v gives to a key.
func (g *grantsAhead) revoke(v *view, key group.Encoded) bool {
	p := g.proven.Load()
	return slices.ContainsFunc(v.Registry.Grants, func(grant genesis.Grant) bool {
		if grant.Key != key {
			return false
		}
		g.used.Store(true)
		return p != nil && p.Record.Decrees > v.Decrees && !slices.Contains(p.Record.Grants, grant)
	})
}

// lookAheadAtGrants runs until the epoch ends. It asks nobody on a ledger that is merely idle.
func (t *term) lookAheadAtGrants() {
	height := t.dealer.now().Tip.Height
	for seat := random.Shared.IntN(len(t.dealers)); retry.Sleep(t.ctx, lookAheadEvery); {
		v := t.dealer.now()
		matters := t.grantsAhead.used.Swap(false) || v.Tip.Height > height && len(v.Registry.Grants) > 0
		height = v.Tip.Height
		if !matters || time.Since(time.UnixMilli(int64(v.Tip.TimeMs))) <= replayAge {
			continue
		}
		if seat = (seat + 1) % len(t.dealers); seat == t.keys.Seat {
			seat = (seat + 1) % len(t.dealers)
		}
		peer := t.dealers[seat]
		t.running.Go(func() { t.learnGrants(peer) })
	}
}

func (t *term) learnGrants(from remote.Node) {
	ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
	defer cancel()
	p, err := from.Registry(ctx, remote.RegistryRequest{})
	if err != nil || p.Record.Decrees <= t.dealer.now().Decrees ||
		p.Record.Verify(&p.Header) != nil || p.Header.Verify(t.scope.Ledger, t.committee, &p.Seal) != nil {
		return
	}
	for proven := &t.grantsAhead.proven; ; {
		if was := proven.Load(); was != nil && was.Record.Decrees >= p.Record.Decrees || proven.CompareAndSwap(was, p) {
			return
		}
	}
}
