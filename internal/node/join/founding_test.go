package join

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A startingNetwork has no node that serves requests yet.
type startingNetwork struct {
	peer.Network
	calls atomic.Int64
}

func (n *startingNetwork) Call(context.Context, peer.Addr, peer.Method, []byte) ([]byte, error) {
	n.calls.Add(1)
	return nil, code.Unavailable.Errorf("not served")
}

func TestAtTheFoundingANodeDialsOnlyTheDealers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 4).Genesis
		for founding, want := range map[bool]int64{true: 4, false: int64(4 * len(g.Pools[0]))} {
			network := new(startingNetwork)
			joined, err := Run(t.Context(), Config{Genesis: g, Network: network, Log: slog.New(slog.DiscardHandler), Founding: founding})
			if calls := network.calls.Load(); joined || err != nil || calls != want {
				t.Errorf("founding %v: %d nodes were asked, and not %d; joined %v: %v", founding, calls, want, joined, err)
			}
		}
	})
}
