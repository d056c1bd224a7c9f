package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/sale"
	"tidewater.example/sealed/internal/storage/plain"
)

// errPassedOn says that a draft will bind nobody, and that its reference has another slip by now.
var errPassedOn = errors.New("the reference has passed to another draft")

// maxDropWait is the longest that the receipt of a trade that binds waits for its slip's lock.
const maxDropWait = 2 * time.Second

// save returns the receipt of a slip's trade between two addresses, with the error of Binds.
func (o *Outbox) save(ctx context.Context, path string, s *slip, from, to Address) (*Receipt, error) {
	receipt, err := o.receipt(ctx, path, s, from, to)
	if err != nil {
		return nil, err
	}
	if s.Draft != nil {
		if err := o.checkOwn(ctx, path, s, receipt); IsFinal(err) {
			return receipt, err
		} else if err != nil {
			return nil, err
		}
	}
	if s.Draft != nil && receipt.verified.Commitment.Readers != s.Draft.Readers {
		return nil, o.yieldToSaved(ctx, path, s, receipt)
	}
	o.advanceStamp(receipt.Position)
	if err := o.listUse(path, s, receipt.Position); err != nil {
		return nil, err
	}
	err = o.member.binds(ctx, receipt, from, to)
	if err == nil {
		err = sale.CheckBody(s.body, from.Sign, to.Sign) // 8315baf made drafts without this check
	}
	// The draft stays until there is a verdict, so that a later Flush can give it.
	if s.Draft != nil && !errors.Is(err, code.StaleRoster) {
		// If this fails the draft stays, and saving it again gives the same receipt.
		dropping := ctx
		if err == nil { // the draft of a trade that does not bind must go, or its reference may yet be passed on
			var cancel context.CancelFunc
			dropping, cancel = context.WithTimeout(ctx, o.dropWait)
			defer cancel()
		}
		s.repeated, _ = o.dropDraft(dropping, path, s)
	}
	// A retry may have passed the reference to a new draft while this one was in flight. That one
	// may bind, so the caller must not be told to make the trade again. No slip is passed on without its draft.
	if errors.Is(err, code.UnknownMember) {
		if now, _ := o.load(path); now != nil && now.ID != s.ID {
			return nil, errPassedOn
		}
	}
	return receipt, err
}

// listUse must succeed before a draft's receipt is given, since its caller may then delete the slip.
func (o *Outbox) listUse(path string, s *slip, position uint64) error {
	if now, _ := o.load(path); now == nil || now.ID != s.ID { // its reference has been forgotten since
		return nil
	}
	if s.Draft == nil {
		if mark := markAt(path); s.ID.Undated() && !o.lists(mark, s.ID) { // an earlier build has saved the draft
			_ = o.noteSaved(&mark, s.ID, position) // that one has given the receipt already
		}
		return nil
	}
	if err := o.noteSaved(o.member.markIn(&s.Draft.Trade), s.ID, position); err != nil {
		return o.pending(s, fmt.Errorf("%w; it is saved, so repeat its reference once the disk can be written", err))
	}
	return nil
}

// receipt has a slip's trade saved, unless it is already, or the keys of either party have been retired.
func (o *Outbox) receipt(ctx context.Context, path string, s *slip, from, to Address) (*Receipt, error) {
	m := o.member
	if s.Draft == nil {
		return m.Lookup(ctx, s.ID) // no grace: it is saved, and who denies that lies
	}
	// Whoever wrote the slip may have crashed before it was durable.
	if err := plain.SyncDir(o.dir); err != nil {
		return nil, fmt.Errorf("syncing the outbox: %w", err)
	}
	// A draft that was kept may be of any age, and a thief may hold its counterparty's keys by now.
	if !s.fresh && m.ledger.followsRoster() {
		receipt, err := m.learnRosterOrReceipt(ctx, s.ID)
		if err != nil {
			return nil, o.pending(s, err)
		} else if receipt != nil {
			return receipt, nil
		}
	}
	if retired := m.ledger.checkNotRetired(from, to); retired != nil {
		return o.receiptOfRetired(ctx, s, retired)
	}
	if err := o.yieldToRecovered(ctx, path, s); err == errPassedOn {
		return nil, err
	} else if err != nil {
		return nil, o.pending(s, err)
	}
	if twin, err := o.datedTwin(byAddress("", s.Draft.To, s.Draft.Body), markAt(path)); err != nil {
		return nil, o.pending(s, err)
	} else if twin != nil {
		return o.receiptBesideTwin(ctx, path, s, twin)
	}
	return m.Save(ctx, o.outgoing(s))
}

// yieldToRecovered returns errPassedOn if the ledger has the reference's trade already, and the draft was made by an outbox that had lost it.
func (o *Outbox) yieldToRecovered(ctx context.Context, path string, s *slip) error {
	if err := o.catchUp(ctx); err != nil && !errors.Is(err, code.BadConfig) { // that refuses only new references
		return err
	}
	mark := o.member.markIn(&s.Draft.Trade)
	if mark == nil {
		return nil
	}
	saved, err := o.load(o.markedPath(*mark))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case saved.ID == s.ID || !s.fresh && saved.Trade != o.summary(o.authorOf(s), saved.ID, s.Draft.To, s.Draft.Body):
		return nil
	}
	_, err = o.replace(ctx, path, s, saved)
	return cmp.Or(err, errPassedOn)
}

// yieldToSaved returns errPassedOn once a slip says which of the counterparty's keys its order was saved for, or names the void trade behind a placeholder.
func (o *Outbox) yieldToSaved(ctx context.Context, path string, s *slip, receipt *Receipt) error {
	m := o.member
	t, err := m.ReadReceipt(ctx, receipt)
	if err == nil && m.isPlaceholder(t) {
		t, err = m.Read(ctx, ID(t.Body))
	}
	if err != nil {
		return o.pending(s, err)
	}
	_, err = o.replace(ctx, path, s, &slip{ID: t.ID, Trade: o.summary(cmp.Or(m.keysOf(t.Author), o.authorOf(s)), t.ID, t.To, t.Body)})
	if err == nil {
		err = o.noteSaved(t.mark, t.ID, t.Position)
	}
	return cmp.Or(err, errPassedOn)
}

// receiptOfRetired returns the receipt of a draft that names retired keys, or that refusal if it is not saved.
func (o *Outbox) receiptOfRetired(ctx context.Context, s *slip, retired error) (*Receipt, error) {
	receipt, err := o.member.receiptOfRetired(ctx, s.ID, retired)
	if errors.Is(err, errRetired) {
		return nil, fmt.Errorf("%w; submit the reference of trade %v again, or forget it", err, s.ID)
	} else if err != nil {
		return nil, o.pending(s, err)
	}
	return receipt, nil
}

// dropDraft removes a saved trade's draft from its slip. While the trade was being
// saved, its reference may have been forgotten and given to another, whose slip must stay.
func (o *Outbox) dropDraft(ctx context.Context, path string, s *slip) (already bool, _ error) {
	return o.replace(ctx, path, s, &slip{ID: s.ID, Trade: s.Trade})
}
