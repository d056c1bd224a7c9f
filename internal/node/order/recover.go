package order

// What an engine does at a start about files that are damaged or gone.

import (
	"errors"
	"fmt"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/disk"
)

// recoverRecord returns what the dealer has signed, given the next height to decide.
//
// Either the record or its mirror may be an old copy, so the later of the two counts. If one
// of them is lost, nothing shows that the other is not old.
//
// If one is lost, the dealer abstains at every height at which it can have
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
	if cfg.Mirror != nil {
		mirrored, known := readMirror(cfg.Mirror, f.epoch, key)
		if !known {
			mirrored.forgotten, err = next+1, errors.Join(err, errNoMirror)
		}
		r = laterRecord(r, mirrored)
	}
	if r.forgotten < next {
		return r, nil
	}
	// The consent names one height, so a file that is left behind permits nothing later.
	if HasConsent(f.fs, f.dir, next) {
		cfg.Log.Error("voting although the record of this dealer's votes is lost, as its operator has ordered", "height", next)
		r.forgotten = 0
		return r, errors.Join(f.fs.Remove(f.consent(next)), disk.SyncDir(f.fs, f.dir))
	}
	cfg.Log.Error("the record of this dealer's votes is lost, so it abstains until the others have decided two blocks; "+
		"it keeps its keys and shares", "error", err, "next_height", next, "abstains_through", r.forgotten)
	return r, nil
}

var errNoMirror = errors.New("its copy beside the node's key is gone")

// readMirror returns an empty record if the mirror knows of none.
func readMirror(m Mirror, epoch uint64, key sign.PublicKey) (r record, known bool) {
	data, known := m.Record(epoch)
	if len(data) == 0 {
		return record{key: key}, known
	}
	if wire.Unmarshal(data, &r) != nil || r.key != key {
		return record{key: key}, false
	}
	return r, true
}

// laterRecord returns the record that has signed further, with the doubts of both.
//
// One of them may hold a vote that a crash kept from leaving, while the dealer went on from an
// earlier copy and signed otherwise. Nothing shows which, so it keeps the later lock and repeats no vote.
func laterRecord(a, b record) record {
	if b.last.compare(a.last.position) > 0 {
		a, b = b, a
	}
	a.forgotten = max(a.forgotten, b.forgotten)
	// The votes differ too if an earlier start has dropped them, and the same copy is back again.
	if b.last.position == a.last.position && (b.last != a.last || b.votes != a.votes) {
		clear(a.votes[:])
	}
	if b.lock.compare(a.lock.position) > 0 {
		a.lock = b.lock
		clear(a.votes[:])
	}
	return a
}

// repeatsLast reports whether the last signature, if it is a vote, may be sent again.
func (r *record) repeatsLast() bool {
	return r.last.step == proposing || r.votes[r.last.step-1] == r.last
}

// HasConsent reports whether an engine's directory has the operator's order to vote at a
// height, although what the dealer has signed is not known.
func HasConsent(fsys disk.FS, dir string, height uint64) bool {
	_, err := fsys.Stat(files{fs: fsys, dir: dir}.consent(height))
	return err == nil
}

// Abstaining reports whether the dealer withholds its vote at the current height,
// because it has lost the record of what it may have signed there.
func (e *Engine) Abstaining() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.current.number <= e.forgotten
}
