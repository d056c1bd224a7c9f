package join

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// A startingNetwork has no node that serves requests yet.
type startingNetwork struct {
	peer.Network
	silent bool
	upAt   time.Time // its links are down until then
	mu     sync.Mutex
	calls  map[peer.Addr]int
}

func (n *startingNetwork) Call(ctx context.Context, to peer.Addr, _ peer.Method, _ []byte) ([]byte, error) {
	if n.silent {
		<-ctx.Done()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls[to]++
	return nil, code.Unavailable.Errorf("not served")
}

func (n *startingNetwork) Up(peer.Addr) bool { return !time.Now().Before(n.upAt) }

func TestANodeOfGenesisTakesNoSilenceForTheFounding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 4).Genesis
		for _, cut := range []time.Duration{0, 10 * time.Second, time.Hour} {
			network, began := &startingNetwork{upAt: time.Now().Add(cut), calls: make(map[peer.Addr]int)}, time.Now()
			_, err := Run(t.Context(), Config{Genesis: g, Network: network, Log: slog.New(slog.DiscardHandler), Founding: true})
			if late := time.Since(began) - min(cut, patience); err != nil || late < 0 || late > 2*time.Second {
				t.Errorf("cut off for %v, it began at genesis after %v: %v", cut, time.Since(began), err)
			}
		}
	})
}

func TestAtTheFoundingANodeDialsOnlyTheDealers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 4).Genesis
		for founding, want := range map[bool]int{true: 4, false: 4 * len(g.Pools[0])} {
			network := &startingNetwork{calls: make(map[peer.Addr]int)}
			joined, err := Run(t.Context(), Config{Genesis: g, Network: network, Log: slog.New(slog.DiscardHandler), Founding: founding})
			if asked := len(network.calls); joined || err != nil || asked != want {
				t.Errorf("founding %v: %d nodes were asked, and not %d; joined %v: %v", founding, asked, want, joined, err)
			}
			for _, calls := range network.calls {
				if founding && calls != 1 {
					t.Errorf("a founder was asked %d times", calls)
				}
			}
		}
	})
}

func TestANewNodeThatReachesNobodyWaitsAndWarns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := ledgertest.New(t, 4).Genesis
		for _, silent := range []bool{false, true} {
			var log strings.Builder
			network, began := &startingNetwork{silent: silent, calls: make(map[peer.Addr]int)}, time.Now()
			_, err := Run(t.Context(), Config{Genesis: g, Network: network, Log: slog.New(slog.NewTextHandler(&log, nil))})
			if err != nil || time.Since(began) < patience || !strings.Contains(log.String(), "too few dealers answer") {
				t.Errorf("silent %v: it gave up after %v, with the error %v and the log %q", silent, time.Since(began), err, &log)
			}
		}
	})
}
