package node

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/group"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/read"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// blockWait is how long a request waits for a block that its sender has seen.
const blockWait = 500 * time.Millisecond

// questionWait is how long a question waits for its turn.
const questionWait = time.Second

// questionSlots is enough for reads to share their arithmetic, and to wait for the disk.
func questionSlots() int { return 4 * max(2, runtime.GOMAXPROCS(0)) }

var errCatchingUp = code.Unavailable.After(time.Second, "this node is catching up")

// admitReader lets only gateways ask about trades, and only once caught up.
func (n *node) admitReader(from sign.PublicKey) error {
	if !n.now().gateways[from] {
		return n.blame(from, "read", code.Unauthenticated.Errorf("only a gateway may ask"))
	}
	if !n.answering.Load() {
		return errCatchingUp
	}
	return nil
}

// takeQuestion waits for a turn to work on a read or a look-up. Few are worked on
// at once, so that a vote or a batch never stands behind hundreds in the run queue.
func (n *node) takeQuestion(ctx context.Context, gateway sign.PublicKey) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, questionWait)
	defer cancel()
	if release, err = n.questions.take(ctx, gateway); err != nil {
		return nil, code.Overloaded.After(questionWait, "this dealer has more questions than it can answer")
	}
	return release, nil
}

// lookup returns a trade's receipt.
func (n *node) lookup(ctx context.Context, from peer.Caller, id *share.ID) ([]byte, error) {
	if err := n.admitReader(from.Key); err != nil {
		return nil, err
	}
	position, saved, err := n.store.Position(*id)
	if err == nil && !saved {
		if _, _, err := n.awaitVoted(ctx); err != nil {
			return nil, err
		}
		position, saved, err = n.store.Position(*id)
	}
	if err != nil {
		return nil, err
	} else if !saved {
		return nil, code.UnknownID.Errorf("no trade with this ID up to block %d", n.now().Tip.Height)
	}
	release, err := n.takeQuestion(ctx, from.Key)
	if err != nil {
		return nil, err
	}
	defer release()
	height, err := n.store.HeightOf(position)
	if err != nil {
		return nil, err
	}
	b, err := n.block(height)
	if err != nil {
		return nil, err
	}
	entry, index, _ := b.Place(position)
	m, err := n.store.Manifest(b.Body.Entries[entry].Certificate.Batch)
	if err != nil {
		return nil, n.lacks(height, err)
	}
	return ledger.NewIssuer(n.now().Scope(b.Header.Epoch), b, entry, m).Receipt(index), nil
}

// read answers a query. A grant is in force as soon as a quorum has voted for its
// block, so a dealer denies a reader only as it would a trade: see awaitVoted.
func (n *node) read(ctx context.Context, from peer.Caller, q *read.Query) ([]byte, error) {
	if err := n.admitReader(from.Key); err != nil {
		return nil, err
	}
	if !await(ctx, &n.changed, blockWait, func() bool { return n.now().Tip.Height >= q.Height }) || q.Height == 0 {
		return nil, code.Unavailable.Errorf("this node has no block %d", q.Height)
	}
	t, err := n.enterTerm(ctx, q.Epoch)
	if err != nil {
		return nil, err
	}
	defer t.running.End()
	if t.keys.Delivery == nil {
		return nil, code.Unavailable.Errorf("this dealer waits for a refresh")
	}
	voted, e := uint64(math.MaxUint64), t.engine.Load()
	if e != nil {
		voted = e.Locked()
	}
	// Only a reader that would be turned away waits for the vote, and it holds no slot meanwhile.
	answer, unsure, err := t.answer(ctx, from.Key, q, voted)
	if unsure && e != nil && await(ctx, &n.changed, blockWait, func() bool { return n.now().Tip.Height >= voted }) {
		answer, _, err = t.answer(ctx, from.Key, q, voted)
	}
	if err != nil {
		return nil, err
	}
	n.metrics.reads.Inc()
	return wire.Marshal(answer), nil
}

// answer gathers what this dealer holds for a query. Who may have it, and how it
// is sealed, is package read's business.
func (t *term) answer(ctx context.Context, from sign.PublicKey, q *read.Query, voted uint64) (_ *read.Answer, unsure bool, _ error) {
	n := t.node
	release, err := n.takeQuestion(ctx, from)
	if err != nil {
		return nil, false, err
	}
	defer release()
	v := n.now()
	h := read.Holding{
		Ledger: v.Ledger, Seat: t.keys.Seat, Delivery: t.delivery, Vault: t.vault.Load(),
		Granted: v.Registry.Granted, Behind: v.Tip.Height < voted || v.Committee.Epoch != q.Epoch,
	}
	if h.Allotment, err = n.store.Allotment(q.Height, q.Entry); absent(err) {
		return nil, false, code.UnknownID.Errorf("block %d has no entry %d", q.Height, q.Entry)
	} else if err != nil {
		return nil, false, err
	}
	id := h.Allotment.Batch
	if h.Manifest, err = n.store.Manifest(id); err != nil {
		return nil, false, n.lacks(q.Height, err)
	}
	// What cannot be loaded is left out, and the reader turns elsewhere.
	if q.Text != read.NoText {
		h.Columns, _ = n.store.Columns(id)
	}
	var d *read.Disclosure
	disclose := func(refused batch.Bitmap, keyShares []group.Scalar) {
		h.Refused, h.KeyShares = refused, keyShares
		d, err = read.Disclose(q, &h)
	}
	if q.Secret != read.KeyShares || h.Manifest.Epoch != q.Epoch || t.keyShares.View(id, disclose) != nil {
		disclose(nil, nil)
	}
	if err != nil {
		return nil, false, err
	}
	answer, err := d.Seal(q, &h)
	return answer, slices.Contains(d.Parts, read.Part{Verdict: read.Unsure}), err
}
