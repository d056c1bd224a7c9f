package fetch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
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

func fetcherOf64(t *testing.T) (*Fetcher, *committee.Committee) {
	dealers := new(committee.Committee)
	for i := range 64 {
		dealers.Seats = append(dealers.Seats, committee.Seat{Node: committee.Node{Name: fmt.Sprint("n", i), Key: sign.PublicKey{byte(i + 1)}}})
	}
	f := New(sign.PublicKey{}, rand.New(rand.NewPCG(1, 2)))
	t.Cleanup(f.Close)
	f.SetCommittee(dealers)
	return f, dealers
}

// All 22 parts of a column arrive in time, but while the fetcher's lock is held and a step waits for it.
func TestAnAnswerThatWaitsForTheLockIsNotLate(t *testing.T) {
	t.Parallel()
	const parts = 22
	f, dealers := fetcherOf64(t)
	var asked, got atomic.Int64
	answer, done := make(chan struct{}), make(chan error)
	go func() {
		want := Want{Priority: Columns, Bytes: 100, Parts: parts, Sources: [][]committee.Node{dealers.Nodes()}}
		done <- f.Get(t.Context(), want, func(context.Context, committee.Node, int) (func() Outcome, error) {
			asked.Add(1)
			<-answer
			return func() Outcome {
				if got.Add(1) >= parts {
					return Whole
				}
				return Part
			}, nil
		})
	}()
	for asked.Load() < parts {
		time.Sleep(time.Millisecond)
	}
	f.mu.Lock()
	go f.with(func(*Scheduler, time.Time) {})
	time.Sleep(20 * time.Millisecond)
	close(answer)
	time.Sleep(maxPatience + 100*time.Millisecond)
	f.mu.Unlock()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	f.Close()
	if asked.Load() != parts {
		t.Errorf("%d dealers were asked, though the first %d all answered in time", asked.Load(), parts)
	}
}
