package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/office"
)

// serveFalseList has the key of the true office, and answers every call with the same purchases. It counts the calls.
func serveFalseList(t *testing.T, c *devnet.Cluster, purchases ...office.Share) (address string, calls *atomic.Int64) {
	owner, err := client.Open(c.ProfileDir("settlement"))
	must(t, err)
	defer owner.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", pin.Server(owner.Keys().Signer()))
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	calls = new(atomic.Int64)
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		type frame = officeapi.Frame[office.Share, office.Summary]
		out := json.NewEncoder(w)
		for _, s := range purchases {
			s.Member, s.Counterparty, s.Side = "m4", "m5", office.Bought
			out.Encode(frame{Item: &s})
		}
		out.Encode(frame{End: &office.Summary{Without: office.None, StillWithout: office.None, Lacks: office.None}})
	}))
	return listener.Addr().String(), calls
}

// outliveAFalseOffice has an office list deals that m4 has never made.
func outliveAFalseOffice(t *testing.T, c *devnet.Cluster) {
	profile := c.ProfileDir("m4")
	contacts := filepath.Join(profile, office.ContactFile)
	honest, err := os.ReadFile(contacts)
	must(t, err)
	startAt := func(address string) *process {
		must(t, os.WriteFile(contacts, fmt.Appendf(nil, "[[office]]\naddress = %q\n", address), 0o600))
		return start(t, profile)
	}

	// In UTC this delivery ends in the year 10000, which a file of the agent's cannot hold.
	never := time.Date(9999, time.December, 31, 23, 59, 0, 0, time.FixedZone("", -23*60*60))
	address, calls := serveFalseList(t, c, office.Share{Deal: deal.ID{1}, SignedWh: 1, DeliveryStart: delivery, DeliveryEnd: never})
	p := startAt(address)
	waitUntil(t, "the agent has asked again", func() bool {
		p.call(200, "GET /metrics", "", "")
		return calls.Load() > 1
	})
	p.kill()

	seller := start(t, c.ProfileDir("m5"))
	seller.setLimits("max_price = 9000000")
	dear := seller.call(200, "POST /v1/offers", client.NewKey(), strings.NewReplacer(`"buy"`, `"sell"`, `kwh": 0`, `kwh": 9000000`).Replace(terms("m4", "")))
	end := delivery.Add(15 * time.Minute)
	address, _ = serveFalseList(t, c,
		office.Share{Deal: decode[deal.Offer](t, dear).Deal, SignedWh: 7, DeliveryStart: delivery, DeliveryEnd: end},
		office.Share{Deal: deal.ID{0xff}, SignedWh: 10_000, DeliveryStart: delivery, DeliveryEnd: end}) // as an offer, it is open until 2105
	p = startAt(address)
	waitUntil(t, "the agent counts both", func() bool {
		return strings.Contains(p.call(200, "GET /metrics", "", ""), "sealed_agent_commitments 2\n")
	})
	p.passes("max_price", "POST /v1/deals?wait=300", "dear", dear)
	p.kill()

	must(t, os.WriteFile(contacts, honest, 0o600))
	start(t, profile).call(200, "POST /v1/offers", client.NewKey(), termsOf(10_000, "m5", ""))
}
