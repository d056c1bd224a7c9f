package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// This file connects package archiver to the node. past.go serves what that has dropped, and refill.go fetches what an archive has lost.

// recallPause is the time between attempts to rebuild the index while the archive fails.
const recallPause = 5 * time.Second

// openStore opens the history, and the reader of what it has dropped.
//
// A history that no longer says what it has dropped is set aside, since it may hold the only good copy of a record.
// The node then starts as after the loss of its disk, and its watermark keeps it from voting too soon.
func (rp *replica) openStore(dir string) error {
	failure := rp.openStoreAsItIs(dir)
	if !errors.Is(failure, store.ErrBaseDecayed) || rp.readOnly != nil {
		return failure
	}
	aside := fmt.Sprintf("%s.damaged-%d", dir, time.Now().UnixMilli())
	if err := rp.FS.Rename(dir, aside); err != nil {
		return errors.Join(failure, err)
	}
	if err := disk.SyncDir(rp.FS, rp.Dir); err != nil {
		return err
	}
	rp.Log.Warn("the disk has damaged records that say which volumes were dropped, so this node fetches its history again; remove the old folder once the node is ready", "old", aside)
	return rp.openStoreAsItIs(dir)
}

func (rp *replica) openStoreAsItIs(dir string) (err error) {
	rp.store, err = store.OpenWith(rp.FS, dir, store.Options{
		SegmentBytes: rp.SegmentBytes, VolumeBytes: rp.Archive.VolumeBytes(), Recall: rp.recallVolume,
		Admit: func(base *store.Base) error { // the catalogue is read no sooner, since opening the store may discard it
			rp.cold = cold.NewReader(rp.Genesis, volume.ReadCatalogue(rp.FS, dir), rp.Archive.Archives...).KeepPins(rp.FS, dir)
			rp.cold.KeepIn(rp.FS, rp.FS.PathJoin(rp.Dir, KeptDir), reserveOf)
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
		for _, name := range volume.CatalogueFiles {
			// A file that is missing or cannot be read may come back, and is no reason to begin anew.
			if err := disk.Verify(rp.FS, rp.FS.PathJoin(dir, name)); err != nil && !errors.Is(err, disk.ErrCorrupt) {
				return fmt.Errorf("the catalogue in %s cannot be read (%v); put that right, or %s: %w", dir, err, remedy, store.ErrCorrupt)
			}
		}
		return fmt.Errorf("both copies of the catalogue in %s are damaged at volume %d; %s: %w", dir, rp.cold.Catalogue.Len(), remedy, store.ErrBaseDecayed)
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
		retry.Sleep(rp.ctx, recallPause)
	}
}

// startArchiver returns nil for a node that keeps everything.
func (bf *backfill) startArchiver() *archiver.Archiver {
	if len(bf.Archive.Archives) == 0 {
		return nil
	}
	host := newArchiveHost(bf)
	a := archiver.New(archiver.Config{
		Options: bf.Archive, Genesis: bf.Genesis, Self: bf.self, Store: bf.store, Reader: bf.cold, Host: host, Marks: bf.mark, Pacer: bf.pacer, Log: bf.Log,
		ScrubEvery: bf.Scrub.Every, FS: bf.FS, RiskFile: bf.FS.PathJoin(bf.Dir, RiskFile),
	})
	if bf.Metrics != nil {
		a.Register(bf.Metrics)
	}
	bf.running.Go(func() {
		defer host.fetcher.Close()
		a.Run(bf.ctx)
	})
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
