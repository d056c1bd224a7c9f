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
	if found == nil {
		found = r.locks.next(chain)
	}
	if found == nil && r.claimed >= height {
		return nil, code.Damaged.Errorf("no folder has a good copy of block %d, which follows position %d, but %s goes on to block %d; "+
			"add more folders and archives, or give --to %[2]d if you know that one to be false", height, last, r.claimant, r.claimed)
	}
	return found, nil
}

// An End is how the history ends, as far as it can be read.
type End struct {
	ledger.Header              // of its last block
	WrittenOff    ledger.Spans // by the authority, at any time
	Lacks         ledger.Spans // the trades that a run gave as written off
	// Cut says why the history cannot be read to an end that some folder shows a sign of. It is nil if it can.
	Cut error
}

// Last returns the position of the history's last trade.
func (e *End) Last() uint64 { return e.End() - 1 }

func (e *End) add(b *ledger.Block) {
	e.Header = b.Header
	for _, note := range b.Body.Notes {
		if d := note.Decree; d != nil && d.Act == ledger.WriteOff {
			e.WrittenOff = e.WrittenOff.With(d.Lost...)
		}
	}
}

// end takes a pass over all blocks.
func (r *Remains) end(ctx context.Context, g *genesis.Genesis) (end End) {
	for b, err := range r.order(ctx, g) {
		end.Cut = err
		if err == nil {
			end.add(b.Block)
		}
	}
	return end
}
