package main

import (
	"context"
	"errors"
	"time"

	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/ops/salvage"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/office"
)

// A biller answers the questions of sealed statement.
type biller interface {
	Statement(context.Context, office.Period, func(*office.Line) error) (*office.Summary, error)
	Items(context.Context, office.Period, func(*office.Share) error) (*office.Summary, error)
	Review(context.Context, office.Period, func(*office.Correction) error) (*office.Summary, error)
	StaleShares(context.Context, office.Period) ([]office.StaleShare, error)
}

// billerFlags are officeFlags, or else the books of a ledger that has ended.
type billerFlags struct {
	Profile string        `required:"" xor:"biller" placeholder:"DIR" help:"The member's profile."`
	Timeout time.Duration `default:"30s" help:"How long to wait for the ledger, or for an office that is silent or behind."`

	Books   string `required:"" xor:"biller" placeholder:"FILE" help:"In place of an office, read this database from sealed salvage --books."`
	Genesis string `placeholder:"FILE" help:"With --books, the genesis file of the ledger that has ended."`

	// JSON gives output that a program can read. Use it in scripts.
	JSON bool `help:"Print JSON lines."`
}

func (f billerFlags) withBiller(ctx context.Context, do func(biller) error) error {
	if f.Books == "" {
		live := officeFlags{profileFlag: profileFlag{Profile: f.Profile}, Timeout: f.Timeout}
		return live.withOffice(func(o *office.Client) error { return do(o) })
	}
	g, err := genesis.Load(f.Genesis)
	if err != nil {
		return err
	}
	b, err := salvage.OpenBooks(ctx, f.Books, g.ID())
	if err != nil {
		return err
	}
	return errors.Join(do(closedBooks{b}), b.Close())
}

// closedBooks answer as an office would, as of their last trade.
type closedBooks struct{ books *salvage.ClosedBooks }

func (c closedBooks) Statement(ctx context.Context, p office.Period, each func(*office.Line) error) (*office.Summary, error) {
	return askClosed(ctx, c, c.books.Statement, p, false, func(l *office.Line) error {
		inZone(p, &l.Start)
		return each(l)
	})
}

func (c closedBooks) Items(ctx context.Context, p office.Period, each func(*office.Share) error) (*office.Summary, error) {
	return askClosed(ctx, c, c.books.Items, p, false, func(s *office.Share) error {
		inZone(p, &s.Start, &s.DeliveryStart, &s.DeliveryEnd)
		return each(s)
	})
}

func (c closedBooks) Review(ctx context.Context, p office.Period, each func(*office.Correction) error) (*office.Summary, error) {
	return askClosed(ctx, c, c.books.Corrections, p, true, func(k *office.Correction) error {
		inZone(p, &k.DeliveryStart, &k.DeliveryEnd)
		return each(k)
	})
}

func (c closedBooks) StaleShares(ctx context.Context, p office.Period) (stale []office.StaleShare, _ error) {
	_, err := c.books.Stale(ctx, p, c.books.Position(), func(s *office.StaleShare) error {
		stale = append(stale, *s)
		return nil
	})
	return stale, err
}

// A question is a method of the books.
type question[Item any] func(ctx context.Context, p office.Period, through uint64, each func(*Item) error) (*office.Summary, error)

func askClosed[Item any](ctx context.Context, c closedBooks, ask question[Item], p office.Period, corrects bool, each func(*Item) error) (*office.Summary, error) {
	return c.books.Ask(ctx, p, corrects, func(through uint64) (*office.Summary, error) { return ask(ctx, p, through, each) })
}

func inZone(p office.Period, times ...*time.Time) {
	for _, t := range times {
		*t = officeapi.InZone(*t, p.To.Location())
	}
}
