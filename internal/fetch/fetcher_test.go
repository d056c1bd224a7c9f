package fetch

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/sign"
)

// A caller gives up a want that waits, and its request becomes late before the fetcher's timer has run.
func TestGivingUpAsARequestBecomesLateHangsNothing(t *testing.T) {
	t.Parallel()
	f := New(sign.PublicKey{1}, rand.New(rand.NewPCG(1, 2)))
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	want := Want{Priority: Columns, Wait: 50 * time.Millisecond, Brief: true, Sources: [][]committee.Node{{{Key: sign.PublicKey{2}}}}}
	asked, returned := make(chan struct{}), make(chan error, 1)
	go func() {
		returned <- f.Get(ctx, want, func(ctx context.Context, _ committee.Node, _ int) (func() Outcome, error) {
			close(asked)
			<-ctx.Done()
			return nil, ctx.Err()
		})
	}()
	<-asked
	f.mu.Lock()
	f.timer.Stop() // as if its goroutine had yet to get a core
	f.mu.Unlock()
	time.Sleep(want.Wait + 2*minPatience)
	giveUp()
	select {
	case <-returned:
		f.Close()
	case <-time.After(20 * time.Second):
		t.Fatalf("Get never returned; the fetcher's lock is free: %v", f.mu.TryLock())
	}
}
