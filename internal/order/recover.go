package order

// What an engine does at a start about files that are damaged or gone.

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/disk"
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
