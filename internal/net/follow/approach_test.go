package follow

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/member"
)

// distantNodes serve committees after 200 ms. Of the first pool, one node hangs, and the other has the chain key.
type distantNodes struct {
	peer.Network
	*ledgertest.Ledger

	mu   sync.Mutex
	sent int // committees, by honest nodes
}

func (n *distantNodes) Call(ctx context.Context, to peer.Addr, _ peer.Method, request []byte) ([]byte, error) {
	var asked remote.Epoch
	if err := wire.Unmarshal(request, &asked); err != nil {
		return nil, err
	}
	faulty, delay := n.Genesis.Pools[0], 200*time.Millisecond
	switch to.Key {
	case faulty[0].Key:
		delay = time.Hour
	case faulty[1].Key:
		delay = 0
	}
	if !Sleep(ctx, delay) || uint64(asked) > n.State.Committee.Epoch {
		return nil, code.Unavailable
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if delay == 0 {
		return n.Forge(uint64(asked)).Encode(), nil
	}
	n.sent++
	return n.Proven(uint64(asked)).Encode(), nil
}

// A week has 672 rounds, and that is the oldest roster from which a gateway goes seal by seal.
func TestAWeekOfCommitteesIsFetchedAboutOnce(t *testing.T) {
	t.Parallel()
	const pinned, sitting = 3, 3 + 672
	n := &distantNodes{Ledger: ledgertest.Old(t, 4, sitting)}
	bubble.Test(t, func(t *testing.T) {
		v, began := ledger.NewVerifier(n.Genesis), time.Now()
		v.PinTo(new(n.Proven(pinned).Summary()))
		v.Anchor(pinned)
		Approach(t.Context(), n, n.Genesis, v, 7*24*time.Hour)
		took := time.Since(began)
		synctest.Wait()
		t.Logf("%d committees in %v", n.sent, took)
		if v.Pin() != n.State.Committee.Summary() || n.sent > 800 || took > 30*time.Second {
			t.Errorf("after %v and %d committees, the pin is of epoch %d", took, n.sent, v.Pin().Epoch)
		}
	})
}

// Liars can end 49 more epochs in each round. A gateway must not have to fetch them all before it serves.
func TestLiarsRefreshesDoNotLengthenAStart(t *testing.T) {
	t.Parallel()
	const pinned, sitting = 3, 3 + 50*672
	n := &distantNodes{Ledger: ledgertest.Old(t, 4, sitting)}
	bubble.Test(t, func(t *testing.T) {
		v, began := ledger.NewVerifier(n.Genesis), time.Now()
		roster := &member.Roster{Pin: new(n.Proven(pinned).Summary()), PinTimeMs: uint64(began.Add(time.Hour - member.AnchorAge).UnixMilli())}
		roster.PinVerifier(v)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		Approach(ctx, n, n.Genesis, v, roster.PinAge())
		synctest.Wait()
		reached := v.Pin().Epoch
		if _, err := v.Advance(n.Proven(sitting).Encode()); err != nil || reached < pinned+672 || n.sent > 800 {
			t.Errorf("after %v and %d committees, the pin is of epoch %d, and the latest gives %v", time.Since(began), n.sent, reached, err)
		}
	})
}
