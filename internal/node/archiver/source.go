package archiver

import (
	"context"
	"errors"
	"fmt"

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
	loop     *loop
}

func (a *Archiver) local(l *loop) *localSource {
	return &localSource{a.Store.Borrow(), firstOrdered{a.Store}, a, l}
}

func (s *localSource) Block(height uint64) (*ledger.Block, error) {
	if err := s.loop.pace(); err != nil {
		return nil, err
	}
	return s.Loan.Block(height)
}

func (s *localSource) Manifest(_ uint64, id batch.ID) (*batch.Manifest, error) {
	m, err := s.Loan.Manifest(id)
	if store.Absent(err) {
		if first, archived := s.store.ArchivedAt(id); archived {
			return s.archiver.Reader.Manifest(s.loop.ctx, first, id)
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
