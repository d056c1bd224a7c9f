package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
)

// A sibling is another outbox of the same member, and no copy of this one. An order that a sibling has saved is
// a retry if this folder stands in for that one, and otherwise a second trade. Only the caller
// knows which, so the order is refused. See journal/two-outboxes.md.

// errFreed marks the refusal of an order whose sibling has forgotten it, and which so is no retry.
var errFreed = errors.New("that outbox has forgotten the reference, so submit the order again")

func errOfSibling(t *Trade) error {
	maker := "another outbox of this member"
	if !t.ID.Undated() {
		maker = "an earlier build, in this outbox or another,"
	}
	return code.Replayed.Errorf("%s has saved an equal trade, %v, under this reference, so this call made none. "+
		"If this is a retry, that trade stands, and `sealed member recover` adopts it. If it is a second trade, give it another reference", maker, t.ID)
}

// outgoing returns a slip's draft as this outbox sends it.
func (o *Outbox) outgoing(s *slip) *Draft {
	return &Draft{
		trade: s.Draft.SentBy(share.Sender{Keys: o.member.keysOf(s.Draft.Author), Lineage: o.lineage}),
		dealt: func(binding digest.Hash) { member.NoteSent(o.dir, binding) },
	}
}

// ofSibling reports whether a sibling sent a trade that readOwn gave.
func (o *Outbox) ofSibling(t *Trade) bool {
	return t.mark != nil && share.Sender{Keys: o.member.keysOf(t.Author), Lineage: o.lineage}.Disowns(t.ciphertext)
}

// freedBySibling reports whether an outbox of the same profile has forgotten a trade.
func (o *Outbox) freedBySibling(id ID) bool {
	return o.member.profile != "" && slices.ContainsFunc(member.Outboxes(o.member.profile), func(dir string) bool { return hasForgotten(dir, id) })
}

// checkOwn refuses the receipt that a slip's draft got, if a sibling sent that trade and it binds. It then removes the slip.
func (o *Outbox) checkOwn(ctx context.Context, path string, s *slip, receipt *Receipt) error {
	if receipt.ID != s.ID {
		if err := o.discard(ctx, path, s); err != nil {
			return fmt.Errorf("writing to the outbox: %w", err)
		}
		return errOfSibling(&Trade{Entry: Entry{ID: receipt.ID}})
	}
	if s.common || !s.ID.Undated() || member.WasSent(o.dir, receipt.verified.Commitment.Binding) {
		return nil
	}
	t, err := o.member.ReadReceipt(ctx, receipt)
	if errors.Is(err, code.WrittenOff) && !s.fresh || err == nil && !o.ofSibling(t) {
		return nil
	} else if err != nil {
		return o.pending(s, err)
	}
	if binds, err := o.member.bindsParties(ctx, t); err != nil {
		return o.pending(s, err)
	} else if !binds {
		return nil
	}
	refusal := errOfSibling(t)
	if o.freedBySibling(t.ID) {
		refusal = fmt.Errorf("%w; %w", code.Replayed.Errorf("another outbox of this member has saved an equal trade, %v", t.ID), errFreed)
		err = o.addUse(member.Use{Mark: *t.mark, Salt: saltAfter(t.ID), Position: t.Position})
	} else {
		err = o.keep(ctx, t)
	}
	if err := cmp.Or(err, o.discard(ctx, path, s)); err != nil {
		return fmt.Errorf("writing to the outbox: %w", err)
	}
	return refusal
}

// discard removes a slip, if it still holds a draft with the same ID.
func (o *Outbox) discard(ctx context.Context, path string, s *slip) error {
	unlock, err := o.lock(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	if now, _ := o.load(path); now == nil || now.ID != s.ID || now.Draft == nil {
		return nil
	}
	return os.Remove(path)
}
