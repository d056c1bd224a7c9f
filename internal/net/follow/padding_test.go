package follow_test

import (
	"bytes"
	"context"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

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

// padders are dealers that send each true block with padding.
type padders struct {
	peer.Network
	*ledgertest.Ledger
	signers []*sign.PrivateKey
	tip     int // that they admit to
	pad     func(ledger.Block) []ledger.Block
}

func (n *padders) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Tip {
		seat, _ := n.State.Committee.SeatOf(to.Key)
		return remotetest.Dealer{Ledger: n.State.Ledger, Blocks: n.Blocks[:n.tip], Seat: max(seat, 0), Key: n.signers[max(seat, 0)]}.Tip(request)
	}
	var r remote.BlocksRequest
	if err := wire.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	retry.Sleep(ctx, 100*time.Millisecond)
	var reply remote.BlocksReply
	if int(r.Height) <= len(n.Blocks) {
		reply.Blocks = n.pad(*n.Blocks[r.Height-1])
	}
	return wire.Marshal(&reply), nil
}

const paddedBlocks = 16

// followPadders returns the blocks that a follower gets from padders, and its log.
func followPadders(t *testing.T, pad func(ledger.Block) []ledger.Block) (kept []*ledger.Block, log string) {
	n := &padders{Ledger: ledgertest.New(t, 4), pad: pad}
	n.signers = n.Signers()
	v := n.Verifier()
	n.tip = len(n.Blocks) + 1
	for range paddedBlocks {
		n.Add(ledger.Proposal{})
	}
	var logged bytes.Buffer
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		follow.Tail(ctx, n, n.Genesis, v, slog.New(slog.NewTextHandler(&logged, nil)), follow.Follower{
			Block:    func(b *ledger.Block, _ *committee.Committee) { kept = append(kept, b) },
			CaughtUp: func() {},
		})
	})
	return kept, logged.String()
}

func liveHeap() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestABlockKeepsNoPaddingAlive(t *testing.T) {
	const padding = 1 << 20
	junk := ledger.Body{Notes: slices.Repeat([]ledger.Note{{Handover: make([]byte, padding/32)}}, 32)}
	before := liveHeap()
	kept, _ := followPadders(t, func(b ledger.Block) []ledger.Block {
		return []ledger.Block{b, {Header: ledger.Header{Height: b.Header.Height + 1}, Body: junk}}
	})
	if grown := liveHeap() - before; len(kept) != paddedBlocks || grown > paddedBlocks*padding/4 {
		t.Errorf("%d blocks keep %d KiB alive", len(kept), grown>>10)
	}
	runtime.KeepAlive(kept)
}

func TestBlocksThatWereNotAskedForAreRefusedAndTheirSenderNamed(t *testing.T) {
	for name, pad := range map[string]func(ledger.Block) []ledger.Block{
		"before": func(b ledger.Block) []ledger.Block { return []ledger.Block{{}, b} },
		"after":  func(b ledger.Block) []ledger.Block { return []ledger.Block{b, {}} },
	} {
		kept, log := followPadders(t, pad)
		if len(kept) > 0 || !strings.Contains(log, "sender=") {
			t.Errorf("with junk %s each, %d blocks were taken, and the log was %q", name, len(kept), log)
		}
	}
}

// A committee outlives the message that it came in.
func TestACommitteeKeepsNoPaddingAlive(t *testing.T) {
	l := ledgertest.New(t, 4)
	message := append(l.Proven(1).Encode(), make([]byte, 1<<20)...)
	padding := weak.Make(&message[len(message)-1])
	v := ledger.NewVerifier(l.Genesis)
	if _, err := v.Learn(message[:len(message)-1<<20]); err != nil {
		t.Fatal(err)
	}
	runtime.GC()
	if padding.Value() != nil {
		t.Error("the verifier points into the message that the committee came in")
	}
	runtime.KeepAlive(v)
}
