//go:build !race

package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// A blindfold is the network of a node whose pool lies to it, once that pool is set. Its mates and its dealer
// say that no block has come, and no summons goes out. Each dealer that a standby asks for its height lies too.
type blindfold struct {
	peer.Network
	self *Process
	pool *atomic.Pointer[[]*Process]
}

func (b blindfold) inPool(to peer.Addr) bool {
	pool := b.pool.Load()
	return pool != nil && slices.ContainsFunc(*pool, func(p *Process) bool { return p.Key == to.Key })
}

func (b blindfold) worn() bool { return b.inPool(peer.Addr{Key: b.self.Key}) }

func (b blindfold) Send(to peer.Addr, m peer.Method, message []byte) {
	if m != remote.Summon || !b.worn() {
		b.Network.Send(to, m, message)
	}
}

func (b blindfold) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Blocks && b.worn() && b.inPool(to) {
		retry.Sleep(ctx, time.Second)
		return wire.Marshal(&remote.BlocksReply{CaughtUp: true}), nil
	}
	reply, err := b.Network.Call(ctx, to, m, request)
	var status remote.StatusReply
	if m == remote.Status && b.worn() && wire.Unmarshal(reply, &status) == nil {
		status.Height = 0
		reply = wire.Marshal(&status)
	}
	return reply, err
}

// A winner that makes no offer lets f liars void the draw, by withholding their accepts.
func TestALyingPoolCannotHideADrawFromItsWinner(t *testing.T) {
	t.Parallel()
	pool := new(atomic.Pointer[[]*Process])
	wrap := func(_ context.Context, p *Process, links peer.Network) peer.Network { return blindfold{links, p, pool} }
	Run(t, Options{Seats: 4, Pool: 3, Wrap: wrap}, func(t *testing.T, c *Cluster) {
		r := newHandoverRig(t, c)
		mates := slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *Process) bool { return p.Seat != 0 })
		witness := c.Nodes()[slices.IndexFunc(c.Nodes(), func(p *Process) bool { return p.Seat != 0 })]
		for { // until a standby wins
			dealer := mates[slices.IndexFunc(mates, func(p *Process) bool { return p.Status().Dealer })]
			pool.Store(&mates)
			time.Sleep(5 * time.Second)
			r.draw(witness)
			if absent := witness.Status().Progress.Unclaimed; absent != 0 {
				t.Fatalf("the winners of the seats %v never heard of the draw\n%s", absent, r.describe())
			}
			pool.Store(nil)
			r.require("the new committee", func() bool { return r.allWork(witness.Status().Epoch) })
			if !dealer.Status().Dealer {
				return
			}
		}
	})
}
