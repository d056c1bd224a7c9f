package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// grant orders a block after which only these members' grant keys have a grant.
func (r *rig) grant(holders ...int) {
	r.with(func() {
		r.registry.Grants = nil
		for _, holder := range holders {
			_, key := r.members[holder].GrantKey()
			r.registry.Grants = append(r.registry.Grants, genesis.Grant{Key: key, From: 1})
		}
		r.seal(ledger.Body{})
	})
	time.Sleep(2 * grantsInterval)
}

// claim has a member ask for a page, with the proof that one member holds another's grant key.
func (r *rig) claim(caller, named, holder int) error {
	secret, _ := r.members[holder].GrantKey()
	claim := read.NewGrantClaim(r.genesis.ID(), r.members[named].Address().Sign, &secret)
	_, err := r.client.Blocks(r.ctx, r.as(caller), &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: 1}, GrantClaim: wire.Marshal(claim)})
	time.Sleep(2 * grantsInterval)
	return err
}

// A stream's reads go to gateways that it has asked for no page.
func TestAReadClaimsAGrantAsAPageDoes(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(1)
		r.grant(0)
		secret, _ := r.members[0].GrantKey()
		claim := read.NewGrantClaim(r.genesis.ID(), r.members[0].Address().Sign, &secret)
		query := &read.Query{Epoch: 1, Height: 1, Reader: claim.Key, Ephemeral: claim.Key, Secret: read.KeyShares, Trades: []int{0}}
		r.client.Read(r.ctx, r.as(0), &api.ReadRequest{Query: wire.Marshal(query), Want: 1, GrantClaim: wire.Marshal(claim)}) // its answer does not matter
		time.Sleep(2 * grantsInterval)
		r.must(r.asking(0, func(_ context.Context, v *visit) error {
			if v.limiter != r.gateway.Load().limiters.granted {
				t.Error("the holder of a grant is served as one of the crowd")
			}
			return nil
		}))
	})
}

// asking serves a member's call for blocks.
func (r *rig) asking(member int, serve func(context.Context, *visit) error) error {
	g := r.gateway.Load()
	token := strings.TrimPrefix(r.as(member).Authorization(g.members.audience, time.Now()), "Bearer ")
	return g.gate(r.ctx, api.Call{Procedure: api.GatewayServiceBlocksProcedure, Token: token}, func(ctx context.Context) error {
		return serve(ctx, ctx.Value(visitKey{}).(*visit))
	})
}

// Members keep still until settlement's page is on its way, and then fill the limiter and renew every call that is ended.
// The page is one block of 4 MB, so it cannot be made any smaller.
func TestNoCrowdCanEndAGrantHoldersPage(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(1)
		r.grant(0)
		r.must(r.claim(0, 0, 0))
		g := r.gateway.Load()
		blocks, _ := g.recent.from(0, 1)
		huge := *blocks[0].entries[0].manifest
		huge.Commitments = make([]byte, 40*batch.MaxTrades*share.MaxCommitmentSize)
		blocks[0].entries[0].manifest = &huge

		shares, calls := make([]admission.Share, 2100), make([]*squatter, 2100)
		for page := range 3 {
			err := r.asking(0, func(ctx context.Context, v *visit) error {
				_, err := g.Blocks(ctx, &api.BlocksRequest{From: &api.BlocksRequest_Position{Position: 1}})
				for range 20 {
					for i, call := range calls {
						if call == nil || call.ended {
							calls[i] = new(squatter)
							calls[i].ended = g.limiters.questions.Admit(&shares[i], 8, calls[i]) == nil
						}
					}
				}
				if v.preempted.Load() {
					t.Errorf("page %d was ended on its way", page)
				}
				return err
			})
			if err != nil {
				t.Errorf("page %d: %v", page, err)
			}
		}
	})
}

// An equal share beside 600 members would be one page in nearly 4 s.
func TestAGrantHolderFetchesOldPagesAheadOfTheCrowd(t *testing.T) {
	const pageTime, pages = 100 * time.Millisecond, 10
	simulate(t, 4, func(t *testing.T, r *rig) {
		r.trade(1)
		r.grant(0)
		r.must(r.claim(0, 0, 0))
		fetch := func(ctx context.Context, _ *visit) error {
			done, err := r.gateway.Load().limiters.send(ctx, fetchingPage, 1)
			if err == nil {
				time.Sleep(pageTime)
				done(nil)
			}
			return err
		}
		attack, stop := context.WithCancel(r.ctx)
		defer time.Sleep(time.Second)
		defer stop()
		for range 600 {
			go func() {
				for ctx := context.WithValue(attack, visitKey{}, &visit{member: new(account)}); attack.Err() == nil; {
					if fetch(ctx, nil) != nil {
						time.Sleep(pageTime)
					}
				}
			}()
		}
		time.Sleep(time.Second + pageTime/2)
		began := time.Now()
		for range pages {
			r.must(r.asking(0, fetch))
		}
		if took := time.Since(began); took > 2*pages*pageTime {
			t.Errorf("%d pages took %v", pages, took)
		}
	})
}

func TestOnlyAGrantInForceGivesPrecedence(t *testing.T) {
	simulate(t, 4, func(t *testing.T, r *rig) {
		payer := func(member int) (a *account) {
			r.must(r.asking(member, func(_ context.Context, v *visit) error {
				if v.limiter == r.gateway.Load().limiters.granted {
					a = v.member
				}
				return nil
			}))
			return a
		}
		r.trade(1)
		r.grant(0)
		r.must(r.claim(0, 0, 0))
		r.want(code.Malformed, r.claim(1, 0, 0)) // a copy of the holder's claim
		r.must(r.claim(2, 2, 2))                 // a key with no grant
		r.must(r.claim(3, 3, 0))                 // the holder has shared its secret
		if payer(0) == nil || payer(1) != nil || payer(2) != nil {
			t.Error("the holder must have precedence, and neither a copier nor a member with no grant")
		}
		if payer(3) != payer(0) {
			t.Error("members who share a grant key do not count as one")
		}
		r.trade(0) // a holder's trades stay its own
		r.grant(2)
		if payer(0) != nil || payer(2) == nil {
			t.Error("precedence does not follow the grants in force")
		}
	})
}
