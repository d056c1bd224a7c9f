package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// notices is what a gateway knows of a handover that is about to close.
type notices struct {
	latest  atomic.Pointer[notice]
	seeking atomic.Bool
}

// A notice is the hint of a coming committee.
type notice struct {
	epoch   uint64 // of that committee
	hint    []byte
	closing time.Time // as expected
}

// notice returns the notice of the committee after the sitting one, or nil.
func (g *gateway) notice() *notice {
	if n := g.notices.latest.Load(); n != nil && n.epoch == g.sitting.Load().scope.Epoch+1 {
		return n
	}
	return nil
}

// completion returns what makes a member's hint a proven committee, or nil unless the hinted epoch is the latest.
func (g *gateway) completion(hintedEpoch uint64) []byte {
	if latest := g.verifier.LatestProven(); hintedEpoch > 1 && latest.Epoch == hintedEpoch {
		return g.committees.encodeLatest(latest).completion
	}
	return nil
}

// fetchWithinMs returns the time over which members should spread their fetches of the hint, or 0 if there is none.
// That is half of what is left, so that a fetch over a slow link ends before the closing too.
func (n *notice) fetchWithinMs() uint32 {
	if n == nil {
		return 0
	}
	return uint32(max(time.Until(n.closing).Milliseconds()/2, 1))
}

// seekNotice asks the dealers for the coming committee after a block that may have begun a notice, or be part of
// one. A gateway does not follow handovers itself. One search runs at a time, and none once it has succeeded.
func (g *gateway) seekNotice(e *epoch, b *ledger.Block) {
	suggests := func(n ledger.Note) bool { return handover.SuggestsNotice(n.Handover) }
	if g.notice() != nil || !slices.ContainsFunc(b.Body.Notes, suggests) {
		return
	}
	length := time.Duration(ledger.Rules(g.Genesis).NoticeMs(b.Header.First-1)) * time.Millisecond
	if length == 0 || g.notices.seeking.Swap(true) {
		return
	}
	closing := time.Now().Add(length)
	g.running.Go(func() {
		var coming committee.Committee
		hint := e.agreedHint(b.Header.Height)
		found := wire.Unmarshal(hint, &coming) == nil
		if found {
			g.notices.latest.Store(&notice{coming.Epoch, hint, closing})
		}
		g.notices.seeking.Store(false)
		if found {
			g.Log.Info("a handover is about to close", "next_epoch", coming.Epoch)
			g.dialWinners(e.ctx, coming.Nodes(), length/2)
		}
	})
}

// agreedHint returns the answer on which a threshold of dealers agree, or nil. Members
// trust no hint, but the gateway dials what it names, so one of them must be honest.
func (e *epoch) agreedHint(height uint64) (agreed []byte) {
	ctx, cancel := context.WithTimeout(e.ctx, fetchTimeout)
	defer cancel()
	threshold, votes := e.scope.Size.Threshold(), make(map[string]int)
	search := follow.Search{Sources: e.ranked(0), Width: threshold, Hedge: e.hedge(fetchHedge)}
	_ = follow.Ask(ctx, search, func(ctx context.Context, from remote.Node) ([]byte, error) {
		return from.Coming(ctx, height)
	}, func(_ remote.Node, hint []byte, err error) (useful, enough bool) {
		if err != nil {
			return false, false
		}
		most := slices.Max(append(slices.Collect(maps.Values(votes)), 0))
		votes[string(hint)]++
		if votes[string(hint)] == threshold {
			agreed = hint
		}
		return votes[string(hint)] > most, votes[string(hint)] == threshold
	})
	return agreed
}

// dialWinners brings up the links that the next epoch needs. It spreads the handshakes over some time, to spare live trades.
func (g *gateway) dialWinners(ctx context.Context, winners []committee.Node, over time.Duration) {
	var dials sync.WaitGroup
	defer dials.Wait()
	for _, winner := range winners {
		dials.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
			defer cancel()
			for _, method := range []peer.Method{remote.Deliver, remote.Certify, remote.Blocks, remote.Read} {
				remote.At(g.Network, winner).Dial(ctx, method.Lane)
			}
		})
		if !retry.Sleep(ctx, over/time.Duration(len(winners))) {
			return
		}
	}
}
