package follow

import (
	"context"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
)

// Registry gets the registry from one node, which it does not trust, and proves
// it against the verified header h. Nodes keep only their latest registry, so if
// a decree has changed it since h, Registry verifies the node's later header and
// proves it against that. It returns the header that it used, never one below h.
func Registry(ctx context.Context, from remote.Node, v *ledger.Verifier, h *ledger.Header, r remote.RegistryRequest) (*ledger.RegistryRecord, *ledger.Header, error) {
	wait, cancel := context.WithTimeout(ctx, askTimeout)
	reply, err := from.Registry(wait, r)
	cancel()
	if err != nil {
		return nil, nil, err
	}
	if r.Pools && len(reply.Record.Pools) == 0 {
		return nil, nil, code.Malformed.Errorf("%s left the pools out of the registry", from.Name)
	}
	if err := Learn(ctx, from, v, reply.Header.Epoch); err != nil {
		return nil, nil, err
	}
	at, err := v.Registry(reply, h)
	if err != nil {
		return nil, nil, err
	}
	return &reply.Record, at, nil
}
