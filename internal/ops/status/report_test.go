package status

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestANodeReportNamesThePositionsOfBatchesThatItDoesNotList(t *testing.T) {
	stuck := remote.Stuck{
		Count: remote.MaxStuck + 1, Oldest: make([]remote.StuckBatch, remote.MaxStuck),
		Positions: ledger.Spans{{First: 1, Last: 35}, {First: 90, Last: 90}}, Between: 3,
	}
	var out strings.Builder
	NodeReport{&remote.StatusReply{Stuck: stuck}}.print(&out)
	for _, want := range []string{"all stuck\t33 batches, at positions 1-35 90\n", "3 positions that are not stuck"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the report does not say %q:\n%s", want, &out)
		}
	}
}

func TestALedgerReportCountsTheNodesThatAreReadyForTheVersionToRiseTo(t *testing.T) {
	for _, c := range []struct {
		inForce, allowed uint32
		supports         []uint32
		want             string
	}{
		{2, 2, []uint32{3, 3, 3}, "; 3 of 3 nodes say that they support version 3"},
		{2, 2, []uint32{3, 4, 99}, "; 2 of 3 nodes say that they support version 4"},
		{2, 3, []uint32{3, 3, 3}, "; nodes and auditors need 3"},
		{2, 3, []uint32{3, 4, 4}, "; 2 of 3 nodes say that they support version 4"},
		{4, 4, []uint32{4, 4, 4}, ""},
		{4, 4, []uint32{4, 5, 4}, "; 1 of 3 nodes say that they support version 5"},
	} {
		r := new(LedgerReport)
		r.Protocol = c.inForce
		for seat, supports := range c.supports {
			r.Processes = append(r.Processes, Line{Seat: &seat, Supports: supports, allowed: c.allowed})
		}
		if got := r.readinessForNextVersion(); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

// In a crowdedNetwork each node's account takes 3 KB, of a link that they share equally.
type crowdedNetwork struct {
	scriptedNetwork
	kbits int64
	asked atomic.Int64
}

func (n *crowdedNetwork) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m != remote.Status {
		return n.scriptedNetwork.Call(ctx, to, m, request)
	}
	n.asked.Add(1)
	defer n.asked.Add(-1)
	for left := int64(3000); left > 0; left -= n.kbits * 100 / 8 / n.asked.Load() {
		if !retry.Sleep(ctx, 100*time.Millisecond) {
			return nil, code.Unavailable
		}
	}
	return wire.Marshal(&remote.StatusReply{Ledger: n.chain.State.Ledger}), nil
}

func TestNodesThatShareASlowLinkAreNotCalledSilent(t *testing.T) {
	t.Run("600 kbit/s", func(t *testing.T) { shareASlowLink(t, 600) })
	t.Run("100 kbit/s", func(t *testing.T) { shareASlowLink(t, 100) })
}

func shareASlowLink(t *testing.T, kbits int64) {
	l := ledgertest.New(t, 64)
	gateway := l.Genesis.Gateways[0] // it would be dialled outside the simulation
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.RemoveGateway, Old: gateway.Key})}})
	n := &crowdedNetwork{kbits: kbits, scriptedNetwork: scriptedNetwork{chain: l, registry: enact(l, ledger.IssueGrant)}}
	bubble.Test(t, func(t *testing.T) {
		o := &Observer{Genesis: l.Genesis, links: n, verifier: ledger.NewVerifier(l.Genesis)}
		r, err := o.Ledger(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		lines := len(r.Processes)
		if heard := slices.DeleteFunc(r.Processes, func(p Line) bool { return strings.Contains(p.State, "silent") }); len(heard) != 128 || lines != 128 {
			t.Errorf("%d of %d nodes were heard", len(heard), lines)
		}
	})
}
