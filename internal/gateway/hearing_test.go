package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// watchedDealers counts the reads that dealers are asked for, and delays their answers.
type watchedDealers struct {
	*fakeDealers

	mu    sync.Mutex
	delay func(nth int) time.Duration
	reads int
}

func (n *watchedDealers) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var delay time.Duration
	n.mu.Lock()
	if m.ID == remote.Read.ID {
		n.reads++
		delay = n.delay(n.reads)
	}
	n.mu.Unlock()
	if delay > 0 && !retry.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// readBatch returns how many dealers a read of a whole batch has asked, and how long it took.
func (n *watchedDealers) readBatch(r *rig, client *api.Client, height uint64, delay func(nth int) time.Duration) (asked int, took time.Duration) {
	n.mu.Lock()
	n.reads, n.delay = 0, delay
	n.mu.Unlock()
	want, began := r.Scope.Size.Threshold(), time.Now()
	query := read.Query{Epoch: 1, Height: height, Trades: []int{0}, Text: read.Columns, ColumnSize: 1000}
	answers, err := client.Read(r.ctx, r.as(1), &api.ReadRequest{Query: wire.Marshal(&query), Want: uint32(want)})
	if len(answers) != want {
		r.t.Errorf("%d answers came: %v", len(answers), err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.reads, time.Since(began)
}

func TestAReadOfAFreshBatchWaitsForNoStragglerWhileThereIsRoom(t *testing.T) {
	simulate(t, 16, func(t *testing.T, r *rig) {
		const prompt = 10 * time.Millisecond
		dealers := &watchedDealers{fakeDealers: r.fakeDealers}
		client, want := r.startGatewayOn(dealers), r.Scope.Size.Threshold()
		for range freshBlocks + 1 {
			r.must(r.submitter(0, 1)(r.ctx, r.split(r.draft(0))))
		}
		time.Sleep(time.Second)
		tip := r.gateway.Load().recent.tip().Header.Height
		firstHangs := func(nth int) time.Duration {
			if nth == 1 {
				return time.Minute
			}
			return prompt
		}
		if asked, took := dealers.readBatch(r, client, tip, firstHangs); asked != want+1 || took != prompt {
			t.Errorf("beside a straggler, %d dealers were asked for %d answers, which took %v", asked, want, took)
		}
		if asked, _ := dealers.readBatch(r, client, tip-freshBlocks, func(int) time.Duration { return prompt }); asked != want {
			t.Errorf("for a reader that is behind, %d dealers were asked for %d answers", asked, want)
		}
		slow := func(int) time.Duration { return time.Second }
		for range 10 {
			dealers.readBatch(r, client, tip, slow)
		}
		if asked, _ := dealers.readBatch(r, client, tip, slow); asked != want {
			t.Errorf("when all were slow, %d dealers were asked for %d answers", asked, want)
		}
	})
}
