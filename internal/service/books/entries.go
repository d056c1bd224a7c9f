package books

// These are the reads that watches make. The inbox gives the same entries, with less in each.

import (
	"context"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books/watchers"
)

const (
	// maxPage bounds the entries of a watcher's page. It is large, since finding the first costs a busy member's whole stretch.
	maxPage = 4096
	// maxPageStretches bounds the stretches that a page looks through, so that a long quiet spell takes turns with other members.
	maxPageStretches = 64
	// maxNews bounds the trades of one news.
	maxNews = 8192
)

// entries returns those of the trades that name a member, as of a position. latest says that they are those of a news.
func (b *Books) entries(v *view, trades []trade, through uint64, latest bool) ([]*watchers.Entry, error) {
	trades = slices.DeleteFunc(slices.Clone(trades), func(t trade) bool { return !t.named() })
	if len(trades) == 0 {
		return nil, nil
	}
	repeats, endedBy, err := b.endings.links(v, trades, int64(through))
	if err != nil {
		return nil, err
	}
	halves, err := v.halvesFor(trades, repeats, latest)
	if err != nil {
		return nil, err
	}
	entries := make([]*watchers.Entry, len(trades))
	for i, t := range trades {
		entries[i] = &watchers.Entry{
			Position: uint64(t.position), TimeMs: uint64(t.timeMs), ID: client.ID(t.id), Repeats: uint64(repeats[i]), EndedBy: uint64(endedBy[i]),
			Void: t.kind == string(deal.KindVoid), Author: string(t.author), Counterparty: string(t.counterparty),
		}
		if t.deal == nil || t.kind == string(deal.KindCancel) {
			continue
		}
		if err := v.attach(entries[i], &t, halves[string(t.deal)], int64(through)); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (t *trade) named() bool { return t.author != "" || t.counterparty != "" }

func (b *Books) entriesAt(v *view, positions []int64, through uint64) ([]*watchers.Entry, error) {
	trades, err := v.tradesAt(positions...)
	if err != nil {
		return nil, err
	}
	return b.entries(v, trades, through, false)
}

// news returns the entries of all members for the consecutive trades after a position.
func (b *Books) news(v *view, trades []trade, after uint64) ([]*watchers.Entry, error) {
	through := after + uint64(len(trades))
	entries, err := b.entries(v, trades, through, true)
	if err != nil {
		return nil, err
	}
	due, err := v.amendmentsAt(halvesAmong(trades))
	if err != nil {
		return nil, err
	}
	return b.amend(v, entries, due, through)
}

// tradesBetween returns all trades after one position and up to another, which the books have reached.
func (v *view) tradesBetween(after, through uint64) ([]trade, error) {
	var t trade
	trades, found := make([]trade, through-after), 0
	_, err := v.rows(&t, `position > $1 AND position <= $2`, []any{int64(after), int64(through)}, func() {
		if i := uint64(t.position) - after - 1; i < uint64(len(trades)) && trades[i].position == 0 {
			trades[i] = t
			found++
		}
	})
	if err == nil && found != len(trades) {
		return nil, v.damaged("trades lacks a position from %d to %d", after+1, through)
	}
	return trades, err
}

// page is watchers.Source.Page.
func (b *Books) page(ctx context.Context, span watchers.Span) (page watchers.Page, _ error) {
	err := b.read(ctx, func(v *view) (err error) {
		var positions []int64
		visited := 0
		for first, last := range stretches(span.After, span.Through, stretchBits) {
			own, err := v.ownPositions(span.Member, first, last)
			if err != nil {
				return err
			}
			positions, page.Through = append(positions, own...), uint64(last)
			if len(positions) > maxPage {
				positions, page.Through = positions[:maxPage], uint64(positions[maxPage-1])
			}
			visited++
			if len(positions) == maxPage || visited == maxPageStretches {
				break
			}
		}
		if page.Entries, err = b.entriesAt(v, positions, span.Through); err != nil {
			return err
		}
		due, err := b.amendments.between(v, span.Member, span.After, page.Through)
		if err == nil {
			page.Entries, err = b.amend(v, page.Entries, map[string][]amendment{span.Member: due}, span.Through)
		}
		return err
	})
	return page, err
}

// returned is watchers.Source.Returned. Besides the trades that came back to these books behind the cursor, it gives the member's
// trades in the ledger's written-off spans, if their proofs have not expired. These books have those, and another office may have lacked them.
func (b *Books) returned(ctx context.Context, span watchers.Span, past Past, writtenOff []client.Span, proofsFromMs uint64) (entries []*watchers.Entry, _ error) {
	err := b.read(ctx, func(v *view) error {
		certain, err := b.gap(v, span.Member, span.After, past)
		if err != nil {
			return err
		}
		possible, err := v.ownWithin(span.Member, writtenOff, span.After+1) // a Pong can put a cursor right on a lost trade
		if err != nil {
			return err
		}
		doubtfulHalves, err := b.halvesWithin(v, span.Member, writtenOff, span.After)
		if err != nil {
			return err
		}
		fellows, err := v.fellows(doubtfulHalves, span.Member, span.After)
		if err != nil {
			return err
		}
		positions := slices.Concat(certain, possible, fellows)
		slices.Sort(positions)
		entries, err = b.entriesAt(v, slices.Compact(positions), span.Through)
		entries = slices.DeleteFunc(entries, func(e *watchers.Entry) bool {
			_, isCertain := slices.BinarySearch(certain, int64(e.Position))
			return !isCertain && e.TimeMs < proofsFromMs
		})
		return err
	})
	return entries, err
}
