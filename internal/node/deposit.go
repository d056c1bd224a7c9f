package node

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/depositor"
	"tidewater.example/sealed/internal/protocol/deposit"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func (n *node) newDepositor() *depositor.Depositor {
	return depositor.New(depositor.Config{
		Genesis: n.Genesis, ID: n.self, FS: n.FS, Dir: n.Dir, Network: n.Network, Log: n.Log,
		Changed:   n.changed.Raise,
		State:     func() *ledger.State { return n.now().State },
		Committee: func(epoch uint64) (*ledger.ProvenCommittee, error) { return ledger.Prove(epoch, n.closingBlock) },
	})
}

// owesDeposit reports whether the node lacks a deposit that others may have, and if so has it ask for that.
// One that is being made before its eyes is not owed until the first attempt, which all nodes put off by chance.
func (bf *backfill) owesDeposit(v *view) bool {
	epochs := deposit.Epochs(v.Committee)
	if len(epochs) == 0 {
		return false
	}
	standing := bf.depositor.Standing(epochs[0])
	isNew := epochs[0] == v.Committee.Epoch && v.Committee.First > bf.proof.caughtUpAt.Load()+1
	if standing == depositor.Settled || standing == depositor.Unsought && isNew {
		return false
	}
	bf.depositor.Hurry()
	return true
}

func (n *node) serveDeposit(ctx context.Context, from peer.Caller, r *remote.DepositRequest) ([]byte, error) {
	release, err := n.server.lookBack(ctx, from)
	if err != nil {
		return nil, err
	}
	defer release()
	return wire.Marshal(new(n.backfill.depositor.Dealings(r))), nil
}
