//go:build !race

package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A closingPlot corrupts the proposer of a closing block, and f-1 other dealers, as that block gets its seal.
// They then fall silent, except that the proposer has one honest dealer fetch the block by catch-up.
type closingPlot struct {
	dealers []*Process
	armed   atomic.Bool
	closing atomic.Uint64 // the block's height
	roles   atomic.Pointer[closingRoles]
}

type closingRoles struct {
	liars, others []*Process
	told          *Process
}

type closingPlotter struct {
	peer.Network
	*closingPlot
	self *Process
}

func (l closingPlotter) Send(to peer.Addr, m peer.Method, data []byte) {
	if m != remote.Vote || !l.armed.Load() {
		l.Network.Send(to, m, data)
		return
	}
	message := ibft.Parse(data)
	l.watch(message)
	switch roles := l.roles.Load(); {
	case roles == nil || !slices.Contains(roles.liars, l.self):
		l.Network.Send(to, m, data)
	case to.Key == roles.told.Key && message.Name() == "seal":
		hint := &ibft.Message{Epoch: message.Epoch + 1, Height: message.Height + 1, Payload: new(ibft.Status)}
		time.AfterFunc(20*time.Millisecond, func() { l.Network.Send(to, m, wire.Marshal(hint)) })
	}
}

func (l closingPlotter) watch(message *ibft.Message) {
	var h ledger.Header
	if p, ok := message.Payload.(*ibft.Proposal); ok && wire.Unmarshal(p.Block.Header, &h) == nil && h.Closes() {
		l.closing.Store(message.Height)
	}
	if message.Name() == "seal" && message.Height == l.closing.Load() {
		rest := slices.DeleteFunc(slices.Clone(l.dealers), func(p *Process) bool { return p == l.self })
		f := l.self.cluster.Genesis.Size().Faulty()
		l.roles.CompareAndSwap(nil, &closingRoles{append([]*Process{l.self}, rest[:f-1]...), rest[f:], rest[f-1]})
	}
}

func (l closingPlotter) Handle(m peer.Method, h peer.Handler) {
	l.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		if roles := l.roles.Load(); roles != nil && slices.Contains(roles.liars, l.self) && from.Key != roles.told.Key {
			return nil, code.Unavailable
		}
		return h(ctx, from, request)
	})
}

// The dealer that has left the epoch was needed for a quorum. Until the others
// hear of the seal they save no trade, and keep the secrets that they should erase.
func TestADealerThatFetchesAClosingBlockTellsTheOthers(t *testing.T) {
	t.Parallel()
	plot := new(closingPlot)
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network {
		return closingPlotter{links, plot, p}
	}
	Run(t, Options{Seats: 7, Pool: 3, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		foundQuietly(t, c)
		epoch := c.Nodes()[0].Status().Epoch
		plot.dealers = slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *Process) bool { return !p.Status().Dealer })
		plot.armed.Store(true)
		d, err := c.Endorsed(ledger.Decree{Act: ledger.CallRound}, c.Nodes()[0])
		must(t, err)
		must(t, c.Post(t.Context(), d, c.Gateways[0]))
		stays := func(p *Process) bool { return p.Status().Epoch <= epoch }
		if !comesTrue(2*time.Minute, func() bool { return plot.roles.Load() != nil && !stays(plot.roles.Load().told) }) {
			t.Fatal("the epoch did not close")
		}
		began := time.Now()
		comesTrue(time.Minute, func() bool { return !slices.ContainsFunc(plot.roles.Load().others, stays) })
		t.Logf("the last honest dealer left the epoch %v after the first", time.Since(began))
		if time.Since(began) > 500*time.Millisecond {
			t.Error("that is over half a second")
		}
	})
}
