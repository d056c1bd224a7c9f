package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"tidewater.example/sealed/client"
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
	return f.with(func(member *client.Member) error {
		o, err := office.Open(member.WithTimeout(f.Timeout), f.Profile)
		if err != nil {
			return err
		}
		o.Wait = f.Timeout
		return do(o)
	})
}

type inboxCommand struct {
	officeFlags
	After uint64 `placeholder:"POSITION" help:"Go on after this position."`
	timeFlags
}

func (c *inboxCommand) Run(ctx context.Context) error {
	return c.withOffice(func(o *office.Client) error {
		o.OnGap = func(gap office.Gap) {
			fmt.Fprintf(os.Stderr, "Your trades at positions %v were written off, and an inbox up to position %d may have lacked them. --after %d lists them.\n", gap.Returned, c.After, gap.Returned[0]-1)
		}
		for item, err := range o.Inbox(ctx, office.Query{After: c.After, Since: c.Since, Until: c.Until}) {
			if err == nil && c.JSON {
				err = json.NewEncoder(os.Stdout).Encode(item)
			} else if err == nil {
				_, err = fmt.Println(item.Position, item.ID, item.Time.Format(time.RFC3339), describe(item))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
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
	case item.Repeats > 0:
		text += fmt.Sprintf(" (repeats %d)", item.Repeats)
	case item.EndedBy > 0:
		text += fmt.Sprintf(" (ended by %d)", item.EndedBy)
	case item.Deal != nil && item.Deal.Reason != "":
		text += fmt.Sprintf(" (%q)", item.Deal.Reason)
	}
	return text
}
