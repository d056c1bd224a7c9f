//go:build !race

package sim

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"
)

// A slowLog takes a second to write that its node has caught up, and fails the test if the node votes meanwhile.
type slowLog struct {
	slog.Handler
	t        *testing.T
	caughtUp *atomic.Bool
}

func (slowLog) Enabled(context.Context, slog.Level) bool { return true }

func (l slowLog) Handle(_ context.Context, r slog.Record) error {
	switch {
	case r.Message == "caught up":
		time.Sleep(time.Second)
		l.caughtUp.Store(true)
	case r.Message == "voting" && !l.caughtUp.Load():
		l.t.Error("a node logs that it votes before it logs that it has caught up")
	}
	return nil
}

// The log is an operator's only evidence that a node caught up before it voted.
func TestANodeLogsThatItHasCaughtUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	log := func(*Process) *slog.Logger { return slog.New(slowLog{slog.DiscardHandler, t, new(atomic.Bool)}) }
	Run(t, Options{Seats: 4, Log: log}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		must(t, r.save(time.Minute))
	})
}
