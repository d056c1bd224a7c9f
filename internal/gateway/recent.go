package gateway

import (
	"context"
	"slices"
	"sync"

	"tidewater.example/sealed/internal/base/wake"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Bounds on what is remembered: 13 seconds of the grid's peak.
const (
	maxRecentBlocks = 256
	maxRecentTrades = 1 << 18
)

// recent holds the latest blocks. Most questions are about them, and so cost the
// dealers nothing.
type recent struct {
	mu     sync.RWMutex
	blocks []*kept     // consecutive
	grown  wake.Signal // raised at each block
	trades int
	places map[share.ID]place
}

// A kept is a block with its manifests, which arrive after it.
type kept struct {
	block   *ledger.Block
	scope   share.Scope
	entries []entry
	fetched chan struct{} // closed when no more manifests will arrive

	ctx   context.Context // ends when the block is forgotten
	evict context.CancelFunc
}

type entry struct {
	of       *kept
	number   int
	manifest *batch.Manifest
	ids      []share.ID // that it has in recent.places
	issuer   func() *ledger.Issuer
}

// A place is where a trade took its position.
type place struct {
	entry *entry
	index int
}

func (p place) receipt() []byte { return p.entry.issuer().Receipt(p.index) }

func (p place) shortReceipt() []byte { return p.entry.issuer().ShortReceipt(p.index) }

func newRecent() *recent {
	return &recent{places: make(map[share.ID]place)}
}

func (r *recent) add(ctx context.Context, scope share.Scope, b *ledger.Block) *kept {
	k := &kept{block: b, scope: scope, entries: make([]entry, len(b.Body.Entries)), fetched: make(chan struct{})}
	k.ctx, k.evict = context.WithCancel(ctx)
	for i := range k.entries {
		e := &k.entries[i]
		e.of, e.number = k, i
		e.issuer = sync.OnceValue(func() *ledger.Issuer { return ledger.NewIssuer(scope, b, i, e.manifest) })
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.blocks, r.trades = append(r.blocks, k), r.trades+k.size()
	gapped := func() bool { return r.blocks[0].block.Header.Height+uint64(len(r.blocks)-1) != b.Header.Height }
	for len(r.blocks) > maxRecentBlocks || r.trades > maxRecentTrades || gapped() {
		old := r.blocks[0]
		old.evict()
		for i := range old.entries {
			for _, id := range old.entries[i].ids {
				delete(r.places, id)
			}
		}
		r.blocks, r.trades = slices.Delete(r.blocks, 0, 1), r.trades-old.size()
	}
	r.grown.Raise()
	return k
}

// size counts the commitments in the block's manifests.
func (k *kept) size() (n int) {
	for i := range k.block.Body.Entries {
		n += k.block.Body.Entries[i].Certificate.Count
	}
	return n
}

// index makes the trades of an entry findable, once it has its manifest.
func (r *recent) index(e *entry) {
	counted := e.of.block.Body.Entries[e.number].Counted
	indexes := slices.Collect(counted.Each())
	ids := make([]share.ID, len(indexes))
	for i, index := range indexes {
		ids[i] = e.manifest.ID(index)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.of.ctx.Err() == nil {
		e.ids = ids
		for i, id := range ids {
			r.places[id] = place{e, indexes[i]}
		}
	}
}

func (r *recent) find(id share.ID) (place, bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	p, ok := r.places[id]
	return p, ok
}

// tip returns the latest block, or nil.
func (r *recent) tip() *ledger.Block {
	if k := r.last(); k != nil {
		return k.block
	}
	return nil
}

// watch returns the latest block, of which there must be one, and a channel that is closed at the next.
func (r *recent) watch() (tip *ledger.Block, grown <-chan struct{}) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.blocks[len(r.blocks)-1].block, r.grown.Next()
}

// last returns the latest block with its manifests, or nil.
func (r *recent) last() *kept {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.blocks) == 0 {
		return nil
	}
	return r.blocks[len(r.blocks)-1]
}

// has reports whether the block at a height is among the recent ones.
func (r *recent) has(height uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.blocks) > 0 && height-r.blocks[0].block.Header.Height < uint64(len(r.blocks))
}

// from returns the blocks from a height on, or else from the one that holds a
// position. If that block is yet to come it returns a channel to wait on, and
// if it is forgotten, neither.
func (r *recent) from(height, position uint64) (blocks []*kept, grown <-chan struct{}) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i, k := range r.blocks {
		switch h := &k.block.Header; {
		case height > h.Height || height == 0 && position >= h.End():
		case height == h.Height || height == 0 && position >= h.First:
			return slices.Clone(r.blocks[i:]), nil
		default:
			return nil, nil
		}
	}
	return nil, r.grown.Next()
}
