package salvage

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/spares"
	"tidewater.example/sealed/internal/storage/store"
)

// A dealer serves from three places besides its blocks and columns. This file reads them, through the code by which a dealer does.

// registries are those in nodes' snapshots, by their digests. They keep what decrees did, even once the
// decrees' blocks are lost. Nothing vouches for one but a sealed header that names its digest.
type registries map[digest.Hash]*ledger.RegistryRecord

// add takes a store's first and last snapshots. The first has the boxes of a grant that was revoked later.
func (r registries) add(s *store.Store) {
	_, latest, _ := s.Snapshot() // a young ledger has none, and the blocks serve in place of a damaged one
	for _, snapshot := range [][]byte{s.Base().State, latest} {
		var state ledger.State
		if wire.Unmarshal(snapshot, &state) == nil {
			record := state.RegistryRecord()
			r[record.Digest()] = record
		}
	}
}

// spareColumns are those that one dealer kept for seats that were absent. A threshold of pools has every trade only together with them.
type spareColumns struct {
	ledger digest.Hash
	store  *spares.Store
}

func (r *Remains) addSpares(ctx context.Context, dir string, warn func(error)) {
	s := spares.New(inMemory(), dir, 0)
	if err := s.Load(ctx); err != nil {
		warn(fmt.Errorf("reading %s: %w", dir, err)) // its other logs still serve
	}
	r.spares = append(r.spares, spareColumns{r.ledger, s})
}

func (spareColumns) blocks(*ledger.Chain) iter.Seq2[*ledger.Block, string] {
	return func(func(*ledger.Block, string) bool) {}
}

func (spareColumns) manifests(uint64, batch.ID) iter.Seq[*batch.Manifest] {
	return func(func(*batch.Manifest) bool) {}
}

func (s spareColumns) columns(_ uint64, id batch.ID, m *batch.Manifest) iter.Seq[[]batch.Column] {
	const noSeat = quorum.MaxSeats // so that Get reads them all
	return func(yield func([]batch.Column) bool) {
		for column := range slices.Chunk(s.store.Get(id, noSeat), 1) {
			if m.CheckColumns(s.ledger, column) == nil && !yield(column) {
				return
			}
		}
	}
}

// lockedBlocks are blocks that dealers had voted for, and whose seals never reached them. The body is
// in a dealer's signing record, and the header and the seal are in any receipt of the block.
type lockedBlocks struct {
	engines []string
	seals   map[uint64][]*ledger.SealedHeader // by height
}

func (l *lockedBlocks) addSeals(receipts []*client.Receipt) {
	for _, receipt := range receipts {
		var r ledger.Receipt
		if wire.Unmarshal(receipt.Proof(), &r) != nil {
			continue
		}
		known := l.seals[r.Header.Height]
		if !slices.ContainsFunc(known, func(s *ledger.SealedHeader) bool { return s.Header == r.Header }) {
			l.seals[r.Header.Height] = append(known, &ledger.SealedHeader{Header: r.Header, Seal: r.Seal})
		}
	}
}

// next returns the checked block after a chain's tip, or nil.
func (l *lockedBlocks) next(chain *ledger.Chain) *ledger.Block {
	for _, sealed := range l.seals[chain.Tip.Height+1] {
		for _, engine := range l.engines {
			if b := node.LockedBlock(disk.OS, engine, chain, sealed); b != nil {
				return b
			}
		}
	}
	return nil
}
