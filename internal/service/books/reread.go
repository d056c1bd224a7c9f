package books

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/officeapi"
)

const (
	// rereadGap is how many trades between two doubted ones are read too, since that costs less than beginning another range.
	rereadGap = 256
	// settledTogether is how many doubts one transaction ends, unless a second has passed.
	settledTogether = 1024
)

// settleDoubts runs Reread until no doubt is left, or the context ends.
func (s *server) settleDoubts(ctx context.Context) error {
	if err := s.books.Await(ctx, 0); err != nil {
		return err
	}
	if err := s.tips.awaitFirst(ctx); err != nil {
		return err
	}
	for len(s.books.doubts.get()) > 0 {
		s.log.Info("reading trades again of which an earlier build did not record enough", "left", s.books.doubts.get().all().Len())
		writtenOff, err := s.tips.writtenOff(ctx)
		if err == nil {
			err = s.books.Reread(ctx, s.member, s.tips.last().roster, writtenOff)
		}
		if err != nil && ctx.Err() == nil { // Books.Watch ends the office if the database has failed
			s.log.Warn("failed to read trades again, so the answers that depend on them are unconfirmed", "error", err)
		}
		if len(s.books.doubts.get()) > 0 && !retry.Sleep(ctx, retryGap) {
			return ctx.Err()
		}
	}
	return nil
}

// Reread settles the doubts that a migration has left, given the roster in force and what the ledger has written off.
// It goes on past trades that the source cannot give now, and then fails.
func (b *Books) Reread(ctx context.Context, source RangeSource, roster *client.Roster, writtenOff officeapi.Set) error {
	open := b.doubts.get()
	lacked := open[energy.KindWrittenOff]
	told, err := b.voidsBesideMembers(ctx, open[deal.KindVoid], roster)
	if err != nil {
		return err
	}
	if err := b.settle(ctx, told.With(lacked.Minus(lacked.Minus(writtenOff))...)); err != nil {
		return err
	}
	doubted := b.doubts.get().all()
	var first error
	for _, span := range bridged(doubted, rereadGap) {
		if err := b.rereadSpan(ctx, source, span, doubted); first == nil {
			first = err
		}
	}
	return first
}

// bridged joins the spans of a set that have fewer than so many positions between them.
func bridged(set officeapi.Set, gap uint64) (spans []client.Span) {
	for _, span := range set {
		if last := len(spans) - 1; last >= 0 && span.First-spans[last].Last <= gap {
			spans[last].Last = span.Last
		} else {
			spans = append(spans, span)
		}
	}
	return spans
}

// voidsBesideMembers returns those of some voids that cannot have been alone, since the other party had accepted the deal
// before, and has been a member ever since. That spares most offices from reading anything, and so from needing an archive.
func (b *Books) voidsBesideMembers(ctx context.Context, voids officeapi.Set, roster *client.Roster) (officeapi.Set, error) {
	hasLeft := make(map[string]bool)
	for i := range roster.Cards {
		card := &roster.Cards[i]
		if !card.Retired() {
			continue
		}
		if _, replaced := roster.Holder(card.Name, card.Until); !replaced {
			hasLeft[card.Name] = true
		}
	}
	var positions, told []int64
	for _, span := range voids {
		for position := span.First; position <= span.Last; position++ {
			positions = append(positions, int64(position))
		}
	}
	for part := range slices.Chunk(positions, settledTogether) {
		err := b.read(ctx, func(v *view) error {
			changes, err := rowsAt(v, change{}, part)
			if err != nil {
				return err
			}
			for _, sent := range changes {
				sold, err := v.findDeal(sent.deal)
				if err != nil {
					return err
				}
				untold := func(party string) bool { return party != string(sent.sentTo) && !hasLeft[party] }
				if sold.position != 0 && sold.position < sent.position && (untold(sold.seller) || untold(sold.buyer)) {
					told = append(told, sent.position)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return setOf(told), nil
}

// rereadSpan gives up once it has had no trade for mendSilence, so that one archive which is down does not hold up the rest.
func (b *Books) rereadSpan(ctx context.Context, source RangeSource, span client.Span, doubted officeapi.Set) error {
	reading, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(mendSilence, cancel)
	defer watchdog.Stop()
	var right []int64
	settledAt := time.Now()
	for t, err := range source.SettleRange(reading, client.Range{From: span.First, To: span.Last, Proofs: true}) {
		if err == nil && doubted.Has(t.Position) {
			if err = b.correct(ctx, source, t); err == nil {
				right = append(right, int64(t.Position))
			}
		}
		if err != nil {
			settling := b.settle(ctx, setOf(right))
			return errors.Join(err, settling)
		}
		if len(right) == settledTogether || time.Since(settledAt) > time.Second {
			if err := b.settle(ctx, setOf(right)); err != nil {
				return err
			}
			right, settledAt = nil, time.Now()
		}
		watchdog.Reset(mendSilence)
	}
	return b.settle(ctx, setOf(right))
}

// correct makes the rows of a doubted trade agree with what the ledger says of it. Doing that twice changes nothing.
func (b *Books) correct(ctx context.Context, source Source, t *client.Trade) error {
	roster, err := source.RosterFor(ctx, t)
	if err != nil {
		return err
	}
	verdict, err := deal.Judge(t, roster)
	if err != nil {
		return err
	}
	var stored []trade
	err = b.read(ctx, func(v *view) (err error) {
		stored, err = v.tradesAt(int64(t.Position))
		return err
	})
	if err != nil {
		return err
	}
	switch kind := energy.Kind(stored[0].kind); {
	case kind == deal.KindVoid:
		return b.correctVoid(ctx, t, &verdict, roster)
	case kind == verdict.Kind && coverageOf(t, &verdict) == nil:
		return nil
	case !t.WrittenOff:
		return b.repost(ctx, []*client.Trade{t}, []deal.Verdict{verdict}, roster)
	case b.doubts.get()[energy.KindOther].Has(t.Position) && kind == energy.KindOther: // it may have been an adjustment, so the books lack it, though inboxes still list it
		lacked := stored[0]
		lacked.kind = string(energy.KindWrittenOff)
		return b.rewrite(ctx, func(e *edit) error { return e.replace(&stored[0], &lacked) })
	}
	return nil
}

// correctVoid needs no body. The ledger still names the roster of a trade that is written off, and the books have the deal's parties.
func (b *Books) correctVoid(ctx context.Context, t *client.Trade, verdict *deal.Verdict, roster *client.Roster) error {
	var sent change
	var parties []string
	err := b.read(ctx, func(v *view) (err error) {
		if _, err = v.rows(&sent, `position = $1`, []any{int64(t.Position)}, func() {}); err != nil {
			return err
		}
		parties, err = v.partiesTo(sent.deal)
		return err
	})
	alone := verdict.Ends
	if t.WrittenOff && parties != nil {
		alone = !slices.ContainsFunc(parties, func(party string) bool {
			_, member := roster.Holder(party, t.Roster.Number)
			return member && party != string(sent.sentTo)
		})
	}
	if err != nil || !alone || sent.alone != 0 {
		return err
	}
	return b.rewrite(ctx, func(e *edit) error { return e.markAlone(sent) })
}
