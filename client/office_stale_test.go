package client_test

import (
	"context"
	"net"
	"testing"

	"tidewater.example/sealed/office"
)

func TestANewClosingsCheckOfStaleSharesTakesNoSecondCall(t *testing.T) {
	t.Parallel()
	g := newMarket(t)
	g.Trade(1, 100)
	g.Trade(1, 100)
	contact, _ := g.runOffice()
	o, ctx, calls := office.New(g.member(settlementSeed), contact), within(t, ample), 0
	o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		calls++
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	asksAbout := func(p office.Period) bool {
		before := calls
		_, err := o.StaleShares(ctx, p)
		g.must(err)
		return calls > before
	}
	closed := someDay
	for asks := true; asks; asks = asksAbout(closed) { // a starved office does not wait for its check
		summary, err := o.Statement(ctx, someDay, nil)
		g.must(err)
		closed.AsOf, closed.Without = summary.AsOf, summary.Without
	}
	earlier, longer := closed, closed
	earlier.AsOf--
	longer.To = longer.To.AddDate(0, 0, 1)
	if !asksAbout(earlier) || !asksAbout(longer) || !asksAbout(someDay) {
		t.Error("the statement's word is taken for another closing, or another period")
	}
}
