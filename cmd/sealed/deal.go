package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/rosters/offices"
	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/office"
)

type dealCommands struct {
	Offer  dealOffer  `cmd:"" help:"Print a signed offer. It saves nothing."`
	Accept dealAccept `cmd:"" help:"Save an offer of a deal or of its cancellation, and print the receipt."`
	Cancel dealCancel `cmd:"" help:"Print a signed offer to cancel the deal that a trade accepted."`
	Void   dealVoid   `cmd:"" help:"As the member named settlement, void the deal that a trade accepted, or a member's deals since a position, and print the receipts."`
	Adjust dealAdjust `cmd:"" help:"As the member named settlement, bill deals for what their sellers' meters show, and print those that change."`
}

type dealOffer struct {
	profileFlag
	To       string         `required:"" placeholder:"MEMBER" help:"The other party, by its name on the roster."`
	Sell     bool           `required:"" xor:"side" help:"Offer to sell."`
	Buy      bool           `required:"" xor:"side" help:"Offer to buy."`
	Wh       uint64         `required:"" placeholder:"N" help:"The amount, in watt-hours."`
	Price    int64          `required:"" signed:"" placeholder:"N" help:"Millionths of the currency for a kWh. Below zero the seller pays."`
	Start    time.Time      `placeholder:"TIME" help:"When delivery starts, as in 2027-06-01T12:00:00+02:00. The default is the next quarter of an hour."`
	Minutes  uint32         `default:"15" help:"How long delivery lasts."`
	ValidFor *time.Duration `xor:"expiry" placeholder:"DURATION" help:"How long the offer can be accepted. It cannot be withdrawn before. The default is 15m."`
	Expires  time.Time      `xor:"expiry" placeholder:"TIME" help:"When the offer expires, in place of --valid-for."`
	Ref      string         `placeholder:"KEY" help:"A key from 'sealed key'. The same key and terms give the same deal, which counts once. The defaults then go by the key's time."`
	Note     string         `placeholder:"TEXT" help:"A note that both parties sign."`
	Timeout  time.Duration  `default:"30s" help:"How long to keep trying, if a newer roster is needed."`
}

func (c *dealOffer) Validate() error {
	switch {
	case c.Sell == c.Buy: // the parser takes --sell=false for a side that was given
		return errors.New("--sell, --buy: give the one that you mean, with no value; false names no side")
	case c.Minutes == 0 || c.Minutes > uint32(deal.MaxDelivery/time.Minute):
		return errors.New("--minutes: choose from 1 to 527040, which is 366 days")
	}
	return nil
}

func (c *dealOffer) Run(ctx context.Context) error {
	const quarter = 15 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.with(func(member *client.Member) error {
		name, err := member.Name(ctx)
		if err != nil {
			return err
		}
		made, trueTime, err := c.madeAt(ctx, member)
		if err != nil {
			return err
		}
		start := cmp.Or(c.Start, trueTime.Truncate(quarter).Add(quarter))
		validFor := *cmp.Or(c.ValidFor, new(deal.DefaultValidity))
		terms := deal.Terms{
			Seller: name, Buyer: c.To, Price: c.Price, AmountWh: c.Wh, Note: c.Note,
			Start: start, End: start.Add(time.Duration(c.Minutes) * time.Minute), Expires: cmp.Or(c.Expires, made.Add(validFor)),
		}
		if c.Buy {
			terms.Seller, terms.Buyer = c.To, name
		}
		offer, err := c.propose(ctx, member, terms)
		if err != nil {
			return err
		}
		return printOffer(offer, notes.Leave(c.Profile, offer, name))
	})
}

func (c *dealOffer) propose(ctx context.Context, member *client.Member, terms deal.Terms) (*deal.Offer, error) {
	if c.Ref != "" {
		return deal.ProposeOnce(ctx, member, c.Ref, terms)
	}
	return deal.Propose(ctx, member, terms)
}

// madeAt returns the time of the offer by the ledger's clock, from which its expiry counts, and by the true one, from
// which its delivery does. Under a key both are the key's time, since a repeat must come to the same terms.
func (c *dealOffer) madeAt(ctx context.Context, member *client.Member) (ledgerTime, trueTime time.Time, _ error) {
	if c.Ref == "" {
		now, err := member.Now(ctx)
		return now, now.Add(min(time.Since(now), 0)), err // of two clocks that differ, the ledger's can only be ahead
	}
	key, err := client.BareKey(c.Ref)
	if err != nil {
		return time.Time{}, time.Time{}, err
	}
	made, dated, err := client.KeyTime(key)
	if err == nil && !dated && (c.Start.IsZero() || c.Expires.IsZero()) {
		err = code.Malformed.Errorf("the key %q has no time, so a repeat would get other defaults and be another deal; give --start and --expires, or a key from `sealed key`", key)
	}
	if err == nil {
		err = member.CheckKey(key)
	}
	return made, made, err
}

func printOffer(offer *deal.Offer, err error) error {
	if err == nil {
		_, err = os.Stdout.Write(config.JSON(offer))
	}
	return err
}

