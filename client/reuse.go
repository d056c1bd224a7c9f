package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
)

// savedFile lists the ID and position of each trade whose slip has had its receipt. Deleting a slip frees its reference,
// and leaves that line. A disk image takes both back. So the line tells a second equal order from a retry.
const savedFile = "stamp.saved"

// noteSaved must follow the dropping of a trade's draft. It is not synced, since a line that is lost only keeps a reference taken.
func (o *Outbox) noteSaved(id ID, position uint64) {
	if f, err := os.OpenFile(filepath.Join(o.dir, savedFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		fmt.Fprintf(f, "%v %d\n", id, position)
		f.Close()
	}
}

// successor returns the origin of the next trade of an order whose slip was deleted, or nil if the trade at a position had no such slip.
func (o *Outbox) successor(keys *Keys, mark share.Mark, id ID, position uint64) (next *share.Origin, _ error) {
	// Only up to the stamp's position does a copy that has a line have its slip too.
	stamp, err := o.stamp()
	if err != nil || position > stamp.Position {
		return nil, err
	}
	saved, err := os.ReadFile(filepath.Join(o.dir, savedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the outbox: %w", err)
	}
	for {
		_, rest, _ := bytes.Cut(saved, []byte(id.String()))
		if _, err := fmt.Fscanln(bytes.NewReader(rest), &position); err != nil || position > stamp.Position {
			return next, nil
		}
		next = &share.Origin{Mark: mark, Order: digest.Sum(digest.OutboxOrder, id[:])}
		id = keys.IDOf(o.member.ledger.verifier.Ledger(), *next)
	}
}

// yieldToSuccessor returns errPassedOn, and gives a slip a new draft, if its own has got the receipt of a deleted slip.
func (o *Outbox) yieldToSuccessor(ctx context.Context, path string, s *slip, receipt *Receipt) error {
	mark := o.member.markIn(&s.Draft.Trade)
	if mark == nil || !s.ID.Undated() || s.fresh && receipt.Position > s.stamped {
		return nil
	}
	keys := o.authorOf(s)
	origin, err := o.successor(keys, *mark, s.ID, receipt.Position)
	if origin == nil {
		return err
	}
	next, err := o.newSlip(keys, s.Draft.To, s.Draft.Body, *origin)
	if err == nil {
		_, err = o.replace(ctx, path, s, next) // not if the line is of this very slip, whose draft is then gone
	}
	return cmp.Or(err, errPassedOn)
}
