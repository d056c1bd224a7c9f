package gateway

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// fullDisks are dealers of whom all but the first may have no room.
type fullDisks struct {
	*fakeDealers
	full   atomic.Bool
	stored atomic.Int64 // bytes, by the first
}

func (n *fullDisks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if n.full.Load() && to.Key != n.Signing[0] && (m == remote.Deliver || m == remote.Store) {
		return nil, code.NoRoom
	}
	if to.Key == n.Signing[0] && (m == remote.Deliver || m == remote.Store) {
		n.stored.Add(int64(len(request)))
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

func TestSavingResumesAfterFullDisksBesideADeadDealer(t *testing.T) { resumeAfterFullDisks(t, dead) }

func TestSavingResumesAfterFullDisksBesideADealerThatHangs(t *testing.T) {
	resumeAfterFullDisks(t, paused)
}

func resumeAfterFullDisks(t *testing.T, first mood) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &fullDisks{fakeDealers: r.fakeDealers}
		client := r.startGatewayOn(dealers)
		r.set(first, 0)
		dealers.full.Store(true)
		var earlier []outcome
		for member := 1; member < rigMembers; member++ {
			earlier = append(earlier, r.submit(client, member, r.split(r.draft(member))))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		dealers.full.Store(false)
		time.Sleep(20 * time.Second)
		if _, err := r.submit(client, 0, r.split(r.draft(0)))(); err != nil {
			t.Errorf("20 s after there was room again: %v", err)
		}
		for _, wait := range earlier {
			_, _ = wait()
		}
	})
}

// farDisks are dealers that take a second to answer a delivery, and of whom so many of the last have no room.
type farDisks struct {
	*fakeDealers
	full atomic.Int32
}

func (n *farDisks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m == remote.Deliver && !retry.Sleep(ctx, time.Second) {
		return nil, ctx.Err()
	}
	if m == remote.Deliver && slices.Contains(n.Signing[len(n.Signing)-int(n.full.Load()):], to.Key) {
		return nil, code.NoRoom
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

// The second batch is sent while the gateway takes three disks for full, although only one still is.
// It must reach the two that have room, and be repeated to the third, because the fourth dealer hangs.
func TestABatchIsSavedWhileFullDisksGetRoomOneByOne(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		dealers := &farDisks{fakeDealers: r.fakeDealers}
		client := r.startGatewayOn(dealers)
		r.set(paused, 0)
		dealers.full.Store(3)
		if _, err := r.submit(client, 0, r.split(r.draft(0)))(); err == nil || !strings.Contains(err.Error(), "disks are full") {
			t.Fatalf("on full disks, the member is told: %v", err)
		}
		dealers.full.Store(1)
		saved := r.submit(client, 1, r.split(r.draft(1)))
		time.Sleep(4 * time.Second)
		dealers.full.Store(0)
		roomAt := time.Now()
		if _, err := saved(); err != nil || time.Since(roomAt) > 3*time.Second {
			t.Errorf("%v after a quorum had room: %v", time.Since(roomAt), err)
		}
	})
}

// A dealer that has room charges the gateway for each batch that is never ordered, and forgives a megabyte a second.
func TestFullDisksDoNotUseUpTheQuotaAtADealerThatHasRoom(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		const seconds = 20
		dealers := &fullDisks{fakeDealers: r.fakeDealers}
		client := r.startGatewayOn(dealers)
		dealers.full.Store(true)
		var refused []outcome
		for i := range 40 * seconds {
			d, err := share.NewDraft(r.members[i%rigMembers], r.genesis.ID(), r.Counterparty.Address(), make([]byte, 64<<10), r.Now, r.Rand)
			r.must(err)
			refused = append(refused, r.submit(client, i%rigMembers, r.split(d)))
			time.Sleep(time.Second / 40)
		}
		for _, wait := range refused {
			_, _ = wait()
		}
		if stored := dealers.stored.Load(); stored == 0 || stored > seconds<<20 {
			t.Errorf("in %d s the dealer stored %d MiB that can never be ordered", seconds, stored>>20)
		}
		dealers.full.Store(false)
		time.Sleep(time.Second)
		_, err := r.submit(client, 0, r.split(r.draft(0)))()
		r.must(err)
	})
}
