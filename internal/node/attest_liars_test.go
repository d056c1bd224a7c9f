package node_test

import (
	"context"
	"errors"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/attest"
)

var attestSeats = flag.Int("attest-seats", 7, "the committee's size in TestStreamsAndLookUpsSucceedBesideLiars")

// A lie answers a question about the ledger, given the means to find the true answer.
type lie func(ctx context.Context, m peer.Method, truth func() ([]byte, error)) ([]byte, error)

// A lyingDealer votes honestly, so that blocks are sealed without some honest dealers, and lies to readers.
type lyingDealer struct {
	peer.Network
	lie lie
}

func (d lyingDealer) Handle(m peer.Method, h peer.Handler) {
	d.Network.Handle(m, func(ctx context.Context, from peer.Caller, request []byte) ([]byte, error) {
		truth := func() ([]byte, error) { return h(ctx, from, request) }
		if slices.Contains([]peer.Method{remote.Tip, remote.Deny, remote.Lookup}, m) {
			return d.lie(ctx, m, truth)
		}
		return truth()
	})
}

// A denyingGateway takes every dealer to have denied a trade, and so can prove neither a receipt nor an absence.
type denyingGateway struct{ peer.Network }

func (g denyingGateway) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Deny || m == remote.Lookup {
		return nil, code.UnknownID
	}
	return g.Network.Call(ctx, to, m, request)
}

// With f liars, every honest dealer must answer each challenge. Meanwhile trades are
// being saved, a stranger floods the dealers with challenges, and the committee changes.
func TestStreamsAndLookUpsSucceedBesideLiars(t *testing.T) {
	for name, lie := range map[string]lie{
		"silence": func(ctx context.Context, _ peer.Method, _ func() ([]byte, error)) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"false answers": func(_ context.Context, m peer.Method, truth func() ([]byte, error)) ([]byte, error) {
			switch m {
			case remote.Lookup:
				return nil, code.UnknownID
			case remote.Deny:
				return nil, code.Overloaded
			}
			var reply remote.TipReply
			data, err := truth()
			if err != nil || wire.Unmarshal(data, &reply) != nil || reply.Claim == nil || reply.Tip == nil {
				return nil, code.Unavailable
			}
			reply.Tip.Header.Height, reply.Claim.Height = 1<<40, 1<<40
			return wire.Marshal(&reply), nil
		},
	} {
		t.Run(name, func(t *testing.T) { besideLiars(t, lie) })
	}
}

func besideLiars(t *testing.T, lie lie) {
	c := newClusterOf(t, devnet.Options{Dealers: *attestSeats, Nodes: *attestSeats, Gateways: 2})
	liars := c.Nodes()[:quorum.Size(*attestSeats).Faulty()]
	c.network = func(p devnet.Process, n peer.Network) peer.Network {
		switch {
		case p.Key == c.gateways()[0].Key:
			return denyingGateway{n}
		case slices.ContainsFunc(liars, func(liar devnet.Process) bool { return liar.Key == p.Key }):
			return lyingDealer{n, lie}
		}
		return n
	}
	c.up().save(1)
	office, _ := c.holder(devnet.Settlement)
	stranger, err := peer.New(sign.NewKey(), peer.Options{})
	ok(t, err)
	defer stranger.Close()

	var busy sync.WaitGroup
	defer busy.Wait()
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	busy.Go(func() {
		for ctx.Err() == nil {
			c.author.Submit(ctx, c.recipient.Address(), []byte("load"))
		}
	})
	for _, p := range c.Nodes()[len(liars):] {
		dealer := remote.Node{Network: stranger, Addr: c.Remote(p).Addr}
		for range 8 {
			busy.Go(func() {
				for ctx.Err() == nil {
					dealer.Tip(ctx, remote.TipRequest{Epoch: 1, Challenge: attest.NewChallenge()})
					time.Sleep(time.Millisecond)
				}
			})
		}
	}

	ok(t, c.CallRound(c.ctx, 1))
	for after := 0; after < 2; {
		c.save(1)
		last, began := c.saved[len(c.saved)-1], time.Now()
		var reached uint64
		for trade, err := range office.Settle(c.ctx, 1, false) {
			ok(t, err)
			reached++
			if trade.Position != reached {
				t.Fatalf("position %d came in place of %d", trade.Position, reached)
			}
		}
		if reached < last.Position {
			t.Fatalf("settlement ended at position %d, after %d was saved", reached, last.Position)
		}
		settled := time.Now()
		if _, err := office.Lookup(c.ctx, client.ID{1}); !errors.Is(err, client.ErrUnknownID) {
			t.Fatalf("an unknown ID: %v", err)
		}
		t.Logf("epoch %d: %d trades in %v, and a denial in %v", last.Epoch, reached, settled.Sub(began), time.Since(settled))
		if last.Epoch > c.saved[0].Epoch {
			after++
		}
	}

	// Gateways that start now must find the tip, and ask the dealers for every receipt.
	c.stop(c.gateways()...)
	c.start(c.gateways()...)
	c.untilReady(c.gateways()[1])
	c.readAll(client.AnyRoad)
}
