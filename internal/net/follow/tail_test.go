package follow_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/net/remote/remotetest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

const blockEvery = 200 * time.Millisecond

// A trap is a committee with one liar, which is the quickest source of blocks
// until a follower waits on nobody else. From then on it drips them.
type trap struct {
	peer.Network
	*ledgertest.Ledger
	signers []*sign.PrivateKey
	began   time.Time
	first   uint64 // the tip at that time

	mu      sync.Mutex
	waiting int    // requests that wait at the liar
	dripped uint64 // the last block that it let out, or 0 until the trap has closed
}

func (n *trap) tip() uint64 {
	return min(n.first+uint64(time.Since(n.began)/blockEvery), uint64(len(n.Blocks)))
}

func (n *trap) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Tip {
		seat, _ := n.State.Committee.SeatOf(to.Key)
		return remotetest.Dealer{Ledger: n.State.Ledger, Blocks: n.Blocks[:n.tip()], Seat: max(seat, 0), Key: n.signers[max(seat, 0)]}.Tip(request)
	}
	var r remote.BlocksRequest
	if err := wire.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	if to.Key != n.State.Committee.Seats[0].Key {
		retry.Sleep(ctx, 20*time.Millisecond)
	} else if n.enter(&r) {
		retry.Sleep(ctx, 1500*time.Millisecond)
		return n.drip(r.Height), nil
	} else {
		defer n.leave(&r)
	}
	var reply remote.BlocksReply
	for until := time.Now().Add(time.Duration(r.WaitMs) * time.Millisecond); n.tip() < r.Height && time.Now().Before(until); {
		pause := 25 * time.Millisecond
		if to.Key == n.State.Committee.Seats[0].Key {
			pause = time.Millisecond
		}
		if !retry.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
	for height := r.Height; height <= n.tip() && len(reply.Blocks) < remote.MaxBlocks; height++ {
		reply.Blocks = append(reply.Blocks, *n.Blocks[height-1])
	}
	return wire.Marshal(&reply), nil
}

func (n *trap) enter(r *remote.BlocksRequest) (closed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.waiting += min(r.WaitMs, 1); n.waiting == 3 && n.dripped == 0 {
		n.dripped = r.Height - 1
	}
	return n.dripped > 0
}

func (n *trap) leave(r *remote.BlocksRequest) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.waiting -= min(r.WaitMs, 1)
}

// drip gives each request just enough to count as news.
func (n *trap) drip(from uint64) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dripped = min(n.dripped+2, n.tip())
	var reply remote.BlocksReply
	for height := from; height <= n.dripped; height++ {
		reply.Blocks = append(reply.Blocks, *n.Blocks[height-1])
	}
	return wire.Marshal(&reply)
}

func TestOneLiarCannotKeepAFollowerBehind(t *testing.T) {
	n := &trap{Ledger: ledgertest.New(t, 4)}
	n.signers = n.Signers()
	v := n.Verifier()
	n.first = n.Add(ledger.Proposal{}).Header.Height
	const blocks = 1500
	for range blocks {
		n.Add(ledger.Proposal{})
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var following sync.WaitGroup
		defer following.Wait()
		defer cancel()
		var seen atomic.Uint64
		n.began = time.Now()
		following.Go(func() {
			follow.Tail(ctx, n, n.Genesis, v, slog.New(slog.DiscardHandler), follow.Follower{
				Block:    func(b *ledger.Block, _ *committee.Committee) { seen.Store(b.Header.Height) },
				CaughtUp: func() {},
			})
		})
		for range blocks {
			if time.Sleep(blockEvery); seen.Load()+25 < n.tip() {
				t.Fatalf("the follower is at block %d of %d", seen.Load(), n.tip())
			}
		}
	})
	if n.dripped == 0 {
		t.Fatal("the trap never closed")
	}
}

// In a farCommittee every dealer is honest, and takes so long to answer for blocks.
type farCommittee struct {
	*trap
	roundTrip time.Duration
}

func (n farCommittee) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m != remote.Tip {
		if !retry.Sleep(ctx, n.roundTrip) {
			return nil, ctx.Err()
		}
		to.Key = sign.PublicKey{} // which is not the liar's
	}
	return n.trap.Call(ctx, to, m, request)
}

func TestAFollowerLearnsBlocksOverALongRoundTrip(t *testing.T) {
	follows := func(t *testing.T, roundTrip time.Duration) {
		n := farCommittee{&trap{Ledger: ledgertest.New(t, 4)}, roundTrip}
		n.signers = n.Signers()
		v := n.Verifier()
		for range 10 {
			n.Add(ledger.Proposal{})
		}
		n.first = uint64(len(n.Blocks)) - 9
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var seen uint64
			n.began = time.Now()
			follow.Tail(ctx, n, n.Genesis, v, slog.New(slog.DiscardHandler), follow.Follower{
				Block:    func(b *ledger.Block, _ *committee.Committee) { seen = b.Header.Height },
				CaughtUp: func() {},
			})
			if seen != n.tip() {
				t.Errorf("after a minute the follower is at block %d of %d", seen, n.tip())
			}
		})
	}
	t.Run("1700 ms", func(t *testing.T) { follows(t, 1700*time.Millisecond) })
	t.Run("2100 ms", func(t *testing.T) { follows(t, 2100*time.Millisecond) })
	t.Run("20 s", func(t *testing.T) { follows(t, 20*time.Second) })
}
