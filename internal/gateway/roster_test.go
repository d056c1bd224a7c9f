package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/stall"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/rosters"
	"tidewater.example/sealed/internal/storage/member"
)

func TestARemovedGatewayIsNotReady(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		enact := func(number uint64, gateway sign.PublicKey, ready bool) {
			roster := &member.Roster{Ledger: r.genesis.ID(), Number: number, Gateways: []genesis.Gateway{{Name: "g", Address: "g:1", Key: gateway}}}
			roster.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, roster.Digest())}
			r.must(roster.Save(r.roster))
			var height uint64
			r.with(func() {
				r.inForce = roster.Ref()
				height = r.seal(ledger.Body{}).Header.Height
			})
			r.until(r.client, "the gateway is ready exactly if it is listed", func(s *api.StatusResponse) bool {
				return s.Height == height && s.Roster == number && s.Ready == ready
			})
		}
		self := r.gateway.Load().Key.Public()
		enact(2, self, true)
		enact(3, sign.NewKey().Public(), false)
		enact(4, self, true)
	})
}

func TestAGatewaySaysWhenItLacksTheRosterInForceAndServesOn(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		g := r.gateway.Load()
		after := func(before *member.Roster) *member.Roster {
			next := &member.Roster{
				Ledger: before.Ledger, Number: before.Number + 1, Earlier: append(slices.Clone(before.Earlier), before.Digest()),
				Cards: before.Cards, Gateways: []genesis.Gateway{{Name: "g", Address: "g:1", Key: g.Key.Public()}},
			}
			next.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, next.Digest())}
			return next
		}
		hand := func(roster *member.Roster) {
			r.must(roster.Save(r.roster))
			r.until(r.client, "the gateway has taken the roster", func(s *api.StatusResponse) bool { return s.Roster == roster.Number })
		}
		first := after(g.members.roster.Load().Roster)
		second := after(first)
		hand(first)
		r.with(func() { r.registry.Gateways = first.Gateways })
		check := func(when string, inForce ledger.RosterRef, stale bool) {
			r.enact(r.client, inForce)
			r.trade(0)
			time.Sleep(time.Second) // for readiness to be judged again
			r.until(r.client, "the gateway is ready", (*api.StatusResponse).GetReady)
			status, err := r.client.Status(r.ctx)
			r.must(err)
			waits := slices.ContainsFunc(g.waits(), func(w stall.Wait) bool { return w.For == "roster" })
			if status.StaleRoster != stale || waits != stale {
				t.Errorf("%s: the status says stale = %v, and the log waiting = %v", when, status.StaleRoster, waits)
			}
		}
		check("with the roster in force", first.Ref(), false)
		check("with a rival of the same number", ledger.RosterRef{Number: first.Number, Digest: digest.Hash{1}}, true)
		check("with the one before", second.Ref(), true)
		hand(second)
		check("once it has come", second.Ref(), false)
		hand(after(second))
		check("with a roster that is ahead of its blocks", second.Ref(), false)
	})
}

