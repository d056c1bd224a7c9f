package api

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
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

// A trickle is a connection that has only one byte for each read.
type trickle struct{ net.Conn }

func (trickle) Read([]byte) (int, error) { return 1, nil }

func TestATurnLastsUntilItsConnectionIsReadDry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, c := NewTurns(), arrive(NewConnections(), 1)
		waits := func() bool {
			time.Sleep(2 * turnLength)
			before := c.turnEnds.Load()
			c.Read(make([]byte, 100))
			turns.await(c)
			return c.turnEnds.Load() != before
		}
		if !waits() || waits() {
			t.Error("a connection with a backlog must wait for one turn, and no more")
		}
		c.Conn = trickle{c.Conn}
		if !waits() {
			t.Error("a connection that was read dry kept its turn")
		}
	})
}

// Anyone can keep a socket full, and would otherwise have the CPU while all others queue.
func TestAFloodKeepsNoTurnForGood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, c := NewTurns(), arrive(NewConnections(), 1)
		const wanted = 4
		waits := 0
		for range wanted * callsPerLink {
			time.Sleep(turnLength)
			before := c.turnEnds.Load()
			c.Read(make([]byte, 100))
			turns.await(c)
			if c.turnEnds.Load() != before {
				waits++
			}
		}
		if waits != wanted {
			t.Errorf("a connection waited for %d turns with the calls of %d full ones", waits, wanted)
		}
	})
}

// A lull is a connection that is silent for a minute, and then fills a read.
type lull struct{ net.Conn }

func (lull) Read(p []byte) (int, error) { time.Sleep(time.Minute); return len(p), nil }

func TestACallsWaitCountsTheBacklogBeforeItAndNoSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, c := NewTurns(), arrive(NewConnections(), 1)
		for want := range time.Duration(5) {
			c.Read(make([]byte, 100))
			if waited := turns.await(c); waited != want*time.Second {
				t.Errorf("call %d of a backlog, at one a second, waited %v", want, waited)
			}
			time.Sleep(time.Second)
		}
		c.Conn = lull{c.Conn}
		c.Read(make([]byte, 100))
		if waited := turns.await(c); waited != 0 {
			t.Errorf("a call after a silence waited %v", waited)
		}
	})
}

func TestALargeBacklogKeepsItsTurnThoughItsSocketRunsDryForAMoment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, c := NewTurns(), arrive(NewConnections(), 1)
		for range 50 {
			turns.await(c)
		}
		c.Conn = trickle{c.Conn}
		waitsAfter := func(pause time.Duration) bool {
			time.Sleep(pause)
			before := c.turnEnds.Load()
			c.Read(make([]byte, 100))
			turns.await(c)
			return c.turnEnds.Load() != before
		}
		if waitsAfter(time.Second) || !waitsAfter(time.Second) {
			t.Error("a turn of 50 calls must outlast a pause of one second, and not of two")
		}
	})
}

func TestAnExemptConnectionWaitsForNoTurnUntilItTrades(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		exempt := func(_ context.Context, call Call, _ func(context.Context) error) error {
			call.ExemptFromTurns()
			return nil
		}
		server := NewServer(sign.NewKey(), fixedStatus{}, exempt, slog.New(slog.DiscardHandler))
		c := arrive(server.Connections, 1)
		c.Conn = lull{c.Conn}
		waits := func(procedure string) bool {
			before := c.turnEnds.Load()
			c.Read(make([]byte, 100))
			server.pass(t.Context(), Call{Procedure: procedure, conn: c}, nil)
			return c.turnEnds.Load() != before
		}
		if !waits(GatewayServiceBlocksProcedure) || waits(GatewayServiceReadProcedure) || !waits(GatewayServiceSubmitProcedure) {
			t.Error("the first call and the trade must wait for their turns, and the read must not")
		}
		if !waits(GatewayServiceTipProcedure) {
			t.Error("a connection that trades stayed exempt")
		}
	})
}
