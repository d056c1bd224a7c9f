package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
)

// grantsInterval is how often a gateway sees whether the ledger's grants have changed.
const grantsInterval = time.Second

// grantees tells settlement, and other holders of a grant, from the crowd. Settlement needs far more than
// an equal share of a gateway, so beside hundreds of greedy members it would fall behind for good.
//
// A holder's questions are charged to an account of the grant key's, so any number of members
// who share one key count as one. Only the authority can add a key.
type grantees struct {
	claimed  atomic.Bool // some member has shown a grant key, so the grants are worth fetching
	accounts atomic.Pointer[map[group.Encoded]*account]
}

// accountOf returns the account of the grant that a member holds, or nil.
func (g *grantees) accountOf(member *account) *account {
	key, accounts := member.grantKey.Load(), g.accounts.Load()
	if key == nil || accounts == nil {
		return nil
	}
	return (*accounts)[*key]
}

// set takes the grants in force. Only one goroutine may call it.
func (g *grantees) set(grants []genesis.Grant) {
	before, accounts := g.accounts.Load(), make(map[group.Encoded]*account)
	for _, grant := range grants {
		if before != nil && (*before)[grant.Key] != nil {
			accounts[grant.Key] = (*before)[grant.Key]
			continue
		}
		accounts[grant.Key] = &account{class: admission.Grantees}
	}
	g.accounts.Store(&accounts)
}

// takeClaim notes the grant key that the member of the visit in ctx proves to hold, if it shows one.
func (g *gateway) takeClaim(ctx context.Context, encoded []byte) error {
	v := ctx.Value(visitKey{}).(*visit)
	if len(encoded) == 0 || v.limiter == g.limiters.granted {
		return nil
	}
	var claim read.GrantClaim
	if wire.Unmarshal(encoded, &claim) != nil || !claim.Holds(g.verifier.Ledger(), v.member.key) {
		return code.Malformed.Errorf("the claim of a grant key is not this member's")
	}
	v.member.grantKey.Store(&claim.Key)
	g.limiters.grantees.claimed.Store(true)
	return nil
}

// followGrants fetches the grants whenever the last block names another registry, until ctx ends.
func (g *gateway) followGrants(ctx context.Context) {
	var known digest.Hash
	for follow.Sleep(ctx, grantsInterval) {
		tip, e := g.recent.tip(), g.sitting.Load()
		if !g.limiters.grantees.claimed.Load() || tip == nil || tip.Header.Registry == known {
			continue
		}
		call, cancel := context.WithTimeout(ctx, fetchTimeout)
		proof, err := first(call, e, func(ctx context.Context, from remote.Node) (*ledger.RegistryProof, error) {
			proof, err := follow.Registry(ctx, from, g.verifier, &tip.Header, remote.RegistryRequest{})
			if err != nil {
				return nil, err
			}
			return proof, proof.Record.Verify(&tip.Header) // a later one is fetched once the gateway has its block
		})
		cancel()
		if err == nil {
			known = tip.Header.Registry
			g.limiters.grantees.set(proof.Record.Grants)
		}
	}
}
