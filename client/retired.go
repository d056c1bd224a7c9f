package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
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
	asking sync.Map // by gateway, a context that ends when the call that is asking it is done, or overdue
}

func (n *rosterNews) note() { n.at.Store(new(time.Now())) }

func (n *rosterNews) since(t time.Time) bool {
	at := n.at.Load()
	return at != nil && at.After(t)
}

// refresh asks a gateway, unless there is news from the patience before a call began, or later. So a
// slow call needs no more proofs than a quick one. One call asks for all, and another joins it in each patience.
func (n *rosterNews) refresh(ctx context.Context, g *gateway, began time.Time, patience time.Duration, ask func() error) error {
	for !n.since(began.Add(-patience)) {
		turn, end := context.WithTimeout(context.Background(), patience)
		other, taken := n.asking.LoadOrStore(g, turn)
		if !taken {
			defer end()
			defer n.asking.CompareAndDelete(g, turn)
			if n.since(began.Add(-patience)) { // the last turn ended just before this one
				return nil
			}
			return ask()
		}
		end()
		select {
		case <-other.(context.Context).Done():
			n.asking.CompareAndDelete(g, other)
		case <-ctx.Done():
			return outOfTime(ctx, "before the roster in force was known")
		}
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

// outageKey marks the context of an attempt whose call a gateway has promptly failed, which mere slowness does not cause.
type outageKey struct{}

// maxNewsAge is how long word of the roster serves a call that is only slow.
const maxNewsAge = time.Minute

// newsNeededFrom returns from when on an attempt needs word of the roster. Keys may be retired while a call waits.
func newsNeededFrom(ctx context.Context, began time.Time) time.Time {
	if ctx.Value(outageKey{}) != nil {
		return time.Now()
	}
	return time.Now().Add(-min(time.Since(began), maxNewsAge))
}

// maySend reports whether a draft's parties are known to be in force, since a thief may hold keys that are retired. It asks the
// gateway that would get the trade, unless the Ledger has just had word of the roster, or keeps none.
func (m *Member) maySend(ctx context.Context, g *gateway, d *Draft, began time.Time) (bool, error) {
	l, covered := m.ledger, true
	if r := l.Roster(); r != nil && r.Number > 0 {
		err := l.news.refresh(ctx, g, newsNeededFrom(ctx, began), l.options.Patience, func() error {
			tip, err := m.awaitedTip(ctx, g)
			if covered = err == nil && (tip.Roster.Number == 0 || l.Roster().Speaks(l.verifier, tip.Roster)); covered {
				_, err = m.rosterAt(ctx, tip)
			}
			return err
		})
		if err != nil {
			return false, err
		}
	}
	return covered && l.checkNotRetired(Address{Sign: d.trade.Author}, d.trade.To) == nil, nil
}

// heldBack follows a refusal by maySend. It returns nothing if the draft only lacked the roster in force.
func (m *Member) heldBack(ctx context.Context, d *Draft) (*Receipt, error) {
	if retired := m.ledger.checkNotRetired(Address{Sign: d.trade.Author}, d.trade.To); retired != nil {
		return m.receiptOfRetired(ctx, d.ID(), retired)
	}
	_, _, err := m.RosterInForce(ctx)
	if code.Of(err) == code.StaleRoster && ctx.Err() != nil { // one silent gateway is enough for that, and a repeat mends it
		err = code.Unavailable.Errorf("the call ended before the roster in force had come, so save the trade again (%v)", err)
	}
	return nil, err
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
