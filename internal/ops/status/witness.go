package status

import (
	"context"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Witness is for a committee that is about to be trusted for good. Old keys can forge any number of steps of a walk, so
// nodes of more pools of genesis than can lie must name it too. They may all be gone,
// so a seed stands in for them, unless as many name another.
func (o *Observer) Witness(ctx context.Context, epoch uint64, committee digest.Hash) error {
	var listed []remote.Node
	for _, node := range slices.Concat(o.Genesis.Pools...) {
		listed = append(listed, remote.At(o.links, node))
	}
	var pools, against quorum.Seats
	var seeded bool
	if len(o.seeds) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*askTimeout)
		defer cancel()
	}
	wanted := o.Genesis.Size().Threshold()
	search := follow.Search{Sources: append(remote.Seeds(o.links, o.seeds), follow.Shuffled(listed)...), Width: wanted, Hedge: retryPause}
	_ = follow.Ask(ctx, search, func(ctx context.Context, from remote.Node) (*ledger.Lineage, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
		defer cancel()
		return from.Lineage(ctx, ledger.Stretch{From: epoch - 1, To: epoch})
	}, func(from remote.Node, named *ledger.Lineage, err error) (useful, enough bool) {
		if err != nil {
			return false, false
		}
		agrees := slices.Equal(*named, ledger.Lineage{committee})
		switch _, seat, inGenesis := o.Genesis.Node(from.Addr.Key); {
		case !inGenesis:
			seeded = seeded || agrees
		case agrees:
			useful = !pools.Has(seat)
			pools.Add(seat)
		default:
			against.Add(seat)
		}
		return useful, pools.Len() >= wanted
	})
	if pools.Len() < wanted && (!seeded || against.Len() >= wanted) {
		return code.Unconfirmed.Errorf("nodes of only %d of the %d needed pools of genesis name the committee of epoch %d; "+
			"try again, or if they have moved, give the --seed of a node that you trust", pools.Len(), wanted, epoch)
	}
	return nil
}
