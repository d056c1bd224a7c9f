package client

import (
	"context"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/net/failover"
)

// A gateway is one of the Ledger's gateways. Package failover chooses among them.
type gateway = failover.Gateway

// These are the policies of calls that go on until their context ends, unless every gateway refuses the member.
var (
	saving   = failover.Policy{Duty: failover.Saving}
	listing  = failover.Policy{Duty: failover.Listing}
	reading  = failover.Policy{Duty: failover.Reading}
	settling = failover.Policy{Duty: failover.Settling}
	proving  = failover.Policy{Duty: failover.Proving}
)

// anyGateway runs attempt at one gateway after another until one succeeds. An attempt must verify what it returns.
func anyGateway[T any](ctx context.Context, m *Member, p failover.Policy, attempt func(context.Context, *gateway) (T, error)) (T, error) {
	p.OnDoubt = m.watchRoster
	return failover.Call(ctx, &m.calls, p, attempt)
}

// withQuorum is anyGateway for an attempt that may need a quorum's word. It fails with Unconfirmed if no gateway that answers can get that.
func withQuorum[T any](ctx context.Context, m *Member, attempt func(context.Context, *gateway) (T, error)) (T, error) {
	return failover.WithQuorum(ctx, &m.calls, m.watchRoster, attempt)
}

// calling returns a copy of m that makes its calls as c does.
func (m *Member) calling(c *failover.Caller) *Member {
	other := *m
	other.calls = *c
	return &other
}

// via is Via for one address of a gateway. One that has moved may be in use at two, under the same name.
func (m *Member) via(g *gateway) *Member { return m.calling(m.calls.At(g)) }

// transfer waits for room on a stream's link, and then runs fetch, which must make its call with the context and the member that it is given.
func (m *Member) transfer(ctx context.Context, t *failover.Transfer, fetch func(context.Context, *Member) error) error {
	return t.Run(ctx, &m.calls, func(ctx context.Context, c *failover.Caller) error { return fetch(ctx, m.calling(c)) })
}

// openGateway returns a gateway that the Ledger has not used before.
func (l *Ledger) openGateway(entry Gateway) *gateway {
	caller := api.NewClientOver(l.options.Dial, api.Audience{Ledger: l.verifier.Ledger(), Gateway: entry.Key}, entry.Address)
	caller.OnCall = l.options.OnCall
	return failover.NewGateway(entry, l.genesis.Sites.Of(entry.Key), caller)
}

// gatewayNotes is what a Ledger keeps for one gateway, besides what bears on the choice among them.
type gatewayNotes struct {
	following singleflight.Group
	rereads   chan struct{} // a semaphore
	writeOffs writeOffs
}

func (l *Ledger) notesOn(g *gateway) *gatewayNotes {
	notes, ok := l.notes.Load(g)
	if !ok {
		notes, _ = l.notes.LoadOrStore(g, &gatewayNotes{rereads: make(chan struct{}, maxRereads)})
	}
	return notes.(*gatewayNotes)
}
