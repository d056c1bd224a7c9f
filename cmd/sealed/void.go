package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/bulk"
	"tidewater.example/sealed/office"
)

type dealVoid struct {
	profileFlag
	Timeout time.Duration `default:"30s" help:"How long to keep trying, for each deal."`
	Reason  string        `required:"" placeholder:"TEXT" help:"Why. Both parties can read it."`
	Member  string        `and:"many" placeholder:"NAME" help:"In place of an ID, void all of this member's deals since --after. The office lists them."`
	After   uint64        `and:"many" placeholder:"POSITION" help:"With --member, the last position at which its key is known to have been safe."`
	ID      string        `arg:"" optional:"" help:"The trade's ID."`
}

func (c *dealVoid) Validate() error {
	switch {
	case (c.ID == "") == (c.Member == ""):
		return errors.New("give either the ID of the trade that accepted the deal, or --member and --after")
	case c.Member != "" && c.After == 0:
		return errors.New("--after: positions start at 1; void the deal at that position by its ID")
	}
	return nil
}

func (c *dealVoid) Run(ctx context.Context) error {
	if c.Member != "" {
		return officeFlags{profileFlag: c.profileFlag, Timeout: c.Timeout}.withBoth(func(member *client.Member, o *office.Client) error {
			return c.voidAll(ctx, member, o)
		})
	}
	return idFlags{c.profileFlag, c.Timeout, c.ID}.withTerms(ctx, func(ctx context.Context, member *client.Member, terms *deal.Terms) error {
		outbox, err := c.outbox(member)
		if err != nil {
			return err
		}
		receipts, err := deal.Void(ctx, outbox, terms, c.Reason)
		for _, receipt := range receipts {
			err = printReceipt(receipt, err)
		}
		return err
	})
}

// voidAll voids the deals that stand as the ledger ends now, and prints the receipts of each once it is void.
func (c *dealVoid) voidAll(ctx context.Context, member *client.Member, o *office.Client) error {
	name, err := member.Name(ctx)
	if err != nil {
		return err
	}
	if name != deal.Office { // or else each deal would be read, and fail by itself
		return client.ErrNotAuthorized.Errorf("only the member named %s can void deals", deal.Office)
	}
	outbox, err := c.outbox(member)
	if err != nil {
		return err
	}
	trades, summary, err := c.standing(ctx, o)
	if err != nil {
		return err
	}
	var printing sync.Mutex
	outcomes, err := bulk.Each(ctx, member, trades, c.Timeout, func(ctx context.Context, id client.ID) error {
		receipts, err := c.voidListed(ctx, outbox, id)
		if err != nil {
			return err
		}
		printing.Lock()
		defer printing.Unlock()
		for _, receipt := range receipts {
			err = printReceipt(receipt, err)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; not every deal is void yet, and running this again does the rest", err)
	}
	var left []error
	for i, outcome := range outcomes {
		if errors.Is(outcome, client.ErrWrittenOff) {
			outcome = client.ErrWrittenOff.Errorf("trade %v is written off, so it cannot be voided, and an office that has it still bills it; take it off the bills by hand", trades[i])
		} else if outcome != nil {
			outcome = fmt.Errorf("%w; trade %v is not void yet", outcome, trades[i])
		}
		if outcome != nil {
			left = append(left, outcome)
		}
	}
	fmt.Fprintf(os.Stderr, "Deals voided: %d, up to position %d. The member can make more until its key is replaced or removed, so run this again then.\n", len(trades)-len(left), summary.Through)
	if summary.LostSince > 0 {
		fmt.Fprintf(os.Stderr, "Trades written off since position %d: %d. Run this again if any is recovered.\n", c.After, summary.LostSince)
	}
	return errors.Join(left...)
}

// standing returns the trades after c.After that accepted a deal of the member's which has not ended. Corrections leave out one that has.
func (c *dealVoid) standing(ctx context.Context, o *office.Client) (trades []client.ID, _ *office.Summary, _ error) {
	p := office.Ever()
	p.Member, p.AsOf = c.Member, c.After
	summary, err := o.Review(ctx, p, func(k *office.Correction) error {
		if k.Kind == deal.KindDeal {
			trades = append(trades, k.Trade)
		}
		return nil
	})
	if summary != nil && errors.Is(err, client.ErrWrittenOff) {
		err = nil // the office bills no trade that it lacks
	}
	return trades, summary, err
}

// voidListed holds the office's word against the ledger first, since a void cannot be undone.
func (c *dealVoid) voidListed(ctx context.Context, outbox *client.Outbox, id client.ID) ([]*client.Receipt, error) {
	saved, v, err := deal.Read(ctx, outbox.Member(), id)
	if err != nil {
		return nil, err
	}
	if v.Kind != deal.KindDeal || saved.Position <= c.After || v.Terms.Seller != c.Member && v.Terms.Buyer != c.Member {
		return nil, office.ErrBadInbox.Errorf("the office lists a trade that is no deal of %s after position %d", c.Member, c.After)
	}
	return deal.Void(ctx, outbox, v.Terms, c.Reason)
}
