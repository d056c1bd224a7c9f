package check

import (
	"context"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// blank is a network whose nodes have lost every block, and do not know it.
type blank struct{ peer.Network }

func (blank) Call(context.Context, peer.Addr, peer.Method, []byte) ([]byte, error) {
	return wire.Marshal(&remote.BlocksReply{CaughtUp: true}), nil
}

func TestAnEmptyLedgerIsAViolation(t *testing.T) {
	var f Findings
	Logs(t.Context(), ledgertest.New(t, 4).Genesis, []remote.Node{{Network: blank{}}}, &f)
	if got := strings.Join(f.List(), "\n"); !strings.HasPrefix(got, logUnreadable) || !strings.HasSuffix(got, "no block") {
		t.Errorf("got %q", got)
	}
}

// redialling is a network to a node at height 7, each of whose lanes fails until its own time.
type redialling struct {
	peer.Network
	until map[peer.Lane]time.Time
}

func (r redialling) Call(_ context.Context, _ peer.Addr, m peer.Method, _ []byte) ([]byte, error) {
	switch {
	case time.Now().Before(r.until[m.Lane]):
		return nil, code.Unavailable.Errorf("connection refused")
	case m.ID == remote.Status.ID:
		return wire.Marshal(&remote.StatusReply{Height: 7}), nil
	}
	return wire.Marshal(&remote.BlocksReply{Tip: 7}), nil
}

func TestTheChecksWaitForLinksToARestartedNode(t *testing.T) {
	for _, lane := range []peer.Lane{remote.Status.Lane, remote.Blocks.Lane} {
		bubble.Test(t, func(t *testing.T) {
			back := time.Now().Add(time.Second)
			node := remote.Node{Network: redialling{until: map[peer.Lane]time.Time{lane: back}}}
			if tip := highestTip(t.Context(), []remote.Node{node}); tip != 7 || time.Now().Before(back) {
				t.Errorf("the checks began at height %d, %v before lane %d was back", tip, time.Until(back), lane)
			}
		})
	}
}
