package custody

import (
	"time"

	"tidewater.example/sealed/internal/base/wipe"
	"tidewater.example/sealed/internal/storage/keyring"
)

// hungAfter is how long a Sentry waits for a read of secrets before it does without that volume.
const hungAfter = time.Second

// A pulse tells whether a volume answers, with at most one read open on it.
type pulse chan struct{}

func (p pulse) answers(side keyring.Place, first uint64) bool {
	limit, read := time.After(hungAfter), make(chan struct{})
	select {
	case p <- struct{}{}:
	case <-limit:
		return false
	}
	go func() {
		wipe.Stack[wipe.Medium](func() { clear(keyring.New(side).PeekUnmixed(first)) })
		<-p
		close(read)
	}()
	select {
	case <-read:
		return true
	case <-limit:
		return false
	}
}

// readablePlace returns the node's place, without a volume that hangs, unless both do.
func (s *Sentry) readablePlace() keyring.Place {
	sides := s.c.place().Sides()
	for i, side := range sides {
		if !s.pulses[i].answers(side, s.first.Load()) {
			return sides[1-i]
		}
	}
	return s.c.place()
}
