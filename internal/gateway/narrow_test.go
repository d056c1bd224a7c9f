package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// A narrowLinks is dealers whose replies take time: each lane of each dealer carries one at a time.
type narrowLinks struct {
	*fakeDealers
	column time.Duration // for the answer to a read
	lanes  sync.Map
}

func (n *narrowLinks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	reply, err := n.fakeDealers.Call(ctx, to, m, request)
	stored, _ := n.lanes.LoadOrStore([2]any{to.Key, m.Lane}, make(chan struct{}, 1))
	lane := stored.(chan struct{})
	select {
	case lane <- struct{}{}:
		defer func() { <-lane }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if m.ID == remote.Read.ID && !retry.Sleep(ctx, n.column) {
		return nil, ctx.Err()
	}
	return reply, err
}

func columnsRequest() *api.ReadRequest {
	return &api.ReadRequest{Query: wire.Marshal(&read.Query{Epoch: 1, Trades: []int{0}, Text: read.Columns, ColumnSize: 150_000}), Want: 2}
}

// A reader that is far behind asks for 20 s of the links' time at once, and repeats whatever fails.
func TestAReaderThatFillsTheDealersLinksStopsNeitherReceiptsNorItself(t *testing.T) {
	const column, calls, watched = 500 * time.Millisecond, 40, 30 * time.Second
	simulate(t, 4, func(t *testing.T, r *rig) {
		client := r.startGatewayOn(&narrowLinks{fakeDealers: r.fakeDealers, column: column})
		reading, stop := context.WithCancel(r.ctx)
		var readers sync.WaitGroup
		var served atomic.Int64
		for range calls {
			readers.Go(func() {
				for retry.Sleep(reading, 100*time.Millisecond) {
					answers, _ := client.Read(reading, r.as(1), columnsRequest())
					if len(answers) == 2 {
						served.Add(1)
					}
				}
			})
		}
		time.Sleep(10 * time.Second)
		served.Store(0)
		var slowest time.Duration
		for start := time.Now(); time.Since(start) < watched; time.Sleep(time.Second) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
			if err := r.submitter(0, 1)(ctx, r.split(r.draft(0))); err != nil {
				t.Errorf("a trade got no receipt: %v", err)
			}
			cancel()
			slowest = max(slowest, time.Since(began))
		}
		stop()
		readers.Wait()
		if could := int64(watched / column); slowest > column || served.Load() < could*4/5 {
			t.Errorf("a receipt took %v, and %d reads were served, where a link carries %d", slowest, served.Load(), could)
		}
	})
}

func TestAReadThatTheLinksCannotCarryInTimeIsToldSo(t *testing.T) {
	simulate(t, 4, func(_ *testing.T, r *rig) {
		client := r.startGatewayOn(&narrowLinks{fakeDealers: r.fakeDealers, column: time.Minute})
		_, err := client.Read(r.ctx, r.as(1), columnsRequest())
		r.want(code.Overloaded, err)
	})
}

// A sharedLink is dealers whose answers to reads divide one link equally. What it has carried of a cancelled one is lost.
type sharedLink struct {
	*fakeDealers
	column time.Duration // for an answer that has the link to itself
	turn   chan struct{}
}

func (n sharedLink) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	const packet = 10 * time.Millisecond
	for sent := time.Duration(0); m.ID == remote.Read.ID && sent < n.column; sent += packet {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		n.turn <- struct{}{}
		time.Sleep(packet)
		<-n.turn
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// Look-ups are prompt all the while, so they say nothing of how long a column takes.
func TestHedgesDoNotDivideALinkThatColumnsFill(t *testing.T) {
	const column, reads = 500 * time.Millisecond, 20
	simulate(t, 4, func(t *testing.T, r *rig) {
		client := r.startGatewayOn(sharedLink{r.fakeDealers, column, make(chan struct{}, 1)})
		began := time.Now()
		defer time.Sleep(time.Second) // for cancelled answers to leave the link
		for range reads {
			for range 10 {
				r.lookup(client, share.ID{1})
			}
			answers, err := client.Read(r.ctx, r.as(1), columnsRequest())
			if len(answers) != 2 {
				t.Fatalf("%d answers came: %v", len(answers), err)
			}
		}
		if took, needed := time.Since(began), 2*reads*column; took > needed*5/4 {
			t.Errorf("the reads took %v, where the link needs %v", took, needed)
		}
	})
}
