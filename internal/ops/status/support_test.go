package status

import (
	"context"
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// In a uniformNetwork every node gives one status.
type uniformNetwork struct {
	network
	status remote.StatusReply
}

func (n uniformNetwork) Call(context.Context, peer.Addr, peer.Method, []byte) ([]byte, error) {
	return wire.Marshal(&n.status), nil
}

// A dealer that has been replaced is in no pool, and keeps its seat until the next handover.
func TestUrgentRenewalsAreNotAllowedBesideAnEarlierDealerThatWasReplaced(t *testing.T) {
	l := ledgertest.New(t, 4)
	for _, c := range []struct {
		says    remote.StatusReply
		allowed bool
	}{
		{remote.StatusReply{Ledger: l.Genesis.ID(), Supports: 2}, false},
		{remote.StatusReply{Ledger: l.Genesis.ID(), Supports: 3}, true},
		{remote.StatusReply{}, true}, // it may have been replaced because it is gone
	} {
		o := &Observer{Genesis: l.Genesis, links: uniformNetwork{status: c.says}, verifier: ledger.NewVerifier(l.Genesis)}
		if err := o.CheckAllowing(t.Context(), 3, nil, l.State.Committee); (err == nil) != c.allowed {
			t.Errorf("beside dealers that support %d: %v", c.says.Supports, err)
		}
	}
}

func TestUrgentRenewalsAreNotAllowedBesideAnEarlierNode(t *testing.T) {
	l := ledgertest.New(t, 4)
	for _, c := range []struct{ supported, allowed uint32 }{{2, 2}, {2, 3}, {3, 3}} {
		o := &Observer{Genesis: l.Genesis, links: uniformNetwork{status: remote.StatusReply{Ledger: l.Genesis.ID(), Supports: c.supported}}, verifier: ledger.NewVerifier(l.Genesis)}
		if err := o.CheckAllowing(t.Context(), c.allowed, l.Genesis.Pools[0], l.State.Committee); (err == nil) != (c.supported >= c.allowed) {
			t.Errorf("%+v: %v", c, err)
		}
	}
	unheard := &Observer{Genesis: l.Genesis, links: uniformNetwork{}, verifier: ledger.NewVerifier(l.Genesis)}
	if unheard.CheckAllowing(t.Context(), 3, l.State.Committee.Nodes(), l.State.Committee) == nil {
		t.Error("it is allowed though no dealer answers for this ledger")
	}
}
