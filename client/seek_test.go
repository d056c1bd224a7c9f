package client_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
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
