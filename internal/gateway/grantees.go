package gateway

import (
	"context"
	"sync/atomic"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/read"
)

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
