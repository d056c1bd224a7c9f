package archiver

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

const (
	// sealsPerFetch keeps the check of one answer short.
	sealsPerFetch = 16
	// batchesPerFetch is enough for several bundles at once.
	batchesPerFetch = 4 * remote.MaxBundled
)

// A droppedSource reads what it takes to make or check one file of a dropped volume. It asks the archives until they
// fail. From then on it asks the other nodes, if it may, but only for what that file holds.
type droppedSource struct {
	firstOrdered
	archiver *Archiver
	reader   *cold.Reader // it waits for no archive that is away
	loop     *loop
	record   *volume.Record
	kind     volume.Kind
	mayFetch bool

	lost    bool          // the archives have failed
	block   *ledger.Block // the last that was asked for
	run     remote.BlocksReply
	columns map[batch.ID][]batch.Column
	bundled uint64 // the last height whose columns were asked for in bundles

	brief    bool  // an earlier refill has been through the whole file, so this one ends at a known loss
	gone     error // of the first batch that the file cannot do without
	searches int   // that have failed since
}

func (a *Archiver) dropped(l *loop, r *volume.Record, k volume.Kind, mayFetch bool) *droppedSource {
	return &droppedSource{firstOrdered: firstOrdered{a.Store}, archiver: a, reader: a.Reader.Without(a.awaySites()), loop: l, record: r, kind: k, mayFetch: mayFetch}
}

// errUnread marks a failure of the node's own archives, which says nothing about what the other seats have.
var errUnread = errors.New("it waits for the common file")

func unread(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errUnread, err)
}

func (s *droppedSource) fetchesBlocks() bool { return s.mayFetch && s.kind < 0 }

func (s *droppedSource) Block(height uint64) (_ *ledger.Block, err error) {
	if err := s.loop.pace(); err != nil {
		return nil, err
	}
	if !s.lost || !s.fetchesBlocks() {
		read := s.reader.Unsealed
		if s.kind == volume.Seals && s.mayFetch {
			read = s.reader.Block
		}
		s.block, err = read(s.loop.ctx, height)
		if err == nil || !s.fetchesBlocks() {
			return s.block, unread(err)
		}
		s.lost = true
	}
	if len(s.run.Blocks) == 0 || s.run.Blocks[0].Header.Height != height {
		if err := s.fetchRun(height); err != nil {
			return nil, err
		}
	}
	s.block, s.run.Blocks = &s.run.Blocks[0], s.run.Blocks[1:]
	return s.block, nil
}

func (s *droppedSource) fetchRun(first uint64) error {
	defer s.loop.wake()
	count := int(min(s.record.LastHeight+1-first, remote.MaxBlocks))
	if s.kind == volume.Seals {
		count = min(count, sealsPerFetch)
	}
	run, err := s.archiver.Host.FetchBlocks(s.loop.ctx, first, count, s.kind == volume.Common, func(blocks []ledger.Block) error {
		return s.checkRun(first, blocks)
	})
	if err != nil {
		return fmt.Errorf("block %d: %w", first, err)
	}
	s.run = *run
	return nil
}

// checkRun takes blocks on their seals. A common file keeps none, so there the last seal and the hashes will do.
// A thief of a whole committee's old keys could forge those, but not the file's root.
func (s *droppedSource) checkRun(first uint64, blocks []ledger.Block) error {
	for i := range blocks {
		b, h := &blocks[i], &blocks[i].Header
		placed := h.Height == first+uint64(i) && s.record.FirstEpoch <= h.Epoch && h.Epoch <= s.record.LastEpoch
		if !placed || i > 0 && h.Previous != blocks[i-1].Header.Hash() || digest.Of(digest.BlockBody, &b.Body) != h.Body {
			return code.BadBlock.Errorf("this is not block %d", first+uint64(i))
		}
		if s.kind == volume.Common && i < len(blocks)-1 {
			continue
		}
		c, err := s.archiver.committee(s.loop.ctx, h.Epoch)
		if err != nil {
			return err
		}
		if err := b.Verify(s.archiver.Genesis.ID(), c); err != nil {
			return err
		}
	}
	return nil
}

