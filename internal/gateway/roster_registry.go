package gateway

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/follow"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// grantsInterval is how often a gateway sees whether the ledger's grants and gateways have changed.
const grantsInterval = time.Second

// provenGateways are those of the registry that a sealed header names.
type provenGateways struct {
	registry digest.Hash
	roster   uint64 // the number that the same header names
	list     []genesis.Gateway
}

func hasGateway(list []genesis.Gateway, key sign.PublicKey) bool {
	return slices.ContainsFunc(list, func(g genesis.Gateway) bool { return g.Key == key })
}

// followRegistry fetches the grants and the gateways whenever the last block names another registry, until ctx ends.
// It does so only if a member has shown a grant key, or there is no roster in force at hand to list the gateways.
func (g *gateway) followRegistry(ctx context.Context) {
	var known digest.Hash
	for retry.Sleep(ctx, grantsInterval) {
		tip, e := g.recent.tip(), g.sitting.Load()
		wanted := g.limiters.grantees.claimed.Load() || g.lackedRoster() > 0
		if !wanted || tip == nil || tip.Header.Registry == known {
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
			g.proven.Store(&provenGateways{known, tip.Header.Roster.Number, proof.Record.Gateways})
		}
	}
}

// listed reports whether the newer of the gateway's roster and its registry lists it.
func (g *gateway) listed() bool {
	if p := g.proven.Load(); p != nil && g.lackedRoster() > 0 && p.roster >= g.members.roster.Load().Number {
		return hasGateway(p.list, g.Key.Public())
	}
	return g.members.listsGateway(g.Key.Public())
}

// removed reports whether the gateway knows that the ledger does not list it, or is a newcomer that has yet to learn
// that it does. Nodes refuse its trades and reads then, although they keep its links and serve it blocks, as they do for anyone.
func (g *gateway) removed() bool {
	named := g.namedRoster()
	informed := named.Number > 0 && (g.members.roster.Load().Covers(named) || g.proven.Load() != nil)
	return (informed || g.Newcomer) && !g.listed()
}

// judgeNewcomer waits until the gateway is listed, or ctx ends. It refuses a key that a recent block shows to be no gateway's.
func (g *gateway) judgeNewcomer(ctx context.Context) error {
	for g.Newcomer && !g.listed() && retry.Sleep(ctx, grantsInterval) {
		if !g.caughtUp.Load() {
			continue
		}
		tip, p := g.recent.tip(), g.proven.Load()
		current := tip != nil && (g.lackedRoster() == 0 || p != nil && p.registry == tip.Header.Registry)
		if current && !g.listed() {
			return code.BadConfig.Errorf("key: %v is no gateway's in genesis or in roster %d; check the key file, or have the authority admit it",
				g.Key.Public(), tip.Header.Roster.Number)
		}
	}
	return nil
}
