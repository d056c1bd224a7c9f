package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/base/quorum"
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

// storingWait is how long the other dealers have to say whether they store.
const storingWait = 2 * time.Second

// refillSpares ends a node's debt of spares.
func (bf *backfill) refillSpares() {
	for !await(bf.ctx, &bf.changed, spareReview, bf.proof.complete.Load) {
		if bf.ctx.Err() != nil {
			return
		}
	}
	v := bf.now()
	if t := bf.rotation.term(v.Committee.Epoch); t != nil && bf.readOnly == nil {
		if err := t.refillSpares(v); bf.ctx.Err() == nil {
			bf.noteSpareFailure(err)
		}
	}
	bf.owesSpares.Store(false)
	bf.changed.Raise()
}

// refillSpares goes back from the tip through this round and the last, and stops at the cap or at a failure.
func (t *term) refillSpares(v *view) error {
	dl, present := t.dealer, t.storing()
	present.Add(v.seat)
	searches, ctx := errgroup.WithContext(t.ctx)
	searches.SetLimit(spareRefills)
	seen, epoch, round, dropped := present, t.committee.Epoch, t.committee.Round, dl.spares.Dropped()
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

// storing returns the seats that are Up, but for those that say that they store nothing, as on a disk that is full or hangs.
// Such a dealer keeps its links, and may lack as much as one that is away. Silence counts as storing, so slowness causes no fetch.
func (t *term) storing() (seats quorum.Seats) {
	ctx, cancel := context.WithTimeout(peer.WithMaxReply(t.ctx, catchup.MaxStatus), storingWait)
	defer cancel()
	up, idle := t.reaches(), make([]bool, len(t.dealers))
	var calls sync.WaitGroup
	for seat := range up.Each() {
		if seat == t.keys.Seat {
			continue
		}
		calls.Go(func() {
			s, err := t.dealers[seat].Status(ctx, remote.StatusRequest{Brief: true})
			idle[seat] = err == nil && (s.Full || !s.Voting && !s.Dealing)
		})
	}
	calls.Wait()
	for seat := range up.Each() {
		if !idle[seat] {
			seats.Add(seat)
		}
	}
	return seats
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
