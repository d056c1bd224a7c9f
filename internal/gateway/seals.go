package gateway

import (
	"context"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// forgerPause is how long a member's seals are ignored after one that fails its check. No honest member shows
// such a one, and each member pays only for its own. 2,000 cheaters then cause 33 checks a second.
const forgerPause = time.Minute

// A shownSeal is the latest header and seal that a member has shown and the gateway has verified.
type shownSeal struct {
	mu      sync.Mutex
	header  ledger.Header
	encoded []byte
	sentAt  time.Time
}

// passOnSeal hands the dealers a seal that the member of the visit in ctx has shown, if it is of the next block
// and the ledger stands still. They may have voted for that block and missed its seal, which this gateway
// lacks too if it has restarted. Any other header is dropped unchecked, and the question is served in any case.
func (g *gateway) passOnSeal(ctx context.Context, encoded []byte) {
	if len(encoded) == 0 || monotonic.Since(g.movedAt.Load()) < tipOfferGap {
		return
	}
	var s ledger.SealedHeader
	tip, e := g.recent.tip(), g.sitting.Load()
	if tip == nil || wire.Unmarshal(encoded, &s) != nil || s.Header.Height != tip.Header.Height+1 || s.Header.Epoch != e.scope.Epoch {
		return
	}
	if !g.shown.has(&s.Header) {
		// The pause begins before the check, so a member cannot have many checks under way.
		member, now := ctx.Value(visitKey{}).(*visit).member, time.Now()
		from := member.showsFrom.Load()
		if monotonic.Nanos(now) < from || !member.showsFrom.CompareAndSwap(from, monotonic.Nanos(now.Add(forgerPause))) {
			return
		}
		if s.Header.Verify(e.scope.Ledger, e.committee, &s.Seal) != nil {
			return
		}
		g.shown.keep(&s)
		member.showsFrom.Store(0)
	}
	if due := g.shown.due(); due != nil {
		for _, d := range e.dealers {
			g.Network.Send(d.Addr, remote.Seal, due)
		}
	}
}

// has reports whether the seal of a header's height has been verified. There can be no other block there.
func (k *shownSeal) has(h *ledger.Header) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.header.Epoch == h.Epoch && k.header.Height == h.Height
}

func (k *shownSeal) keep(s *ledger.SealedHeader) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.header, k.encoded = s.Header, wire.Marshal(s)
}

// due returns the seal if it is time to send it again, and otherwise nil.
func (k *shownSeal) due() []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.sentAt) < tipOfferGap {
		return nil
	}
	k.sentAt = time.Now()
	return k.encoded
}
