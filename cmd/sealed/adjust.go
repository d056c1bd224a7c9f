package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/ops/meters"
	"tidewater.example/sealed/internal/ops/settle"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/office"
)

type dealAdjust struct {
	officeFlags
	Interval time.Duration `placeholder:"15m" help:"How long each reading lasts, if the file has no column end."`
	Zone     string        `placeholder:"NAME" help:"The time zone of times that have no offset, such as Europe/Berlin."`
	Decimal  string        `enum:",point,comma" default:"" placeholder:"point|comma" help:"The decimal mark, if the file leaves that open."`
	Dates    string        `enum:",day-first,month-first,year-first" default:"" placeholder:"ORDER" help:"How to read 01/06/27, if the file leaves that open: day-first, month-first or year-first."`
	EndDay   string        `enum:",included,excluded" default:"" placeholder:"included|excluded" help:"Whether a reading takes in the day that its end names, if the file leaves that open."`
	Reason   string        `placeholder:"TEXT" help:"Added to the reason that both parties are sent, such as where the readings come from."`
	Without  string        `placeholder:"POSITIONS" help:"The written-off trades that you have accounted for, as for 'sealed statement'."`

	// Confirm is empty because each of these doubts is most often a slip that gives a wrong bill. See journal/one-meaning.md.
	Confirm []meters.Doubt `enum:"whole,columns,repeats,gaps,no-deals,oversold" placeholder:"DOUBT" help:"Go on despite the doubt that an error has named: whole, columns, repeats, gaps, no-deals or oversold."`

	// DryRun is off because it saves nothing. Turn it on to check a new source of readings. See journal/meter-readings.md.
	DryRun bool `help:"Print what would change, and save nothing."`

	Readings string `arg:"" help:"A CSV file with the columns member, start, and delivered_wh or delivered_kwh, or - for standard input."`

	without office.Positions // Without as Validate has read it, since its file may be a pipe
}

// maxOwnReason leaves room for the sentence that gives the amounts.
const maxOwnReason = 900

// maxReasonWithout also leaves room for the one that names written-off trades.
const maxReasonWithout = 800

func (c *dealAdjust) format() (f meters.Format, err error) {
	f = meters.Format{Interval: c.Interval, Decimal: meters.DecimalMark(c.Decimal), Dates: meters.DateOrder(c.Dates), EndDay: meters.EndDay(c.EndDay), Confirmed: c.Confirm}
	if c.Zone != "" {
		f.Zone, err = config.Zone(c.Zone)
	}
	return f, err
}

func (c *dealAdjust) Validate() error {
	switch _, badZone := c.format(); {
	case badZone != nil:
		return fmt.Errorf("--zone: %w", badZone)
	case c.Interval < 0 || c.Interval%time.Second != 0:
		return errors.New("--interval: give whole seconds, as in 15m")
	case len(c.Reason) > maxOwnReason:
		return fmt.Errorf("--reason: is over %d bytes", maxOwnReason)
	}
	_, without, err := closingOf(nil, c.Without)
	var spans []client.Span
	if err == nil {
		spans, err = without.Spans()
	}
	if err != nil {
		return fmt.Errorf("--without: %w", err)
	}
	if len(spans) > 0 && len(c.Reason) > maxReasonWithout {
		return fmt.Errorf("--reason: is over %d bytes, which is all that fits beside --without", maxReasonWithout)
	}
	c.without = without
	return nil
}

func (c *dealAdjust) Run(ctx context.Context) error {
	file, err := readInput(c.Readings, text.MaxDocument)
	if err != nil {
		return err
	}
	format, _ := c.format() // Validate has checked it
	readings, err := meters.Parse(file, format)
	if err != nil {
		return err
	}
	return c.withBoth(func(member *client.Member, o *office.Client) error {
		adjuster := meters.Adjuster{Member: member, Office: o, Without: c.without, Reason: c.Reason, Timeout: 3 * c.Timeout, DryRun: c.DryRun, Confirmed: c.Confirm}
		report, err := adjuster.Run(ctx, readings)
		c.tell(report, err == nil)
		return c.print(report.Changed, err)
	})
}

// tell names the deals that the readings leave open. It counts the others only after a run that has got through them all.
func (c *dealAdjust) tell(report meters.Report, isWhole bool) {
	out := bufio.NewWriter(os.Stderr)
	defer out.Flush()
	for _, f := range report.Unmetered {
		lack := map[bool]string{false: "No reading", true: "Only some readings"}[f.HasReadings()]
		fmt.Fprintf(out, "%s for %v.\n", lack, &f.Sale)
	}
	if isWhole {
		verb := map[bool]string{false: "Adjusted", true: "To adjust"}[c.DryRun]
		fmt.Fprintf(out, "%s: %d. Deals that had the right amount: %d. Deals that lack a reading, and keep their amount: %d.\n",
			verb, len(report.Changed), report.Standing, len(report.Unmetered))
	}
}

// An adjustedDeal is one line of the output.
type adjustedDeal struct {
	Trade    client.ID `json:"trade"`
	Seller   string    `json:"seller"`
	Buyer    string    `json:"buyer"`
	Start    time.Time `json:"delivery_start"`
	SignedWh int64     `json:"signed_wh"`
	BeforeWh int64     `json:"before_wh"`
	AmountWh int64     `json:"amount_wh"`
}

// print lists what has changed even if the run has failed, and returns that failure.
func (c *dealAdjust) print(changed []meters.Finding, failure error) error {
	out := newTable(c.JSON, "trade", "seller", "buyer", "delivery_start", "signed_wh", "before_wh", "amount_wh")
	for _, f := range changed {
		d := adjustedDeal{f.Trade, f.Seller, f.Buyer, f.Start.UTC(), f.SignedWh, f.BilledWh, f.DeliveredWh()}
		err := out.print(d, d.Trade.String(), settle.AsText(d.Seller), settle.AsText(d.Buyer), d.Start.Format(time.RFC3339),
			fmt.Sprint(d.SignedWh), fmt.Sprint(d.BeforeWh), fmt.Sprint(d.AmountWh))
		if err != nil {
			return errors.Join(failure, err)
		}
	}
	return out.close(failure)
}
