package failover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/stack"
)

// ErrAgain ends an attempt that learned enough to be worth repeating at once.
var ErrAgain = code.StaleEpoch.Errorf("the committee has changed")

// ErrNoAnswer ends an attempt whose call has timed out.
var ErrNoAnswer = code.Unavailable.Errorf("no answer in time")

// errAbandoned ends an attempt whose call is over. It says nothing of the gateway.
var errAbandoned = errors.New("the call is over")

// errRelisted ends a race whose gateways are no longer those of the Pool, or whose trial has failed.
var errRelisted = errors.New("the gateways have changed")

// Call runs attempt at one gateway after another until one succeeds. A race says which, and when.
// An attempt must verify what it returns. If the Pool's gateways change, the call begins again with the new ones.
func Call[T any](ctx context.Context, m *Caller, p Policy, attempt func(context.Context, *Gateway) (T, error)) (T, error) {
	ctx, stop := m.Timed(ctx)
	defer stop()
	for {
		value, err := runRace(ctx, m, p, attempt)
		if err != errRelisted {
			return value, err
		}
	}
}

// runRace is Call for as long as the Pool's gateways stay the same.
func runRace[T any](ctx context.Context, m *Caller, p Policy, attempt func(context.Context, *Gateway) (T, error)) (T, error) {
	type outcome struct {
		lane  *lane
		value T
		err   error
		call  timing
	}
	var none T
	began := time.Now()
	r := m.newRace(p, began)
	r.transfer, _ = ctx.Value(transferKey{}).(*Transfer)
	stuckAt := began.Add(StuckAfter * r.patience) // from when the call may suspect that its gateways were removed
	if deadline, ok := ctx.Deadline(); ok {
		stuckAt = began.Add(min(StuckAfter*r.patience, deadline.Sub(began)/2))
	}
	defer func() { r.end(time.Now()) }()
	outcomes := make(chan outcome, len(r.lanes))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.NewTimer(r.patience)
	defer timer.Stop()
	var delayed <-chan time.Time
	if m.Delay > 0 {
		ticks := time.NewTicker(m.Delay)
		defer ticks.Stop()
		delayed = ticks.C
	}

	for ctx.Err() == nil {
		now := time.Now()
		if err := r.verdict(now); err != nil {
			return none, err
		}
		if doubt := r.doubtOfList(!now.Before(stuckAt), now); doubt != noDoubt && p.OnDoubt != nil {
			p.OnDoubt(doubt)
		}
		if l := r.start(now); l != nil {
			ctx := ctx
			if l.unavailable {
				ctx = context.WithValue(ctx, repeatKey{}, true)
			}
			switch {
			case l.fallback && l.escape:
				ctx = api.FromSilence.Mark(ctx)
			case l.fallback:
				ctx = api.AsFallback(ctx)
			}
			go func() {
				stack.GrowForArithmetic()
				var call timing
				value, err := attempt(context.WithValue(ctx, timingKey{}, &call), l.Gateway)
				if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
					err = ErrNoAnswer
				}
				outcomes <- outcome{l, value, err, call}
			}()
		}
		pause := r.pause(now)
		if now.Before(stuckAt) {
			pause = min(pause, stuckAt.Sub(now))
		}
		timer.Reset(pause)
		queue := r.queue()
		var freed <-chan struct{}
		if queue != nil {
			timer.Stop()
		} else if r.first {
			freed = r.windows.freed
		}
		select {
		case queue <- struct{}{}:
			r.first = true
		case o := <-outcomes:
			if o.err == nil {
				if r.transfer != nil {
					r.transfer.winner = o.call
				}
				r.won(o.lane, time.Now())
				return o.value, nil
			}
			if c := code.Of(o.err); c == code.TooOld || c == code.NoAuditKey {
				return none, o.err // only a proof shows either, so no other gateway can do better
			}
			if r.crowdedOut(o.lane, o.err, time.Now()) {
				return none, errCrowdedOut
			}
			if ctx.Err() == nil {
				r.failed(o.lane, o.err, time.Now())
				if r.trial && o.lane == &r.lanes[0] {
					return none, errRelisted
				}
				if p.Duty == Saving && m.Setback != nil {
					m.Setback(o.lane.Name, o.err)
				}
			}
		case <-r.relisted:
			return none, errRelisted
		case <-delayed:
			m.Delayed(r.excuse(time.Now()))
		case <-freed:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	excuse := r.excuse(time.Now())
	if ctx.Err() == context.Canceled && context.Cause(ctx) != context.DeadlineExceeded { // as by Ctrl-C, for which no gateway is to blame
		excuse = code.Of(excuse).Errorf("the call was interrupted")
	}
	return none, fmt.Errorf("%w (%w)", excuse, ctx.Err())
}

type repeatKey struct{}

// WasUnavailable reports whether the gateway of an attempt, whose context this is, has failed an earlier one of the call as Unavailable.
func WasUnavailable(ctx context.Context) bool { return ctx.Value(repeatKey{}) != nil }
