package recovery

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store"
)

// A History is the part of [store.Store] that recovery uses. A read that fails
// makes its record a suspect.
type History interface {
	Tip() *ledger.Block
	Block(height uint64) (*ledger.Block, error)
	Closing(epoch uint64) (height uint64, err error)
	NoteHeights(from uint64) ([]uint64, error)
	Snapshot() (height uint64, state []byte, err error)
	PutSnapshot(height uint64, state []byte) error
	SuspectBlocks(limit int) []uint64
	Restore(*ledger.Block) error
}

// ErrForeign means that a history is that of another ledger.
var ErrForeign = errors.New("it is the history of another ledger")

// Load returns the state at the history's tip, or before the first hole that
// [Replay] meets. It starts from the latest snapshot that can be read, which is
// that of the epoch's start unless the disk has damaged it.
func Load(h History, g *genesis.Genesis) (*ledger.State, error) {
	height, snapshot, err := h.Snapshot()
	s, err := decode(g, height, snapshot, err)
	if err != nil {
		return nil, err
	}
	return Replay(h, s)
}

// decode returns the state of a snapshot that was read with some error, or that of genesis if there is none.
func decode(g *genesis.Genesis, height uint64, snapshot []byte, err error) (*ledger.State, error) {
	s := ledger.NewState(g)
	if err == nil {
		s = new(ledger.State)
		if err := wire.Unmarshal(snapshot, s); err != nil {
			return nil, fmt.Errorf("the snapshot at block %d is undamaged, but in a form that this build does not know (%w); "+
				"it comes from a later build, or from one between 8315baf and e4252846 that was never released, so start this folder with the build that wrote it", height, err)
		}
	} else if !store.Absent(err) {
		return nil, err
	}
	if s.Ledger != g.ID() {
		return nil, ErrForeign
	}
	return s, nil
}

// StateAfter returns the state after a block of the history that is not below its base. It writes nothing.
func StateAfter(h *store.Store, g *genesis.Genesis, last *ledger.Block) (*ledger.State, error) {
	height, snapshot, err := h.SnapshotUpTo(last.Header.Height)
	s, err := decode(g, height, snapshot, err)
	if err == nil {
		s, err = Replay(prefix{h, last}, s)
	}
	if err == nil && s.Tip != last.Header {
		err = fmt.Errorf("damage hides the state after block %d", last.Header.Height)
	}
	return s, err
}

// A prefix is a history up to one of its blocks.
type prefix struct {
	History
	last *ledger.Block
}

func (p prefix) Tip() *ledger.Block               { return p.last }
func (p prefix) PutSnapshot(uint64, []byte) error { return nil }

func (p prefix) NoteHeights(from uint64) ([]uint64, error) {
	heights, err := p.History.NoteHeights(from)
	return slices.DeleteFunc(heights, func(height uint64) bool { return height > p.last.Header.Height }), err
}

// Replay advances a state towards the history's tip. Only the blocks with notes and
// the tip are read, so that takes the same time whatever the ledger's age. If one
// of them cannot be read, Replay returns the state before it, with no error.
//
// Replay writes the snapshot of each epoch whose end it passes, since a state that
// starts before that end is a sign that the snapshot is damaged or missing.
func Replay(h History, s *ledger.State) (*ledger.State, error) {
	tip := h.Tip()
	if tip == nil {
		return s, nil
	}
	heights, err := h.NoteHeights(s.Tip.Height + 1)
	if err != nil {
		return nil, err
	}
	for _, height := range append(heights, tip.Header.Height) {
		if height <= s.Tip.Height {
			continue
		}
		b, err := h.Block(height)
		if store.Absent(err) {
			break
		} else if err != nil {
			return nil, err
		}
		s, err = s.Apply(b)
		if err != nil {
			return nil, err
		}
		if b.Header.Closes() {
			if err := h.PutSnapshot(height, wire.Marshal(s)); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}
