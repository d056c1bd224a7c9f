package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
	_ "time/tzdata" // for machines that have no zone files

	"tidewater.example/sealed/internal/ops/settle"
	"tidewater.example/sealed/office"
)

type statementCommand struct {
	officeFlags
	Month    string        `required:"" xor:"period" placeholder:"YYYY-MM" help:"The month of delivery."`
	Day      string        `required:"" xor:"period" placeholder:"YYYY-MM-DD" help:"One day of delivery, in place of a month."`
	Zone     string        `required:"" placeholder:"NAME" help:"The time zone, such as Europe/Berlin or UTC."`
	Interval time.Duration `placeholder:"15m" help:"Print a line for each such interval."`
	Member   string        `placeholder:"NAME" help:"Keep to one member. A member needs no grant to name itself."`
	AsOf     *uint64       `placeholder:"POSITION" help:"Count only the trades up to this position. The default is the ledger's last."`
	Lost     *uint64       `placeholder:"N" help:"How many written-off trades you have accounted for by other means. While any is written off, it must be exact, and needs --lost-through."`

	LostThrough uint64 `placeholder:"POSITION" help:"The position of the last trade that --lost counts."`

	// Corrections gives what must be billed again after a month was closed. It is off because it takes the place
	// of the totals. Turn it on when a statement reports corrections. It only chooses the output; see journal/office.md.
	Corrections bool `help:"List what the trades after --as-of change in the period's deals, in place of the totals."`
}

func (c *statementCommand) period() (p office.Period, err error) {
	zone, err := time.LoadLocation(c.Zone)
	if err != nil || zone == time.Local || c.Zone == "localtime" { // both stand for this machine's
		return p, fmt.Errorf("--zone: %q is no time zone; name one such as Europe/Berlin", c.Zone)
	}
	flag, layout, text, months, days := "--month", "2006-01", c.Month, 1, 0
	if c.Day != "" {
		flag, layout, text, months, days = "--day", time.DateOnly, c.Day, 0, 1
	}
	first, err := time.Parse(layout, text)
	if err != nil {
		return p, fmt.Errorf("%s: %q is not a date in the form %s", flag, text, layout)
	}
	p = office.Days(first, months, days, zone)
	p.Interval, p.Member, p.AccountedThrough = c.Interval, c.Member, c.LostThrough
	if c.Lost != nil {
		p.AccountedFor, p.ClosedWhole = *c.Lost, *c.Lost == 0
	}
	if c.AsOf != nil {
		p.AsOf = *c.AsOf
	}
	return p, p.Check()
}

func (c *statementCommand) Validate() error {
	switch {
	case c.Month == "" && c.Day == "":
		return nil // the parser says what is missing
	case c.AsOf != nil && *c.AsOf == 0:
		return errors.New("--as-of: positions start at 1")
	case c.Corrections && (c.AsOf == nil || c.Interval != 0):
		return errors.New("--corrections: needs --as-of, the position at which the period was closed, and takes no --interval")
	}
	_, err := c.period()
	return err
}

func (c *statementCommand) Run(ctx context.Context) error {
	p, err := c.period()
	if err != nil {
		return err
	}
	print := c.printTotals
	if c.Corrections {
		print = c.printCorrections
	}
	return c.withOffice(func(o *office.Client) error {
		summary, err := print(ctx, o, p)
		if summary != nil {
			c.report(os.Stderr, summary, p.AccountedFor)
		}
		return err
	})
}

func (c *statementCommand) printTotals(ctx context.Context, o *office.Client, p office.Period) (*office.Summary, error) {
	out := newTable(c.JSON, "member", "start", "bought_wh", "sold_wh", "due", "one_sided_bought_wh", "one_sided_sold_wh", "one_sided_due")
	summary, err := o.Statement(ctx, p, func(l *office.Line) error {
		return out.print(l, settle.AsText(l.Member), l.Start.Format(time.RFC3339), l.BoughtWh.String(), l.SoldWh.String(), l.Due.String(),
			l.OneSided.BoughtWh.String(), l.OneSided.SoldWh.String(), l.OneSided.Due.String())
	})
	return summary, out.close(err)
}

