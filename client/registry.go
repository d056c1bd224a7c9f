package client

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/failover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// registry gets the registry, without its pools, from one gateway and proves it
// against the verified header h. If a decree has changed the registry since h, it
// proves the later one, and returns the later header instead of h. An honest gateway
// gives that of the tip, so one from before the pin has to be confirmed, unless it moved the pin.
func (m *Member) registry(ctx context.Context, g *gateway, h *ledger.Header) (record *ledger.RegistryRecord, at *ledger.Header, err error) {
	data, err := failover.LargeCall(ctx, m.ledger.pool, g, func(ctx context.Context) ([]byte, error) { return g.API.Registry(ctx, m.credential, h.Height) })
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, failover.CallTimeout)
	defer cancel()
	var proof ledger.RegistryProof
	if err := wire.Unmarshal(data, &proof); err != nil {
		return nil, nil, err
	}
	err = m.ledger.knowing(ctx, g, m.credential, func() (err error) {
		at, err = m.ledger.verifier.Registry(&proof, h)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if v := m.ledger.verifier; at != h && !v.SawClosing(at) {
		if err := m.confirm(ctx, g, at, v.Pin().Epoch); err != nil {
			return nil, nil, err
		}
	}
	return &proof.Record, at, nil
}

// currentRegistry returns the registry as of a tip that is proven during the call.
func (m *Member) currentRegistry(ctx context.Context, g *gateway) (*ledger.RegistryRecord, error) {
	tip, err := m.proveTip(ctx, g)
	if err != nil {
		return nil, err
	}
	record, _, err := m.registry(ctx, g, tip)
	return record, err
}
