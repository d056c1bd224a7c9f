package fetch

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/pacer"
	"tidewater.example/sealed/internal/crypto/sign"
	links "tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/committee"
)

// ErrNeedless is for a Call that finds the piece has come some other way. It ends the search.
var ErrNeedless = errors.New("the piece is here already")

// A Call makes one request for about so many bytes, and returns the function that checks the
// answer and keeps it. Both may run after Get has returned, and beside others of their search.
type Call func(ctx context.Context, from committee.Node, bytes int) (check func() Outcome, err error)

// A Fetcher drives a Scheduler. It is safe for concurrent use.
type Fetcher struct {
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	checking *pacer.Queue // see SetPace
	copies   int          // see SetCopies

	mu        sync.Mutex
	scheduler *Scheduler
	waiters   map[*Search]waiter
	timer     *time.Timer

	// Requests leave their news here, and do not wait for mu. Behind a long step, thousands
	// of answers would otherwise count as late, and others would be asked for in their place.
	newsMu  sync.Mutex
	news    []func(*Scheduler, time.Time)
	stepDue bool // some request is on its way to take in the news
}

type waiter struct {
	call Call
	done chan error
}

// New returns a fetcher that never asks self. The source of randomness becomes its own.
func New(self sign.PublicKey, random *rand.Rand) *Fetcher {
	f := &Fetcher{scheduler: NewScheduler(self, random), waiters: make(map[*Search]waiter)}
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f
}

// SetPace has answers of the priority Columns checked in a queue's turns. Call it before any Get.
func (f *Fetcher) SetPace(q *pacer.Queue) { f.checking = q }

// Close ends every request, and waits for their checks.
func (f *Fetcher) Close() {
	f.with(func(*Scheduler, time.Time) { f.stop() })
	f.running.Wait()
}

// Get returns once an answer has met the want. It fails with code.Unavailable if no peer could.
func (f *Fetcher) Get(ctx context.Context, w Want, call Call) error {
	w, call = f.withCopies(w, call)
	var search *Search
	done := make(chan error, 1)
	f.with(func(s *Scheduler, _ time.Time) {
		search = s.Add(w)
		f.waiters[search] = waiter{call, done}
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	case <-f.ctx.Done():
	}
	f.with(func(s *Scheduler, _ time.Time) {
		s.Drop(search)
		delete(f.waiters, search)
	})
	return errors.Join(ctx.Err(), f.ctx.Err())
}

// SetCommittee is [Scheduler.SetCommittee].
func (f *Fetcher) SetCommittee(c *committee.Committee) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.scheduler.SetCommittee(time.Now(), c)
}

// Window is [Scheduler.Window].
func (f *Fetcher) Window() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.scheduler.Window()
}

// Size is [Scheduler.Size].
func (f *Fetcher) Size() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.scheduler.Size()
}

// BundleSize is [Scheduler.BundleSize].
func (f *Fetcher) BundleSize() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.scheduler.BundleSize()
}

// Transit is [Scheduler.Transit].
func (f *Fetcher) Transit() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.scheduler.Transit()
}

// Far is [Scheduler.Far].
func (f *Fetcher) Far() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.scheduler.Far()
}

// Timed is [Scheduler.Timed].
func (f *Fetcher) Timed(from sign.PublicKey, took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.scheduler.Timed(time.Now(), from, took)
}

// Refute is [Scheduler.Refute].
func (f *Fetcher) Refute(from committee.Node) {
	f.with(func(s *Scheduler, now time.Time) { s.Refute(now, from) })
}

// with lends out the scheduler, and then acts on whatever has changed.
func (f *Fetcher) with(use func(*Scheduler, time.Time)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.newsMu.Lock()
	news, now := f.news, time.Now()
	f.news, f.stepDue = nil, false
	f.newsMu.Unlock()
	for _, apply := range news {
		apply(f.scheduler, now)
	}
	use(f.scheduler, now)
	if f.timer != nil {
		f.timer.Stop()
	}
	if f.ctx.Err() != nil {
		return
	}
	out := f.scheduler.Step(now)
	for _, r := range out.Requests {
		call := f.waiters[r.Search].call
		f.running.Go(func() { f.request(r, call) })
	}
	for _, search := range out.Exhausted {
		f.finish(search, code.Unavailable.Errorf("%d nodes together could not give enough", len(search.asked)))
	}
	if !out.Next.IsZero() {
		f.timer = time.AfterFunc(out.Next.Sub(now), func() { f.with(func(*Scheduler, time.Time) {}) })
	}
}

// report leaves news for the next step. If the news calls for a step and none is due, it takes one.
func (f *Fetcher) report(needsStep bool, news func(*Scheduler, time.Time)) {
	f.newsMu.Lock()
	f.news = append(f.news, news)
	step := needsStep && !f.stepDue
	f.stepDue = f.stepDue || step
	f.newsMu.Unlock()
	if step {
		f.with(func(*Scheduler, time.Time) {})
	}
}

func (f *Fetcher) finish(search *Search, err error) {
	f.waiters[search].done <- err
	delete(f.waiters, search)
}

func (f *Fetcher) request(r *Request, call Call) {
	ctx, cancel := context.WithTimeout(f.ctx, r.Search.Wait+Timeout)
	var dialling time.Duration
	check, err := call(links.WithDialTime(ctx, &dialling), r.From, r.Bytes)
	cancel()
	outcome := Failed
	switch {
	case errors.Is(err, ErrNeedless):
		outcome = Last
	case code.Of(err) == code.Malformed:
		outcome = False
	case err == nil:
		outcome = f.check(r, check)
	}
	f.report(true, func(s *Scheduler, now time.Time) {
		s.Dialled(r, dialling)
		ended := s.Done(now, r, outcome)
		if ended {
			f.finish(r.Search, nil)
		}
	})
}

func (f *Fetcher) check(r *Request, check func() Outcome) Outcome {
	arrived := time.Now()
	f.report(false, func(s *Scheduler, _ time.Time) { s.Arrived(arrived, r) })
	if r.Search.Priority == Columns && f.checking != nil {
		done, err := f.checking.Take(f.ctx)
		if err != nil {
			return Failed
		}
		defer done()
	}
	return check()
}
