package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

// A new key gives an order a new ID, so the ledger would not drop the retry of a former key's trade that the folder has lost.
// The outbox therefore searches for those trades once. Where that is too much, it looks each new order up under the former
// keys. Dealers see the look-ups, which on a quiet ledger would set the member's trades apart.
const (
	// formerKeysSought is how long those look-ups go on, and how far back the search must reach to replace them.
	formerKeysSought = 7 * 24 * time.Hour
	// formerSearchChecks is how many times the budget of the check at the start that search may take.
	formerSearchChecks = 5
	// searchedMark stands in the list of uses for a key that needs no look-ups. As a time it is never recent.
	searchedMark = 1 << 40
)

// formerKeysToSeek returns the keys under which a new order must be looked up.
func (o *Outbox) formerKeysToSeek(ctx context.Context) ([]*Keys, error) {
	m := o.member
	if len(m.former) == 0 {
		return nil, nil
	}
	if o.catchingUp.Acquire(ctx, 1) != nil {
		return nil, outOfTime(ctx, "before the trade was made")
	}
	defer o.catchingUp.Release(1)
	// A key's first use is listed like a reference's, with a time for its position.
	present := m.Address().Sign
	first, err := o.lastUse(share.Mark(present[:]))
	if err != nil {
		return nil, err
	}
	if first.Position == 0 {
		r, tip, err := m.rosterAndTip(ctx)
		if err != nil {
			return nil, o.unanswered(err)
		}
		first = member.Use{Mark: share.Mark(present[:]), Position: uint64(time.Now().Unix())}
		if !slices.ContainsFunc(m.former, func(k *Keys) bool { return mayStillBind(r, k, tip) }) && o.searchFormer(ctx, tip) == nil {
			first.Position = searchedMark
		}
		_ = o.addUse(first) // or else the next order tries again
	}
	if time.Since(time.Unix(int64(first.Position), 0)).Abs() > formerKeysSought {
		return nil, nil
	}
	return m.former, nil
}

func mayStillBind(r *Roster, keys *Keys, tip *ledger.Header) bool {
	card, listed := r.ByKey(keys.Address().Sign)
	return r == nil || listed && (!card.Retired() || card.Until > tip.Roster.Number)
}

var errUnsearched = errors.New("the search does not replace the look-ups")

// searchFormer keeps the recent trades of former keys that the outbox has never had. It fails if it cannot do that quickly.
func (o *Outbox) searchFormer(ctx context.Context, tip *ledger.Header) error {
	ctx, cancel := withinHalf(ctx, formerSearchChecks*o.checkTime)
	defer cancel()
	stamp, err := o.stamp()
	if err != nil {
		return err
	}
	from := uint64(1)
	if tip.End() >= from+o.maxScan && !stamp.Tidied {
		if from, err = o.member.search(ctx, blockTime(tip).Add(-formerKeysSought), tip); err != nil {
			return err
		}
		from = min(from, stamp.Position+1)
	}
	if tip.End() >= from+o.maxScan {
		return errUnsearched
	}
	return o.eachUnknown(ctx, from, func(t *Trade) error {
		switch {
		case t.WrittenOff || o.ofSibling(t):
			return errUnsearched // only the order itself tells whether it is that trade
		case t.mark == nil || !t.ID.Undated() || o.lists(*t.mark, t.ID):
			return nil
		}
		return o.keep(ctx, t)
	})
}
