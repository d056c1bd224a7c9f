//go:build !race

package sim

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/base/wire"
)

// A dealer charges a batch to its gateway until it is ordered, and a batch of bad trades never is.
// One member sends one burst of large trades with bad shares, and then nothing more.
func TestOneBurstOfBadSharesDoesNotShutAnHonestGateway(t *testing.T) {
	fullForm(t)
	for name, spoil := range map[string]bool{"control with good shares": false, "bad shares": true} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
				g := startGrid(t, c, 2)
				honest, cheater, p := g.controller(0), g.controller(1), c.Gateways[0]
				splitter, err := cheater.Splitter(t.Context())
				must(t, err)
				gateway := api.NewClientOver(g.sockets(1).Dial, api.Audience{Ledger: g.Genesis.ID(), Gateway: p.Key}, p.Address)
				as := api.NewCredential(g.keys[1].Signer())
				var burst sync.WaitGroup
				var blamed atomic.Int64
				for range 2600 {
					d, err := cheater.Prepare(cheater.Address(), make([]byte, client.MaxBody))
					must(t, err)
					split := splitter.Split(d)
					for seat := range split.Sealed {
						if spoil {
							split.Sealed[seat][0]++
						}
					}
					encoded := wire.Marshal(split)
					burst.Go(func() {
						if _, err := gateway.Submit(t.Context(), as, encoded); errors.Is(err, code.BadShare) {
							blamed.Add(1)
						}
					})
				}
				time.Sleep(5 * time.Second)
				began := time.Now()
				_, err = honest.WithTimeout(2*time.Minute).Submit(t.Context(), honest.Address(), []byte("trade"))
				took := time.Since(began).Round(time.Millisecond)
				burst.Wait()
				t.Logf("%d trades were refused as bad; five seconds later an honest trade took %v:%s", blamed.Load(), took, g.setbacksSoFar())
				if err != nil || took > 2*time.Second {
					t.Errorf("the honest trade took %v: %v", took, err)
				}
			})
		})
	}
}

// Dealers take back a batch's charge, and its room among the pending ones, when a block lists it.
func TestABatchOfBadTradesIsListedAndSavesNothing(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
		g := startGrid(t, c, 2)
		honest, cheater, p := g.controller(0), g.controller(1), c.Gateways[0]
		splitter, err := cheater.Splitter(t.Context())
		must(t, err)
		d, err := cheater.Prepare(cheater.Address(), make([]byte, client.MaxBody))
		must(t, err)
		split := splitter.Split(d)
		for seat := range split.Sealed {
			split.Sealed[seat][0]++
		}
		before := c.Nodes()[0].Status()
		gateway := api.NewClientOver(g.sockets(1).Dial, api.Audience{Ledger: g.Genesis.ID(), Gateway: p.Key}, p.Address)
		if _, err := gateway.Submit(t.Context(), api.NewCredential(g.keys[1].Signer()), wire.Marshal(split)); !errors.Is(err, code.BadShare) {
			t.Fatalf("the bad trade: %v", err)
		}
		time.Sleep(10 * time.Second)
		if after := c.Nodes()[0].Status(); after.Height != before.Height+1 || after.Trades != before.Trades {
			t.Errorf("the batch made %d blocks and %d trades, want 1 and 0", after.Height-before.Height, after.Trades-before.Trades)
		}
		_, err = honest.Submit(t.Context(), honest.Address(), []byte("trade"))
		must(t, err)
	})
}

// A cheater spoils f+1 shares, so that no quorum can hold valid ones, and f of its victims lie.
func TestATradeIsSavedOnlyWithAQuorumOfValidShares(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 133, `a trade with two valid shares of four was saved`, func(t *testing.T) {
		Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
			g := startGrid(t, c, 1)
			cheater, p := g.controller(0), c.Gateways[0]
			c.Nodes()[0].Wear("hollow")
			splitter, err := cheater.Splitter(t.Context())
			must(t, err)
			d, err := cheater.Prepare(cheater.Address(), []byte("trade"))
			must(t, err)
			split := splitter.Split(d)
			split.Sealed[0][0]++
			split.Sealed[1][0]++
			gateway := api.NewClientOver(g.sockets(0).Dial, api.Audience{Ledger: g.Genesis.ID(), Gateway: p.Key}, p.Address)
			if _, err := gateway.Submit(t.Context(), api.NewCredential(g.keys[0].Signer()), wire.Marshal(split)); err == nil {
				t.Error("a trade with two valid shares of four was saved")
			}
		})
	})
}

// No share is bad, so no check of the author's would refuse this trade. One dealer is down, and a liar keeps nothing.
func TestAnHonestTradeIsSavedOnlyWithAQuorumOfHolders(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, 133, `a trade with two holders of four was saved`, func(t *testing.T) {
		Run(t, Options{Seats: 4}, func(t *testing.T, c *Cluster) {
			author := startGrid(t, c, 1).controller(0)
			c.Nodes()[0].Wear("hollow")
			c.Nodes()[1].Crash()
			if _, err := author.Submit(t.Context(), author.Address(), []byte("trade")); err == nil {
				t.Error("a trade with two holders of four was saved")
			}
		})
	})
}

// A cheater spoils 2f of seven shares, and f liars sign for theirs. The f honest victims
// and one other dealer then serve the trade, since no author can spoil a vault share.
func TestVictimsServeATradeThatLiarsSignedFor(t *testing.T) {
	t.Parallel()
	Run(t, Options{Seats: 7}, func(t *testing.T, c *Cluster) {
		g := startGrid(t, c, 1)
		cheater, p, nodes := g.controller(0), c.Gateways[0], c.Nodes()
		nodes[0].Wear("hollow")
		nodes[1].Wear("hollow")
		splitter, err := cheater.Splitter(t.Context())
		must(t, err)
		d, err := cheater.Prepare(cheater.Address(), []byte("trade"))
		must(t, err)
		split := splitter.Split(d)
		for seat := range 4 {
			split.Sealed[seat][0]++
		}
		gateway := api.NewClientOver(g.sockets(0).Dial, api.Audience{Ledger: g.Genesis.ID(), Gateway: p.Key}, p.Address)
		_, err = gateway.Submit(t.Context(), api.NewCredential(g.keys[0].Signer()), wire.Marshal(split))
		must(t, err)
		time.Sleep(10 * time.Second)
		for _, seat := range []int{0, 1, 4, 5} {
			nodes[seat].Crash()
		}
		trade, err := cheater.Read(t.Context(), d.ID())
		must(t, err)
		if string(trade.Body) != "trade" {
			t.Errorf("read %q", trade.Body)
		}
	})
}
