package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/batch"
)

// A dealer that has lost its disk has lost its spares, and dealers that are away may need those. So before it is stocked,
// and the next dealer is wiped on its word, it fetches them again, as it would for a delivery. It does so once, and only
// back to the last block that those dealers signed. Its vote does not wait, and a spare that cannot be had holds up nothing.

// spareRefills is how many batches' spares are fetched at once. One gateway may cause twice as many searches.
const spareRefills = searchesPerGateway / 2

// storingWait is how long the other dealers have to show that they store, and storingPause is the time between two questions to one.
const storingWait, storingPause = 2 * time.Second, 250 * time.Millisecond

// refillSpares ends a node's debt of spares. A stop leaves the debt to the next run, and a handover to the next term.
func (bf *backfill) refillSpares() {
	for !await(bf.ctx, &bf.changed, spareReview, bf.proof.complete.Load) {
		if bf.ctx.Err() != nil {
			return
		}
	}
	for !bf.trySpares() {
		if !retry.Sleep(bf.ctx, storingPause) {
			return
		}
	}
	bf.must(bf.mark.SettleSpares(), "ending the debt of spares")
	bf.changed.Raise()
}

// trySpares reports whether the node has done all that it can for its spares. Only a dealer with keys can fetch any.
func (bf *backfill) trySpares() (done bool) {
	v := bf.now()
	attended := bf.rotation.attended.Load() > v.Committee.Epoch // read first, since a term may begin at any moment
	t := bf.rotation.term(v.Committee.Epoch)
	if t == nil {
		return !v.dealer || attended
	}
	err := t.refillSpares(v)
	if t.ctx.Err() != nil {
		return false
	}
	bf.noteSpareFailure(err)
	return true
}

// refillSpares goes back from the tip through this round and the last, and stops at the cap or at a failure.
func (t *term) refillSpares(v *view) error {
	dl, seen := t.dealer, t.storing(v.Tip.Height)
	present := seen
	if present.Len() < t.committee.Size().Threshold() { // most are only slow, and those still have the columns
		present = t.reaches()
	}
	seen.Add(v.seat)
	searches, ctx := errgroup.WithContext(t.ctx)
	searches.SetLimit(spareRefills)
	epoch, round, dropped := t.committee.Epoch, t.committee.Round, dl.spares.Dropped()
	for height := v.Tip.Height; height > 0 && seen.Len() < len(v.dealers) && ctx.Err() == nil && dl.spares.Dropped() == dropped; height-- {
		b, err := dl.store.Block(height)
		if err != nil { // as a rule it is archived, and no dealer serves such a batch's spares
			break
		}
		if b.Header.Epoch != epoch {
			c, err := dl.committeeOf(b.Header.Epoch)
			if err != nil || c.Round+1 < t.committee.Round {
				break
			}
			epoch, round = c.Epoch, c.Round
		}
		seen |= b.Seal.Signers()
		for _, entry := range b.Body.Entries {
			holders, round := seen, round
			searches.Go(func() error { return t.refillSparesOf(entry.Certificate.Batch, round, present, holders) })
		}
	}
	return searches.Wait()
}

// storing returns the other seats that soon say that they hold the blocks up to a height, with their columns. A dealer that is
// paused, or whose disk is full or hangs, keeps its links, and may lack as much as one that is away. It may not know that itself.
// One that is only slow costs little, since the fetch ends at the last block that it signed.
func (t *term) storing(height uint64) (seats quorum.Seats) {
	ctx, cancel := context.WithTimeout(peer.WithMaxReply(t.ctx, catchup.MaxStatus), storingWait)
	defer cancel()
	stores := make([]bool, len(t.dealers))
	var calls sync.WaitGroup
	for seat := range t.reaches().Each() {
		if seat != t.keys.Seat {
			calls.Go(func() { stores[seat] = showsStoring(ctx, t.dealers[seat], height) })
		}
	}
	calls.Wait()
	for seat, does := range stores {
		if does {
			seats.Add(seat)
		}
	}
	return seats
}

func showsStoring(ctx context.Context, dealer remote.Node, height uint64) bool {
	for {
		s, err := dealer.Status(ctx, remote.StatusRequest{Brief: true})
		if err != nil || s.Full || !s.Voting && !s.Dealing {
			return false
		}
		if s.Height >= height && s.Missing == 0 {
			return true
		}
		if !retry.Sleep(ctx, storingPause) {
			return false
		}
	}
}

// refillSparesOf fetches from the seats that are present what it takes to answer for all that are not known to hold a batch.
func (t *term) refillSparesOf(id batch.ID, round uint64, present, holders quorum.Seats) error {
	dl := t.dealer
	m, err := dl.store.Manifest(id)
	if err != nil {
		return err
	}
	own, _ := dl.store.Columns(id) // a batch that is written off may have none, and a forged one has a proof
	if len(own) != 1 || holders.Len() == len(t.dealers) || dl.spares.Has(id) {
		return nil
	}
	d := &batch.Delivery{Manifest: *m, Column: own[0]}
	for _, seat := range rand.Perm(len(t.dealers)) {
		if present.Has(seat) && seat != d.Column.Seat {
			d.Cover.Signed = append(d.Cover.Signed, batch.Stored{Seat: seat})
		}
	}
	spares, err := t.runSearch(dl.covers.newSearch(d, 0), id, m)
	dl.keepSpares(round, m.Gateway, id, spares)
	return err
}
