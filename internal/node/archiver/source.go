package archiver

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// firstOrdered is the part of a [volume.Source] that the index answers for the whole history.
type firstOrdered struct{ store *store.Store }

func (f firstOrdered) FirstOrdered(id batch.ID) (uint64, error) {
	if height := f.store.FirstOrdered(id); height > 0 {
		return height, nil
	}
	return 0, fmt.Errorf("the index lacks batch %v", id)
}

// A localSource reads the node's own history, and leaves the store's cache to live trades.
type localSource struct {
	*store.Loan
	firstOrdered
	archiver *Archiver
	pacer    *pacer
}

func (a *Archiver) local(p *pacer) *localSource {
	return &localSource{a.Store.Borrow(), firstOrdered{a.Store}, a, p}
}

func (s *localSource) Block(height uint64) (*ledger.Block, error) {
	if err := s.pacer.pace(); err != nil {
		return nil, err
	}
	return s.Loan.Block(height)
}

func (s *localSource) Manifest(_ uint64, id batch.ID) (*batch.Manifest, error) {
	m, err := s.Loan.Manifest(id)
	if store.Absent(err) {
		if first, archived := s.store.ArchivedAt(id); archived {
			return s.archiver.Reader.Manifest(s.pacer.ctx, first, id)
		}
	}
	return m, err
}

func (s *localSource) Columns(height uint64, id batch.ID) ([]batch.Column, error) {
	columns, err := s.Loan.Columns(id)
	if store.Absent(err) && s.store.Waived(id) {
		return nil, volume.ErrWaived
	}
	return columns, err
}

func (a *Archiver) committee(ctx context.Context, epoch uint64) (*committee.Committee, error) {
	if epoch == 0 {
		return a.Genesis.Founders(), nil
	}
	height, err := a.Store.Closing(epoch - 1)
	if err != nil {
		return nil, err
	}
	b, err := a.Store.Block(height)
	if errors.Is(err, store.ErrArchived) {
		return a.Reader.Committee(ctx, epoch)
	} else if err != nil {
		return nil, err
	}
	return b.Body.Next, nil
}

const (
	// A fetch from other nodes covers so many blocks, with so many requests open.
	fetchedBlocks, fetchRequests = 32, 8
)

// A droppedSource reads what it takes to make or check one file of a dropped volume. It asks the
// archives until they fail. From then on it asks the other nodes, if it may.
type droppedSource struct {
	firstOrdered
	archiver *Archiver
	pacer    *pacer
	record   *volume.Record
	kind     volume.Kind
	mayFetch bool

	// What the archives have failed to give is fetched ahead.
	blocksLost, columnsLost bool
	mu                      sync.Mutex
	blocks                  map[uint64]*ledger.Block
	manifests               map[batch.ID]*batch.Manifest
	columns                 map[batch.ID][]batch.Column
}

func (a *Archiver) dropped(p *pacer, r *volume.Record, k volume.Kind, mayFetch bool) *droppedSource {
	return &droppedSource{firstOrdered: firstOrdered{a.Store}, archiver: a, pacer: p, record: r, kind: k, mayFetch: mayFetch}
}

func (s *droppedSource) Block(height uint64) (*ledger.Block, error) {
	if err := s.pacer.pace(); err != nil {
		return nil, err
	}
	if !s.blocksLost {
		read := s.archiver.Reader.Unsealed
		if s.kind == volume.Seals && s.mayFetch {
			read = s.archiver.Reader.Block
		}
		b, err := read(s.pacer.ctx, height)
		if err == nil || !s.mayFetch {
			return b, err
		}
		s.blocksLost = true
	}
	if s.blocks[height] == nil {
		if err := s.fetchFrom(height); err != nil {
			return nil, err
		}
	}
	return s.blocks[height], nil
}

func (s *droppedSource) Manifest(height uint64, id batch.ID) (*batch.Manifest, error) {
	if !s.blocksLost {
		first, _ := s.FirstOrdered(id) // without it the read fails
		m, err := s.archiver.Reader.Manifest(s.pacer.ctx, first, id)
		if err == nil || !s.mayFetch {
			return m, err
		}
		s.blocksLost = true
	}
	if s.manifests[id] == nil {
		if err := s.fetchFrom(height); err != nil {
			return nil, err
		}
	}
	return s.manifests[id], nil
}

