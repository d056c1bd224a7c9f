package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
)

// An earlier build's trade has a random ID, so the ledger would not drop a retry. If the outbox finds one that may be a
// sibling's, it therefore refuses an equal order itself. It keeps a second slip for that, which is named for the trade's content, since
// one reference may have several. That slip lies among the folder's own, so that deleting those frees its reference too.
const datedPrefix = "unclaimed-"

// An unclaimed is such a trade, with the path of that slip.
type unclaimed struct {
	id   ID
	path string
}

// errUnclaimed marks the error of a kept draft that equals one.
var errUnclaimed = errors.New("only the caller knows whether they are one trade")

func (o *Outbox) datedPath(mark share.Mark, keys *Keys, to Address, body []byte) string {
	return filepath.Join(o.dir, datedPrefix+hex.EncodeToString(mark[:])+o.summary(keys, ID{}, to, body).String()+slipSuffix)
}

// datedTwin returns such a trade that equals an order and has one of these marks, unless the outbox has adopted it or has forgotten its reference.
func (o *Outbox) datedTwin(ord *order, marks ...share.Mark) (twin *unclaimed, failure error) {
	if _, err := os.Stat(filepath.Join(o.dir, besideFolder)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	_, _, _, _ = o.match(ord, func(keys *Keys, to Address, body []byte) bool {
		return slices.ContainsFunc(marks, func(mark share.Mark) bool {
			path := o.datedPath(mark, keys, to, body)
			s, err := o.load(path)
			if errors.Is(err, fs.ErrNotExist) {
				return false
			} else if err != nil {
				failure = err
				return true
			}
			if o.wasFreed(mark) || o.lists(mark, s.ID) || o.freedBySibling(s.ID) {
				return false
			}
			twin = &unclaimed{s.ID, path}
			return true
		})
	})
	return twin, failure
}

// wasFreed reports whether Forget has been called for a mark.
func (o *Outbox) wasFreed(mark share.Mark) bool {
	uses, _ := o.uses.Of(mark)
	return slices.ContainsFunc(uses, func(u member.Use) bool { return u.Position == 0 })
}

// seekDated gives an order its datedTwin, under any spelling of a typed reference.
func (o *Outbox) seekDated(ord *order) error {
	if ord.ofSibling != nil || ord.Common {
		return nil
	}
	marks := []share.Mark{markOf(ord.Reference)}
	if ord.Typed {
		for _, spelling := range Spellings(ord.Reference) {
			marks = append(marks, markOf(spelling))
		}
	}
	twin, err := o.datedTwin(ord, marks...)
	if twin != nil {
		ord.ofSibling = &Trade{Entry: Entry{ID: twin.id}}
	}
	return err
}

// receiptBesideTwin returns a draft's own receipt if it is saved, and for a fresh one its twin's, which checkOwn refuses.
// A gateway may still hold a kept draft, so a refusal would have its caller make the trade twice. That one stays in doubt.
func (o *Outbox) receiptBesideTwin(ctx context.Context, path string, s *slip, twin *unclaimed) (*Receipt, error) {
	receipt, err := o.member.Lookup(ctx, s.ID)
	if errors.Is(err, code.UnknownID) && s.fresh {
		receipt, err = o.member.Lookup(ctx, twin.id)
	} else if errors.Is(err, code.UnknownID) {
		err = fmt.Errorf("%w; %w", code.BadConfig.Errorf("outbox: an earlier build has saved an equal trade, %v, under this draft's reference, so this call sent nothing. "+
			"If that trade stands for this order, remove %s. If this is a second trade, remove %s, and repeat the reference", twin.id, path, twin.path), errUnclaimed)
	}
	if err != nil {
		return nil, o.pending(s, err)
	}
	return receipt, nil
}