func (c *statementCommand) printCorrections(ctx context.Context, o *office.Client, p office.Period) (*office.Summary, error) {
	out := newTable(c.JSON, "position", "kind", "deal", "seller", "buyer", "wh", "due")
	summary, err := o.Review(ctx, p, func(k *office.Correction) error {
		return out.print(k, fmt.Sprint(k.Position), string(k.Kind), k.Deal.String(), settle.AsText(k.Seller), settle.AsText(k.Buyer), fmt.Sprint(k.Wh), k.Due.String())
	})
	return summary, out.close(err)
}

func (c *statementCommand) report(to io.Writer, s *office.Summary, accountedFor uint64) {
	say := func(when bool, format string, args ...any) {
		if when {
			fmt.Fprintf(to, format+"\n", args...)
		}
	}
	totals, lost := !c.Corrections, s.Lost+s.LostSince
	say(totals, "As of position %d. Trades refused up to there: %d.", s.AsOf, s.Refused)
	say(totals && s.Corrections > 0, "Corrections since then: %d. --corrections lists them.", s.Corrections)
	say(s.OneSidedSince > 0, "Energy trades for this period since position %d: %d. They are no deals, and change the one_sided columns of a statement without --as-of.", s.AsOf, s.OneSidedSince)
	// A restored office is wrong about what was lost when a period was closed, so no advice repeats that number.
	say(totals && s.Lost > 0 && s.Returned == 0, "Trades written off: %d. Account for them from their parties' copies, and give that number to --lost.", s.Lost)
	say(totals && s.Returned > 0, "Trades written off: %d, by this office's record of position %d. Give --lost the number with which you closed the period.", s.Lost, s.AsOf)
	say(totals && s.LastLost > c.LostThrough, "The last of them is at position %d, which goes to --lost-through.", s.LastLost)
	say(s.LostSince > 0, "Trades written off since position %d: %d. Any of them may correct this period. Once you have accounted for them, add them to the --lost with which you closed the period, and give --lost-through %d.", s.AsOf, s.LostSince, s.LastLostSince)
	say(s.Unmatched > 0, "Deals of any period that this office lacks, and that were cancelled or voided since position %d: %d. If you billed one by hand, take it back; `sealed settle --from %d` has their terms.", s.AsOf, s.Unmatched, s.FirstUnmatched)
	say(s.Returned > 0, "Trades that were written off at position %d, and have been recovered since: %d. They count in --corrections, so take back what you billed for them by hand.", s.AsOf, s.Returned)
	say(s.Spared > 0, "Trades up to position %d that are written off, and that this office has all the same: %d. They count in the statement, and are no corrections.", s.AsOf, s.Spared)
	say(accountedFor > lost, "--lost is %d, but the trades written off are %d. One that has been recovered counts like any other, so do not bill it by hand too.", accountedFor, lost)
}

// A table prints CSV, or JSON lines. It prints no header before it has a row or has succeeded, so a refusal leaves no file that looks whole.
type table struct {
	out    *bufio.Writer
	csv    *csv.Writer // nil for JSON
	header []string    // until it is printed
}

func newTable(asJSON bool, header ...string) *table {
	t := &table{out: bufio.NewWriter(os.Stdout)}
	if !asJSON {
		t.csv, t.header = csv.NewWriter(t.out), header // it shares the buffer
	}
	return t
}

func (t *table) printHeader() {
	if t.header != nil {
		t.csv.Write(t.header) // the buffer keeps any error
		t.header = nil
	}
}

func (t *table) print(object any, cells ...string) error {
	if t.csv == nil {
		return json.NewEncoder(t.out).Encode(object)
	}
	t.printHeader()
	return t.csv.Write(cells)
}

func (t *table) close(err error) error {
	if err == nil {
		t.printHeader()
	}
	return errors.Join(err, t.out.Flush())
}
