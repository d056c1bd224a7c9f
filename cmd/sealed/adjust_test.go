package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
)

// halfvoid PROFILE TRADE saved|queued leaves what `sealed deal void --reason fraud` would have, had it been killed at its trade to the seller.
func halfvoid(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	m, err := client.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	defer m.Close()
	id, err := client.ParseID(args[1])
	ts.Check(err)
	_, v, err := deal.Read(ctx, m, id)
	ts.Check(err)
	body, err := deal.VoidBody(v.Terms, "fraud")
	ts.Check(err)
	outbox, err := profileFlag{Profile: ts.MkAbs(args[0])}.outbox(m)
	ts.Check(err)
	half := client.Request{Reference: fmt.Sprint("sealed/void/", v.Deal, "/2/", v.Terms.Seller), To: v.Terms.Seller, Body: body}
	if args[2] == "queued" {
		_, err = outbox.Add(ctx, half)
	} else {
		_, _, err = outbox.SubmitRequest(ctx, half)
	}
	ts.Check(err)
}

// halfadjust PROFILE TRADE REVISION WH saves what `sealed deal adjust` would have for a reading of an hour, had it been killed after its trade to the seller.
func halfadjust(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	m, err := client.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	defer m.Close()
	id, err := client.ParseID(args[1])
	ts.Check(err)
	_, v, err := deal.Read(ctx, m, id)
	ts.Check(err)
	var a deal.Adjustment
	a.Revision, _ = strconv.ParseUint(args[2], 10, 64)
	a.AmountWh, _ = strconv.ParseUint(args[3], 10, 64)
	delivery := officeapi.Delivery{Start: v.Terms.Start.Unix(), End: v.Terms.End.Unix()}
	hour := officeapi.Delivery{Start: delivery.Start, End: delivery.Start + 3600}
	body, err := deal.AdjustBody(v.Terms, a, officeapi.MeteredReason(delivery, hour, int64(a.AmountWh), int64(v.Terms.AmountWh)))
	ts.Check(err)
	_, _, err = m.Place(ctx, client.Order{
		Reference: fmt.Sprint("sealed/adjust/", v.Deal, "/", a.Revision, "/2/", v.Terms.Seller), To: v.Terms.Seller,
		Body: func(_, _ client.Address) ([]byte, error) { return body, nil },
	})
	ts.Check(err)
}

// announced PROFILE TRADE REVISION checks that a revision which is whole with one trade was announced. It then announces the next,
// which is all that the ledger has of a run that was killed while a gateway held that revision's trade.
func announced(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	m, err := client.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	defer m.Close()
	id, err := client.ParseID(args[1])
	ts.Check(err)
	_, v, err := deal.Read(ctx, m, id)
	ts.Check(err)
	revision, _ := strconv.ParseUint(args[2], 10, 64)
	key := func(revision uint64) string { return officeapi.AnnouncementKey(m.Ledger().KeyMark(), v.Deal, revision) }
	_, err = m.Outcome(ctx, client.Order{Reference: key(revision), To: deal.Office, Body: func(_, _ client.Address) ([]byte, error) { return []byte{0}, nil }})
	if !errors.Is(err, client.ErrEnded) {
		ts.Fatalf("revision %d was not announced: %v", revision, err)
	}
	_, err = m.Withdraw(ctx, key(revision+1))
	ts.Check(err)
}

// cancelunaccepted MAKER TAKER OFFER cancels the deal of an offer that nobody has accepted, and leaves no note in the taker's profile.
func cancelUnaccepted(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	var parties [2]*client.Member
	for i := range parties {
		m, err := client.Open(ts.MkAbs(args[i]))
		ts.Check(err)
		defer m.Close()
		parties[i] = m
	}
	offer, err := deal.ParseOffer([]byte(ts.ReadFile(args[2])))
	ts.Check(err)
	cancellation, err := deal.ProposeCancel(ctx, parties[0], &offer.Terms, time.Time{})
	ts.Check(err)
	body, err := cancellation.Body()
	ts.Check(err)
	_, _, err = parties[1].Place(ctx, client.Order{Reference: client.NewKey(), To: offer.Maker, Body: func(_, _ client.Address) ([]byte, error) { return body, nil }})
	ts.Check(err)
}
