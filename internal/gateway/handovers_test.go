package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// In lyingAboutHandovers, every dealer but that of seat 3 hides the anchor, and spoils the steps that it sends.
type lyingAboutHandovers struct {
	*robbedNodes
	asked atomic.Int32 // for steps
}

func (n *lyingAboutHandovers) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m != remote.Anchor && m != remote.Steps {
		return n.robbedNodes.Call(ctx, to, m, request)
	}
	reply, err := remotetest.Handovers(n.Ledger, m, request)
	honest := to.Key == n.State.Committee.Seats[3].Key
	if m == remote.Anchor && !honest {
		return wire.Marshal(new(remote.AnchorReply)), nil
	}
	if m == remote.Steps && err == nil {
		n.asked.Add(1)
		if !honest {
			reply[len(reply)-1] ^= 1
		}
	}
	return reply, err
}

func TestAGatewayServesOnlyTruePages(t *testing.T) {
	t.Parallel()
	n := &lyingAboutHandovers{robbedNodes: newRobbedNodes(t)}
	n.Add(ledger.Proposal{Notes: []ledger.Note{n.Anchor(2)}})
	n.Add(ledger.Proposal{})
	c, _, _ := n.startOn(t, n)
	credential, v := api.NewCredential(n.Member.Signer()), ledger.NewVerifier(n.Genesis)
	cross := func(r *api.CommitteeRequest, want uint64) {
		var data []byte
		var err error
		for len(data) == 0 && err == nil { // the gateway asks for the anchor as it starts
			data, err = c.Page(t.Context(), credential, r)
		}
		page := new(ledger.Page)
		if err != nil || wire.Unmarshal(data, page) != nil {
			t.Fatalf("%v: %v", r, err)
		}
		if _, err := v.Cross(page); err != nil || v.Pin().Epoch != want {
			t.Fatalf("%v leads to epoch %d: %v", r, v.Pin().Epoch, err)
		}
	}
	seals := &api.CommitteeRequest{KnownEpoch: 2, Epoch: 5, GoalEpoch: 5}
	cross(&api.CommitteeRequest{GoalEpoch: 5}, 2)
	cross(seals, 5)

	before := n.asked.Load()
	for range 20 {
		_, _ = c.Page(t.Context(), credential, seals)
	}
	if asked := n.asked.Load() - before; asked > 3 { // the first search may have had so many on their way
		t.Errorf("the same page again cost %d questions to the dealers", asked)
	}
	if _, err := c.Page(t.Context(), nil, seals); code.Of(err) != code.Unauthenticated {
		t.Errorf("a stranger's page: %v", err)
	}
	if _, err := c.Page(t.Context(), credential, &api.CommitteeRequest{KnownEpoch: 4, Epoch: 3, GoalEpoch: 5}); code.Of(err) != code.Malformed {
		t.Errorf("a page that runs backwards: %v", err)
	}
}
