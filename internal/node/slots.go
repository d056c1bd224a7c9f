package node

import (
	"context"
	"sync"

	"tidewater.example/sealed/internal/sign"
)

// slots bounds the batches being unsealed, or the calls being answered. A
// peer can queue hundreds, and send the same one for ever at no charge to its
// quota. So each has a queue of its own, from which only as many as there are
// slots go on to wait among the others'.
type slots struct {
	shared chan struct{}
	own    sync.Map // a channel like shared, for each peer
}

func newSlots(count int) *slots { return &slots{shared: make(chan struct{}, count)} }

func (s *slots) take(ctx context.Context, from sign.PublicKey) (release func(), err error) {
	queue, _ := s.own.LoadOrStore(from, make(chan struct{}, cap(s.shared)))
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
