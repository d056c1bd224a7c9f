//go:build !race

package aging_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Genesis then names nobody who could tell a newcomer of the ledger.
func TestSeedsLetNewcomersJoinWhenNoNodeOfGenesisIsLeft(t *testing.T) {
	sim.Run(t, sim.Options{Seats: 4}, func(t *testing.T, c *sim.Cluster) {
		founders, gateway := c.Nodes(), c.Gateways[0]
		until := func(what string, done func() bool) {
			t.Helper()
			for began := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > time.Minute {
					t.Fatalf("waited a minute for %s", what)
				}
			}
		}
		enact := func(draft ledger.Decree) {
			d, err := c.Endorsed(draft, founders[0])
			check(t, err)
			until("a decree", func() bool {
				c.Post(c.Context(), d, gateway) // only a block counts
				return founders[0].Status().Decrees >= d.Number
			})
		}
		for _, p := range append(c.Nodes(), gateway) {
			p.Start()
		}
		seed, err := c.Seed()
		check(t, err)
		member, body := c.Client().Member(seed.Keys(devnet.MemberName(0))).WithTimeout(time.Minute), []byte("saved under the nodes of genesis")
		old, err := member.Submit(c.Context(), member.Address(), body)
		check(t, err)

		var successors []*sim.Process
		for _, founder := range founders {
			successor, entry := c.Successor(founder)
			successor.Start()
			enact(ledger.Decree{Act: ledger.ReplaceNode, Old: founder.Key, Node: entry})
			successors = append(successors, successor)
		}
		enact(ledger.Decree{Act: ledger.CallRound})
		for _, p := range successors {
			until(p.Name+" to deal", func() bool { s := p.Status(); return s.Dealing && s.TipEpoch == s.Epoch && s.Missing == 0 })
		}
		for _, p := range founders {
			p.Crash()
		}

		newcomer := successors[0]
		restart := func(seeds ...string) {
			newcomer.Wipe()
			gateway.Crash()
			check(t, os.RemoveAll(c.OwnRosterPath(gateway.Process)+".seeds")) // a new gateway has noted no addresses
			for _, p := range []*sim.Process{newcomer, gateway} {
				p.Seeds = seeds
				p.Start()
			}
		}
		restart()
		_, err = member.WithTimeout(20*time.Second).Lookup(c.Context(), old.ID)
		if err == nil || newcomer.Status().Height > 0 {
			t.Fatal("the newcomers joined without seeds, so this test shows nothing")
		}

		restart(founders[1].Address, successors[1].Address) // the first is dead
		_, err = member.Submit(c.Context(), member.Address(), []byte("saved under their successors"))
		check(t, err)
		until("the new node to deal", func() bool { s := newcomer.Status(); return s.Dealing && s.Voting && s.Missing == 0 })
		if trade, err := member.Read(c.Context(), old.ID); err != nil || !bytes.Equal(trade.Body, body) {
			t.Errorf("reading the first trade: %v", err)
		}
	})
}
