package salvage

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A sealedBlock is a block that has been checked, and the committee that sealed it.
type sealedBlock struct {
	*ledger.Block
	by *committee.Committee
}

// order yields every block from genesis on. It ends with an error if it stops before a block of which some folder shows a sign.
func (r *Remains) order(ctx context.Context, g *genesis.Genesis) iter.Seq2[sealedBlock, error] {
	return func(yield func(sealedBlock, error) bool) {
		for chain := ledger.NewChain(g); ; {
			b, err := r.next(ctx, &chain)
			if err != nil {
				yield(sealedBlock{}, err)
			}
			if b == nil || !yield(sealedBlock{b, chain.Committee}, nil) {
				return
			}
			chain = chain.After(b)
		}
	}
}

// next returns the block after a chain's tip, or nil at the end. It looks at every copy, so that no folder can hide a fork.
// A copy that does not follow the chain counts too, since the chain may have left the true order at a block that no honest folder has.
func (r *Remains) next(ctx context.Context, chain *ledger.Chain) (found *ledger.Block, _ error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := chain.Committee.Supported(); err != nil {
		return nil, err
	}
	height, last := chain.Tip.Height+1, chain.Tip.End()-1
	holders := make(map[ledger.Header]string) // one of each version of the block
	for _, s := range r.at(ctx, height) {
		for b, holder := range s.blocks(chain) {
			holders[b.Header] = holder
			if found == nil && chain.Check(b) == nil {
				found = b
			}
		}
	}
	if found != nil && len(holders) > 1 {
		return nil, code.BadBlock.Errorf("there are different blocks %d in %s, so a folder is false or the order has forked; "+
			"keep every folder, and salvage each branch from its own", height, strings.Join(slices.Sorted(maps.Values(holders)), " and "))
	}
	if found == nil && r.claimed >= height {
		return nil, code.Damaged.Errorf("no folder has a good copy of block %d, which follows position %d, but %s goes on to block %d; "+
			"add more folders and archives, or give --to %[2]d if you know that one to be false", height, last, r.claimant, r.claimed)
	}
	return found, nil
}

// writtenOff returns the positions that the authority has written off, in as much of the order as is left.
func (r *Remains) writtenOff(ctx context.Context, g *genesis.Genesis) (lost ledger.Spans) {
	for b, err := range r.order(ctx, g) {
		if err != nil {
			break // the run itself reports that, if it gets so far
		}
		for _, note := range b.Body.Notes {
			if d := note.Decree; d != nil && d.Act == ledger.WriteOff {
				lost = lost.With(d.Lost...)
			}
		}
	}
	return lost
}
