package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
)

// halfadjust PROFILE TRADE REVISION WH saves what `sealed deal adjust` would have, had it been killed after its trade to the seller.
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
	body, err := deal.AdjustBody(v.Terms, a, fmt.Sprintf("By the seller's meter, %d of the deal's %d Wh were delivered.", a.AmountWh, v.Terms.AmountWh))
	ts.Check(err)
	_, _, err = m.Place(ctx, client.Order{
		Reference: fmt.Sprint("sealed/adjust/", v.Deal, "/", a.Revision, "/2/", v.Terms.Seller), To: v.Terms.Seller,
		Body: func(_, _ client.Address) ([]byte, error) { return body, nil },
	})
	ts.Check(err)
}
