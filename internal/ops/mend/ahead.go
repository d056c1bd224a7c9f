package mend

import (
	"context"
	"encoding/binary"
	"fmt"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// maxAhead bounds the blocks that are added past a history's end, since their copies are kept in memory.
const maxAhead = 1 << 12

// reach returns the height up to which a history that ends at last must be whole. A node that was down or wiped
// never had the damaged record. So that is the last block of which the copies show a trace, and hold no whole record or manifest.
func reach(ctx context.Context, fsys disk.FS, histories []string, last uint64) (uint64, error) {
	var top *ledger.Header
	whole, lacking := make(map[uint64]bool), make(map[batch.ID]uint64)
	noteBlock := func(_ segment.Place, kind segment.Kind, payload []byte) error {
		b := new(ledger.Block)
		if kind != store.BlockKind || len(payload) < heightSize || binary.BigEndian.Uint64(payload) < last || wire.Unmarshal(payload[heightSize:], b) != nil {
			return ctx.Err()
		}
		if whole[b.Header.Height] = true; top == nil || b.Header.Height > top.Height {
			top = new(b.Header)
		}
		for _, e := range b.Body.Entries {
			lacking[e.Certificate.Batch] = b.Header.Height
		}
		return ctx.Err()
	}
	noteManifest := func(_ segment.Place, kind segment.Kind, payload []byte) error {
		if kind == store.ManifestKind && len(payload) >= len(batch.ID{}) {
			delete(lacking, batch.ID(payload))
		}
		return ctx.Err()
	}
	damage, err := salvage(ctx, fsys, histories, noteBlock)
	if err == nil && len(lacking) > 0 {
		damage, err = salvage(ctx, fsys, histories, noteManifest)
	}
	if err != nil || top == nil {
		return last, err
	}
	height, traces := top.Height+1, &remains{stretches: damage}
	if len(traces.ofBlockAfter(top)) == 0 {
		for height--; height > last && whole[height]; {
			height--
		}
	}
	for id, listed := range lacking {
		if len(traces.ofManifest(id)) > 0 { // any other may lie in a file that was not copied
			height = max(height, listed)
		}
	}
	if height > last+maxAhead {
		return 0, code.Unavailable.Errorf("this folder ends at block %d, and the copies lack something of block %d; "+
			"start its node, let it catch up as far as it can, and run this again", last, height)
	}
	return max(height, last), nil
}

// salvage visits the whole records in some histories' logs, and returns the stretches that fail their checksums.
func salvage(ctx context.Context, fsys disk.FS, histories []string, visit func(segment.Place, segment.Kind, []byte) error) (stretches [][]byte, _ error) {
	for _, history := range histories {
		damage := 0
		err := store.Salvage(fsys, history, visit, func(stretch []byte) error {
			stretches, damage = append(stretches, stretch), damage+len(stretch)
			if damage > maxDamage {
				return fmt.Errorf("over %d MiB of it are damaged; use another node's folder, or fewer of its log files", maxDamage>>20)
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", history, err)
		}
	}
	return stretches, nil
}
