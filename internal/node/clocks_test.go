package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// otherClocks are dealers whose clocks are ahead of the asker's.
type otherClocks struct {
	peer.Network
	ahead, asked atomic.Int64
}

func (n *otherClocks) timeMs() uint64 {
	return uint64(time.Now().Add(time.Duration(n.ahead.Load())).UnixMilli())
}

func (n *otherClocks) Up(peer.Addr) bool { return true }

func (n *otherClocks) Call(context.Context, peer.Addr, peer.Method, []byte) ([]byte, error) {
	n.asked.Add(1)
	return wire.Marshal(&remote.DateRequest{TimeMs: n.timeMs()}), nil
}

func TestADealerThatDoubtsADateAsksTheTimeUntilItsClockIsMended(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.State = ledger.NewState(l.Genesis)
	voter, others := bareDealer(t, l), new(otherClocks)
	bubble.Test(t, func(t *testing.T) {
		voter.ctx, voter.keys, voter.clockDoubts = t.Context(), new(handover.Keys), make(chan struct{}, 1)
		voter.dealers = remote.Dealers(others, voter.committee)
		go voter.correctClock()
		check := func() error {
			b := composed(t, voter, others.timeMs())
			defer time.Sleep(time.Minute)
			return voter.Check(t.Context(), 1, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
		}
		if err := check(); err != nil || others.asked.Load() > 0 {
			t.Fatalf("with a right clock it asked %d times, and said: %v", others.asked.Load(), err)
		}
		others.ahead.Store(int64(100 * time.Second))
		if first, second := check(), check(); !errors.Is(first, consensus.ErrAhead) || second != nil {
			t.Fatalf("with a slow clock it said %v, and then %v", first, second)
		}
		others.ahead.Store(0)
		others.asked.Store(0)
		if err := check(); others.asked.Load() > 3 {
			t.Errorf("with clocks that agree again it asked %d times, and said: %v", others.asked.Load(), err)
		}
		if err := check(); err != nil {
			t.Errorf("the correction has lasted: %v", err)
		}
	})
}
