package client

import (
	"context"
	"errors"
	"io/fs"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

// A trade of a former key that binds nobody may have been made again with the present key, by a run that the folder
// has lost, and that trade may still be in flight. No look-up rules it out. So before the caller is told to make a new trade, a
// placeholder takes that one's ID. It binds nobody, and its body is the first trade's ID.

// madeAgain returns the slip, and its path, of a trade that binds in place of a void one by a former key.
// With fs.ErrNotExist, none ever will.
func (o *Outbox) madeAgain(ctx context.Context, ord *order, void *slip, to Address) (*slip, string, error) {
	path := o.markedPath(markOf(ord.Reference))
	for placed := false; ; placed = true {
		if _, err := o.seek(ctx, ord, o.member.allKeys()); err != nil {
			return nil, "", err
		} else if ord.ofSibling != nil {
			return nil, "", errOfSibling(ord.ofSibling)
		}
		if s, err := o.load(path); placed || !errors.Is(err, fs.ErrNotExist) {
			return s, path, err
		}
		if err := o.savePlaceholder(ctx, ord, void, to); err != nil {
			return nil, "", undecided(err)
		}
	}
}

// savePlaceholder returns once some trade is saved under the ID that the present key gives an order.
func (o *Outbox) savePlaceholder(ctx context.Context, ord *order, void *slip, to Address) error {
	m := o.member
	origin, ok, err := o.origin(ord, m.keys, to)
	if !ok {
		return err
	}
	draft, err := share.NewMarkedDraft(m.keys, m.ledger.verifier.Ledger(), nobodyOf(m.keys), void.ID[:], origin)
	if err != nil {
		return err
	}
	_, err = m.Save(ctx, &Draft{trade: draft})
	return errors.Unwrap(err) // the draft is not the caller's
}

// nobodyOf returns the counterparty of placeholders. It learns the secret of the trade that they displace, so only their author has its keys.
func nobodyOf(author *Keys) Address {
	seed := author.Signer().Seed()
	return NewKeys(digest.Sum(digest.OutboxNobody, seed[:])).Address()
}

// isPlaceholder reports that of a trade that the member has read.
func (m *Member) isPlaceholder(t *Trade) bool {
	return t.mark != nil && len(t.Body) == len(ID{}) && t.To == nobodyOf(m.keysOf(t.Author))
}
