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

func TestAReplacedKeyIsToldApartFromARemovedOne(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		members := r.gateway.Load().members
		before := members.roster.Load()
		next := &member.Roster{Ledger: before.Ledger, Number: 2, Earlier: append(slices.Clone(before.Earlier), before.Digest()), Cards: slices.Clone(before.Cards)}
		next.Cards[0].Until, next.Cards[1].Until = 2, 2
		next.Cards = append(next.Cards, member.Card{Name: next.Cards[0].Name, Address: r.members[rigMembers].Address(), Since: 2})
		next.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, next.Digest())}
		r.must(next.Verify(r.genesis))
		members.adopt(next)
		for who, replaced := range []bool{true, false} {
			_, err := r.client.Lookup(r.ctx, r.as(who), &api.LookupRequest{})
			r.want(code.UnknownMember, err)
			if api.IsKeyReplaced(err) != replaced {
				t.Errorf("member %d gets %v", who, err)
			}
		}
	})
}

func TestAKeyThatAnEarlierLedgerRetiredGetsNoRoster(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		members := r.gateway.Load().members
		before := members.roster.Load()
		first := &member.Roster{Ledger: before.Ledger, Number: 1, Cards: slices.Clone(before.Cards)}
		first.Cards[0].Until = 1
		first.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, first.Digest())}
		r.must(first.Verify(r.genesis))
		members.adopt(first)
		_, err := r.client.Roster(r.ctx, r.as(0), &api.RosterRequest{AtLeast: 1})
		r.want(code.UnknownMember, err)
	})
}
