package node

// An ack shows that a dealer once held a batch. It may have lost that since, and a certificate is good for
// its whole epoch. So a dealer proposes or prepares a block only if it durably holds its own column of each
// batch there and then, and a seal shows that f+1 honest dealers do.
//
// The quorum that has just acknowledged a batch can vouch for it at once, so no block waits for a slower dealer.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/recent"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/consensus"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// keptSynced is more than the batches that honest gateways have on their way. One that is forgotten is read again.
const keptSynced = 4096

// vouching is a node's work on the columns of batches that wait for a block.
type vouching struct {
	securing  singleflight.Group  // by batch
	gathering *semaphore.Weighted // apart from the backfill's, which old gaps can use up

	mu     sync.Mutex
	synced *recent.Map[batch.ID, struct{}] // the batches whose columns this run has made durable
	missed *recent.Map[batch.ID, struct{}] // those that a search has failed to get
}

func newVouching() *vouching {
	batches := recent.NewMap[batch.ID, struct{}]
	return &vouching{gathering: semaphore.NewWeighted(maxGathered), synced: batches(keptSynced), missed: batches(keptSynced)}
}

// syncBatch makes a stored batch durable, and remembers that.
func (dl *dealer) syncBatch(id batch.ID) error {
	defer dl.writes.begin()()
	if err := dl.store.SyncBatch(id); err != nil {
		return err
	}
	dl.vouching.mu.Lock()
	defer dl.vouching.mu.Unlock()
	dl.vouching.synced.Put(id, struct{}{}, 1)
	return nil
}

// vouches reports whether the dealer is known to hold its column of a batch durably. It waits for no disk.
func (dl *dealer) vouches(id batch.ID) bool {
	dl.vouching.mu.Lock()
	_, synced := dl.vouching.synced.Get(id)
	dl.vouching.mu.Unlock()
	return synced && dl.hasColumn(id)
}

// missedBefore reports whether the dealer lacks a column that it has already searched for in vain.
func (dl *dealer) missedBefore(id batch.ID) bool {
	dl.vouching.mu.Lock()
	_, missed := dl.vouching.missed.Get(id)
	dl.vouching.mu.Unlock()
	return missed && !dl.hasColumn(id)
}

func (rp *replica) hasColumn(id batch.ID) bool {
	_, held := rp.store.Has(id)
	return held
}

// awaitColumn reports whether the dealer's column of a batch can be read, once a late delivery has had its time.
func (rp *replica) awaitColumn(ctx context.Context, id batch.ID, patience time.Duration) bool {
	if !await(ctx, &rp.arrived, patience, func() bool { return rp.hasColumn(id) }) {
		return false
	}
	_, err := rp.store.Columns(id)
	return err == nil
}

// vouchForAll returns once the dealer vouches for every batch of a seat's proposal, or cannot for one.
func (t *term) vouchForAll(ctx context.Context, height uint64, proposer int, offers []ledger.Offer) error {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o ledger.Offer) bool { return t.dealer.vouches(o.Certificate.Batch) })
	var results []<-chan singleflight.Result
	for _, o := range offers {
		results = append(results, t.dealer.vouching.securing.DoChan(string(o.Certificate.Batch[:]), func() (any, error) {
			return nil, t.secureColumn(height, proposer, o)
		}))
	}
	// A search can take seconds beside a silent dealer, and a turn that timed out would lengthen every later wait.
	var refusal error
	for _, o := range offers {
		if id := o.Certificate.Batch; t.dealer.missedBefore(id) {
			t.reportLack(id)
			refusal = code.Unavailable.Errorf("this dealer still lacks its column of batch %v", id)
		}
	}
	if refusal != nil {
		return refusal
	}
	for _, result := range results {
		select {
		case r := <-result:
			if errors.Is(r.Err, consensus.ErrMovedOn) && t.dealer.now().Tip.Height < height { // that search was for an earlier block
				return t.vouchForAll(ctx, height, proposer, offers)
			} else if r.Err != nil {
				return r.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// secureColumn makes the dealer's column of a proposed batch durable, and fetches it if it must. It outlasts the
// round, since a search that began anew in each might never end. If it fails, it tells the other dealers.
func (t *term) secureColumn(height uint64, proposer int, o ledger.Offer) error {
	dl, id := t.dealer, o.Certificate.Batch
	if !dl.running.Begin() {
		return errStopping
	}
	defer dl.running.End()
	if dl.anyArchived(id) && dl.backfill.holdsVolumes() {
		return nil
	}
	if !dl.awaitColumn(t.ctx, id, deliveryWait) {
		// Once the others have ordered the certificate, its column is a gap like any other.
		ordered := func() bool { return dl.now().Tip.Height >= height && t.settled(o.Certificate) }
		err := t.fetchPending(proposer, o, ordered)
		switch {
		case dl.hasColumn(id):
		case t.ctx.Err() != nil:
			return errStopping
		case ordered():
			return consensus.ErrMovedOn
		default:
			dl.vouching.mu.Lock()
			dl.vouching.missed.Put(id, struct{}{}, 1)
			dl.vouching.mu.Unlock()
			t.reportLack(id)
			return code.Unavailable.Errorf("this dealer cannot get its column of batch %v: %v", id, err)
		}
	}
	return dl.must(dl.syncBatch(id), "syncing a column")
}

// fetchPending copies or rebuilds the dealer's column of a certified batch. If the dealer never signed for it,
// every acknowledger has that as a spare.
func (t *term) fetchPending(proposer int, o ledger.Offer, needless func() bool) error {
	dl, m := t.dealer, o.Manifest
	room := int64(m.ColumnSize() * m.Size().Threshold())
	if err := dl.vouching.gathering.Acquire(t.ctx, room); err != nil {
		return err
	}
	defer dl.vouching.gathering.Release(room)
	want := t.liveWant(proposer)
	want.Bytes, want.Sources = m.ColumnSize(), append(want.Sources, t.committee.Nodes())
	g := &gathering{backfill: dl.backfill, id: o.Certificate.Batch, manifest: m, seat: t.keys.Seat, pending: true}
	defer g.release()
	return dl.sources.fetcher.Get(t.ctx, want, func(ctx context.Context, from committee.Node, budget int) (func() fetch.Outcome, error) {
		if needless() {
			return nil, fetch.ErrNeedless
		}
		return g.ask(ctx, from, budget)
	})
}

func (t *term) settled(c *batch.Certificate) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.agenda.Settled(c)
}

// reportLack tells the other dealers that this one cannot get its column of a batch. Those who still hold
// theirs would otherwise waste each of their turns on it, and call for blocks until the epoch ends.
func (t *term) reportLack(id batch.ID) {
	for seat, other := range t.dealers {
		if seat != t.keys.Seat {
			t.dealer.Network.Send(other.Addr, remote.Lack, id[:])
		}
	}
}

// lacked hears another dealer's reportLack.
func (dl *dealer) lacked(_ context.Context, from peer.Caller, id *batch.ID) ([]byte, error) {
	v := dl.now()
	seat, sits := v.seatOf(from)
	t := dl.rotation.term(v.Committee.Epoch)
	if !sits || t == nil {
		return nil, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.agenda.Lacks(seat, *id, time.Now()) {
		t.gathering.Ordered(*id) // no block is to wait for it, or be hurried by it
		dl.Log.Warn("too few dealers hold a batch that has a certificate, so it is set aside, and its trades get no receipt", "batch", *id)
	}
	return nil, nil
}
