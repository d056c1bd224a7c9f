package api

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

// Each step of the work yields, as one of a batch does when it waits for a dealer.
func TestWorkInProgressPassesACrowdOfNewCalls(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd, steps = 2000, 20
	var started atomic.Int64
	count := func(context.Context, Call, func(context.Context) error) error { started.Add(1); return nil }
	server := NewServer(sign.NewKey(), fixedStatus{}, count, slog.New(slog.DiscardHandler))
	var calls sync.WaitGroup
	begin := make(chan struct{})
	for i := range crowd {
		c := arrive(server.Connections, i)
		calls.Go(func() {
			<-begin
			server.pass(t.Context(), Call{conn: c}, nil)
		})
	}
	close(begin)
	for range steps {
		runtime.Gosched()
	}
	if ahead := started.Load(); ahead > crowd/2 {
		t.Errorf("%d new calls went ahead of the work", ahead)
	}
	calls.Wait()
	if started.Load() != crowd || server.Turns.LongestWait() == 0 {
		t.Errorf("%d calls were started in the end, and their wait must be reported", started.Load())
	}
}
