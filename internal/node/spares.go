package node

import (
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

// spareReview is the time between two looks at which spare columns may stay.
const spareReview = 10 * time.Second

// keepSpares makes the spare columns of a cover durable, if it can. A failure raises an alarm and
// stops neither the node nor its ack. Silent seats decide how many spares there are, so they
// could otherwise stop saving.
func (rp *replica) keepSpares(round uint64, gateway sign.PublicKey, id batch.ID, spares []batch.Column) {
	rp.noteSpareFailure(rp.putSpares(round, gateway, id, spares))
}

func (rp *replica) putSpares(round uint64, gateway sign.PublicKey, id batch.ID, spares []batch.Column) error {
	defer rp.metrics.stage("keep_spares", time.Now())
	defer rp.writes.begin()() // an ack waits for this
	return rp.spares.Put(round, gateway, id, spares)
}

func (rp *replica) noteSpareFailure(err error) {
	if err == nil {
		return
	}
	rp.metrics.spareFailures.Inc()
	rp.metrics.spareAlarms.Do(func() { rp.Log.Warn("cannot keep spare columns", "error", err) })
}

// tendSpares loads the spare columns of earlier runs, and removes each round's at the second draw
// after it. A renewal must not end them, since any liar can ask for one.
func (rp *replica) tendSpares() {
	var reported int64
	for rp.ctx.Err() == nil {
		rp.noteSpareFailure(rp.spares.Trim(max(rp.now().Committee.Round, 1) - 1))
		rp.noteSpareFailure(rp.spares.Load(rp.ctx))
		if dropped := rp.spares.Dropped(); dropped > reported {
			rp.Log.Warn("dropped spare columns for want of room", "bytes", dropped-reported, "kept_bytes", rp.spares.Bytes())
			reported = dropped
		}
		retry.Sleep(rp.ctx, spareReview)
	}
}

// supplySeat returns another seat's column of a batch, if this node's column and spares give it.
func (p past) supplySeat(seat int, id batch.ID, own []batch.Column) []batch.Column {
	if seat < 0 || len(own) != 1 || own[0].Seat == seat {
		return nil
	}
	spares := p.spares.Get(id, seat)
	if len(spares) == 0 {
		return nil
	}
	m, err := p.manifest(id) // after two renewals it may be in the archive, while the spares last by rounds
	if err != nil {
		return nil
	}
	return batch.Supply(p.now().Ledger, m, seat, own[0], spares)
}

// A columnSource gives the columns that go with the blocks of one reply.
type columnSource func(height uint64, id batch.ID) []batch.Column

// columnSource returns this node's own columns to its pool. To a standby of another seat it gives that seat's,
// from the spares. The pool of a dealer that is away would otherwise fetch t columns to rebuild each one.
// That takes a dealer up to t times the work of a copy, so it does it once for each block and pool.
func (sv *server) columnSource(p past, to sign.PublicKey) columnSource {
	own := func(_ uint64, id batch.ID) []batch.Column {
		columns, _ := p.columns(id)
		return columns
	}
	v := sv.now()
	_, seat, listed := v.Registry.Node(to)
	if !listed || v.isPoolMate(to) {
		return own
	}
	var claimed uint64
	return func(height uint64, id batch.ID) []batch.Column {
		if !sv.spares.Has(id) || height != claimed && !raise(&sv.supplied[seat], height) {
			return nil
		}
		claimed = height
		return p.supplySeat(seat, id, own(height, id))
	}
}

// raise sets a mark to a height, and reports whether it was lower.
func raise(mark *atomic.Uint64, height uint64) bool {
	for was := mark.Load(); was < height; was = mark.Load() {
		if mark.CompareAndSwap(was, height) {
			return true
		}
	}
	return false
}
