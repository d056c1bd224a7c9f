package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// One dealer alone sees the closing block sealed, and erases its voting key. A liar then
// falls silent. The other two are too few to seal the block again, and once they have
// restarted they know no key that the first still holds, so its height can only be a hint.
func TestDealersCatchUpFromOneThatHasErased(t *testing.T) {
	c := newCluster(t, 4, 4)
	lucky, rest := c.Nodes()[0], c.Nodes()[1:3]
	var armed atomic.Bool
	frozen := c.hideOutcome(lucky, func(h *ledger.Header) bool { return armed.Load() && h.Closes() })
	r := c.up().quiet().retiree(lucky)
	armed.Store(true)
	ok(t, c.CallRound(c.ctx, 1))
	r.loses("secrets", r.hasSecrets)
	for _, p := range rest {
		c.until(p, "missed the closing block", func(s *remote.StatusReply) bool { return s.Epoch == r.epoch })
	}
	c.stop(c.Nodes()...)
	frozen.Store(1)

	// The lucky dealer sends no votes of the next epoch, which would be hints too.
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		return sieve{n, func(_ peer.Addr, m peer.Method, _ []byte) bool {
			return m != remote.Vote || p != lucky || !armed.Load()
		}}
	}
	c.start(c.Nodes()[:3]...)
	for _, p := range rest {
		c.until(p, "got the closing block", func(s *remote.StatusReply) bool { return s.Epoch > r.epoch })
	}
	armed.Store(false)
	c.save(1)
	c.readAll(client.AnyRoad)
}

// Whoever answers at the other dealers' addresses says that a dealer which has missed a
// trade is level with them. It even holds their node keys, but not their voting keys.
func TestFalseHeightsUnderOtherKeysEndNoSurvey(t *testing.T) {
	c := newCluster(t, 4, 4).up()
	victim, others := c.Nodes()[0], c.Nodes()[1:]
	c.stop(victim)
	c.save(1)
	c.stop(others...)

	var asked atomic.Int32
	var impostors []*peer.Links
	for _, p := range others {
		links := c.impersonate(p, peer.Options{Listen: p.Address})
		links.Handle(remote.Status, func(context.Context, peer.Caller, []byte) ([]byte, error) {
			asked.Add(1)
			return wire.Marshal(&remote.StatusReply{Ledger: c.Genesis.ID(), CaughtUp: true}), nil
		})
		impostors = append(impostors, links)
	}
	c.start(victim)
	// Three rounds of questions, any one of which could have ended the survey.
	for int(asked.Load()) < 3*len(others) {
		if !retry.Sleep(c.ctx, 20*time.Millisecond) {
			t.Fatal("the dealer does not ask")
		}
	}
	c.until(victim, "answered", func(s *remote.StatusReply) bool {
		if s.CaughtUp || s.Voting {
			t.Fatalf("it believes that it has caught up: %+v", s)
		}
		return true
	})
	for _, links := range impostors {
		links.Close()
	}
	c.start(others...)
	c.whole(victim)
}
