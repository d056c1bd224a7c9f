package salvage

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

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

// maxRecovery bounds the memory in which one store recovers from its crash.
const maxRecovery = 4 << 30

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
	ledger    digest.Hash
	histories []*history
	volumes   volumes

	// The highest block that any folder shows a sign of, and that folder.
	claimed  uint64
	claimant string
}

// OpenRemains opens nodes' data folders, their history folders, and archives that are folders.
// It tells warn of each part that it has to do without.
func OpenRemains(ctx context.Context, ledgerID digest.Hash, folders []string, warn func(error)) (*Remains, error) {
	r := &Remains{ledger: ledgerID}
	for _, folder := range folders {
		found := false
		for _, dir := range []string{folder, filepath.Join(folder, node.HistoryDir)} {
			if isDir(filepath.Join(dir, "log")) {
				found = true
				r.addHistory(dir, warn)
			}
		}
		engine := filepath.Join(folder, node.EngineDir)
		if isDir(filepath.Join(folder, "log")) { // the folder is the history itself
			engine = filepath.Join(folder, "..", node.EngineDir)
		}
		if signed := signing.SignedHeight(disk.OS, engine); signed > 0 {
			found = true
			r.noteClaim(signed-1, engine) // a dealer signs only once it has the block before
		}
		for _, dir := range []string{folder, filepath.Join(folder, node.KeptDir)} {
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
	sources := make([]source, 0, len(r.histories)+1)
	for _, h := range r.histories {
		sources = append(sources, h)
	}
	return append(sources, &archived{ctx, r.ledger, r.volumes.at(ctx, height)})
}

// A history is the store of one node.
type history struct {
	ledger digest.Hash
	dir    string
	store  *store.Store
}

// unlocked lets a store open on a medium that cannot be written to. Nothing that it reads is believed, so it needs no lock.
type unlocked struct{ disk.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (r *Remains) addHistory(dir string, warn func(error)) {
	s, err := store.Open(unlocked{overlay.New(disk.OS, maxRecovery)}, dir)
	if err != nil {
		warn(err)
		return
	}
	r.histories = append(r.histories, &history{r.ledger, dir, s})
	reached, certain := s.Reached()
	if tip := s.Tip(); tip != nil {
		reached = max(reached, tip.Header.Height)
	}
	r.noteClaim(reached, dir)
	if !certain {
		warn(fmt.Errorf("the end of the log in %s cannot be read, and may have blocks after %d", dir, reached))
	}
}

// one yields what a read gives, if it succeeds. Another source may have whatever this one fails to read.
func one[T any](read func() (T, error)) iter.Seq[T] {
	return func(yield func(T) bool) {
		if v, err := read(); err == nil {
			yield(v)
		}
	}
}

func (h *history) blocks(chain *ledger.Chain) iter.Seq2[*ledger.Block, string] {
	return func(yield func(*ledger.Block, string) bool) {
		if b, err := h.store.HeldBlock(chain.Tip.Height + 1); err == nil {
			yield(b, h.dir)
		}
	}
}

func (h *history) manifests(_ uint64, id batch.ID) iter.Seq[*batch.Manifest] {
	return one(func() (*batch.Manifest, error) { return h.store.Manifest(id) })
}

func (h *history) columns(_ uint64, id batch.ID, m *batch.Manifest) iter.Seq[[]batch.Column] {
	return one(func() ([]batch.Column, error) {
		columns, err := h.store.Columns(id)
		if err != nil {
			return nil, err
		}
		return columns, m.CheckColumns(h.ledger, columns)
	})
}
