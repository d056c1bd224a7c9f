package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
)

// maxHintDelay bounds the time over which a gateway can have members spread their fetches of a hint.
const maxHintDelay = 5 * time.Second

// A hint is the committee that a gateway says will sit next, with its tables. Nothing is ever
// split for a hint: its tables are used only if the committee that is proven later has the same keys.
type hint struct {
	committee *committee.Committee
	splitter  *Splitter
}

// hints lets a Ledger prepare for a handover, so that all members do not fetch and compute at its closing.
type hints struct {
	latest     atomic.Pointer[hint]
	fetching   atomic.Bool
	completing sync.Mutex
}

// hintedEpoch returns the epoch of the hint, if that is the next, and otherwise 0.
func (l *Ledger) hintedEpoch() uint64 {
	if h := l.hints.latest.Load(); h != nil && h.committee.Epoch == l.verifier.Latest().Epoch+1 {
		return h.committee.Epoch
	}
	return 0
}

// heedNotice fetches the hint from g at a random moment within the given time, if there is any and the budget can spare a token.
func (l *Ledger) heedNotice(g *gateway, as *api.Credential, within time.Duration) {
	if within == 0 || l.hintedEpoch() != 0 || l.hints.fetching.Swap(true) {
		return
	}
	if !l.budget.take(1, time.Now()) {
		l.hints.fetching.Store(false)
		return
	}
	go func() {
		defer l.hints.fetching.Store(false)
		select {
		case <-time.After(random.Duration(min(within, maxHintDelay))):
			l.fetchHint(g, as)
		case <-l.watch.ctx.Done():
		}
	}()
}

// fetchHint reports no failure, since a member without a hint only takes a round trip more.
func (l *Ledger) fetchHint(g *gateway, as *api.Credential) {
	ctx, cancel := context.WithTimeout(l.watch.ctx, callTimeout)
	defer cancel()
	data, err := g.api.Committee(ctx, as, &api.CommitteeRequest{Hint: true})
	c := new(committee.Committee)
	if err != nil || wire.Unmarshal(data, c) != nil || c.Epoch != l.verifier.Latest().Epoch+1 {
		return
	}
	if splitter, err := l.buildSplitter(c); err == nil {
		l.hints.latest.Store(&hint{c, splitter})
	}
}

// complete learns the committee that the hint stood for. If the hint or the completion is false it learns nothing.
func (l *Ledger) complete(completion []byte) {
	l.hints.completing.Lock() // every call in flight brings the same
	defer l.hints.completing.Unlock()
	h, latest := l.hints.latest.Load(), l.verifier.LatestProven()
	if h == nil || h.committee.Epoch != latest.Epoch+1 {
		return
	}
	if data, err := latest.Complete(h.committee, completion); err == nil {
		_, _ = l.verifier.Advance(data) // the caller goes by the verifier
		l.checkpoint.update()
	}
}

// takeTables drops the hint, and returns its tables if they are those of a proven committee.
func (hs *hints) takeTables(proven *committee.Committee) *Splitter {
	h := hs.latest.Swap(nil)
	if h == nil || h.committee.Epoch != proven.Epoch || !slices.Equal(h.committee.Vault, proven.Vault) ||
		!slices.Equal(h.committee.DeliveryKeys(), proven.DeliveryKeys()) {
		return nil
	}
	return h.splitter
}
