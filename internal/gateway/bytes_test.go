package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// meteredDealers counts the bytes of batches. The first few seats have a fault, and the rest sign without checking.
type meteredDealers struct {
	*fakeDealers
	scope  share.Scope
	faulty int
	fault  func(context.Context) error
	bytes  *atomic.Int64
}

func (n meteredDealers) Call(ctx context.Context, to peer.Addr, m peer.Method, request []byte) ([]byte, error) {
	if m != remote.Store && m != remote.Deliver {
		return n.fakeDealers.Call(ctx, to, m, request)
	}
	n.bytes.Add(int64(len(request)))
	seat := slices.Index(n.Signing, to.Key)
	if seat < n.faulty {
		if err := n.fault(ctx); err != nil {
			return nil, err
		}
	}
	if m == remote.Store {
		return n.fakeDealers.Call(ctx, to, m, request)
	}
	var d batch.Delivery
	if err := n.receive(request, &d); err != nil {
		return nil, err
	}
	id := d.Manifest.Header.ID(n.scope.Ledger)
	n.with(func() { n.manifests[id] = &d.Manifest })
	return wire.Marshal(new(batch.NewAck(n.scope, id, seat, nil, n.Signers[seat]))), nil
}

// At the grid's peak each of six gateways cuts 333 trades of 2 KB a beat.
func TestSlowOrSilentDealersCostAGatewayNoMoreBytes(t *testing.T) {
	t.Parallel()
	const most = 32_000
	t.Run("version 2", func(t *testing.T) {
		checkBytes(t, secondVersionGenesis, most, func(r *rig, author *share.Keys) *share.Draft {
			return sharetest.FirstDraft(author, r.genesis.ID(), r.Counterparty.Address(), r.Bytes(2048), r.Now)
		})
	})
	// Version 4 gives each of 64 dealers a serial of 16 bytes, the order's point of 32, and a piece that is 8 longer.
	t.Run("version 4", func(t *testing.T) {
		checkBytes(t, genesis.Version, most+64*(16+32+8), func(r *rig, author *share.Keys) *share.Draft {
			d, err := share.NewDraft(author, r.genesis.ID(), r.Counterparty.Address(), r.Bytes(2048), r.Now, r.Rand)
			r.must(err)
			return d
		})
	})
}

func checkBytes(t *testing.T, genesisVersion int, most int64, draft func(r *rig, author *share.Keys) *share.Draft) {
	t.Parallel()
	const trades = 333
	silent := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	slow := func(ctx context.Context) error { retry.Sleep(ctx, 3*time.Second); return ctx.Err() }
	refusing := func(context.Context) error { return code.Overloaded }
	for name, dealers := range map[string]meteredDealers{
		"calm":        {},
		"7 silent":    {faulty: 7, fault: silent},
		"14 silent":   {faulty: 14, fault: silent},
		"21 silent":   {faulty: 21, fault: silent},
		"21 slow":     {faulty: 21, fault: slow},
		"21 refusing": {faulty: 21, fault: refusing},
	} {
		t.Run(name, func(t *testing.T) {
			simulateFrom(t, 64, genesisVersion, func(t *testing.T, r *rig) {
				dealers.fakeDealers, dealers.bytes = r.fakeDealers, new(atomic.Int64)
				r.with(func() { dealers.scope = r.chain.Scope(r.chain.Committee.Epoch) })
				r.client = r.startGatewayOn(dealers)
				for _, d := range r.gateway.Load().sitting.Load().dealers {
					d.resends.AllowN(time.Now(), resendBurst) // as after the first batches of a lasting fault
				}
				splitter := r.splitter()
				var outcomes []outcome
				for i := range trades {
					outcomes = append(outcomes, r.submit(r.client, i%rigMembers, splitter.Split(draft(r, r.members[i%rigMembers]))))
				}
				for _, o := range outcomes {
					r.saved(o)
				}
				time.Sleep(15 * time.Second) // until the gateway has given up on every seat
				each := dealers.bytes.Load() / trades
				t.Logf("%d bytes a trade", each)
				if each > most {
					t.Errorf("that is over %d", most)
				}
			})
		})
	}
}
