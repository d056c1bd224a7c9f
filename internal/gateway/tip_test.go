package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// An undecided is dealers who have voted for a block that is not sealed until some time. As nodes do, they wait
// for it for half a second, and then answer a challenge with no claim.
type undecided struct {
	*fakeDealers
	until atomic.Int64 // in Unix nanoseconds
	asked atomic.Int64

	unreached atomic.Int64 // how many of the next calls find their dealer down
}

func (n *undecided) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m.ID != remote.Tip.ID || time.Now().UnixNano() >= n.until.Load() {
		return n.fakeDealers.Call(ctx, to, m, request)
	}
	n.asked.Add(1)
	if n.unreached.Add(-1) >= 0 {
		return nil, code.Unavailable
	}
	if !retry.Sleep(ctx, 500*time.Millisecond) {
		return nil, ctx.Err()
	}
	return wire.Marshal(new(remote.TipReply)), nil
}

func TestAProofOfTheTipOutlastsASlowBlock(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &undecided{fakeDealers: r.fakeDealers}
		client := r.startGatewayOn(dealers)
		prove := func(block time.Duration) error {
			dealers.asked.Store(0)
			dealers.until.Store(time.Now().Add(block).UnixNano())
			_, err := client.Tip(r.ctx, r.as(0), make([]byte, 32))
			return err
		}
		r.must(prove(2 * time.Second))
		r.want(code.Unconfirmed, prove(time.Hour))
		if asked := dealers.asked.Load(); asked > 4*7 {
			t.Errorf("four dealers were asked %d times for one proof", asked)
		}
	})
}

// The dealers that are left have voted for a block which they are too few to seal.
func TestAProofOfTheTipFailsAtOnceWithTooFewDealers(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &undecided{fakeDealers: r.fakeDealers}
		client := r.startGatewayOn(dealers)
		synctest.Wait() // the gateway's own search for the tip has asked every dealer, or its last call would be one of the two
		dealers.until.Store(time.Now().Add(time.Hour).UnixNano())
		dealers.unreached.Store(2)
		began := time.Now()
		_, err := client.Tip(r.ctx, r.as(0), make([]byte, 32))
		r.want(code.Unconfirmed, err)
		if took := time.Since(began); took > time.Second {
			t.Errorf("the proof failed only after %v", took)
		}
	})
}
