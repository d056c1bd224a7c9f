package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/protocol/committee"
)

// maxHintDelay bounds the time over which a gateway can have members spread their fetches of a hint.
const maxHintDelay = 5 * time.Second

// hints lets a Ledger prepare for a handover, so that all members do not fetch the next committee at its closing.
type hints struct {
	latest     atomic.Pointer[committee.Committee] // which a gateway says will sit next; nothing is split for it
	heeded     atomic.Uint64                       // the last epoch in which a notice was
	completing sync.Mutex
	wanting    atomic.Bool // a trade in flight has asked for the next committee in place of a refusal
}

// hintedEpoch returns the epoch of the hint, if that is the next, and otherwise 0.
func (l *Ledger) hintedEpoch() uint64 {
	if h := l.hints.latest.Load(); h != nil && h.Epoch == l.verifier.Latest().Epoch+1 {
		return h.Epoch
	}
	return 0
}

// heedNotice fetches the hint from g at a random moment within the given time, if there is any and the budget can spare a token.
// It does so once in an epoch, or false notices would take every token.
func (l *Ledger) heedNotice(g *gateway, as *api.Credential, within time.Duration) {
	if within == 0 {
		return
	}
	if epoch := l.verifier.Latest().Epoch; l.hints.heeded.Swap(epoch) == epoch {
		return
	}
	if !l.pool.Budget.Take(1, time.Now()) {
		l.hints.heeded.Store(0)
		return
	}
	go func() {
		select {
		case <-time.After(random.Duration(min(within, maxHintDelay))):
			l.fetchHint(g, as)
		case <-l.watch.ctx.Done():
		}
	}()
}

// fetchHint reports no failure, since a member without a hint only takes a round trip more.
func (l *Ledger) fetchHint(g *gateway, as *api.Credential) {
	ctx, cancel := context.WithTimeout(l.watch.ctx, failover.CallTimeout)
	defer cancel()
	data, err := g.API.Committee(ctx, as, &api.CommitteeRequest{Hint: true})
	c := new(committee.Committee)
	if err != nil || wire.Unmarshal(data, c) != nil || c.Epoch != l.verifier.Latest().Epoch+1 {
		return
	}
	l.hints.latest.Store(c)
}

// complete learns the committee that the hint stood for. If the hint or the completion is false it learns nothing.
func (l *Ledger) complete(completion []byte) {
	l.hints.completing.Lock() // every call in flight brings the same
	defer l.hints.completing.Unlock()
	h, latest := l.hints.latest.Load(), l.verifier.LatestProven()
	if h == nil || h.Epoch != latest.Epoch+1 {
		return
	}
	if data, err := latest.Complete(h, completion); err == nil {
		l.advance(data)
	}
}

// advance learns a later committee, if its proof holds.
func (l *Ledger) advance(proven []byte) {
	_, _ = l.verifier.Advance(proven) // the caller goes by the verifier
	l.checkpoint.update()
}
