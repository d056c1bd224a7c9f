package status

import (
	"testing"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

// Two of four dealers are retired, so the only other node of each of their pools is sure to sit next.
func TestTheSuccessorsOfRetiredDealersMayNotStopTogether(t *testing.T) {
	knownbug.Fails(t, 1766, `the next two dealers may stop`, func(t *testing.T) {
		l := ledgertest.New(t, 4)
		retire := ledger.Decree{Act: ledger.RetireNodes}
		for seat := range 2 {
			retire.Nodes = append(retire.Nodes, ledger.SeatedNode{Seat: seat, Node: l.State.Committee.Seats[seat].Node})
		}
		l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(retire)}})
		gateway := l.Genesis.Gateways[0] // it would be dialled outside the simulation
		l.Add(ledger.Proposal{Notes: []ledger.Note{l.Decree(ledger.Decree{Act: ledger.RemoveGateway, Old: gateway.Key})}})
		n := &scriptedNetwork{chain: l, registry: enact(l, ledger.IssueGrant)}
		bubble.Test(t, func(t *testing.T) {
			o := &Observer{Genesis: l.Genesis, links: n, verifier: ledger.NewVerifier(l.Genesis)}
			r, err := o.Ledger(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			r.Problem = "" // the scripted nodes say nothing of themselves, and all count as ready
			for i := range r.Processes {
				r.Processes[i].ready = true
			}
			var next []string
			for _, pool := range n.registry.Record.Pools[:2] {
				if len(pool) != 1 {
					t.Fatalf("a pool has %d nodes", len(pool))
				}
				next = append(next, pool[0].Name)
			}
			if err := r.MayStop(next[:1], DefaultSpare); err != nil {
				t.Fatalf("one of them must stay up: %v", err)
			}
			if r.MayStop(next, DefaultSpare) == nil {
				t.Error("the next two dealers may stop")
			}
		})
	})
}