func TestAnUploadedRosterIsUsedOnlyOnceABlockNamesIt(t *testing.T) {
	for _, flat := range []bool{false, true} {
		t.Run(fmt.Sprint("flat ", flat), func(t *testing.T) {
			simulate(t, 4, func(t *testing.T, r *rig) {
				g := r.gateway.Load()
				before := g.members.roster.Load().Roster
				upload := func(signer *sign.PrivateKey, newcomers int) (*member.Roster, error) {
					next := &member.Roster{
						Flat: flat, Ledger: before.Ledger, Number: 2, Earlier: []digest.Hash{before.Digest()},
						Cards:    append(slices.Clone(before.Cards), member.Card{Name: "newcomer", Address: r.members[rigMembers].Address(), Since: 2}),
						Gateways: []genesis.Gateway{{Name: "g", Address: "g:1", Key: g.Key.Public()}},
					}
					for i := range newcomers {
						c := member.Card{Name: fmt.Sprint("building-", i), Since: 2}
						copy(c.Sign[:], c.Name)
						copy(c.Read[:], c.Name)
						next.Cards = append(next.Cards, c)
					}
					next.Endorsements = []genesis.Endorsement{genesis.Endorse(signer, next.Digest())}
					return next, rosters.Upload(r.ctx, r.client, member.Serve(next))
				}
				_, err := upload(sign.NewKey(), 0)
				r.want(code.Malformed, err)
				ordered, err := upload(r.authority, 4000)
				r.must(err)
				_, err = upload(r.authority, 1) // never ordered
				r.must(err)
				r.trade(0)
				r.fails(code.UnknownMember, r.submit(r.client, rigMembers, r.split(r.draft(rigMembers))))

				r.with(func() { r.inForce = ordered.Ref() })
				time.AfterFunc(rosterWait/2, func() { r.with(func() { r.seal(ledger.Body{}) }) })
				request := &api.RosterRequest{AtLeast: 2}
				response, err := r.client.Roster(r.ctx, api.NewCredential(r.members[0].Signer()), request)
				if err != nil || !slices.Equal(response.Head, member.Serve(ordered).Head) {
					t.Errorf("a member that hears of the block first does not get its roster: %v", err)
				}
				r.trade(rigMembers)
				if kept, err := member.LoadRoster(r.roster, r.genesis); err != nil || !kept.Is(ordered.Ref()) {
					t.Errorf("the gateway's file lacks the roster in force: %v", err)
				}

				_, err = r.client.Roster(r.ctx, api.NewCredential(g.Key), request)
				r.must(err)
				_, err = r.client.Roster(r.ctx, api.NewCredential(sign.NewKey()), request)
				r.want(code.UnknownMember, err)
				_, err = r.client.Roster(r.ctx, nil, request)
				r.want(code.Unauthenticated, err)
				_, err = r.client.Tip(r.ctx, api.NewCredential(g.Key), make([]byte, 32))
				r.want(code.UnknownMember, err)
			})
		})
	}
}

func TestAnUploadedRosterOutlastsARestartBeforeItsBlock(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		before := r.gateway.Load().members.roster.Load().Roster
		next := &member.Roster{
			Ledger: before.Ledger, Number: 2, Earlier: []digest.Hash{before.Digest()},
			Cards: append(slices.Clone(before.Cards), member.Card{Name: "newcomer", Address: r.members[rigMembers].Address(), Since: 2}),
		}
		next.Endorsements = []genesis.Endorsement{genesis.Endorse(r.authority, next.Digest())}
		own := filepath.Dir(r.roster)
		r.must(os.Rename(own, own+".away"))
		r.want(code.Unavailable, rosters.Upload(r.ctx, r.client, member.Serve(next)))
		r.must(os.Rename(own+".away", own))
		r.must(rosters.Upload(r.ctx, r.client, member.Serve(next)))

		folder := t.TempDir()
		r.must(os.CopyFS(folder, os.DirFS(own)))
		r.roster = filepath.Join(folder, filepath.Base(r.roster))
		restarted := r.startGateway()
		r.must(os.Rename(folder, folder+".away"))
		r.with(func() {
			r.inForce = next.Ref()
			r.seal(ledger.Body{})
		})
		_, err := restarted.Roster(r.ctx, r.as(0), &api.RosterRequest{AtLeast: 2})
		r.must(err)
		time.Sleep(time.Second)
		r.must(os.Rename(folder+".away", folder))
		time.Sleep(3 * rosterWait)
		if kept, err := member.LoadRoster(r.roster, r.genesis); err != nil || !kept.Is(next.Ref()) {
			t.Errorf("a write that failed is not repeated: %v", err)
		}
		if left := r.gateway.Load().members.stagedFiles(); len(left) > 0 {
			t.Errorf("these stay: %v", left)
		}
	})
}