func (s *droppedSource) Manifest(height uint64, id batch.ID) (*batch.Manifest, error) {
	if attached := s.run.Attached(id); attached != nil {
		return &attached.Manifest, nil
	}
	if !s.lost || !s.fetchesBlocks() {
		first, _ := s.FirstOrdered(id) // without it the read fails
		m, err := s.reader.Manifest(s.loop.ctx, first, id)
		if err == nil || !s.fetchesBlocks() {
			return m, unread(err)
		}
		s.lost = true
	}
	defer s.loop.wake()
	for i := range s.block.Body.Entries {
		if c := &s.block.Body.Entries[i].Certificate; c.Batch == id {
			return s.archiver.Host.FetchManifest(s.loop.ctx, s.block.Header.Epoch, c)
		}
	}
	return nil, fmt.Errorf("block %d does not list batch %v", height, id)
}

// Columns may leave out a batch that is not written off, in order to find the others. s.gone then says so.
func (s *droppedSource) Columns(height uint64, id batch.ID) ([]batch.Column, error) {
	columns, err := s.seekColumns(height, id)
	if err == nil {
		s.archiver.forgetStuck(id)
	}
	return columns, err
}

func (s *droppedSource) seekColumns(height uint64, id batch.ID) ([]batch.Column, error) {
	a := s.archiver
	if !s.lost {
		columns, err := s.reader.Columns(s.loop.ctx, height, id, int(s.kind))
		if err == nil || !s.mayFetch {
			return columns, err
		}
		s.lost = true
	}
	if height > s.bundled {
		if err := s.fetchBundles(height); err != nil {
			return nil, err
		}
	}
	if columns := s.columns[id]; columns != nil {
		return columns, nil
	}
	if s.gone != nil && a.isStuck(id) { // one such search in each attempt shows whether their holders are back
		return nil, volume.ErrWaived
	}
	m, err := s.Manifest(height, id)
	if err != nil {
		return nil, err
	}
	defer s.loop.wake()
	columns, err := a.Host.FetchColumns(s.loop.ctx, id, m)
	if err == nil || s.loop.ctx.Err() != nil {
		return columns, err
	}
	if columns := a.rescued(s.record.Number, id); columns != nil {
		return columns, nil
	}
	if columns, err := s.reader.Columns(s.loop.ctx, height, id, int(s.kind)); err == nil { // a copy that lacks one batch may be the last to have another
		return columns, nil
	}
	saved, unknown := a.savedBy(s.loop.ctx, id, m)
	gone, answered := errors.AsType[GoneError](err)
	err = fmt.Errorf("batch %v of block %d, with the positions %v: %w", id, height, saved, err)
	if unknown != nil || !answered || !a.Host.CaughtUp() {
		return nil, err
	}
	known := a.isStuck(id)
	a.noteStuck(stuckBatch{remote.StuckBatch{Batch: id, Height: height, Positions: saved, Found: gone.Found}, s.record.Number})
	if s.gone != nil {
		s.searches++
	} else if !a.Host.State().WrittenOff.Covers(saved...) {
		s.gone = err
	}
	if s.gone != nil && s.brief && known || s.searches >= newPerRefill {
		return nil, err
	}
	return nil, volume.ErrWaived
}

// fetchBundles replaces the columns that were fetched ahead by those of some blocks from a height on.
func (s *droppedSource) fetchBundles(height uint64) error {
	var ids []batch.ID
	var manifests []*batch.Manifest
	for ; height <= s.record.LastHeight && len(ids) < batchesPerFetch; height++ {
		b, err := s.reader.Unsealed(s.loop.ctx, height)
		if err != nil {
			return unread(err)
		}
		fresh, err := volume.NewBatches(s, b)
		if err != nil {
			return err
		}
		for _, entry := range fresh {
			m, err := s.Manifest(height, entry.Batch)
			if err != nil {
				return err
			}
			ids, manifests = append(ids, entry.Batch), append(manifests, m)
		}
	}
	defer s.loop.wake()
	s.columns, s.bundled = s.archiver.Host.FetchBundles(s.loop.ctx, ids, manifests), height-1
	for id := range s.columns {
		s.archiver.forgetStuck(id)
	}
	return nil
}
