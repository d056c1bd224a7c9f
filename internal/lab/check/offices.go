package check

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/office"
)

const (
	officeSilent = "P46: an office does not answer after the run"
	wrongBill    = "P46: a statement is not the sum of the deals that stand"

	// inboxesListed bounds the members whose whole inboxes each office is asked for after the run.
	inboxesListed = 64
)

// An Office is one that is running when a run is over.
type Office struct {
	Name, Address string
	Database      string // its SQLite file, if that is on this machine
}

// Offices asks offices what they hold, as members and as strangers.
type Offices struct {
	Readers
	Names []string // of the controllers
}

// A book is the trades of a run that the ledger holds, as an office should know them.
type book struct {
	run
	names []string
	first uint64 // the position of the first, or zero if there is none
	ended map[history.DealID]ending
}

// each visits the run's trades in the ledger's order.
func (b *book) each(visit func(position uint64, t *history.Trade)) {
	for i, id := range b.order.IDs {
		if t := b.byID[id]; t != nil {
			visit(uint64(i+1), t)
		}
	}
}

func newBook(h *history.History, order *Order, names []string, f *Findings) *book {
	b := &book{run: newRun(h, order, f), names: names}
	b.ended = b.endings()
	b.first = uint64(1 + slices.IndexFunc(order.IDs, func(id history.ID) bool { return b.byID[id] != nil }))
	return b
}

// Check holds each office's statement, some of its inboxes and its tables against the history.
func (o *Offices) Check(ctx context.Context, offices []Office, h *history.History, order *Order, f *Findings) {
	b := newBook(h, order, o.Names, f)
	if b.first == 0 {
		return
	}
	var checks errgroup.Group
	for _, at := range offices {
		checks.Go(func() error {
			// The statement waits for the office to reach the ledger's end, which the tables then have too.
			err := o.bill(ctx, at, b)
			if err == nil {
				err = errors.Join(o.list(ctx, at, b), o.pry(ctx, at, b))
			}
			if err != nil {
				f.Add(officeSilent, "%s: %v", at.Name, err)
			}
			if at.Database == "" {
				f.Skip("P46, by the tables of %s: it does not run on this machine", at.Name)
			} else if err := b.tables(ctx, at); err != nil {
				f.Add(wrongTables, "%s: %v", at.Name, err)
			}
			return nil
		})
	}
	checks.Wait()
}

func (o *Offices) open(keys *client.Keys, at Office) *office.Client {
	c := office.New(o.Ledger.Member(keys).WithTimeout(patience), office.Contact{Address: at.Address})
	c.Wait = catchUp
	return c
}

// An account is one member's line of a statement. A run's sums fit in these.
type account struct{ boughtWh, soldWh, due int64 }

func (a account) plus(b account, times int64) account {
	return account{a.boughtWh + times*b.boughtWh, a.soldWh + times*b.soldWh, a.due + times*b.due}
}

// owed returns each member's account of the deals that stand.
func (b *book) owed() map[string]account {
	accounts := make(map[string]account)
	b.each(func(_ uint64, t *history.Trade) {
		if t.Kind != history.Deal || b.ended[t.Deal].Trade != nil {
			return
		}
		sale := b.Bodies.Sale(b.Start, t)
		seller, buyer, wh := b.names[sale.Seller], b.names[sale.Buyer], int64(sale.AmountWh)
		accounts[seller] = accounts[seller].plus(account{soldWh: wh, due: wh * sale.Price}, 1)
		accounts[buyer] = accounts[buyer].plus(account{boughtWh: wh, due: -wh * sale.Price}, 1)
	})
	return accounts
}

