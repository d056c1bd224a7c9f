package follow

import (
	"context"
	"errors"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Learn returns the committee of an epoch. Unless v has it, it comes from one node, and v keeps it.
func Learn(ctx context.Context, from remote.Node, v *ledger.Verifier, epoch uint64) (*ledger.ProvenCommittee, error) {
	if c, err := v.Committee(epoch); err == nil {
		return c, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	data, err := from.Committee(ctx, epoch)
	if err != nil {
		return nil, err
	}
	c, err := v.LearnFrom(committeesOf(ctx, from), data)
	if err == nil && c.Epoch != epoch {
		return nil, code.BadCommittee.Errorf("%s sent the committee of epoch %d in place of that of epoch %d", from.Name, c.Epoch, epoch)
	}
	return c, err
}

// Latest teaches v the latest committee that one node can prove. It fails with
// code.StaleCommittee if v knows a later one.
func Latest(ctx context.Context, from remote.Node, v *ledger.Verifier) (*ledger.ProvenCommittee, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	data, err := from.Committee(ctx, remote.LatestEpoch)
	if err != nil {
		return nil, err
	}
	return v.AdvanceFrom(committeesOf(ctx, from), data)
}

func committeesOf(ctx context.Context, from remote.Node) ledger.Fetch {
	return func(epoch uint64) ([]byte, error) { return from.Committee(ctx, epoch) }
}

// Checking runs a check of what a node sent. If the check needs a committee that
// v lacks, it gets that from the same node, and runs the check again.
func Checking(ctx context.Context, from remote.Node, v *ledger.Verifier, check func() error) error {
	return v.Doubting(func() error {
		err := check()
		unknown, ok := errors.AsType[*ledger.UnknownEpochError](err)
		if !ok {
			return err
		}
		if _, err := Learn(ctx, from, v, unknown.Epoch); err != nil {
			return err
		}
		return check()
	})
}
