package client

import (
	"cmp"
	"context"
	"sync"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// The dealers in reach may have voted for the last block and missed its seal. If they are fewer than a
// quorum they cannot seal it again, and a gateway that has restarted has forgotten it. So a question that
// a gateway has failed, or that too few have answered, is put again with the seal that it depends on:
// docs/spec/reading.md has the argument.
//
// A question carries only the seal of its own block, or the public one that closed the last epoch.
// Any other would tell a gateway in which block the member has traded through another.

// A lastBlock is the latest block whose seal a Ledger has verified. No earlier seal can be lacking, because
// any threshold of honest dealers includes one that voted for this block, and so has those before it.
type lastBlock struct {
	mu            sync.Mutex
	epoch, height uint64
	sealed        []byte      // an encoded ledger.SealedHeader
	trades        map[ID]bool // those of its trades whose receipts were seen
}

// note takes a verified header, and the IDs of any trades that its block is known to hold.
func (b *lastBlock) note(s *ledger.SealedHeader, trades ...ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	// The epoch counts first, since the stolen keys of an old one can seal any height.
	later := cmp.Or(cmp.Compare(s.Header.Epoch, b.epoch), cmp.Compare(s.Header.Height, b.height))
	if later < 0 {
		return
	}
	if later > 0 {
		b.epoch, b.height, b.sealed, b.trades = s.Header.Epoch, s.Header.Height, wire.Marshal(s), make(map[ID]bool)
	}
	for _, id := range trades {
		b.trades[id] = true
	}
}

func (b *lastBlock) noteReceipt(r *Receipt) {
	b.note(&ledger.SealedHeader{Header: r.verified.Header, Seal: r.verified.Seal}, r.ID)
}

type showingSealsKey struct{}

// showingSeals returns the context of an attempt whose questions carry their seals.
func showingSeals(ctx context.Context) context.Context {
	return context.WithValue(ctx, showingSealsKey{}, true)
}

// sealForTrade returns what a look-up carries, or nil.
func (l *Ledger) sealForTrade(ctx context.Context, id ID) []byte {
	return l.sealFor(ctx, func(b *lastBlock) bool { return b.trades[id] })
}

// sealForBlock returns what a query about a block carries, or nil.
func (l *Ledger) sealForBlock(ctx context.Context, height uint64) []byte {
	return l.sealFor(ctx, func(b *lastBlock) bool { return b.height == height })
}

func (l *Ledger) sealFor(ctx context.Context, asksAbout func(*lastBlock) bool) []byte {
	if ctx.Value(showingSealsKey{}) == nil && !failover.WasUnavailable(ctx) {
		return nil
	}
	latest, b := l.verifier.LatestProven(), &l.lastBlock
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.epoch >= latest.Epoch && asksAbout(b) {
		return b.sealed
	}
	if latest.Proof == nil {
		return nil
	}
	closing := latest.Proof.Last()
	return wire.Marshal(&ledger.SealedHeader{Header: closing.Header, Seal: closing.Seal})
}