// bill checks what the run has added to the statement of all members.
func (o *Offices) bill(ctx context.Context, at Office, b *book) error {
	left, c := b.owed(), o.open(o.Settlement, at)
	b.Checked("statement_lines", len(left))
	var period office.Period
	period.From, period.To = history.Deliveries(b.Start)
	add := func(asOf uint64, times int64) error {
		period.AsOf = asOf
		_, err := c.Statement(ctx, period, func(l *office.Line) error {
			line := account{small(l.BoughtWh.Big()), small(l.SoldWh.Big()), small(l.Due.Billionths.Big())}
			left[l.Member] = left[l.Member].plus(line, times)
			return nil
		})
		return err
	}
	err := add(uint64(len(b.order.IDs)), -1)
	if err == nil && b.first > 1 { // an earlier load may have made deals for the same period
		err = add(b.first-1, 1)
	}
	if err != nil {
		return err
	}
	for _, name := range b.names {
		if left[name] != (account{}) {
			b.Add(wrongBill, "that of %s for %s is short by %+v", at.Name, name, left[name])
		}
	}
	return nil
}

// small returns n, or a number that no account has if n does not fit.
func small(n *big.Int) int64 {
	if !n.IsInt64() {
		return 1 << 62
	}
	return n.Int64()
}

// sample returns the positions of all the trades of some members: first those with a deal that has ended, and then any.
func (b *book) sample() map[int32][]uint64 {
	inboxes := make(map[int32][]uint64)
	for _, trades := range [][]history.Trade{b.Endings, b.Trades} {
		for i := 0; i < len(trades) && len(inboxes) < inboxesListed; i++ {
			inboxes[trades[i].To] = nil
		}
	}
	b.each(func(position uint64, t *history.Trade) {
		for _, party := range slices.Compact([]int32{t.From, t.To}) {
			if own, sampled := inboxes[party]; sampled {
				inboxes[party] = append(own, position)
			}
		}
	})
	return inboxes
}

// list reads the sample's inboxes as the office gives them. An SDK would refuse a stranger's entry, and so hide it from the history.
func (o *Offices) list(ctx context.Context, at Office, b *book) error {
	var lists errgroup.Group
	lists.SetLimit(8)
	for member, own := range b.sample() {
		lists.Go(func() error {
			var entries []office.Entry
			for page, err := range o.open(o.Members[member], at).List(ctx, office.Query{After: b.first - 1}) {
				if err != nil {
					return err
				}
				entries = append(entries, page...)
			}
			b.listed(at.Name, member, own, entries)
			return nil
		})
	}
	return lists.Wait()
}

// listed checks a member's whole inbox against the positions of its own trades.
func (b *book) listed(at string, member int32, own []uint64, entries []office.Entry) {
	given := make(map[uint64]bool, len(entries))
	for _, e := range entries {
		given[e.Position] = true
		t := b.byID[e.ID]
		if t == nil { // a cheater's, or one that another tool saved
			continue
		}
		item := history.Heard{
			Member: member, Through: uint64(len(b.order.IDs)), Position: e.Position, ID: e.ID,
			Kind: t.Kind, Got: b.Sent(t), Repeats: e.Repeats, EndedBy: e.EndedBy,
		}
		b.heardItem(&item, b.ended)
	}
	for _, position := range own {
		if !given[position] {
			b.Add(missed, "position %d, of controller %d, at %s after the run", position, member, at)
		}
	}
	b.Checked("inbox_entries_listed", len(entries))
}

// pry has a member ask for sums that are not its own, which the office itself must refuse.
func (o *Offices) pry(ctx context.Context, at Office, b *book) error {
	victim := b.byID[b.order.IDs[b.first-1]].To
	stranger := (int(victim) + 1) % len(o.Members)
	for _, whose := range []string{o.Names[victim], ""} {
		period := office.Period{Member: whose}
		period.From, period.To = history.Deliveries(b.Start)
		_, err := o.open(o.Members[stranger], at).Statement(ctx, period, func(*office.Line) error { return nil })
		switch {
		case err == nil:
			b.Add(shown, "%s gave %s the statement of others", at.Name, o.Names[stranger])
		case errors.Is(err, client.ErrNotAuthorized):
			b.Checked("strangers_refused_by_offices", 1)
		default:
			return err
		}
	}
	return nil
}
