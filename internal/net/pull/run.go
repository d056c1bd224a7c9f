package pull

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
)

// maxWait bounds how long a source may ask to be left alone, in intervals.
const maxWait = 30

// A Fetch makes one request, beside others. It returns a function that verifies and keeps the answer, or why there is none.
type Fetch[S, P comparable] func(ctx context.Context, from S, piece P) (take func() Outcome, err error)

// Run makes a Transfer's requests until done returns true or ctx ends, and then waits for them to be cancelled.
// Only fetch runs concurrently. Done is called before each round of requests, and may set the sources.
func (t *Transfer[S, P]) Run(ctx context.Context, fetch Fetch[S, P], done func() bool) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan func())
	ticks := time.NewTicker(max(t.interval/4, time.Millisecond))
	defer ticks.Stop()
	for !done() {
		if err := ctx.Err(); err != nil {
			return err
		}
		for r := t.Next(time.Now()); r != nil; r = t.Next(time.Now()) {
			requests.Go(func() {
				take, err := fetch(ctx, r.Source, r.Piece)
				select {
				case ended <- func() { t.end(r, take, err) }:
				case <-ctx.Done():
				}
			})
		}
		select {
		case end := <-ended:
			end()
		case <-ticks.C:
		case <-ctx.Done():
		}
	}
	return nil
}

func (t *Transfer[S, P]) end(r *Request[S, P], take func() Outcome, err error) {
	outcome, wait := Failed, t.interval
	refusal, refused := errors.AsType[*code.Error](err)
	switch {
	case err == nil:
		outcome = take()
	case refused && (refusal.Code == code.Overloaded || refusal.Code == code.Throttled):
		outcome, wait = Busy, min(max(refusal.RetryAfter, wait), maxWait*t.interval)
	}
	t.Done(r, outcome, wait+random.Duration(wait/2+1), time.Now())
}

// Unlimited is the Budget of a caller of which there are too few to overload anything.
type Unlimited struct{}

func (Unlimited) Pay(bool, time.Time) Payment { return Free }
func (Unlimited) Refund(time.Time)            {}
