package archiver

import (
	"cmp"
	"slices"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/volume"
)

// A volume has up to a million trades, of which few may be lost. So a refill goes on past a batch that
// the seats cannot supply, and the node's status names each such batch for a write-off.

const (
	// newPerRefill bounds the failed searches of one attempt at a file.
	newPerRefill = 256
	// maxStuck bounds the batches that a node remembers.
	maxStuck = 1 << 16
)

// A GoneError means that a quorum of seats have said what they have of a batch, and that it is not enough.
type GoneError struct{ Found int }

func (GoneError) Error() string { return "the seats have too few of its columns" }

type stuckBatch struct {
	remote.StuckBatch
	volume uint64
}

// Stuck returns the batches of lost files that the other seats cannot supply, and that are not written off, oldest first.
// A nil Archiver has none.
func (a *Archiver) Stuck() (stuck []remote.StuckBatch) {
	if a == nil {
		return nil
	}
	seat, _ := a.seat()
	writtenOff := a.Host.State().WrittenOff
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, b := range a.stuck {
		mayHave := func(s *stock) bool { // a mount may yet bring it back
			return s.unsafe != nil || s.flaws[cold.File{Site: s.site, Volume: b.volume, Kind: volume.Kind(seat)}] < lost
		}
		if !writtenOff.Covers(b.Positions...) && !slices.ContainsFunc(a.stocks, mayHave) {
			stuck = append(stuck, b.StuckBatch)
		}
	}
	slices.SortFunc(stuck, func(x, y remote.StuckBatch) int {
		return cmp.Or(cmp.Compare(x.Height, y.Height), slices.Compare(x.Batch[:], y.Batch[:]))
	})
	return stuck
}

func (a *Archiver) isStuck(id batch.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, is := a.stuck[id]
	return is
}

func (a *Archiver) noteStuck(b stuckBatch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.stuck) < maxStuck {
		a.stuck[b.Batch] = b
	}
}

func (a *Archiver) forgetStuck(id batch.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.stuck, id)
}
