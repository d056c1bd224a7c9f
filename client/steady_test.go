package client_test

import (
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

func TestASteadySenderLearnsOfTheRosterFromItsReceipts(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGrid(t)
		p.expect(arrives, nil)
		m := g.connect(t, client.Options{Roster: g.first, Dial: p.dial, Patience: time.Second}).Member(readtest.Author)
		for range 20 {
			if _, err := m.Submit(t.Context(), counterparty, body); err != nil {
				t.Fatal(err)
			}
			time.Sleep(300 * time.Millisecond)
		}
		if n := p.count(api.GatewayServiceTipProcedure); n != 1 {
			t.Errorf("twenty trades took %d proofs", n)
		}
	})
}
