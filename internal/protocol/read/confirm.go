package read

import (
	"cmp"
	"context"
	"crypto/rand"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// ConfirmBlock is a dealer's side of a query for a Confirmation, given the hash of its own header at the
// query's height. That it answers at all is its word, so the disclosure is empty.
func ConfirmBlock(q *Query, own digest.Hash) (*Disclosure, error) {
	if own != q.Block {
		return nil, code.UnknownID.Errorf("block %d of this ledger has another header", q.Height)
	}
	return new(Disclosure), nil
}

// Confirm has a threshold of the latest committee say that a header is on their ledger. One of them is
// honest. A seal of an earlier epoch does not show as much to someone who fears that its keys have
// leaked since. It takes no right to any trade, and the dealers need hold no share or column.
// An error is about this source and this moment, as in Read.
func (r *Reader) Confirm(ctx context.Context, source Source, h *ledger.Header) error {
	dealers, key := r.verifier.Latest(), newKeyPair(new(group.RandomScalar(rand.Reader)))
	n := dealers.Size()
	q := &Query{Epoch: dealers.Epoch, Height: h.Height, Reader: key.public, Ephemeral: key.public, Secret: Confirmation, Block: h.Hash()}
	query := q.Digest(r.verifier.Ledger())

	var open, confirmed quorum.Seats
	for seat := range dealers.Seats {
		if !dealers.Seats[seat].Keyless() {
			open.Add(seat)
		}
	}
	// Asking for more and more spares keeps liars from costing a round trip each.
	for spare := 0; confirmed.Len() < n.Threshold(); spare = min(2*spare+1, int(n)) {
		lacking := n.Threshold() - confirmed.Len()
		var answered quorum.Seats
		if open.Len() >= lacking {
			answers, err := source.Ask(ctx, q, min(lacking+spare, open.Len()), n.All()&^open)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			for seat := range open.Each() {
				answer, ok := answers[seat]
				if !ok {
					continue
				}
				answered.Add(seat)
				if sealedBy(dealers.Seats[seat].Delivery, seat, key.secret, query, answer) {
					confirmed.Add(seat)
				}
			}
		}
		if answered == 0 {
			return code.Unavailable.Errorf("%d dealers of epoch %d confirm block %d of epoch %d, and it takes %d",
				confirmed.Len(), dealers.Epoch, h.Height, h.Epoch, n.Threshold())
		}
		open &^= answered
	}
	return nil
}

// sealedBy reports whether a seat made an answer to a query both of whose keys have this secret.
func sealedBy(delivery group.Encoded, seat int, secret *group.Scalar, query digest.Hash, answer []byte) bool {
	var a Answer
	if wire.Unmarshal(answer, &a) != nil {
		return false
	}
	var shared [1]group.Encoded
	group.MulEach(secret, decodeAll([]group.Encoded{delivery}), shared[:])
	_, err := a.open(newCipher(shared[0], shared[0], query, seat), nil)
	return err == nil
}
