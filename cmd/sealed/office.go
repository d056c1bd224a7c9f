package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books"
	"tidewater.example/sealed/internal/service/daemon"
	"tidewater.example/sealed/office"
)

type officeCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The office's TOML file."`
}

func (c *officeCommand) Run(ctx context.Context) error {
	return daemon.Main(ctx, books.RunOffice, c.Config)
}

type officeFlags struct {
	profileFlag
	Timeout time.Duration `default:"30s" help:"How long to wait for the ledger, or for an office that is silent or behind."`

	// JSON gives output that a program can read. Use it in scripts.
	JSON bool `help:"Print JSON lines."`
}

func (f officeFlags) withOffice(do func(*office.Client) error) error {
	return f.withBoth(func(_ *client.Member, o *office.Client) error { return do(o) })
}

func (f officeFlags) withBoth(do func(*client.Member, *office.Client) error) error {
	return f.with(func(member *client.Member) error {
		member = member.WithTimeout(f.Timeout)
		o, err := office.Open(member, f.Profile)
		if err != nil {
			return err
		}
		o.Wait = f.Timeout
		return do(member, o)
	})
}

type inboxCommand struct {
	officeFlags
	After uint64 `placeholder:"POSITION" help:"Go on after this position."`
	timeFlags

	// Follow has an office push each trade with its proof, so no gateway is asked for it. See docs/billing.md.
	Follow bool   `help:"Keep printing trades as they are saved. It waits through outages, and tries each office."`
	Cursor string `placeholder:"FILE" help:"With --follow, go on from the cursor in this file, and keep it up to date."`

	// ReadExpired is as office.Watch has it.
	ReadExpired bool `help:"With --follow, read through a gateway the trades whose proofs the office no longer keeps. That shows the gateway who their counterparty is."`
}

func (c *inboxCommand) Validate() error {
	if !c.Follow && (c.Cursor != "" || c.ReadExpired) {
		return errors.New("--cursor, --read-expired: these go only with --follow")
	}
	return c.timeFlags.Validate()
}

func (c *inboxCommand) Run(ctx context.Context) error {
	return c.withBoth(func(member *client.Member, o *office.Client) error {
		if c.Follow {
			return c.follow(ctx, member, o)
		}
		o.OnGap = func(gap office.Gap) { warnOfGap(gap, c.After) }
		if c.Until.IsZero() {
			o.OnLosses = make(lossWarnings).of
		}
		for item, err := range o.Inbox(ctx, office.Query{After: c.After, Since: c.Since, Until: c.Until}) {
			if err == nil {
				err = c.print(os.Stdout, item)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func warnOfGap(gap office.Gap, cursor uint64) {
	fmt.Fprintf(os.Stderr, "Your trades at positions %v were written off, and an inbox up to position %d may have lacked them. --after %d lists them.\n", gap.Returned, cursor, gap.Returned[0]-1)
}

// lossWarnings are the losses that a run has named. One with no --until calls no period whole, so it goes on past them.
type lossWarnings map[office.Loss]bool

func (w lossWarnings) of(losses []office.Loss) {
	for _, l := range losses {
		if !w[l] {
			w[l] = true
			fmt.Fprintf(os.Stderr, "The trades from %s to %s, up to position %d, were written off before the office had read them, so some of yours may be missing.\n",
				l.Times().From.Format(time.RFC3339), l.Times().Until.Format(time.RFC3339), l.Last)
		}
	}
}

func (c *inboxCommand) print(out io.Writer, item *office.Item) error {
	if c.JSON {
		return json.NewEncoder(out).Encode(item)
	}
	_, err := fmt.Fprintln(out, item.Position, item.ID, item.Time.Format(time.RFC3339), describe(item))
	return err
}

func describe(item *office.Item) string {
	const sale = ": %s sells %s %d Wh at %d, from %s to %s"
	text := string(item.Kind)
	switch d, e := item.Deal, item.OneSided; {
	case d != nil:
		text += fmt.Sprintf(sale, d.Seller, d.Buyer, d.AmountWh, d.Price, d.Start.Format(time.RFC3339), d.End.Format(time.RFC3339))
	case e != nil:
		text += fmt.Sprintf(sale, e.Seller, e.Buyer, e.AmountWh, e.Price, e.Start.Format(time.RFC3339), e.End.Format(time.RFC3339))
	case len(item.Data) > 0:
		text += fmt.Sprintf(": %d bytes from %s to %s", len(item.Data), cmp.Or(item.AuthorName, item.Author.String()), cmp.Or(item.ToName, item.To.String()))
	}
	switch {
	case item.Refusal != "":
		text += fmt.Sprintf(" (%s)", item.Refusal)
	case item.OneSided != nil:
		text += fmt.Sprintf(" (signed by %s alone)", item.AuthorName)
	case item.Deal != nil && item.Deal.Adjustment != nil:
		text += describeAdjustment(item)
	case item.Repeats > 0:
		text += fmt.Sprintf(" (repeats %d)", item.Repeats)
	case item.EndedBy > 0 && item.Kind == deal.KindVoid:
		text += fmt.Sprintf(" (%q, ended by %d)", item.Deal.Reason, item.EndedBy)
	case item.EndedBy > 0:
		text += fmt.Sprintf(" (ended by %d)", item.EndedBy)
	case item.Pending && item.Deal != nil:
		text += fmt.Sprintf(" (%q, not in force until the other party has been sent it)", item.Deal.Reason)
	case item.Adjusted.Revision > 0:
		text += fmt.Sprintf(" (billed for %d Wh by revision %d)", item.Adjusted.AmountWh, item.Adjusted.Revision)
	case item.Deal != nil && item.Deal.Reason != "":
		text += fmt.Sprintf(" (%q)", item.Deal.Reason)
	}
	if item.Amended {
		text += fmt.Sprintf(" (again, since trade %d has changed the deal)", item.Place())
	}
	if item.Returned {
		text += " (out of order, since the ledger wrote it off; it may be a repeat)"
	}
	return text
}

// describeAdjustment says "billed" only of the one that the office counts.
func describeAdjustment(item *office.Item) string {
	own, inForce := item.Deal.Adjustment, item.Adjusted
	text := fmt.Sprintf("%d Wh by revision %d: %q", own.AmountWh, own.Revision, item.Deal.Reason)
	switch {
	case item.EndedBy > 0:
		return fmt.Sprintf(" (%s, but the deal was ended by %d)", text, item.EndedBy)
	case item.Pending:
		return fmt.Sprintf(" (%s, not in force until the other party has been sent it)", text)
	case inForce.Revision == 0:
		return fmt.Sprintf(" (%s; the office does not say whether this is in force)", text)
	case inForce.Overrides(*own):
		return fmt.Sprintf(" (%s, replaced by %d Wh in revision %d)", text, inForce.AmountWh, inForce.Revision)
	}
	return fmt.Sprintf(" (billed for %s)", text)
}
