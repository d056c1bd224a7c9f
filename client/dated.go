package client

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/storage/member"
)

// An earlier build's trade has a random ID, so the ledger would not drop a retry. If the outbox finds one that may be a
// sibling's, it therefore refuses an equal order itself. It keeps a second slip for that, which is named for the trade's content, since
// one reference may have several. That slip lies among the folder's own, so that deleting those frees its reference too.
const datedPrefix = "unclaimed-"

func (o *Outbox) datedPath(mark share.Mark, keys *Keys, to Address, body []byte) string {
	return filepath.Join(o.dir, datedPrefix+hex.EncodeToString(mark[:])+o.summary(keys, ID{}, to, body).String()+slipSuffix)
}

// datedTwin returns such a trade that equals an order and has one of these marks, unless the outbox has adopted it or has forgotten its reference.
func (o *Outbox) datedTwin(ord *order, marks ...share.Mark) (twin *Trade, failure error) {
	if _, err := os.Stat(filepath.Join(o.dir, besideFolder)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	_, _, _, _ = o.match(ord, func(keys *Keys, to Address, body []byte) bool {
		return slices.ContainsFunc(marks, func(mark share.Mark) bool {
			s, err := o.load(o.datedPath(mark, keys, to, body))
			if errors.Is(err, fs.ErrNotExist) {
				return false
			} else if err != nil {
				failure = err
				return true
			}
			if o.wasFreed(mark) || o.lists(mark, s.ID) || o.freedBySibling(s.ID) {
				return false
			}
			twin = &Trade{Entry: Entry{ID: s.ID}}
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
func (o *Outbox) seekDated(ord *order) (err error) {
	if ord.ofSibling != nil || ord.Common {
		return nil
	}
	marks := []share.Mark{markOf(ord.Reference)}
	if ord.Typed {
		for _, spelling := range Spellings(ord.Reference) {
			marks = append(marks, markOf(spelling))
		}
	}
	ord.ofSibling, err = o.datedTwin(ord, marks...)
	return err
}
