package books

import (
	"cmp"
	"context"
	"database/sql"
	"slices"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

// itemsTogether is about how many deals of each class a listing holds at once. It holds all that start at one time, however many they are.
const itemsTogether = 1 << 16

// An item is a deal that stands, with the trade that accepted it.
type item struct {
	sale
	stood standing
	trade client.ID
}

// Items gives each the shares of the deals behind the lines of a statement. The books must have reached through.
func (b *Books) Items(ctx context.Context, p office.Period, through uint64, each func(*office.Share) error) (*office.Summary, error) {
	return b.tally(ctx, p, through, func(t *tally) error {
		t.classes = slices.DeleteFunc(t.classes, func(c saleClass) bool { return c.oneSided })
		for w := (span{to: t.period.from}); w.to < t.period.to; {
			var items []item
			var err error
			w, items, err = t.itemsFrom(ctx, w.to)
			if err == nil {
				err = t.emitItems(w, items, each)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// itemsFrom returns the next window of the period, and its deals in order. If the period has intervals,
// those are all that overlap the window. If it has none, each deal is in the window in which it starts, or else in the first.
func (t *tally) itemsFrom(ctx context.Context, from int64) (w span, items []item, err error) {
	keep := func(sold *sale, stood standing) {
		if !sold.oneSided {
			items = append(items, item{sale: *sold, stood: stood})
		}
	}
	w = span{from, t.period.to}
	if t.member != "" {
		err = t.scanOwn(ctx, w, keep)
	} else {
		err = t.books.read(ctx, func(v *view) (err error) {
			if w.to, err = t.windowEnd(v, from); err != nil {
				return err
			}
			selected := scanOf(t.classes, w)
			if !t.hasIntervals() && from > t.period.from {
				selected.starts.from = from
			}
			return t.scan(v, selected, keep)
		})
	}
	slices.SortFunc(items, func(a, b item) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.stood.accepted, b.stood.accepted))
	})
	for part := range slices.Chunk(items, maxNews) {
		if err == nil {
			err = t.books.read(ctx, func(v *view) error { return v.nameTrades(part) })
		}
	}
	return w, items, err
}

func (t *tally) hasIntervals() bool { return t.interval < t.period.to-t.period.from }

// windowEnd asks the indexes how far a window can reach. Any end gives the same items, so it proves nothing.
func (t *tally) windowEnd(v *view, from int64) (int64, error) {
	const query = `SELECT start_s FROM deals WHERE class_s = $1 AND start_s >= $2 AND start_s < $3 ORDER BY start_s LIMIT 1 OFFSET $4`
	end := t.period.to
	for _, c := range t.classes {
		var start sql.NullInt64
		if err := v.query(query, []any{c.seconds, from, end, itemsTogether}, []any{&start}, func() {}); err != nil {
			return 0, err
		}
		if start.Valid {
			end = min(end, max(start.Int64, from+1))
		}
	}
	if t.hasIntervals() {
		end = min(t.lineAt(end-1)+t.interval, t.period.to)
	}
	return end, nil
}

func (v *view) nameTrades(items []item) error {
	positions := make([]int64, len(items))
	for i := range items {
		positions[i] = items[i].stood.accepted
	}
	trades, err := v.tradesAt(positions...)
	for i, t := range trades {
		items[i].trade = client.ID(t.id)
	}
	return err
}

// emitItems goes through the lines of a window, and keeps in hand the deals that are being delivered.
func (t *tally) emitItems(w span, items []item, each func(*office.Share) error) error {
	var current []*item
	for start := t.lineAt(w.from); start < w.to; start += t.interval {
		line := span{start, min(start+t.interval, t.period.to)}
		for ; len(items) > 0 && items[0].start < line.to; items = items[1:] {
			current = append(current, &items[0])
		}
		current = slices.DeleteFunc(current, func(it *item) bool { return it.end <= line.from })
		for _, it := range current {
			if err := t.emitShares(line, it, each); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *tally) emitShares(line span, it *item, each func(*office.Share) error) error {
	wh := it.within(line, it.stood.wh)
	sold := office.Share{
		Member: it.seller, Start: utc(line.from), Side: office.Sold, Counterparty: it.buyer, Wh: wh, Value: it.valueOf(wh), Price: it.price,
		Trade: it.trade, Position: uint64(it.stood.accepted), Deal: deal.ID(it.deal), DeliveryStart: utc(it.start), DeliveryEnd: utc(it.end),
		SignedWh: it.wh, AmountWh: it.stood.wh, Revision: uint64(it.stood.revision),
	}
	bought := sold
	bought.Member, bought.Side, bought.Counterparty = it.buyer, office.Bought, it.seller
	for _, share := range []*office.Share{&sold, &bought} {
		if t.member != "" && t.member != share.Member {
			continue
		}
		if err := each(share); err != nil {
			return err
		}
	}
	return nil
}
