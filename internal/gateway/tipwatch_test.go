package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/stall"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// abstainers keep their links, and may all refuse to vouch for the tip.
type abstainers struct {
	peer.Network
	abstain atomic.Bool
}

func (n *abstainers) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Tip && n.abstain.Load() {
		return nil, code.Unavailable.Errorf("not voting")
	}
	return n.Network.Call(ctx, to, m, request)
}

func TestAGatewayIsNotReadyWhileNoQuorumVotes(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &abstainers{Network: r.fakeDealers}
		c := r.startGatewayOn(dealers)
		r.until(c, "the gateway is ready", (*api.StatusResponse).GetReady)
		dealers.abstain.Store(true)
		time.Sleep(30 * time.Second)
		status, err := c.Status(r.ctx)
		r.must(err)
		if waits := r.gateway.Load().waits(); status.Ready || !slices.ContainsFunc(waits, func(w stall.Wait) bool { return w.For == "tip" }) {
			t.Errorf("ready = %v, and it waits for %v", status.Ready, waits)
		}
		dealers.abstain.Store(false)
		r.until(c, "the gateway is ready again", (*api.StatusResponse).GetReady)
	})
}

// undelivered are dealers whose links are up, and whom no delivery may reach.
type undelivered struct {
	peer.Network
	dropping atomic.Bool
}

func (n *undelivered) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Deliver && n.dropping.Load() {
		return nil, code.Unavailable.Errorf("dropped")
	}
	return n.Network.Call(ctx, to, m, request)
}

func TestAGatewayIsNotReadyWhileNoQuorumTakesItsBatches(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &undelivered{Network: r.fakeDealers}
		c := r.startGatewayOn(dealers)
		readyAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			status, err := c.Status(r.ctx)
			r.must(err)
			return status.Ready
		}
		dealers.dropping.Store(true)
		trade := r.submit(c, 0, r.split(r.draft(0)))
		if !readyAfter(5 * time.Second) {
			t.Error("dealers that are only slow would make it not ready")
		}
		if readyAfter(11 * time.Second) {
			t.Error("it is ready, though no dealer has got its batch in 16 s")
		}
		dealers.dropping.Store(false)
		r.saved(trade)
		if !readyAfter(time.Second) {
			t.Error("it is not ready, though a trade has been saved")
		}
	})
}
