package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// passHours makes a block in each minute.
func (g *grid) passHours(hours int) {
	for range 60 * hours {
		time.Sleep(time.Minute)
		emptyBlock(g.World)
	}
}

func TestANewOrderNeedsNoBlockFromTheTimeOfARetirement(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		old := client.NewKey()
		g.places(p.member(g, readtest.Author), plainOrder.of(old), 1, "")
		g.replaceKeys("ann", newAnn)
		g.passHours(1)
		archived := g.Blocks()[len(g.Blocks())-1].Header.Height
		g.passHours(1)
		p.set(vice{blocks: func(r *api.BlocksResponse) {
			if first := new(ledger.Block); wire.Unmarshal(r.Blocks[0].Block, first) == nil && first.Header.Height <= archived {
				r.Blocks = nil
			}
		}})
		m := p.member(g, annsNewKeys).Formerly(readtest.Author)
		g.places(m, plainOrder.of(m.NewKey()), 2, "")
		_, _, err := m.Place(within(t, ample), plainOrder.of(old))
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "under another ID") {
			t.Errorf("an order that needs the archive gives %v", err)
		}
		p.set(vice{})
		g.places(m, plainOrder.of(old), 1, "") // what the first search stopped at is not taken for the retirement
	})
}

func TestKeysAreNotDatedAheadLongAfterACardWasLost(t *testing.T) {
	simulated(t, func(t *testing.T, g *grid, p *post) {
		g.replaceKeys("ann", newAnn)
		g.replaceKeys("ann", 30)
		g.passHours(1)
		m := p.member(g, client.NewKeys([32]byte{30})).Formerly(annsNewKeys)
		g.places(m, plainOrder.of(m.NewKey()), 1, "")
		time.Sleep(time.Minute)
		if got := p.callsDuring(func() { g.places(m, plainOrder.of(m.NewKey()), 2, "") }); got != "1 Submit" {
			t.Errorf("an order takes %s", got)
		}
	})
}
