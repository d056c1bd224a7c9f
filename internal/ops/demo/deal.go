package demo

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/office"
)

// The roster's names for the members of the story.
const school, bakery = "m0", "m1"

func (d *demo) deal(ctx context.Context) error {
	noon := time.Now().UTC().Truncate(24 * time.Hour).Add(36 * time.Hour)
	offer, err := deal.ProposeOnce(ctx, d.seller, d.seller.NewKey(), deal.Terms{
		Seller: school, Buyer: bakery, AmountWh: 42_000, Price: 72_500, Start: noon, End: noon.Add(time.Hour), Note: "7.25" + mark,
	})
	if err != nil {
		return err
	}
	d.say("The school signs an offer: 42 kWh tomorrow at noon, at %s.", offer.Note)
	outbox, err := d.buyer.Outbox(filepath.Join(d.cluster.ProfileDir(bakery), "outbox"))
	if err != nil {
		return err
	}
	key := d.buyer.NewKey()
	receipt, _, err := deal.AcceptUnder(ctx, outbox, offer, key)
	if err != nil {
		return err
	}
	if again, repeated, err := deal.AcceptUnder(ctx, outbox, offer, key); err != nil || !repeated || again.ID != receipt.ID {
		return fmt.Errorf("a second acceptance did not get the first receipt: %v", err)
	}
	d.shown("The bakery accepts it, at position %d. Accepting it again gives the same receipt.", receipt.Position)

	if err := d.findInInbox(ctx, offer, receipt); err != nil {
		return err
	}
	if err := d.bill(ctx, offer); err != nil {
		return err
	}
	return d.prove(ctx, offer, receipt)
}

func (d *demo) officeOf(m *client.Member) *office.Client {
	return office.New(m, office.Contact{Address: d.cluster.Office.Address})
}

func (d *demo) findInInbox(ctx context.Context, offer *deal.Offer, receipt *client.Receipt) error {
	began := time.Now()
	for item, err := range d.officeOf(d.seller).Inbox(ctx, office.Query{After: receipt.Position - 1}) {
		if err != nil {
			return err
		}
		if item.Kind == deal.KindDeal && item.Deal.ID == offer.Deal {
			d.shown("The school sees the deal in its inbox at the office, and checks it against the ledger (%s).", since(began))
			return nil
		}
	}
	return errors.New("the deal is not in its seller's inbox")
}

func (d *demo) bill(ctx context.Context, offer *deal.Offer) error {
	claim := energy.Trade{
		Seller: d.stranger.Address().Sign, Buyer: d.buyer.Address().Sign,
		Price: energy.MaxPrice, AmountWh: energy.MaxAmountWh, Start: offer.Start, End: offer.End,
	}
	body, err := claim.MarshalBinary()
	if err == nil {
		_, err = d.stranger.Submit(ctx, d.buyer.Address(), body)
	}
	if err != nil {
		return err
	}
	d.say("A neighbour saves a bill for a billion, which the bakery has not signed.")

	due := make(map[string]string)
	month := office.Days(offer.Start.AddDate(0, 0, 1-offer.Start.Day()), 1, 0, time.UTC)
	_, err = d.officeOf(d.office).Statement(ctx, month, func(l *office.Line) error {
		due[l.Member] = l.Due.String()
		return nil
	})
	if err != nil {
		return err
	}
	if due[school] != "3.045000000" || due[bakery] != "-3.045000000" {
		return fmt.Errorf("the statement is wrong: %v", due)
	}
	d.shown("In the month's statement the bakery owes the school 3.045, and the neighbour nothing.")
	return nil
}

func (d *demo) prove(ctx context.Context, offer *deal.Offer, receipt *client.Receipt) error {
	disclosure, err := d.seller.Prove(ctx, receipt.ID)
	if err != nil {
		return err
	}
	proven, _, err := client.VerifyDisclosure(d.cluster.Genesis, disclosure)
	if err != nil {
		return err
	}
	verdict, err := deal.Judge(proven, d.seller.Ledger().Roster())
	if err != nil || verdict.Kind != deal.KindDeal || verdict.Deal != offer.Deal {
		return errors.Join(errors.New("the disclosure does not prove the deal"), err)
	}
	d.shown("A regulator with no key checks, offline, what the deal said and that both signed it.")
	return nil
}
