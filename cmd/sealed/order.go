package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/ops/cli"
)

type keyCommand struct {
	Profile *string `placeholder:"DIR" help:"Make the key for this member's ledger. An offer needs that on a ledger that follows a lost one."`
}

func (c *keyCommand) Run() error {
	if c.Profile == nil {
		_, err := fmt.Println(client.NewKey())
		return err
	}
	return profileFlag{*c.Profile}.with(func(member *client.Member) error {
		_, err := fmt.Println(member.NewKey())
		return err
	})
}

type submitCommand struct {
	tradeFlags

	// Ref makes a second run safe after a crash or a timeout. It has no default, because only the caller can
	// tell a retry from a second, equal sale. Set it in any script that may retry. See docs/clients.md.
	Ref string `placeholder:"KEY" help:"The order's key: one from 'sealed key', or any text of your own, such as an order number. With one, running the command again is safe, from any copy of the profile. Without one, each run is a new order."`
}

func (c *submitCommand) Run(ctx context.Context) error {
	return c.withBody(ctx, func(ctx context.Context, member *client.Member, body []byte) error {
		if c.Ref == "" {
			return submitUnderNewKey(ctx, member, client.Order{To: c.To, Body: func(_, _ client.Address) ([]byte, error) { return body, nil }})
		}
		outbox, err := c.outbox(member)
		if err != nil {
			return err
		}
		return printAnswer(outbox.SubmitRequest(ctx, client.Request{Reference: c.Ref, To: c.To, Body: body}))
	})
}

// submitUnderNewKey shows the key before a draft leaves, so that the caller can repeat an order whose answer is lost.
// The order stays out of the outbox, since a caller that gives no key expects nothing to be sent after the command has ended.
func submitUnderNewKey(ctx context.Context, member *client.Member, order client.Order) error {
	sent := false
	order.Check = func(context.Context) error {
		if !sent {
			fmt.Fprintf(os.Stderr, "To repeat this order safely, add: --ref %s\n", order.Reference)
		}
		sent = true
		return nil
	}
	order.Reference = member.NewKey()
	receipt, _, err := member.Place(ctx, order)
	if !sent && (errors.Is(err, code.TooEarly) || errors.Is(err, code.LostKey)) {
		// The key was dated with no call. By now the member knows the ledger's time, and when a lost card was retired.
		// A key's time has whole seconds, and must lie in a later one than that retirement.
		time.Sleep(time.Second)
		order.Reference = member.NewKey()
		receipt, _, err = member.Place(ctx, order)
	}
	_, pending := errors.AsType[*client.PendingError](err)
	mayBind := sent && pending || receipt != nil && !errors.Is(err, code.Ended)
	err = printReceipt(receipt, err)
	if err != nil && mayBind {
		return cli.Unrepeatable(err)
	}
	return err
}

// printAnswer is printReceipt for the answer to a key.
func printAnswer(receipt *client.Receipt, repeated bool, err error) error {
	if repeated && err == nil {
		fmt.Fprintf(os.Stderr, "The reference has had this trade since %s, so no new one was made.\n", receipt.Time.UTC().Format(time.RFC3339))
	}
	return printReceipt(receipt, err)
}

// outboxFlags are those of a command that works on the profile's outbox.
type outboxFlags struct {
	profileFlag
	Timeout time.Duration `default:"30s" help:"How long to keep trying. Running the command again is safe."`
}

func (f outboxFlags) withOutbox(ctx context.Context, do func(context.Context, *client.Outbox) error) error {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	return f.with(func(member *client.Member) error {
		outbox, err := f.outbox(member)
		if err != nil {
			return err
		}
		return do(ctx, outbox)
	})
}

type withdrawCommand struct {
	outboxFlags
	Ref string `required:"" placeholder:"KEY" help:"The key of the order to give up."`
}

func (c *withdrawCommand) Run(ctx context.Context) error {
	return c.withOutbox(ctx, func(ctx context.Context, outbox *client.Outbox) error {
		// The SDK takes a spelling that is not bare only as an old reference, and otherwise refuses it with no effect.
		receipt, err := outbox.Withdraw(ctx, c.Ref)
		if bare, invalid := client.BareKey(c.Ref); errors.Is(err, code.Malformed) && invalid == nil && bare != c.Ref {
			receipt, err = outbox.Withdraw(ctx, bare)
		}
		if err == nil {
			fmt.Fprintln(os.Stderr, "The key is ended: it has no trade that binds, and never will.")
		}
		return printReceipt(receipt, err)
	})
}

type outboxCommands struct {
	List  outboxList  `cmd:"" help:"Print a line of JSON for each order in the outbox. It needs no network."`
	Flush outboxFlush `cmd:"" help:"Send the orders that wait, and print the receipts of those that bind."`
}

type outboxList struct{ outboxFlags }

func (c *outboxList) Run(ctx context.Context) error {
	type line struct {
		Key        string          `json:"key"`
		To         string          `json:"to,omitempty"`
		QueuedAt   time.Time       `json:"queued_at"`
		Withdrawal bool            `json:"withdrawal,omitempty"`
		Failure    *client.Failure `json:"failure,omitempty"`
	}
	return c.withOutbox(ctx, func(ctx context.Context, outbox *client.Outbox) error {
		queued, err := outbox.List(ctx)
		if err != nil {
			return err
		}
		for _, q := range queued {
			if err := json.NewEncoder(os.Stdout).Encode(line{q.Key, q.To, q.QueuedAt.UTC(), q.Withdrawal, q.Failure}); err != nil {
				return err
			}
		}
		return nil
	})
}

type outboxFlush struct{ outboxFlags }

func (c *outboxFlush) Run(ctx context.Context) error {
	return c.withOutbox(ctx, func(ctx context.Context, outbox *client.Outbox) error {
		receipts, err := outbox.Flush(ctx)
		for _, receipt := range receipts {
			err = printReceipt(receipt, err)
		}
		return err
	})
}
