package gateway

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/storage/member"
)

func TestARetiredKeyGetsTheRosterThatRetiredItAndNothingElse(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		members := r.gateway.Load().members
		retire := func(who int) {
			before := members.roster.Load()
			next := &member.Roster{Ledger: before.Ledger, Number: before.Number + 1, Earlier: append(slices.Clone(before.Earlier), before.Digest()), Cards: slices.Clone(before.Cards)}
			next.Cards[who].Until = next.Number
			next.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, next.Digest())}
			r.must(next.Verify(r.genesis))
			members.adopt(next)
		}
		fetch := func(atLeast uint64) error {
			_, err := r.client.Roster(r.ctx, r.as(0), &api.RosterRequest{AtLeast: atLeast})
			return err
		}
		retire(0)
		r.must(fetch(2))
		r.fails(code.UnknownMember, r.submit(r.client, 0, r.split(r.draft(0))))

		waited := make(chan error)
		go func() { waited <- fetch(3) }()
		time.Sleep(rosterWait / 2)
		retire(1)
		r.want(code.UnknownMember, <-waited)
		r.want(code.UnknownMember, fetch(2))
	})
}
