package order

// What an engine does at a start about files that are damaged or gone.

import (
	"errors"
	"fmt"
	"io"

	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/order/machine"
	"tidewater.example/sealed/internal/seal"
	"tidewater.example/sealed/internal/wire"
)

// recoverRecord returns what the dealer has signed, given the next height to decide.
//
// If the record is lost, the dealer abstains at every height at which it can have
// signed, and then votes again. A dealer signs at a height only once it has stored the
// block before. A quorum had not stored block next, so no later block had a seal when
// this process began, and nobody had signed beyond next+1.
func recoverRecord(cfg *Config, f files, next uint64) (record, error) {
	key := cfg.Key.Public()
	r, err := f.recordFile().read()
	if err == nil && r.key != key {
		err = fmt.Errorf("it is another dealer's: %w", disk.ErrCorrupt)
	}
	switch {
	case isLost(err):
		r = record{key: key, forgotten: next + 1}
	case err != nil:
		return record{}, fmt.Errorf("reading %s: %w", f.record(), err)
	}
	if r.forgotten < next {
		return r, nil
	}
	// The consent names one height, so a file that is left behind permits nothing later.
	if _, err := f.fs.Stat(f.consent(next)); err == nil {
		cfg.Log.Error("voting although the record of this dealer's votes is lost, as its operator has ordered", "height", next)
		r.forgotten = 0
		return r, errors.Join(f.fs.Remove(f.consent(next)), disk.SyncDir(f.fs, f.dir))
	}
	cfg.Log.Error("the record of this dealer's votes is lost, so it abstains until the others have decided two blocks; "+
		"it keeps its keys and shares", "error", err, "next_height", next, "abstains_through", r.forgotten)
	return r, nil
}

// Abstaining reports whether the dealer withholds its vote at the current height,
// because it has lost the record of what it may have signed there.
func (e *Engine) Abstaining() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.current.number <= e.forgotten
}

// A spare is a copy of the block that a dealer is locked on, with the polka that locked it.
// Locked dealers vote for no other block, and the rest vote for an old block only if they
// see its polka. So the height could never be decided if damage took these from every log.
type spare struct {
	polka votes
	content
}

func (s *spare) Code(c *wire.Codec) {
	s.polka.Code(c)
	s.content.Code(c)
}

// spare returns what a dealer keeps when it precommits id in a round, or nil for no block.
func (h *height) spare(round int, id seal.BlockID) *spare {
	block, polka := h.blocks[id], h.tally(seal.Prevote, round).agreed
	if block == nil || polka == nil {
		return nil
	}
	return &spare{*polka.all(), content{block.Header, block.Body}}
}

// keepLocked writes the spare, and waits for no sync.
func (f files) keepLocked(s *spare) error {
	file, err := f.fs.Create(f.locked(), disk.Category)
	if err != nil {
		return err
	}
	_, err = file.Write(wire.Marshal(s))
	return errors.Join(err, file.Close())
}

// lockedBlock returns the spare's block and its unchecked polka, or nil if it is not the
// block of this lock.
func (f files) lockedBlock(rules *machine.Rules, lock mark) (*machine.Block, *votes) {
	file, err := f.fs.Open(f.locked())
	if err != nil {
		return nil, nil
	}
	defer file.Close()
	var s spare
	data, err := io.ReadAll(file)
	if err != nil || wire.Unmarshal(data, &s) != nil {
		return nil, nil
	}
	if b := rules.Block(lock.height, s.header, s.body); b.ID == lock.block {
		return b, &s.polka
	}
	return nil, nil
}
