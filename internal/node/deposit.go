package node

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/depositor"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func (n *node) newDepositor() *depositor.Depositor {
	return depositor.New(depositor.Config{
		Genesis: n.Genesis, ID: n.self, FS: n.FS, Dir: n.Dir, Network: n.Network, Log: n.Log,
		State:     func() *ledger.State { return n.now().State },
		Committee: func(epoch uint64) (*ledger.ProvenCommittee, error) { return ledger.Prove(epoch, n.closingBlock) },
	})
}

func (n *node) serveDeposit(ctx context.Context, from peer.Caller, r *remote.DepositRequest) ([]byte, error) {
	release, err := n.server.lookBack(ctx, from)
	if err != nil {
		return nil, err
	}
	defer release()
	return wire.Marshal(new(n.depositor.Dealings(r))), nil
}
