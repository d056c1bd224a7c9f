package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"tidewater.example/sealed/client"
)

// upgradePause is how long a step that has failed is not tried again, since it may search the whole ledger.
const upgradePause = time.Minute

// An upgrader takes the step of `sealed member upgrade` for a member whose name is older than order keys, once a call needs it.
type upgrader struct {
	step func(context.Context) error // fails with ErrNeedsUpgrade where it needs the owner's word
	log  *slog.Logger

	ctx     context.Context // outlasts any one call, as the step may
	running sync.WaitGroup

	mu   sync.Mutex
	last *upgradeRun
}

type upgradeRun struct {
	done  chan struct{} // closed once the fields below are set
	err   error
	ended time.Time
}

// around makes a call, and makes it again after the step if it has asked for that.
func (u *upgrader) around(ctx context.Context, call func() error) error {
	err := call()
	if !errors.Is(err, client.ErrNeedsUpgrade) {
		return err
	}
	run := u.join()
	select {
	case <-run.done:
	case <-ctx.Done():
		return client.ErrUnavailable.Errorf("the agent is searching the ledger for the references that earlier builds used, which it does once")
	}
	switch {
	case run.err == nil:
		return call()
	case blocks(run.err):
		return run.err
	}
	return client.ErrUnavailable.Errorf("the member's upgrade has not finished, and is tried again (%v)", run.err)
}

// join returns the run that is under way or has lately been refused, or else starts one.
func (u *upgrader) join() *upgradeRun {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.last != nil && !u.last.outdated() {
		return u.last
	}
	run := &upgradeRun{done: make(chan struct{})}
	u.last = run
	u.running.Go(func() {
		defer close(run.done)
		u.log.Info("upgrading the member to order keys")
		run.err = u.step(u.ctx)
		run.ended = time.Now()
		if run.err != nil {
			u.log.Warn("the member's upgrade has stopped", "error", run.err)
		}
	})
	return run
}

func (r *upgradeRun) outdated() bool {
	select {
	case <-r.done:
		return !blocks(r.err) || time.Since(r.ended) > upgradePause
	default:
		return false
	}
}
