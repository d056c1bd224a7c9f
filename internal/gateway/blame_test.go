package gateway

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// An outrunDealer answers a look-up, and fails when it is asked for the committee. With no failure, the question is withdrawn then.
type outrunDealer struct {
	peer.Network
	receipt  []byte
	failure  error
	withdraw context.CancelFunc
}

func (d outrunDealer) Call(ctx context.Context, _ peer.Addr, m peer.Method, _ []byte) ([]byte, error) {
	if m == remote.Lookup {
		return d.receipt, nil
	}
	if d.failure != nil {
		return nil, d.failure
	}
	d.withdraw()
	return nil, ctx.Err()
}

// A gateway that has just started must fetch the committee of an old receipt. It asks
// several dealers, and withdraws its other questions when the first has answered.
func TestADealerIsNotBlamedForAWithdrawnQuestion(t *testing.T) {
	l := ledgertest.New(t, 4)
	b := l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft())}})
	m := l.Manifests[b.Body.Entries[0].Certificate.Batch]
	receipt := ledger.NewIssuer(l.State.Scope(b.Header.Epoch), b, 0, m).Receipt(0)

	blamed := func(receipt []byte, failure error) bool {
		var log strings.Builder
		g := &gateway{Config: Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, verifier: ledger.NewVerifier(l.Genesis)}
		ctx, withdraw := context.WithCancel(t.Context())
		defer withdraw()
		dealer := remote.Node{Name: "n7", Network: outrunDealer{receipt: receipt, failure: failure, withdraw: withdraw}}
		if _, err := g.receiptFrom(ctx, dealer, m.ID(0)); err == nil {
			t.Fatal("an unchecked receipt was accepted")
		}
		return strings.Contains(log.String(), "sender=n7")
	}
	for _, failure := range []error{nil, code.Unavailable, code.Overloaded, context.DeadlineExceeded} {
		if blamed(receipt, failure) {
			t.Errorf("after the failure %v, the log blames a dealer whose receipt is true", failure)
		}
	}
	if !blamed(receipt[:len(receipt)-1], nil) {
		t.Error("the log does not name a dealer whose receipt is cut short")
	}
}
