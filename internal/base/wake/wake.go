// Package wake tells any number of goroutines that something has changed.
package wake

import "sync"

// A Signal wakes everyone who waits for it. The zero value is ready, and it is safe for concurrent use.
//
// To miss no change, a waiter calls Next before it looks at the state, or under the lock under which that is changed and raised.
type Signal struct {
	mu sync.Mutex
	ch chan struct{}
}

// Next returns a channel that is closed at the next Raise.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

// Raise wakes those who have called Next since the last Raise.
func (s *Signal) Raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}
