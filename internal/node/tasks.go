package node

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wake"
)

// await waits until done holds, which it must come to do along with a raise of s.
func await(ctx context.Context, s *wake.Signal, patience time.Duration, done func() bool) bool {
	if done() {
		return true
	}
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	for {
		raised := s.Next()
		if done() {
			return true
		}
		select {
		case <-raised:
		case <-timeout.C:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// tasks counts work in progress, and turns new work away once it is closed.
type tasks struct {
	mu     sync.RWMutex
	closed bool
	active sync.WaitGroup
}

var errStopping = code.Unavailable.Errorf("stopping")

func (t *tasks) Begin() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if !t.closed {
		t.active.Add(1)
	}
	return !t.closed
}

func (t *tasks) End() { t.active.Done() }

func (t *tasks) Do(f func()) {
	if t.Begin() {
		defer t.End()
		f()
	}
}

func (t *tasks) Go(f func()) {
	if t.Begin() {
		go func() {
			defer t.End()
			f()
		}()
	}
}

func (t *tasks) Close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.active.Wait()
}
