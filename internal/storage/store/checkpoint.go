package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store/segment"
)

// A checkpoint says how much of the log the index on disk is known to reflect.
type checkpoint struct {
	// Every record before this place has been located.
	located segment.Place
	writer  segment.Writer // of that place's segment
	// Every block up to this one has been applied, and its IDs are on disk. It is
	// kept whole, so that a damaged record cannot leave the store without a tip.
	applied *ledger.Block
}

func (k *checkpoint) Code(c *wire.Codec) {
	c.Version(2)
	c.U64((*uint64)(&k.located))
	c.U64((*uint64)(&k.writer))
	wire.Optional(c, &k.applied)
}

// checkpoints is the state from which they are made. Store.mu guards it.
type checkpoints struct {
	bytes, work int           // since the last one began
	tip         *ledger.Block // when the last one began
	running     sync.WaitGroup
	busy        atomic.Bool   // one is running; it needs no lock
	done        chan struct{} // is closed when the last one has ended
}

// staggered returns l with a checkpoint interval that is up to a quarter shorter or longer, at random.
// Every node counts the same trades, so with one interval all would flush and merge their indexes at the same block.
func (l limits) staggered() limits {
	perEpoch := l.checkpointWork / epochsPerCheckpoint
	l.checkpointWork = (perEpoch*3/4 + rand.IntN(perEpoch/2)) * epochsPerCheckpoint
	return l
}

// checkpointIfDue starts a checkpoint in the background. It waits for the last one, so that a slow disk
// slows the writers and does not fill memory. Under heavy traffic checkpoints are only seconds apart, so
// one is first put off for another interval, or a disk that hesitates would stall ordering. s.mu is held.
func (s *Store) checkpointIfDue() {
	c := &s.checkpoints
	intervals := max(c.bytes/s.limits.checkpointBytes, c.work/s.limits.checkpointWork)
	if intervals == 0 || intervals == 1 && s.traffic.heavy() && c.busy.Load() {
		return
	}
	s.beginCheckpoint()
}

// beginCheckpoint waits for the last one, and starts the next. s.mu is held.
func (s *Store) beginCheckpoint() {
	c := &s.checkpoints
	c.running.Wait()
	done := make(chan struct{})
	c.done = done
	c.busy.Store(true)
	// IDs stay in memory for one more interval, so the blocks lag by one too.
	k := checkpoint{located: s.log.End(), writer: s.log.EndWriter(), applied: c.tip}
	cold := s.ids.cold()
	c.bytes, c.work, c.tip = 0, 0, s.tip.Load()
	c.running.Go(func() {
		defer close(done)
		defer c.busy.Store(false)
		// Errors reach the callers through the fault.
		if s.ids.retire(cold) == nil && s.index.set(progress.start(), wire.Marshal(&k)) == nil {
			s.index.flush()
		}
	})
}
