package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// This file connects package archiver to the node. past.go serves what that has dropped.

// recallPause is the time between attempts to rebuild the index while the archive fails.
const recallPause = 5 * time.Second

// openStore opens the history, and the reader of what it has dropped.
func (rp *replica) openStore(dir string) (err error) {
	rp.store, err = store.OpenWith(rp.FS, dir, store.Options{
		SegmentBytes: rp.SegmentBytes, VolumeBytes: rp.Archive.VolumeBytes(), Recall: rp.recallVolume,
		Admit: func(base *store.Base) error { // the catalogue is read no sooner, since opening the store may discard it
			rp.cold = cold.NewReader(rp.Genesis, volume.ReadCatalogue(rp.FS, dir), rp.Archive.Archives...)
			return rp.checkBase(dir, base)
		},
	})
	return err
}

// checkBase fails if the node could never read all that it has dropped.
func (rp *replica) checkBase(dir string, base *store.Base) error {
	const remedy = "remove that folder, and the node fetches its history again"
	switch last := rp.cold.Catalogue.At(base.Volumes - 1); {
	case base.Volumes == 0:
	case len(rp.Archive.Archives) == 0:
		return code.BadConfig.Errorf("archives: is missing, but this node has moved history to an archive; name that again, or remove %s and let the node fetch everything", dir)
	case last == nil:
		return fmt.Errorf("both copies of the catalogue in %s are damaged at volume %d; %s: %w", dir, rp.cold.Catalogue.Len(), remedy, store.ErrCorrupt)
	case last.LastHeight != base.Height() || last.TimeMs != base.Last.Header.TimeMs:
		return fmt.Errorf("the catalogue in %s is of another ledger, or of volumes of another size; %s: %w", dir, remedy, store.ErrCorrupt)
	}
	return nil
}

// recallVolume is the store's way to rebuild its index. Without the IDs of old trades a node
// would deny them, or vote to save them twice, so it waits for as long as its archives fail.
func (rp *replica) recallVolume(number uint64) (*volume.Index, []*ledger.Block, error) {
	for {
		x, closings, err := rp.cold.Recall(rp.ctx, number)
		if err == nil || rp.ctx.Err() != nil {
			return x, closings, err
		}
		rp.Log.Error("the index must be rebuilt from the archive, which fails; this node waits for it, or for its history's folder to be removed", "error", err)
		follow.Sleep(rp.ctx, recallPause)
	}
}

// startArchiver returns nil for a node that keeps everything.
func (bf *backfill) startArchiver() *archiver.Archiver {
	if len(bf.Archive.Archives) == 0 {
		return nil
	}
	a := archiver.New(archiver.Config{
		Options: bf.Archive, Genesis: bf.Genesis, Self: bf.self, Store: bf.store, Reader: bf.cold, Host: archiveHost{bf}, Marks: bf.mark, Log: bf.Log,
	})
	if bf.Metrics != nil {
		a.Register(bf.Metrics)
	}
	bf.running.Go(func() { a.Run(bf.ctx) })
	return a
}

// An archiveChecker has the scrub cover the archives too.
type archiveChecker struct {
	*store.Checker
	ctx      context.Context
	archiver *archiver.Archiver
	pace     func(bytes int) error
}

func (c archiveChecker) CheckHeight(height uint64) (found []error, err error) {
	found, err = c.Checker.CheckHeight(height)
	if err != nil || len(found) > 0 || c.archiver == nil {
		return found, err
	}
	return c.archiver.Scrub(c.ctx, height, c.pace)
}

// An archiveHost fetches what an archive has lost. It stores nothing, and its requests come after all others.
type archiveHost struct{ *backfill }

func (h archiveHost) State() *ledger.State { return h.now().State }

func (h archiveHost) Stocked() { h.changed.raise() }

func (h archiveHost) want(bytes int) fetch.Want {
	v := h.now()
	return fetch.Want{Priority: fetch.Columns, Height: math.MaxUint64, Bytes: bytes, Sources: [][]committee.Node{h.sources.latestDealers(v)}, Fallback: v.nodes}
}

func (h archiveHost) FetchBlock(ctx context.Context, height uint64, check func(*ledger.Block) error) (*ledger.Block, error) {
	b, _, err := h.sources.fetchBlockBy(ctx, h.want(usualBlockBytes), height, check)
	return b, err
}

func (h archiveHost) FetchManifest(ctx context.Context, epoch uint64, c *batch.Certificate) (*batch.Manifest, error) {
	var found atomic.Pointer[batch.Manifest]
	err := h.sources.fetcher.Get(ctx, h.want(batch.ManifestSize(c.Count)), func(ctx context.Context, from committee.Node, _ int) (func() fetch.Outcome, error) {
		m, err := remote.At(h.Network, from).UncheckedManifest(ctx, c.Batch)
		return func() fetch.Outcome {
			if err := remote.CheckManifest(h.now().Scope(epoch), c.Batch, m); err != nil {
				return h.sources.refuse(from, "manifest", err)
			}
			found.Store(m)
			return fetch.Whole
		}, err
	})
	return found.Load(), err
}

func (h archiveHost) FetchColumns(ctx context.Context, id batch.ID, m *batch.Manifest) ([]batch.Column, error) {
	var found atomic.Pointer[[]batch.Column]
	g := &gathering{backfill: h.backfill, id: id, manifest: m, seat: h.now().seat, deliver: func(columns []batch.Column) { found.Store(&columns) }}
	if g.seat < 0 {
		return nil, errors.New("this node has no seat")
	}
	want := h.want(m.ColumnSize())
	want.Parts = m.Size().Threshold()
	err := h.sources.fetcher.Get(ctx, want, g.ask)
	g.release()
	if columns := found.Load(); columns != nil {
		return *columns, nil
	}
	return nil, errors.Join(errors.New("the other seats have not supplied enough columns"), err)
}

// CountHolders asks only while this node deals, so that the samples' cost does not grow with the standbys.
func (h archiveHost) CountHolders(ctx context.Context, id batch.ID, m *batch.Manifest) (seats int, asked bool) {
	v := h.now()
	if !v.dealer || !h.caughtUp.Load() {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*coldTimeout)
	defer cancel()
	var held atomic.Int64
	var calls sync.WaitGroup
	for seat, dealer := range v.dealers {
		calls.Go(func() {
			columns, err := remote.At(h.Network, dealer).ColumnsOf(ctx, id, m)
			if err == nil && len(columns) > 0 && (len(columns) > 1 || columns[0].Seat == seat) && m.CheckColumns(v.Ledger, columns) == nil {
				held.Add(1)
			}
		})
	}
	calls.Wait()
	return int(held.Load()), h.ctx.Err() == nil
}
