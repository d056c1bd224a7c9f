package archiver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// A seat's file may leave out a batch only if every trade that the batch saved is written off.
// Such a batch may return with its holders, so each pass of the scrub searches for it again.

// singleSearches bounds those of a file's batches that a pass asks every node for. It asks the dealers for all of them.
const singleSearches = 4

// errReturned means that a copy is true as far as it goes, and can now be bettered.
var errReturned = fmt.Errorf("it lacks a written-off batch that has returned: %w", volume.ErrFalse)

// savedBy returns the positions that any entry has given to a batch's trades. The first entry may count none, and a later
// one be in another volume. A node that joined from a snapshot has no index of entries, so this goes by the trades' IDs.
func (a *Archiver) savedBy(ctx context.Context, id batch.ID, m *batch.Manifest) (spans ledger.Spans, _ error) {
	if a.Host.State().Committee.Epoch <= m.Epoch {
		return nil, errors.New("this node has yet to see the end of its epoch")
	}
	var placed ledger.Spans
	for _, trade := range m.IDs() {
		position, saved, err := a.Store.Position(trade)
		if err != nil {
			return nil, err
		}
		if !saved || placed.Covers(ledger.Span{First: position, Last: position}) {
			continue
		}
		entry, err := a.entryAt(ctx, position)
		if err != nil {
			return nil, err
		}
		span := ledger.Span{First: entry.First, Last: entry.First + uint64(entry.Counted.Len()) - 1}
		if placed = placed.With(span); entry.Batch == id {
			spans = spans.With(span)
		}
	}
	return spans, nil
}

// entryAt returns the entry that gave out a position, on the disk or in the archive.
func (a *Archiver) entryAt(ctx context.Context, position uint64) (*ledger.Allotment, error) {
	height, err := a.Store.HeightOf(position)
	if errors.Is(err, store.ErrArchived) {
		height, err = a.Reader.HeightOf(ctx, position)
	}
	if err != nil {
		return nil, err
	}
	b, err := a.Store.Block(height)
	if errors.Is(err, store.ErrArchived) {
		b, err = a.Reader.Unsealed(ctx, height)
	}
	if err != nil {
		return nil, err
	}
	at, _, ok := b.Place(position)
	if !ok {
		return nil, fmt.Errorf("block %d does not give out position %d", height, position)
	}
	return &b.Allotments()[at], nil
}

// An omission is a written-off batch that a copy leaves out.
type omission struct {
	height uint64
	batch  batch.ID
}

// A rescue is the first of a volume's omissions that has returned. Its columns are kept until
// the file has them, since the holders may leave again, and the file could then never be made.
type rescue struct {
	batch   batch.ID
	columns []batch.Column
}

func (a *Archiver) rescued(number uint64, id batch.ID) []batch.Column {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.rescues[number]; r.batch == id {
		return r.columns
	}
	return nil
}

// maxRescues bounds the memory that those take. The other volumes wait for the next pass.
const maxRescues = 1 << 10

// seekOmissions fails with errReturned if the other seats can supply a batch that the copy leaves out.
func (v *verifier) seekOmissions() error {
	rand.Shuffle(len(v.omitted), func(i, j int) { v.omitted[i], v.omitted[j] = v.omitted[j], v.omitted[i] })
	singles := singleSearches
	for some := range slices.Chunk(v.omitted, batchesPerFetch) {
		var ids []batch.ID
		var manifests []*batch.Manifest
		for _, o := range some {
			m, err := v.src.Manifest(o.height, o.batch)
			if err != nil {
				return sourceError{err}
			}
			ids, manifests = append(ids, o.batch), append(manifests, m)
		}
		bundled := v.Host.FetchBundles(v.loop.ctx, ids, manifests)
		for i, id := range ids {
			columns := bundled[id]
			if columns == nil && singles > 0 {
				singles--
				columns, _ = v.Host.FetchColumns(v.loop.ctx, id, manifests[i]) // as a rule it is lost
			}
			if columns != nil && v.keep(rescue{id, columns}) {
				return errReturned
			}
		}
	}
	return nil
}

func (v *verifier) keep(r rescue) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.rescues) >= maxRescues {
		return false
	}
	v.rescues[v.number] = r
	return true
}
