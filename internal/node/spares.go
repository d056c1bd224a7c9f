package node

import (
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/protocol/batch"
)

// spareReview is the time between two looks at which spare columns may stay.
const spareReview = 10 * time.Second

// keepSpares makes the spare columns of a cover durable, if it can. A failure raises an alarm and
// stops neither the node nor its ack. Silent seats decide how many spares there are, so they
// could otherwise stop saving.
func (n *node) keepSpares(round uint64, gateway sign.PublicKey, id batch.ID, spares []batch.Column) {
	n.noteSpareFailure(n.spares.Put(round, gateway, id, spares))
}

func (n *node) noteSpareFailure(err error) {
	if err == nil {
		return
	}
	n.metrics.spareFailures.Inc()
	n.metrics.spareAlarms.Do(func() { n.Log.Warn("cannot keep spare columns", "error", err) })
}

// tendSpares loads the spare columns of earlier runs, and removes each round's at the second draw
// after it. A renewal must not end them, since any liar can ask for one.
func (n *node) tendSpares() {
	var reported int64
	for n.ctx.Err() == nil {
		n.noteSpareFailure(n.spares.Trim(max(n.now().Committee.Round, 1) - 1))
		n.noteSpareFailure(n.spares.Load(n.ctx))
		if dropped := n.spares.Dropped(); dropped > reported {
			n.Log.Warn("dropped spare columns for want of room", "bytes", dropped-reported, "kept_bytes", n.spares.Bytes())
			reported = dropped
		}
		follow.Sleep(n.ctx, spareReview)
	}
}

// supply returns a sitting dealer's own column of a batch, if this node's column and spares give it.
func (n *node) supply(to sign.PublicKey, id batch.ID, own []batch.Column) []batch.Column {
	v := n.now()
	seat, sits := v.Committee.SeatOf(to)
	if !sits || len(own) != 1 || own[0].Seat == seat {
		return nil
	}
	spares := n.spares.Get(id, seat)
	if len(spares) == 0 {
		return nil
	}
	m, err := n.store.Manifest(id)
	if err != nil {
		return nil
	}
	return batch.Supply(v.Ledger, m, seat, own[0], spares)
}
