package node

import (
	"context"
	"sync"

	"tidewater.example/sealed/internal/crypto/sign"
)

// slots bounds the batches being unsealed, or the calls being answered. A
// peer can queue hundreds, and send the same one for ever at no charge to its
// quota. So each has a queue of its own, from which only so many at a time go on
// to wait among the others'.
type slots struct {
	shared chan struct{}
	own    sync.Map // a channel for each peer
	turns  int      // its capacity
}

func newSlots(count int) *slots { return newRationedSlots(count, count) }

func newRationedSlots(count, turns int) *slots {
	return &slots{shared: make(chan struct{}, count), turns: turns}
}

func (s *slots) take(ctx context.Context, from sign.PublicKey) (release func(), err error) {
	queue, _ := s.own.LoadOrStore(from, make(chan struct{}, s.turns))
	own := queue.(chan struct{})
	select {
	case own <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case s.shared <- struct{}{}:
		return func() { <-s.shared; <-own }, nil
	case <-ctx.Done():
		<-own
		return nil, ctx.Err()
	}
}
