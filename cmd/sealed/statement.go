package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"time"
	_ "time/tzdata" // for machines that have no zone files

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/ops/settle"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/office"
)

type statementCommand struct {
	billerFlags
	Month    string        `xor:"period" placeholder:"YYYY-MM" help:"The month of delivery."`
	Day      string        `xor:"period" placeholder:"YYYY-MM-DD" help:"One day of delivery, in place of a month."`
	Before   string        `xor:"period" placeholder:"YYYY-MM" help:"With --corrections, every month of delivery before this one."`
	Zone     string        `required:"" placeholder:"NAME" help:"The time zone, such as Europe/Berlin or UTC."`
	Interval time.Duration `placeholder:"15m" help:"Print a line for each such interval."`
	Member   string        `placeholder:"NAME" help:"Keep to one member. A member needs no grant to name itself."`
	AsOf     *uint64       `placeholder:"POSITION" help:"Count only the trades up to this position. The default is the ledger's last."`
	Without  string        `placeholder:"POSITIONS" help:"The written-off trades that you have accounted for by other means, as in 5-9,12, or none, or @FILE for a long list. They do not count."`

	// Items and Corrections are off because each takes the place of the totals. They only choose the output; see journal/closed-periods.md.
	Items       bool `xor:"output" help:"List the deals behind each line, in place of the totals."`
	Corrections bool `xor:"output" help:"List what has changed since --as-of, in place of the totals. With no period, it does so for every month."`

	Through      *uint64 `placeholder:"POSITION" help:"With --corrections, the position to which they lead. The default is the ledger's last."`
	StillWithout string  `placeholder:"POSITIONS" help:"With --corrections, the written-off trades that do not count at that position."`

	// Earlier releases took these. A count of 0 still means none. Any other is refused with advice, since it must never be taken for a position.
	Lost        *uint64 `hidden:""`
	LostThrough *uint64 `hidden:""`

	asked office.Period // by Validate, since a file of positions may be a pipe, which can be read only once
}

func (c *statementCommand) period() (p office.Period, err error) {
	zone, err := config.Zone(c.Zone)
	if err != nil {
		return p, fmt.Errorf("--zone: %w", err)
	}
	flag, layout, text, months, days := "--month", "2006-01", c.Month, 1, 0
	switch {
	case c.Day != "":
		flag, layout, text, months, days = "--day", time.DateOnly, c.Day, 0, 1
	case c.Before != "":
		flag, text = "--before", c.Before
	}
	first, err := time.Parse(layout, text)
	switch {
	case text == "":
		p = office.Before(office.Ever().To.In(zone))
	case err != nil:
		return p, fmt.Errorf("%s: %q is not a date in the form %s", flag, text, layout)
	case c.Before != "":
		p = office.Before(office.Days(first, 1, 0, zone).From)
	default:
		p = office.Days(first, months, days, zone)
	}
	p.Interval, p.Member = c.Interval, c.Member
	if p.AsOf, p.Without, err = closingOf(c.AsOf, c.Without); err != nil {
		return p, fmt.Errorf("--without: %w", err)
	}
	if c.Lost != nil && p.Without == "" {
		p.Without = office.None
	}
	if p.Through, p.StillWithout, err = closingOf(c.Through, c.StillWithout); err != nil {
		return p, fmt.Errorf("--still-without: %w", err)
	}
	return p, p.CheckCorrections()
}

// closingOf reads a closing's two options. The positions may be in a file, since an argument holds only 128 KiB.
func closingOf(position *uint64, text string) (uint64, office.Positions, error) {
	if path, inFile := strings.CutPrefix(text, "@"); inFile {
		data, err := os.ReadFile(path)
		if err != nil {
			return 0, "", err
		}
		if text = strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff")); text == "" {
			return 0, "", fmt.Errorf("%s is empty; write the positions there, or none", path)
		}
	}
	switch without := office.Positions(text); {
	case position == nil && without == office.All:
		return 0, "", errors.New("all goes only with position 0")
	case position == nil:
		return 0, without, nil
	case *position > 0:
		return *position, without, nil
	case without == "" || without == office.None || without == office.All:
		return 0, office.All, nil
	}
	return 0, "", errors.New("the closing at position 0 has no trade to leave out")
}

// ofManyMonths reports whether no one month or day is named.
func (c *statementCommand) ofManyMonths() bool { return c.Month == "" && c.Day == "" }

func (c *statementCommand) Validate() error {
	switch {
	case c.Zone == "":
		return errors.New("--zone: name the time zone, such as Europe/Berlin or UTC")
	case c.Lost != nil && (*c.Lost != 0 || c.Without != "") || c.LostThrough != nil:
		return errors.New("--lost, --lost-through: a count no longer names the written-off trades; give their positions, as in --without 5-9,12, or --without none")
	case c.Corrections && (c.AsOf == nil || c.Interval != 0):
		return errors.New("--corrections: needs --as-of, the position at which the period was closed, and takes no --interval")
	case !c.Corrections && (c.Before != "" || c.Through != nil || c.StillWithout != ""):
		return errors.New("--before, --through, --still-without: these go only with --corrections")
	case !c.Corrections && c.ofManyMonths():
		return errors.New("--month, --day: give one of them")
	}
	var err error
	c.asked, err = c.period()
	return err
}

