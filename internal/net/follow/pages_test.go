package follow

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// distantNodes answer after 200 ms. Of the first pool, one node hangs on
// every page, and the other has the chain key, hides the anchor and answers at once.
type distantNodes struct {
	peer.Network
	*ledgertest.Ledger

	mu   sync.Mutex
	sent uint64 // committees and steps, by honest nodes
}

func (n *distantNodes) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	faulty, delay, prove := n.Genesis.Pools[0], 200*time.Millisecond, n.Proven
	switch {
	case to.Key == faulty[0].Key && m != remote.Tip:
		delay = time.Hour
	case to.Key == faulty[1].Key:
		delay, prove = 0, n.Forge
	}
	if !retry.Sleep(ctx, delay) {
		return nil, code.Unavailable
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	var epoch remote.Epoch
	epochs := ledger.Stretch{To: 1}
	if delay > 0 && (m == remote.Committee || m == remote.Steps && wire.Unmarshal(request, &epochs) == nil) {
		n.sent += epochs.To - epochs.From
	}
	switch {
	case m == remote.Tip:
		return wire.Marshal(&remote.TipReply{Later: prove(n.State.Committee.Epoch).Encode()}), nil
	case m == remote.Anchor && delay == 0:
		return wire.Marshal(new(remote.AnchorReply)), nil
	case m == remote.Committee && wire.Unmarshal(request, &epoch) == nil:
		return prove(uint64(epoch)).Encode(), nil
	}
	return remotetest.Handovers(n.Ledger, m, request)
}

// requireQuickStart has a verifier that is pinned to epoch 3 find the sitting committee.
func (n *distantNodes) requireQuickStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v, began := ledger.NewVerifier(n.Genesis), time.Now()
		v.PinTo(new(n.Proven(3).Summary()))
		_, err := FindTip(t.Context(), n, n.Genesis, v)
		took := time.Since(began)
		synctest.Wait()
		t.Logf("%d committees in %v", n.sent, took)
		if err != nil || v.Pin() != n.State.Committee.Summary() || n.sent > 800 || took > 30*time.Second {
			t.Errorf("after %v and %d committees, the pin is of epoch %d (%v)", took, n.sent, v.Pin().Epoch, err)
		}
	})
}

func TestAWeekOfCommitteesIsFetchedAboutOnce(t *testing.T) {
	t.Parallel()
	n := &distantNodes{Ledger: ledgertest.Old(t, 4, 3+672)}
	n.requireQuickStart(t)
}

// Liars can end 49 more epochs in each round. A gateway fetches only those that follow the anchor.
func TestLiarsRefreshesDoNotLengthenAStart(t *testing.T) {
	t.Parallel()
	const sitting = 3 + 50*672
	n := &distantNodes{Ledger: ledgertest.Old(t, 4, sitting)}
	n.Add(ledger.Proposal{Notes: []ledger.Note{n.Anchor(sitting - 672)}})
	n.requireQuickStart(t)
}