type dealAccept struct {
	profileFlag
	Timeout time.Duration `default:"30s" help:"How long to keep trying. Running the command again is safe."`
	Ref     string        `placeholder:"KEY" help:"A key from 'sealed key', which every repeat must give too. A repeat then prints the first receipt and succeeds."`
	Offer   string        `arg:"" help:"The offer's file, or - for standard input."`
}

func (c *dealAccept) Run(ctx context.Context) error {
	text, err := readInput(c.Offer, deal.MaxOffer)
	if err != nil {
		return err
	}
	offer, err := deal.ParseOffer(text)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.with(func(member *client.Member) error {
		outbox, err := c.outbox(member)
		if err != nil {
			return err
		}
		request, err := offer.Request(member, c.Ref) // another member's offer must not count
		if err != nil {
			return err
		}
		c.learnOfCancellation(ctx, member, offer)
		done, err := notes.LeaveAcceptance(c.Profile, offer, request.Reference)
		if err != nil {
			return err
		}
		defer done()
		if c.Ref != "" {
			return printAnswer(deal.AcceptUnder(ctx, outbox, offer, c.Ref))
		}
		return printReceipt(deal.Accept(ctx, outbox, offer))
	})
}

// learnOfCancellation has the profile note one that another copy of it has made, which the command follows no inbox to hear of.
// If no office answers, the acceptance goes on, since deals must not depend on one.
func (c *dealAccept) learnOfCancellation(ctx context.Context, member *client.Member, offer *deal.Offer) {
	contacts, err := offices.Read(c.Profile)
	if err != nil || offer.Kind != deal.KindDeal {
		return
	}
	card, _ := member.Ledger().Roster().ByKey(member.Address().Sign)
	askInTurn(ctx, offices.Rank(contacts, card.Name), c.Timeout, func(ctx context.Context, contact offices.Contact) error {
		_, err := office.New(member, office.Contact(contact)).Fates(ctx, office.Offered{Deal: offer.Deal, Deadline: offer.Expires, Ledger: offer.Ledger})
		return err
	})
}

// askInTurn asks offices until one answers. Each has its own part of a command's timeout, so that one which hangs
// does not use up the time of the next, and all together leave the command most of it.
func askInTurn(ctx context.Context, contacts []offices.Contact, timeout time.Duration, ask func(context.Context, offices.Contact) error) {
	for _, contact := range contacts {
		ctx, cancel := context.WithTimeout(ctx, timeout/time.Duration(max(30, 3*len(contacts)))) // a second by default
		err := ask(ctx, contact)
		cancel()
		if err == nil {
			return
		}
	}
}

// withTerms gives do the terms of the deal in a trade.
func (f idFlags) withTerms(ctx context.Context, do func(context.Context, *client.Member, *deal.Terms) error) error {
	if new(deal.ID).UnmarshalText([]byte(f.ID)) == nil {
		return code.Malformed.Errorf("that is a deal's ID; give the ID of the trade that accepted it, which its receipt and `sealed inbox` show")
	}
	return f.withID(ctx, func(ctx context.Context, member *client.Member, id client.ID) error {
		terms, err := f.reader(member).Terms(ctx, id)
		if err != nil {
			return err
		}
		return do(ctx, member, terms)
	})
}

type dealCancel struct {
	profileFlag
	Timeout  time.Duration `default:"30s" help:"How long to keep trying."`
	ValidFor time.Duration `default:"24h" help:"How long the other party can accept the cancellation."`
	Heard    string        `placeholder:"FILE" help:"The deal's line from 'sealed inbox --json', or - for standard input, in place of the ID. The trade is then not read through a gateway."`
	ID       string        `arg:"" optional:"" help:"The trade's ID."`
}

func (c *dealCancel) Validate() error {
	if (c.ID == "") == (c.Heard == "") {
		return errors.New("give either the ID of the trade that accepted the deal, or --heard")
	}
	return nil
}

func (c *dealCancel) Run(ctx context.Context) error {
	if c.Heard == "" {
		return idFlags{c.profileFlag, c.Timeout, c.ID}.withTerms(ctx, c.offer)
	}
	text, err := readInput(c.Heard, 2*deal.MaxOffer)
	if err != nil {
		return err
	}
	var line struct{ Deal *deal.Details }
	if err := json.Unmarshal(text, &line); err != nil {
		return code.Malformed.Errorf("--heard: not one line of `sealed inbox --json` (%v)", err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.with(func(member *client.Member) error {
		terms, err := line.Deal.TermsOn(member.Ledger())
		if err != nil {
			return err
		}
		return c.offer(ctx, member, terms)
	})
}

func (c *dealCancel) offer(ctx context.Context, member *client.Member, terms *deal.Terms) error {
	now, err := member.Now(ctx)
	if err != nil {
		return err
	}
	return printOffer(deal.ProposeCancel(ctx, member, terms, now.Add(c.ValidFor)))
}
