package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/storage/member"
)

// errRetired marks the refusal of a trade that is not saved, and would bind nobody if it ever were.
var errRetired = errors.New("it was not sent")

// checkNotRetired refuses a trade if the Ledger has seen either party's keys retired. It makes no call.
func (l *Ledger) checkNotRetired(from, to Address) error {
	seen := l.named.Load()
	if seen == nil {
		return nil
	}
	// Parties gives only the first refusal, which may be of an author that is not admitted yet.
	for _, author := range []PublicKey{from.Sign, to.Sign} {
		parties, _ := seen.roster.Parties(author, to, seen.ref)
		r := parties.Refusal
		if r == member.RetiredAuthor && author != from.Sign {
			r = member.RetiredCounterparty
		}
		if r == member.RetiredAuthor || r == member.RetiredCounterparty {
			return fmt.Errorf("%w, so %w", code.UnknownMember.Errorf("the trade would bind nobody (%s)", r), errRetired)
		}
	}
	return nil
}

// A rosterNews is when a Ledger last had word, by a proof of the tip or a new trade's receipt, that it has the roster in force.
type rosterNews struct {
	at     atomic.Pointer[time.Time]
	asking atomic.Pointer[context.Context] // ends when the call that last asked is done, or overdue
}

func (n *rosterNews) note() { n.at.Store(new(time.Now())) }

func (n *rosterNews) within(d time.Duration) bool {
	at := n.at.Load()
	return at != nil && time.Since(*at) < d
}

// refresh returns once the news is younger than the patience. One call asks for all, and another joins it in each patience.
func (n *rosterNews) refresh(ctx context.Context, patience time.Duration, ask func() error) error {
	for !n.within(patience) {
		other := n.asking.Load()
		if other != nil && (*other).Err() == nil {
			select {
			case <-(*other).Done():
				continue
			case <-ctx.Done():
				return outOfTime(ctx, "before the roster in force was known")
			}
		}
		turn, end := context.WithTimeout(context.Background(), patience)
		if n.asking.CompareAndSwap(other, &turn) {
			defer end()
			return ask()
		}
		end()
	}
	return nil
}

// noteNewReceipt takes the roster that a block names which was sealed during a call.
func (l *Ledger) noteNewReceipt(r *Receipt) {
	if seen, named := l.named.Load(), r.verified.Header.Roster.Number; named <= 1 || seen != nil && seen.ref.Number >= named {
		l.news.note()
	} else {
		l.news.at.Store(nil)
	}
}

// unlessRetired returns nothing if a draft may be sent, since a thief may hold keys that are retired. Otherwise it
// returns the receipt that the trade has already, or an error. It asks for the roster unless the Ledger has just had word of it, or keeps none.
func (m *Member) unlessRetired(ctx context.Context, d *Draft, isNew bool) (receipt *Receipt, err error) {
	l := m.ledger
	switch r := l.Roster(); {
	case r == nil || r.Number == 0 || l.news.within(l.options.Patience):
	case isNew:
		err = l.news.refresh(ctx, l.options.Patience, func() error {
			_, _, err := m.RosterInForce(ctx)
			return err
		})
	default: // it may be saved, and then needs no quorum
		receipt, err = m.learnRosterOrReceipt(ctx, d.ID())
	}
	if receipt != nil || err != nil {
		return receipt, err
	}
	if retired := l.checkNotRetired(Address{Sign: d.trade.Author}, d.trade.To); retired != nil {
		return m.receiptOfRetired(ctx, d.ID(), retired)
	}
	return nil, nil
}

// receiptOfRetired returns the receipt of a trade that names retired keys, or that refusal if it is not saved.
func (m *Member) receiptOfRetired(ctx context.Context, id ID, retired error) (*Receipt, error) {
	// The absence is proven after the retirement, so any block that saves the trade comes after it too.
	receipt, err := anyGateway(ctx, m, policy{duty: listing}, func(ctx context.Context, g *gateway) (*Receipt, error) {
		return m.confirmedAt(ctx, g, id)
	})
	if err == nil && receipt == nil {
		err = retired
	}
	return receipt, err
}