func (s *droppedSource) Columns(height uint64, id batch.ID) ([]batch.Column, error) {
	if !s.columnsLost {
		columns, err := s.archiver.Reader.Columns(s.pacer.ctx, height, id, int(s.kind))
		if err == nil || !s.mayFetch {
			return columns, err
		}
		s.columnsLost = true
	}
	if _, asked := s.columns[id]; !asked {
		if err := s.fetchFrom(height); err != nil {
			return nil, err
		}
	}
	if s.columns[id] == nil {
		return nil, volume.ErrWaived
	}
	return s.columns[id], nil
}

// fetchFrom replaces what was fetched ahead by the parts of the blocks from a height on.
func (s *droppedSource) fetchFrom(height uint64) error {
	s.blocks, s.manifests, s.columns = make(map[uint64]*ledger.Block), make(map[batch.ID]*batch.Manifest), make(map[batch.ID][]batch.Column)
	fetches, ctx := errgroup.WithContext(s.pacer.ctx)
	fetches.SetLimit(fetchRequests)
	for h := height; h < height+fetchedBlocks && h <= s.record.LastHeight; h++ {
		fetches.Go(func() error { return s.fetch(ctx, h) })
	}
	return fetches.Wait()
}

func (s *droppedSource) fetch(ctx context.Context, height uint64) error {
	b, err := s.fetchBlock(ctx, height)
	if err != nil {
		return err
	}
	for i, a := range b.Allotments() {
		if s.kind != volume.Seals {
			err = s.fetchBatch(ctx, b, &a, &b.Body.Entries[i].Certificate)
		}
		if err != nil {
			return fmt.Errorf("batch %v of block %d: %w", a.Batch, height, err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blocks[height] = b
	return nil
}

// fetchBlock takes a block on its seal. A thief of a whole committee's old keys could forge that, but not the file's root.
func (s *droppedSource) fetchBlock(ctx context.Context, height uint64) (*ledger.Block, error) {
	a := s.archiver
	if !s.blocksLost {
		return a.Reader.Unsealed(ctx, height)
	}
	return a.Host.FetchBlock(ctx, height, func(b *ledger.Block) error {
		if h := &b.Header; h.Height != height || h.Epoch < s.record.FirstEpoch || h.Epoch > s.record.LastEpoch {
			return code.BadBlock.Errorf("this is not block %d", height)
		}
		c, err := a.committee(ctx, b.Header.Epoch)
		if err != nil {
			return err
		}
		return b.Verify(a.Genesis.ID(), c)
	})
}

func (s *droppedSource) fetchBatch(ctx context.Context, b *ledger.Block, entry *ledger.Allotment, c *batch.Certificate) error {
	a := s.archiver
	first, err := s.FirstOrdered(entry.Batch)
	if err != nil || first != entry.Height && entry.Counted.Len() == 0 {
		return err
	}
	var m *batch.Manifest
	if s.blocksLost {
		m, err = a.Host.FetchManifest(ctx, b.Header.Epoch, c)
	} else {
		m, err = a.Reader.Manifest(ctx, first, entry.Batch)
	}
	if err != nil {
		return err
	}
	var columns []batch.Column
	wantsColumns := s.columnsLost && first == entry.Height
	if wantsColumns {
		columns, err = a.Host.FetchColumns(ctx, entry.Batch, m)
	}
	if err != nil && (ctx.Err() != nil || !a.writtenOff(entry)) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.manifests[entry.Batch] = m
	if wantsColumns {
		s.columns[entry.Batch] = columns
	}
	return nil
}

// writtenOff reports whether the authority has given up every trade that an entry counts.
func (a *Archiver) writtenOff(entry *ledger.Allotment) bool {
	count := uint64(entry.Counted.Len())
	return count == 0 || a.Host.State().WrittenOff.Covers(ledger.Span{First: entry.First, Last: entry.First + count - 1})
}