func (c *statementCommand) Run(ctx context.Context) error {
	p := c.asked
	print := c.printTotals
	switch {
	case c.Items:
		print = c.printItems
	case c.Corrections:
		print = c.printCorrections
	}
	return c.withBiller(ctx, func(o biller) error {
		summary, err := c.unlessStale(print)(ctx, o, p)
		if summary != nil {
			c.report(os.Stderr, summary, err == nil)
		}
		if errors.Is(err, code.NotAuthorized) && c.Member == "" {
			return fmt.Errorf("%w; to ask for that, give its name as --member", err)
		}
		return err
	})
}

func (c *statementCommand) printTotals(ctx context.Context, o biller, p office.Period) (*office.Summary, error) {
	out := newTable(c.JSON, "member", "start", "bought_wh", "sold_wh", "due", "one_sided_bought_wh", "one_sided_sold_wh", "one_sided_due", "sold_value", "bought_value")
	summary, err := o.Statement(ctx, p, func(l *office.Line) error {
		return out.print(l, settle.AsText(l.Member), l.Start.Format(time.RFC3339), l.BoughtWh.String(), l.SoldWh.String(), l.Due.String(),
			l.OneSided.BoughtWh.String(), l.OneSided.SoldWh.String(), l.OneSided.Due.String(), l.SoldValue.String(), l.BoughtValue.String())
	})
	return summary, out.close(err)
}

func (c *statementCommand) printItems(ctx context.Context, o biller, p office.Period) (*office.Summary, error) {
	out := newTable(c.JSON, "member", "start", "side", "counterparty", "wh", "value", "price_millionths_per_kwh",
		"trade", "position", "deal", "delivery_start", "delivery_end", "signed_wh", "amount_wh", "revision")
	summary, err := o.Items(ctx, p, func(s *office.Share) error {
		return out.print(s, settle.AsText(s.Member), s.Start.Format(time.RFC3339), string(s.Side), settle.AsText(s.Counterparty), fmt.Sprint(s.Wh), s.Value.String(), fmt.Sprint(s.Price),
			s.Trade.String(), fmt.Sprint(s.Position), s.Deal.String(), s.DeliveryStart.Format(time.RFC3339), s.DeliveryEnd.Format(time.RFC3339),
			fmt.Sprint(s.SignedWh), fmt.Sprint(s.AmountWh), fmt.Sprint(s.Revision))
	})
	return summary, out.close(err)
}

func (c *statementCommand) printCorrections(ctx context.Context, o biller, p office.Period) (*office.Summary, error) {
	out := newTable(c.JSON, "position", "kind", "deal", "seller", "buyer", "wh", "due", "start", "trade", "by")
	print := func(k office.Correction, start time.Time) error {
		start = officeapi.InZone(start, start.Location())
		dated := struct {
			office.Correction
			Start time.Time `json:"start"`
		}{k, start}
		return out.print(dated, fmt.Sprint(k.Position), string(k.Kind), k.Deal.String(), settle.AsText(k.Seller), settle.AsText(k.Buyer), fmt.Sprint(k.Wh), k.Due.String(),
			start.Format(time.RFC3339), k.Trade.String(), k.By.String())
	}
	summary, err := o.Review(ctx, p, func(k *office.Correction) error {
		if !c.ofManyMonths() {
			return print(*k, p.From)
		}
		for month := range monthsOf(k, p) {
			if err := print(k.Within(month), month.From); err != nil {
				return err
			}
		}
		return nil
	})
	return summary, out.close(err)
}

// monthsOf yields the months of a period in which a corrected deal is delivered.
func monthsOf(k *office.Correction, p office.Period) iter.Seq[office.Period] {
	return func(yield func(office.Period) bool) {
		year, month, _ := k.DeliveryStart.Date()
		for ; ; month++ {
			m := office.Days(time.Date(year, month, 1, 0, 0, 0, 0, time.UTC), 1, 0, p.To.Location())
			if !m.From.Before(k.DeliveryEnd) || !m.From.Before(p.To) {
				return
			}
			if m.To.After(k.DeliveryStart) && !yield(m) {
				return
			}
		}
	}
}

// report says what an answer rests on. Only a whole one is offered for repeating.
func (c *statementCommand) report(to io.Writer, s *office.Summary, whole bool) {
	say := func(when bool, format string, args ...any) {
		if when {
			fmt.Fprintf(to, format+"\n", args...)
		}
	}
	totals := !c.Corrections
	say(totals, "As of position %d. Trades refused up to there: %d.", s.AsOf, s.Refused)
	say(totals && s.Lost > 0, "Trades written off: %d. They do not count in this statement.", s.Lost)
	say(totals && whole, "To repeat this, give --as-of %d --without %s.", s.AsOf, s.Without)
	say(!totals && whole, "These corrections lead to position %d. For the next ones, give --as-of %[1]d --without %s.", s.Through, s.StillWithout)
	say(!totals && c.ofManyMonths() && c.Before == "", "They are for every month, even those that you have not billed yet. --before leaves those out.")
	say(totals && s.Corrections > 0, "Corrections since then: %d. --corrections lists them.", s.Corrections)
	say(s.OneSidedSince > 0, "Energy trades for this period since position %d: %d. They are no deals, and change the one_sided columns of a statement without --as-of.", s.AsOf, s.OneSidedSince)
	say(s.LostSince > 0, "Trades written off since position %d: %d. Any of them may correct this period.", s.AsOf, s.LostSince)
	say(s.Unmatched > 0, "Deals of any period that were written off, and have been ended or adjusted since position %d: %d. If you billed one by hand, correct it; `sealed settle --from %d` has their terms.", s.AsOf, s.Unmatched, s.FirstUnmatched)
	say(s.Returned > 0 && whole, "Trades that --without names, and that have been recovered: %d. They count in --corrections, so take back what you billed for them by hand.", s.Returned)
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
