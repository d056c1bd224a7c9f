package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"sync"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/overlay"
	"tidewater.example/sealed/internal/storage/signing"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/volume"
)

// A source has some of a ledger's history. It yields every copy that it can read, and is safe for concurrent use.
type source interface {
	// blocks yields copies of the block after a chain's tip, unchecked, and the path of each.
	blocks(chain *ledger.Chain) iter.Seq2[*ledger.Block, string]
	// manifests yields unchecked copies, given the height of the first block that lists the batch.
	manifests(height uint64, id batch.ID) iter.Seq[*batch.Manifest]
	// columns yields only columns that have been checked against m.
	columns(height uint64, id batch.ID, m *batch.Manifest) iter.Seq[[]batch.Column]
}

// Remains are what is left of a ledger's history.
type Remains struct {
	ledger     digest.Hash
	histories  []*history
	spares     []spareColumns
	registries registries
	locks      lockedBlocks
	volumes    volumes
	givenUp    ledger.Spans // the trades whose blocks may be missing

	// The highest block that any folder shows a sign of, and that folder.
	claimed  uint64
	claimant string
}

// OpenRemains opens nodes' data folders, their history folders, and archives that are folders.
// It tells warn of each part that it has to do without, now or during a run, when calls may overlap.
func OpenRemains(ctx context.Context, ledgerID digest.Hash, folders []string, warn func(error)) (*Remains, error) {
	r := &Remains{ledger: ledgerID, registries: make(registries), locks: lockedBlocks{seals: make(map[uint64][]*ledger.SealedHeader)}}
	for _, folder := range folders {
		found := false
		for _, dir := range []string{folder, filepath.Join(folder, node.HistoryDir)} {
			if isDir(filepath.Join(dir, "log")) {
				found = true
				r.addHistory(dir, warn)
			}
		}
		data := folder
		if isDir(filepath.Join(folder, "log")) { // the folder is the history itself
			data = filepath.Join(folder, "..")
		}
		engine := filepath.Join(data, node.EngineDir)
		if signed := signing.SignedHeight(disk.OS, engine); signed > 0 {
			found = true
			r.noteClaim(signed-1, engine) // a dealer signs only once it has the block before
		}
		if isDir(engine) {
			r.locks.engines = append(r.locks.engines, engine)
		}
		if dir := filepath.Join(data, node.SparesDir); isDir(dir) {
			found = true
			r.addSpares(ctx, dir, warn)
		}
		for _, dir := range []string{folder, filepath.Join(data, node.KeptDir)} {
			if dir := filepath.Join(dir, volume.Prefix(ledgerID)); isDir(dir) {
				found = true
				r.addArchive(ctx, dir, warn)
			}
		}
		if !found {
			r.Close()
			return nil, code.BadConfig.Errorf("%s is neither a node's data folder nor an archive of this ledger; check the path, or leave it out", folder)
		}
	}
	return r, nil
}

func isDir(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// Close lets go of the folders.
func (r *Remains) Close() {
	for _, h := range r.histories {
		_ = h.store.Close() // it has written only to memory
	}
}

func (r *Remains) noteClaim(height uint64, by string) {
	if height > r.claimed {
		r.claimed, r.claimant = height, by
	}
}

// at returns the sources that may have something of a height. It is not safe for concurrent use.
func (r *Remains) at(ctx context.Context, height uint64) []source {
	sources := make([]source, 0, len(r.histories)+len(r.spares)+1)
	for _, h := range r.histories {
		sources = append(sources, h)
	}
	sources = append(sources, &archived{ctx, r.ledger, r.volumes.at(ctx, height)})
	for _, s := range r.spares {
		sources = append(sources, s)
	}
	return sources
}

// A history is the store of one node.
type history struct {
	ledger digest.Hash
	dir    string
	store  *store.Store

	warn   func(error)
	warned sync.Once
}

// unlocked lets a store open on a medium that cannot be written to. Nothing that it reads is believed, so it needs no lock.
type unlocked struct{ disk.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// inMemory returns a view of the disk on which a store recovers as it would at a node's start, and changes no file.
// It has no limit, because an overlay counts every byte ever written, and a store whose index is rebuilt rewrites it many times.
func inMemory() disk.FS { return unlocked{overlay.New(disk.OS, math.MaxInt64)} }

func (r *Remains) addHistory(dir string, warn func(error)) {
	s, err := store.Open(inMemory(), dir)
	if err != nil {
		warn(fmt.Errorf("opening %s: %w", dir, err))
		return
	}
	r.histories = append(r.histories, &history{ledger: r.ledger, dir: dir, store: s, warn: warn})
	r.registries.add(s)
	reached, certain := s.Reached()
	if tip := s.Tip(); tip != nil {
		reached = max(reached, tip.Header.Height)
	}
	r.noteClaim(reached, dir)
	if !certain {
		warn(fmt.Errorf("the end of the log in %s cannot be read, and may have blocks after %d", dir, reached))
	}
}

// succeeded reports whether a read did. Another source may have whatever this one fails to read, so a failure stops
// nothing. The first is told, since a run that later stops for want of a copy would not name this folder.
func (h *history) succeeded(err error) bool {
	absent := errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrArchived)
	if err != nil && !absent {
		h.warned.Do(func() { h.warn(fmt.Errorf("reading %s, which may fail again: %w", h.dir, err)) })
	}
	return err == nil
}

// one yields what a read of a history gives, if it succeeds.
func one[T any](h *history, read func() (T, error)) iter.Seq[T] {
	return func(yield func(T) bool) {
		if v, err := read(); h.succeeded(err) {
			yield(v)
		}
	}
}

func (h *history) blocks(chain *ledger.Chain) iter.Seq2[*ledger.Block, string] {
	return func(yield func(*ledger.Block, string) bool) {
		if b, err := h.store.HeldBlock(chain.Tip.Height + 1); h.succeeded(err) {
			yield(b, h.dir)
		}
	}
}

func (h *history) manifests(_ uint64, id batch.ID) iter.Seq[*batch.Manifest] {
	return one(h, func() (*batch.Manifest, error) { return h.store.Manifest(id) })
}

func (h *history) columns(_ uint64, id batch.ID, m *batch.Manifest) iter.Seq[[]batch.Column] {
	return one(h, func() ([]batch.Column, error) {
		columns, err := h.store.Columns(id)
		if err != nil {
			return nil, err
		}
		return columns, m.CheckColumns(h.ledger, columns)
	})
}
