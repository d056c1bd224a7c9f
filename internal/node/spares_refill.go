package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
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
// and the next dealer is wiped on its word, it fetches them again, as it would for a delivery. It goes only back
// to the last block that those dealers signed. Its vote does not wait, and a spare that cannot be had is given up in the end.

// spareRefills is how many batches' spares are fetched at once. One gateway may cause twice as many searches.
const spareRefills = searchesPerGateway / 2

// storingWait is how long the other dealers have to show that they store, and storingPause is the time between two questions to one.
const storingWait, storingPause = 2 * time.Second, 250 * time.Millisecond

// The budget of a refill. A pass ends once maxSpareFailures batches have failed, and the pause before the next doubles from storingPause to
// longestSparePause. Spares are given up after sparePasses that failed although a quorum answered, which takes half a minute or more.
const maxSpareFailures, sparePasses, longestSparePause = 32, 8, 16 * time.Second

// refillSpares ends a node's debt of spares. A stop leaves the debt to the next run, and a handover to the next term.
func (bf *backfill) refillSpares() {
	for !await(bf.ctx, &bf.changed, spareReview, bf.proof.complete.Load) {
		if bf.ctx.Err() != nil {
			return
		}
	}
	failures, refusals := 0, 0
	for {
		heard, err := bf.trySpares()
		if heard && err != nil {
			refusals++
		}
		if err == nil || refusals == sparePasses {
			bf.noteSpareFailure(err)
			break
		}
		pause := storingPause
		if !errors.Is(err, errBetweenTerms) {
			bf.Log.Info("could not fetch all spare columns, and will try again", "error", err)
			pause = retry.Pause(storingPause, longestSparePause, failures)
			failures++
		}
		if !retry.Sleep(bf.ctx, pause) {
			return
		}
	}
	bf.must(bf.mark.SettleSpares(), "ending the debt of spares")
	bf.changed.Raise()
}

var errBetweenTerms = errors.New("the dealer's term has ended, or has yet to begin")

// trySpares makes one pass, which only a dealer with keys can. If that fails, it reports whether a quorum answers.
// Otherwise the failure may be the network's, and says nothing about whether the spares can be had.
func (bf *backfill) trySpares() (heard bool, err error) {
	v := bf.now()
	attended := bf.rotation.attended.Load() > v.Committee.Epoch // read first, since a term may begin at any moment
	t := bf.rotation.term(v.Committee.Epoch)
	if t == nil && (!v.dealer || attended) {
		return false, nil
	}
	if t == nil {
		return false, errBetweenTerms
	}
	if err = t.refillSpares(v); err != nil {
		heard = t.poll(givesStatus).Len()+1 >= t.committee.Size().Quorum()
	}
	if t.ctx.Err() != nil {
		return false, errBetweenTerms
	}
	return heard, err
}

// refillSpares goes back from the tip through this round and the last, and stops at the cap. A batch that fails holds up no other.
func (t *term) refillSpares(v *view) error {
	dl, seen := t.dealer, t.storing(v.Tip.Height)
	present := seen
	if present.Len() < t.committee.Size().Threshold() { // most are only slow, and those still have the columns
		present = t.reaches()
	}
	seen.Add(v.seat)
	var searches errgroup.Group
	var failed atomic.Int64
	searches.SetLimit(spareRefills)
	epoch, round, dropped := t.committee.Epoch, t.committee.Round, dl.spares.Dropped()
	goesOn := func() bool {
		return t.ctx.Err() == nil && dl.spares.Dropped() == dropped && failed.Load() < maxSpareFailures
	}
	// No dealer serves the spares of a batch that is archived.
	for height := v.Tip.Height; height > 0 && !dl.store.Base().Archived(height) && seen.Len() < len(v.dealers) && goesOn(); height-- {
		b, err := dl.store.Block(height)
		if err != nil {
			return errors.Join(err, searches.Wait())
		}
		if b.Header.Epoch != epoch {
			c, err := dl.committeeOf(b.Header.Epoch)
			if err != nil {
				return errors.Join(err, searches.Wait())
			}
			if c.Round+1 < t.committee.Round {
				break
			}
			epoch, round = c.Epoch, c.Round
		}
		seen |= b.Seal.Signers()
		for _, entry := range b.Body.Entries {
			holders, round := seen, round
			searches.Go(func() (err error) {
				if goesOn() {
					err = t.refillSparesOf(entry.Certificate.Batch, round, present, holders)
				}
				if err != nil {
					failed.Add(1)
				}
				return err
			})
		}
	}
	err := searches.Wait()
	if dl.spares.Dropped() != dropped { // more would only push out others, and the cap has its own alarm
		return nil
	}
	return err
}

// storing returns the other seats that soon say that they hold the blocks up to a height, with their columns. A dealer that is
// paused, or whose disk is full or hangs, keeps its links, and may lack as much as one that is away. It may not know that itself.
// One that is only slow costs little, since the fetch ends at the last block that it signed.
func (t *term) storing(height uint64) quorum.Seats {
	return t.poll(func(ctx context.Context, dealer remote.Node) bool { return showsStoring(ctx, dealer, height) })
}

// poll returns the other seats that pass a test within storingWait.
func (t *term) poll(passes func(context.Context, remote.Node) bool) (seats quorum.Seats) {
	ctx, cancel := context.WithTimeout(peer.WithMaxReply(t.ctx, catchup.MaxStatus), storingWait)
	defer cancel()
	passed := make([]bool, len(t.dealers))
	var calls sync.WaitGroup
	for seat := range t.reaches().Each() {
		if seat != t.keys.Seat {
			calls.Go(func() { passed[seat] = passes(ctx, t.dealers[seat]) })
		}
	}
	calls.Wait()
	for seat, does := range passed {
		if does {
			seats.Add(seat)
		}
	}
	return seats
}

func givesStatus(ctx context.Context, dealer remote.Node) bool {
	_, err := dealer.Status(ctx, remote.StatusRequest{Brief: true})
	return err == nil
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
	spares, err := t.runSearch(dl.covers.newSearch(d, 0, t.neighbours()), id, m, nil, false)
	if err != nil { // a part is not kept, since the next pass would take it for the whole
		return err
	}
	return dl.putSpares(round, m.Gateway, id, spares)
}
