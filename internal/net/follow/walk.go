package follow

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// silencePatience is how long a walk waits for one reply, which may have to come from an archive,
// and for a node that is catching up and gets no further.
const silencePatience = 30 * time.Second

// clockSlack is how far a walker's clock may be from the ledger's, in a walk with no proven end.
const clockSlack = 30 * time.Second

// WalkPast reads one node's whole order, from genesis to where its tip stood once it had caught up. It checks
// each block's seal and link, and its manifests, which visit gets in the order of the entries. It fails unless the
// node serves the order as far as height, which is that of a block that the caller has proof of, or zero.
func WalkPast(ctx context.Context, from remote.Node, g *genesis.Genesis, height uint64, visit func(*ledger.Block, []*batch.Manifest) error) error {
	return walk(ctx, from, g, height, func(*ledger.Header) bool { return false }, visit)
}

// WalkTo is WalkPast for a caller that has looked for the ledger's tip. It ends once it has
// passed that tip, whatever the node claims of its own.
func WalkTo(ctx context.Context, from remote.Node, g *genesis.Genesis, tip Tip, visit func(*ledger.Block, []*batch.Manifest) error) error {
	return walk(ctx, from, g, tip.Header.Height, tip.passed(), visit)
}

// passed returns a test for the blocks at which a walk that begins now has gone far enough. Without it,
// a node that claims a far tip could keep the walk running for as long as the ledger grows.
// Unless t is recent the end is unknown, so the walk goes on to a block that was made while it ran.
// A date in the future does not show that: wrong clocks may have dated the whole ledger ahead.
func (t Tip) passed() func(*ledger.Header) bool {
	afterMs := max(uint64(time.Now().Add(2*clockSlack).UnixMilli()), t.Header.TimeMs)
	return func(h *ledger.Header) bool {
		madeMeanwhile := h.TimeMs > afterMs && h.TimeMs <= uint64(time.Now().Add(clockSlack).UnixMilli())
		return h.Height >= t.Header.Height && (t.Recent || madeMeanwhile)
	}
}

// walk fails unless the node serves the order as far as height. It ends at the node's tip, or at a block that is far enough.
func walk(ctx context.Context, from remote.Node, g *genesis.Genesis, height uint64, farEnough func(*ledger.Header) bool, visit func(*ledger.Block, []*batch.Manifest) error) error {
	manifest := func(ctx context.Context, scope share.Scope, id batch.ID) (*batch.Manifest, error) {
		return Persist(ctx, func() (*batch.Manifest, error) {
			wait, cancel := context.WithTimeout(ctx, silencePatience)
			defer cancel()
			return from.Manifest(wait, scope, id)
		})
	}
	chain := ledger.NewChain(g)
	var end uint64
	for known, moved := false, time.Now(); (!known || chain.Tip.Height < end) && !farEnough(&chain.Tip); {
		if err := chain.Committee.Supported(); err != nil {
			return err
		}
		reply, err := Persist(ctx, func() (*remote.BlocksReply, error) {
			wait, cancel := context.WithTimeout(ctx, silencePatience)
			defer cancel()
			return from.Blocks(wait, remote.BlocksRequest{Height: chain.Tip.Height + 1, Manifests: true})
		})
		if err != nil {
			return err
		}
		if !known && reply.CaughtUp {
			known, end = true, max(reply.Tip, height)
		}
		for i := range reply.Blocks {
			b := &reply.Blocks[i]
			if err := chain.Check(b); err != nil {
				return err
			}
			// A walker is a stranger to the node, which allows it few calls at once.
			manifests, err := gatherManifests(ctx, chain.Scope(b.Header.Epoch), b, reply, 1, manifest)
			if err != nil {
				return err
			}
			if err := visit(b, manifests); err != nil {
				return err
			}
			chain, moved = chain.After(b), time.Now()
		}
		if len(reply.Blocks) == 0 && (!known || chain.Tip.Height < end) {
			if time.Since(moved) > silencePatience || !retry.Sleep(ctx, retryPause) {
				return code.Unavailable.Errorf("the node serves nothing after block %d, and is catching up or hides the rest; ask again later, or ask another", chain.Tip.Height)
			}
		}
	}
	return nil
}

// Manifests returns the checked manifests of a block's entries, from the reply
// that brought it or else from its sender, which is asked for atOnce of them at a time.
func Manifests(ctx context.Context, from remote.Node, scope share.Scope, b *ledger.Block, reply *remote.BlocksReply, atOnce int) ([]*batch.Manifest, error) {
	return gatherManifests(ctx, scope, b, reply, atOnce, func(ctx context.Context, scope share.Scope, id batch.ID) (*batch.Manifest, error) {
		wait, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		return from.Manifest(wait, scope, id)
	})
}

// gatherManifests checks the manifests that came with a block, and calls fetch for each of the others.
func gatherManifests(ctx context.Context, scope share.Scope, b *ledger.Block, reply *remote.BlocksReply, atOnce int,
	fetch func(context.Context, share.Scope, batch.ID) (*batch.Manifest, error)) ([]*batch.Manifest, error) {
	manifests := make([]*batch.Manifest, len(b.Body.Entries))
	var lacking []int
	for i := range manifests {
		id := b.Body.Entries[i].Certificate.Batch
		a := reply.Attached(id)
		if a == nil {
			lacking = append(lacking, i)
			continue
		}
		if err := remote.CheckManifest(scope, id, &a.Manifest); err != nil {
			return nil, err
		}
		manifests[i] = &a.Manifest
	}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(atOnce)
	for _, i := range lacking {
		fetches.Go(func() (err error) {
			manifests[i], err = fetch(ctx, scope, b.Body.Entries[i].Certificate.Batch)
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	return manifests, nil
}

// OrderTo calls visit with each trade of one node's order, and ends as WalkTo does. The node may stop short of the tip.
func OrderTo(ctx context.Context, from remote.Node, g *genesis.Genesis, tip Tip, visit func(position uint64, id share.ID) error) error {
	return walk(ctx, from, g, 0, tip.passed(), func(b *ledger.Block, manifests []*batch.Manifest) error {
		for entry, m := range manifests {
			for index, position := range b.Body.Entries[entry].Positions(b.FirstOf(entry)) {
				if err := visit(position, m.ID(index)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
