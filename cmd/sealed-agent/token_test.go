package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/devnet"
)

// boundAStolenToken tries, with only the token of m6, for signatures that would outlast that token or ruin a household.
func boundAStolenToken(t *testing.T, c *devnet.Cluster) {
	p, later := start(t, c.ProfileDir("m6")), time.Now().AddDate(20, 0, 0).UTC().Truncate(time.Second)
	year := fmt.Sprintf(`{"to": "m7", "side": "buy", "amount_wh": 300000000, "price_millionths_per_kwh": 2000000, "start": %q, "end": %q}`,
		delivery.Format(time.RFC3339), delivery.AddDate(0, 0, 360).Format(time.RFC3339))
	p.passes("max_cost", "POST /v1/offers", client.NewKey(), year)

	// The thief can work out an offer's terms, which the member's own key does for it here. It cannot sign them.
	m, err := client.Open(p.profile)
	must(t, err)
	defer m.Close()
	key := client.NewKey()
	terms := deal.Terms{Seller: "m6", Buyer: "m7", Price: 1, AmountWh: 7, Start: delivery, End: delivery.Add(time.Hour), Expires: later}
	offer, err := deal.ProposeOnce(context.Background(), m, key, terms)
	must(t, err)
	acceptance, err := offer.Body()
	must(t, err)
	acceptance[len(acceptance)-1] ^= 1
	p.try("POST /v1/trades?to=m7&wait=300", client.NewKey(), string(acceptance))
	p.passes("max_offer_minutes", "POST /v1/offers", key, fmt.Sprintf(
		`{"to": "m7", "side": "sell", "amount_wh": 7, "price_millionths_per_kwh": 1, "start": %q, "end": %q, "expires": %q}`,
		terms.Start.Format(time.RFC3339), terms.End.Format(time.RFC3339), later.Format(time.RFC3339)))

	accepted := start(t, c.ProfileDir("m7")).call(200, "POST /v1/deals?wait=300", client.NewKey(), p.call(200, "POST /v1/offers", client.NewKey(), termsOf(7, "m7", "")))
	cancel := fmt.Sprint("POST /v1/trades/", decode[struct{ ID client.ID }](t, accepted).ID, "/cancellation")
	p.passes("max_offer_minutes", cancel+"?expires="+later.Format(time.RFC3339), "", "")
	p.call(200, cancel, "", "")

	// Nor may it give away what the member earned last month, by any road.
	buyer, err := client.Open(c.ProfileDir("m7"))
	must(t, err)
	defer buyer.Close()
	terms.Start, terms.End, terms.Expires = delivery.AddDate(0, -1, 0), delivery.AddDate(0, -1, 1), time.Time{}
	earned, err := deal.Propose(context.Background(), m, terms)
	must(t, err)
	cancellation, err := deal.ProposeCancel(context.Background(), buyer, &earned.Terms, time.Time{})
	must(t, err)
	body, err := cancellation.Body()
	must(t, err)
	p.passes("max_days_past", "POST /v1/deals", client.NewKey(), asJSON(cancellation))
	p.passes("max_days_past", "POST /v1/trades?to=m7", client.NewKey(), string(body))
	p.passes("max_days_past", cancel, "", asJSON(map[string]any{"deal": deal.Details{ID: earned.Deal, Terms: &earned.Terms}}))
}
