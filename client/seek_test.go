package client_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestARecentTimeNeedsNoOldBlock(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	for range 20 {
		g.Trade(1, 100)
	}
	g.Handover()
	var recent []*ledger.Header
	for range 5 {
		time.Sleep(2 * time.Millisecond) // so that no two have the same time
		_, b := g.Trade(2, 100)
		recent = append(recent, &b.Header)
	}
	archiveDown := vice{blocks: func(r *api.BlocksResponse) {
		r.Blocks = slices.DeleteFunc(r.Blocks, func(sent *api.Block) bool {
			var b ledger.Block
			return wire.Unmarshal(sent.Block, &b) == nil && b.Header.Height < recent[0].Height
		})
	}}
	m := g.member(settlementSeed)
	g.bad.set(archiveDown)
	g.good.set(archiveDown)
	for _, h := range recent[1:] {
		if got, err := m.PositionAt(within(t, ample), time.UnixMilli(int64(h.TimeMs))); got != h.First {
			t.Fatalf("the time of position %d gives %d: %v", h.First, got, err)
		}
	}
}

// The fake gateways, like those of earlier builds, get no block sealed on request.
func TestARangeWithNoEndNeedsNoBlockAfterItsStart(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	_, b := g.Trade(2, 100)
	m, sealed := g.member(settlementSeed), time.UnixMilli(int64(b.Header.TimeMs))
	for since, want := range map[time.Time]int{sealed: 2, sealed.Add(time.Millisecond): 0} {
		for _, err := range m.SettleRange(within(t, ample), client.Range{Since: since}) {
			g.must(err)
			want--
		}
		if want != 0 {
			t.Errorf("%d trades are missing since %v", want, since)
		}
	}
}

func TestARangeNeedsNoQuorumForTheTradesThatAreSealed(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	_, b := g.Trade(3, 100)
	g.Break(readtest.Faults{Down: 0b11})
	m, sealed := g.member(settlementSeed), time.UnixMilli(int64(b.Header.TimeMs))
	for _, r := range []client.Range{{To: 2}, {Since: sealed, To: 2, Follow: true}} {
		count := 0
		for _, err := range m.SettleRange(within(t, ample), r) {
			g.must(err)
			count++
		}
		if count != 2 {
			t.Errorf("%+v has %d trades", r, count)
		}
	}
}
