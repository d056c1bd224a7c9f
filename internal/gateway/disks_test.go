package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// fullDisks are dealers of whom all but the first may have no room.
type fullDisks struct {
	*fakeDealers
	full atomic.Bool
}

func (n *fullDisks) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if n.full.Load() && to.Key != n.Signing[0] && (m == remote.Deliver || m == remote.Store) {
		return nil, code.NoRoom
	}
	return n.fakeDealers.Call(ctx, to, m, request)
}

func TestSavingResumesAfterFullDisksBesideADeadDealer(t *testing.T) { resumeAfterFullDisks(t, dead) }

func TestSavingResumesAfterFullDisksBesideADealerThatHangs(t *testing.T) {
	knownbug.Fails(t, 234, `after there was room again: overloaded`, func(t *testing.T) { resumeAfterFullDisks(t, paused) })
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
