package gateway

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/read"
)

// A hungArchives is dealers that never answer about the first block, and at once about any other.
type hungArchives struct{ *fakeDealers }

func (n hungArchives) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	var q read.Query
	switch {
	case m.ID != remote.Read.ID || wire.Unmarshal(request, &q) != nil:
		return n.fakeDealers.Call(ctx, to, m, request)
	case q.Height > 1:
		return []byte("column"), nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestReadsThatWaitForArchivesHoldUpNoRecentOne(t *testing.T) {
	r := newIdleRig(t, 4)
	r.writeRoster(1, r.members[:rigMembers], r.authority)
	client := r.startGatewayOn(hungArchives{r.fakeDealers})
	r.handOver()
	r.handOver()
	r.until(client, "the gateway is in epoch 3", func(s *api.StatusResponse) bool { return s.Epoch == 3 && s.Ready })
	ask := func(ctx context.Context, height uint64) int {
		query := wire.Marshal(&read.Query{Epoch: 3, Height: height, Trades: []int{0}, Text: read.Columns})
		answers, _ := client.Read(ctx, r.as(0), &api.ReadRequest{Query: query, Want: 1})
		return len(answers)
	}

	old, cancel := context.WithCancel(r.ctx)
	var ended atomic.Bool
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer cancel()
	for range 100 {
		crowd.Go(func() {
			for old.Err() == nil {
				ask(old, 1)
				ended.Store(true)
			}
		})
	}
	r.until(client, "old reads have filled their queue", func(*api.StatusResponse) bool { return ended.Load() })
	for range 3 {
		if ask(r.ctx, 3) != 1 {
			t.Fatal("a recent read was turned away")
		}
	}
}

// A placing is dealers that give the last byte of a trade's ID as its position.
type placing struct{ *fakeDealers }

func (n placing) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Position {
		return binary.BigEndian.AppendUint64(nil, uint64(request[len(request)-1])), nil
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

func TestAnUndatedTradeHasTheAgeOfItsPosition(t *testing.T) {
	r := newIdleRig(t, 4)
	r.writeRoster(1, r.members[:rigMembers], r.authority)
	client := r.startGatewayOn(placing{r.fakeDealers})
	r.saved(r.submit(client, 0, r.split(r.draft(0))))
	r.handOver()
	r.handOver()
	r.until(client, "the gateway is in epoch 3", func(s *api.StatusResponse) bool { return s.Epoch == 3 && s.Ready })
	e, err := r.gateway.Load().epochFor(r.ctx, 0)
	r.must(err)
	ctx := context.WithValue(r.ctx, visitKey{}, &visit{member: new(account)})
	for position, want := range []age{0: onDisk, 1: maybeArchived, 2: onDisk} {
		if got, err := e.ageOfTrade(ctx, share.ID{0xff, 0xff, 0xff, 0xff, 19: byte(position)}); got != want || err != nil {
			t.Errorf("at position %d it may be archived: %v, %v", position, got, err)
		}
	}
}
