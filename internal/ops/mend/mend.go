package mend

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

// A Record names a block, or a manifest and a block that lists it.
type Record struct {
	Height uint64
	Batch  batch.ID // zero for a block
}

func (r Record) String() string {
	if r.Batch == (batch.ID{}) {
		return fmt.Sprint("block ", r.Height)
	}
	return fmt.Sprintf("the manifest of batch %v, in block %d", r.Batch, r.Height)
}

// A Report lists the records that a history lacked.
type Report struct{ Mended, Lacking []Record }

// Run mends the history in a stopped node's data folder. It only adds records to that, and
// only reads the other folders, of which it needs just the log files that hold the damage.
func Run(ctx context.Context, fsys disk.FS, g *genesis.Genesis, dir string, others []string) (report Report, err error) {
	var histories []string
	for _, folder := range append([]string{dir}, others...) {
		history := fsys.PathJoin(folder, node.HistoryDir)
		if _, err := fsys.Stat(history); err != nil {
			return report, code.BadConfig.Errorf("%v; name a node's data folder, which is `dir` in its config file", err)
		}
		histories = append(histories, history)
	}
	s, err := store.Open(fsys, histories[0])
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()

	// The first walk finds what is lacking. A mended block can show that its manifests are too.
	m := mender{store: s, genesis: g, remains: new(remains)}
	last, _ := s.Reached()
	if m.last, err = reach(ctx, fsys, histories, last); err != nil {
		return report, err
	}
	for sought := []Record(nil); ; sought = m.Lacking {
		if sought != nil {
			m.remains, err = gather(ctx, fsys, histories, sought)
		}
		if err == nil {
			err = m.walk(ctx)
		}
		if err != nil || len(m.Lacking) == 0 || slices.Equal(m.Lacking, sought) {
			return m.Report, err
		}
	}
}

type mender struct {
	store   *store.Store
	genesis *genesis.Genesis
	remains *remains
	last    uint64 // the height up to which the history must be whole
	Report
}

// walk reads every block and manifest from the base on, and rebuilds those that it can.
func (m *mender) walk(ctx context.Context) error {
	m.Lacking = nil
	chain := ledger.NewChain(m.genesis)
	if base := m.store.Base(); base.Volumes > 0 { // what comes before is in an archive
		var state ledger.State
		if err := wire.Unmarshal(base.State, &state); err != nil {
			return err
		}
		chain = state.Chain
	}
	for height := chain.Tip.Height + 1; height <= m.last; height++ {
		b, err := m.store.HeldBlock(height)
		if store.Absent(err) {
			continue
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if height == chain.Tip.Height+1 && b.Header.Previous != chain.Tip.Hash() {
			return code.BadConfig.Errorf("block %d does not follow from this genesis file; check that it is this ledger's", height)
		}
		chain, err = m.fillHole(chain, height-1, &b.Header)
		if err != nil {
			return err
		}
		if err := m.fillManifests(chain, b); err != nil {
			return err
		}
		chain = chain.After(b)
	}
	_, err := m.fillHole(chain, m.last, nil)
	return err
}

// fillHole rebuilds the blocks after chain up to a height, and returns the chain after those that it has
// written. It writes all or none. The last must be the one that next names, unless the log ends there,
// so that not even a whole committee's old keys can put another block in its place.
func (m *mender) fillHole(chain ledger.Chain, last uint64, next *ledger.Header) (ledger.Chain, error) {
	var run []*ledger.Block
	end := chain
	// Past a closing block that is still lacking, chain has a former committee, whose seal proves nothing.
	for end.Tip.Height < last && end.Tip.Epoch <= end.Committee.Epoch {
		b := rebuildBlock(end, m.remains.ofBlockAfter(&end.Tip))
		if b == nil {
			break
		}
		run, end = append(run, b), end.After(b)
	}
	if end.Tip.Height < last || next != nil && next.Previous != end.Tip.Hash() {
		for height := chain.Tip.Height + 1; height <= last; height++ {
			m.Lacking = append(m.Lacking, Record{Height: height})
		}
		return chain, nil
	}
	for _, b := range run {
		if err := errors.Join(m.store.PutSalvaged(b), m.fillManifests(chain, b)); err != nil {
			return chain, err
		}
		m.Mended = append(m.Mended, Record{Height: b.Header.Height})
	}
	return end, nil
}

func (m *mender) fillManifests(chain ledger.Chain, b *ledger.Block) error {
	for i := range b.Body.Entries {
		id := b.Body.Entries[i].Certificate.Batch
		_, err := m.store.Manifest(id)
		if store.Absent(err) {
			manifest := rebuildManifest(chain.Scope(b.Header.Epoch), id, m.remains.ofManifest(id))
			if manifest == nil {
				m.Lacking = append(m.Lacking, Record{b.Header.Height, id})
				continue
			}
			m.Mended = append(m.Mended, Record{b.Header.Height, id})
			err = m.store.PutManifest(id, manifest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
