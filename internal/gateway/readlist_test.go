package gateway

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/read"
)

func TestListedReadsGetTheirOwnAnswers(t *testing.T) {
	r := newRig(t, 10)
	r.trade(0)
	// Of the ten seats, three are mute, three send too few answers, and one leaves every query out.
	r.set(paused, 0, 1, 2)
	r.set(forging, 3, 4, 5)
	const leavesOut = 6
	r.set(refusing, leavesOut)
	var readers sync.WaitGroup
	for trade := range 4 {
		readers.Go(func() {
			q := read.Query{Epoch: 1, Height: 1, Trades: []int{trade}, Secret: read.KeyShares, Text: read.Pieces}
			// A gateway may return fewer answers than are wanted, and the reader then asks for the rest.
			var answered quorum.Seats
			for answered != 0b11_1100_0000 {
				request := &api.ReadRequest{Query: wire.Marshal(&q), Want: uint32(4 - answered.Len()), Avoid: uint64(answered)}
				answers, err := r.client.Read(r.ctx, r.as(0), request)
				if err != nil {
					t.Errorf("the reader of trade %d has the answers of %010b: %v", trade, answered, err)
					return
				}
				for _, a := range answers {
					answered.Add(int(a.Seat))
					want := wire.Marshal(&read.Answer{Sealed: []byte{byte(a.Seat), byte(trade)}})
					if a.Seat == leavesOut {
						want = []byte{leavesOut} // the answer to a query that is put singly
					}
					if !bytes.Equal(a.Answer, want) {
						t.Errorf("the reader of trade %d got %x from seat %d", trade, a.Answer, a.Seat)
					}
				}
			}
		})
	}
	readers.Wait()
}

// A list is sent whether or not its readers still wait. If a read gave up its place when its caller
// left, one member could send and cancel reads without end, and the dealers would work on them all.
func TestAListedReadKeepsItsPlaceWhenItsCallerLeaves(t *testing.T) {
	r := newRig(t, 4)
	r.trade(0)
	g, q := r.gateway.Load(), read.Query{Epoch: 1, Height: 1, Trades: []int{0}, Secret: read.KeyShares, Text: read.Pieces}
	token := strings.TrimPrefix(r.as(0).Authorization(g.members.audience, time.Now()), "Bearer ")
	r.must(g.gate(r.ctx, api.Call{Procedure: api.GatewayServiceReadProcedure, Token: token}, func(ctx context.Context) error {
		left, leave := context.WithCancel(ctx)
		leave()
		response, err := g.Read(left, &api.ReadRequest{Query: wire.Marshal(&q), Want: 1})
		if err == nil && len(response.Answers) == 0 {
			t.Error("the read ended before any dealer had answered it")
		}
		return err
	}))
}

func TestOldReadsHaveShortListsOfTheirOwn(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(0)
		r.trade(0)
		g := r.gateway.Load()
		e, tip := g.sitting.Load(), g.recent.tip().Header.Height
		g.recent.mu.Lock()
		g.recent.blocks = g.recent.blocks[len(g.recent.blocks)-1:] // it has forgotten the rest
		g.recent.mu.Unlock()
		about := func(height uint64) *read.Query {
			return &read.Query{Epoch: 1, Height: height, Trades: []int{0}, Secret: read.VaultShares, Text: read.Pieces}
		}
		if !e.listable(about(tip-1)) || e.listable(about(tip+1)) {
			t.Error("a query must be listed if and only if the gateway has seen its block")
		}
		recent, _ := e.enlist(e.dealers[0], about(tip))
		for i := range 2 * maxOldListed {
			old, index := e.enlist(e.dealers[0], about(tip-1))
			if old == recent || index != i%maxOldListed {
				t.Errorf("old query %d is number %d of its list; that of recent ones: %t", i, index, old == recent)
			}
		}
		<-recent.done
	})
}

// Dealers of d4cfc1f8 and before refuse a whole list that has one. They sit in no epoch of version 4.
func TestAConfirmationGoesInAListOnlyFromVersion4(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(0)
		sitting := r.gateway.Load().sitting.Load()
		for version := uint32(committee.FirstVersion); version <= committee.Version; version++ {
			c := *sitting.committee
			c.Version = version
			e := &epoch{g: sitting.g, scope: sitting.scope, committee: &c}
			if !e.listable(&read.Query{Epoch: 1, Height: 1, Trades: []int{0}, Secret: read.VaultShares}) {
				t.Errorf("version %d lists no query about the block", version)
			}
			listed := e.listable(&read.Query{Epoch: 1, Height: 1, Secret: read.Confirmation})
			if listed != (version >= committee.KeyedVersion) {
				t.Errorf("version %d lists a confirmation: %t", version, listed)
			}
		}
	})
}
