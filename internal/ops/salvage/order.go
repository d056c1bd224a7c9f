package salvage

import (
	"context"
	"fmt"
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

// order yields every block from genesis on. It passes over missing ones only if they had no trades, or those are given up.
// It ends with an error if it stops before a block of which some folder shows a sign.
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
	if found != nil || r.claimed < height {
		return found, nil
	}
	missing := fmt.Sprintf("no folder has a good copy of block %d, which follows position %d, but %s goes on to block %d; add more folders and archives", height, last, r.claimant, r.claimed)
	later := r.afterGap(ctx, chain)
	if later == nil {
		return nil, code.Damaged.Errorf("%s, or give --to %d if you know that one to be false", missing, last)
	}
	if gap := (ledger.Span{First: last + 1, Last: later.Header.First - 1}); gap.First <= gap.Last && !r.givenUp.Covers(gap) {
		return nil, code.Damaged.Errorf("%s. If nothing helps, give its trades up with --without %v", missing, gap)
	}
	return later, nil
}

// maxGap bounds the missing blocks that are searched past, since a false folder can claim any height.
const maxGap = 1 << 16

// afterGap returns the first block that any folder has after the missing next one, if all its copies agree and the chain's
// committee sealed it. That committee then sat throughout the gap, so the seal proves the block as well as it proves any other.
func (r *Remains) afterGap(ctx context.Context, chain *ledger.Chain) (found *ledger.Block) {
	versions := make(map[ledger.Header]bool)
	for tip := chain.Tip.Height + 1; len(versions) == 0 && tip < min(r.claimed, chain.Tip.Height+maxGap) && ctx.Err() == nil; tip++ {
		before := &ledger.Chain{Tip: ledger.Header{Height: tip}}
		for _, s := range r.at(ctx, tip+1) {
			for b := range s.blocks(before) {
				versions[b.Header] = true
				inPlace := b.Header.Height == tip+1 && b.Header.Epoch == chain.Committee.Epoch && b.Header.First >= chain.Tip.End()
				if found == nil && inPlace && b.Verify(chain.Ledger, chain.Committee) == nil {
					found = b
				}
			}
		}
	}
	if len(versions) > 1 {
		return nil
	}
	return found
}

// An End is how the history ends, as far as it can be read.
type End struct {
	ledger.Header              // of its last block
	WrittenOff    ledger.Spans // by the authority, at any time
	Lacks         ledger.Spans // the trades that a run gave as written off
	Missing       uint64       // how many blocks were passed over, with any decrees in them
	// Cut says why the history cannot be read to an end that some folder shows a sign of. It is nil if it can.
	Cut error
}

// Last returns the position of the history's last trade.
func (e *End) Last() uint64 { return e.End() - 1 }

// add takes the next block. A registry that its header names gives the write-offs of blocks that are missing.
func (e *End) add(b *ledger.Block, registries registries) {
	e.Missing += b.Header.Height - e.Height - 1
	if record := registries[b.Header.Registry]; record != nil && e.Missing > 0 {
		e.WrittenOff = e.WrittenOff.With(record.WrittenOff...)
	}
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
			end.add(b.Block, r.registries)
		}
	}
	return end
}
