package recovery

import (
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store"
)

// holesPerCall bounds the suspects from which one call of Mend starts.
const holesPerCall = 256

// A Fetch asks other nodes for the block at a height, until one sends a block
// that passes check.
type Fetch func(height uint64, check func(*ledger.Block) error) (*ledger.Block, error)

// Mend fetches the history's suspect blocks, and their unreadable neighbours, and
// returns how many it restored. It stops at the first that nobody sends. It takes
// the holes in random order, so that such a block does not starve the others.
func Mend(h History, g *genesis.Genesis, fetch Fetch) (restored int, err error) {
	heights := h.SuspectBlocks(holesPerCall)
	if len(heights) == 0 {
		return 0, nil
	}
	m := mender{history: h, ledger: g.ID(), founders: g.Founders(), fetch: fetch}
	for _, i := range random.Shared.Perm(len(heights)) {
		if err := m.mendHole(heights[i]); err != nil && !errors.Is(err, store.ErrArchived) { // a hole may reach down to the base
			return m.restored, err
		}
	}
	return m.restored, nil
}

type mender struct {
	history  History
	ledger   digest.Hash
	founders *committee.Committee
	fetch    Fetch
	restored int
}

// mendHole fills the run of unreadable blocks around a height, from the top down.
// Each block must have the hash that its successor names, so not even a whole
// committee's old keys can put another in its place.
func (m *mender) mendHole(height uint64) error {
	b, err := m.history.Block(height)
	if err == nil {
		return m.history.Restore(b) // the tip is in memory, even if its record is damaged
	}
	for store.Absent(err) { // which ends at the tip
		height++
		b, err = m.history.Block(height)
	}
	for err == nil && height > 1 {
		height--
		if _, err := m.history.Block(height); !store.Absent(err) {
			return err
		}
		b, err = m.restore(height, b.Header.Previous)
	}
	return err
}

// restore fetches a block, and stores it if its seal can be checked. That takes the
// block which closed the epoch before. If that is damaged too, the header is still
// returned, so that the mender can go on down to it, and a later call stores this one.
func (m *mender) restore(height uint64, want digest.Hash) (*ledger.Block, error) {
	b, err := m.fetch(height, func(b *ledger.Block) error {
		if b.Header.Hash() != want {
			return code.BadBlock.Errorf("this is not block %d", height)
		}
		if err := m.verify(b); !store.Absent(err) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if m.verify(b) != nil {
		return b, nil
	}
	if err := m.history.Restore(b); err != nil {
		return nil, err
	}
	m.restored++
	return b, nil
}

func (m *mender) verify(b *ledger.Block) error {
	if b.Header.Epoch == 0 {
		return b.Verify(m.ledger, m.founders)
	}
	height, err := m.history.Closing(b.Header.Epoch - 1)
	if err != nil {
		return err
	}
	closing, err := m.history.Block(height)
	if err != nil {
		return err
	}
	return b.Verify(m.ledger, closing.Body.Next)
}
