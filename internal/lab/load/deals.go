package load

import (
	"context"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// prepareKeyed readies a deal as docs/billing.md does, or a plain trade under a key if it is too large for one.
func (l *Load) prepareKeyed(ctx context.Context, t workload.Trade, entry *history.Trade) (s submission, err error) {
	key := l.members[t.From].NewKey()
	if !t.Deal {
		to, body := l.name(entry.To), l.Bodies.Body(t.Index, t.Bytes)
		s.save = func(ctx context.Context, author *client.Member) (*client.Receipt, error) {
			outbox, err := l.outboxOf(t.From, author)
			if err != nil {
				return nil, err
			}
			return outbox.SubmitTo(ctx, key, to, func(_, _ client.Address) ([]byte, error) { return body, nil })
		}
		entry.ID, err = l.members[t.From].OrderID(key)
		return s, err
	}

	maker, terms := l.maker(t.To), paddedTerms(&l.Bodies, l.Start, entry, l.name)
	offer, err := deal.ProposeOnce(ctx, maker, maker.NewKey(), terms)
	if err != nil {
		return s, err
	}
	entry.Kind, entry.NoteBytes = history.Deal, int32(len(terms.Note))
	s, err = l.acceptance(offer, key, entry)
	if t.Ends {
		ending := *entry
		s.end = func(ctx context.Context) { l.record.Ending(l.cancel(ctx, &offer.Terms, ending)) }
	}
	return s, err
}

// acceptance readies the trade by which the entry's author accepts an offer, and says in the entry what that trade is.
func (l *Load) acceptance(offer *deal.Offer, key string, entry *history.Trade) (s submission, err error) {
	taker := int(entry.From)
	s.save = func(ctx context.Context, author *client.Member) (*client.Receipt, error) {
		outbox, err := l.outboxOf(taker, author)
		if err != nil {
			return nil, err
		}
		receipt, _, err := deal.AcceptUnder(ctx, outbox, offer, key)
		return receipt, err
	}
	body, err := offer.Body()
	if err != nil {
		return s, err
	}
	entry.Deal, entry.Body = offer.Deal, history.SumOf(body)
	entry.ID, err = l.members[taker].OrderID(key)
	return s, err
}

// cancel has the maker of a saved deal offer to take it back, and its taker accept that.
func (l *Load) cancel(ctx context.Context, terms *deal.Terms, entry history.Trade) (history.Trade, error) {
	entry.Kind, entry.ID, entry.Began = history.Cancel, history.ID{}, time.Since(l.Start)
	taker := l.members[entry.From]
	offer, err := deal.ProposeCancel(ctx, l.maker(int(entry.To)), terms, time.Time{})
	if err != nil {
		return entry, err
	}
	s, err := l.acceptance(offer, taker.NewKey(), &entry)
	if err != nil {
		return entry, err
	}
	return l.save(ctx, taker, s, entry)
}

// maker returns the controller who signs an offer. One whose client is in another part signs with a shared client here.
func (l *Load) maker(controller int) *client.Member {
	if m := l.members[controller]; m != nil {
		return m
	}
	return l.shared[l.Workload.SiteOf(controller)].Member(l.Members[controller])
}

// paddedTerms returns those of a deal, with a note that pads its body to the entry's size as nearly as may be.
func paddedTerms(bodies *history.Bodies, start time.Time, entry *history.Trade, name func(controller int32) string) deal.Terms {
	sale := bodies.Sale(start, entry)
	t := deal.Terms{Seller: name(sale.Seller), Buyer: name(sale.Buyer), Price: sale.Price, AmountWh: sale.AmountWh, Start: sale.Start, End: sale.End}
	t.Note = string(bodies.Note(entry.Index, noteWithin(int(entry.Bytes)-unpaddedBytes-len(t.Seller)-len(t.Buyer))))
	return t
}

// unpaddedBytes is the body of one of the lab's deals with no note, less its parties' names.
const unpaddedBytes = 122

// noteWithin returns the length of the longest note that takes no more room, with its key and its length in CBOR.
func noteWithin(room int) int {
	switch {
	case room-4 >= 256:
		return room - 4
	case room-3 >= 24:
		return min(room-3, 255)
	}
	return max(0, min(room-2, 23))
}
