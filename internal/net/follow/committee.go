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
	return learn(ctx, from, v, epoch, newPager(v).walk(ctx, from))
}

func learn(ctx context.Context, from remote.Node, v *ledger.Verifier, epoch uint64, walk ledger.Walk) (*ledger.ProvenCommittee, error) {
	if c, err := v.Committee(epoch); err == nil {
		return c, nil
	}
	call, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	data, err := from.Committee(call, epoch)
	if err != nil {
		return nil, err
	}
	c, err := v.LearnFrom(walk, data)
	if err == nil && c.Epoch != epoch {
		return nil, code.BadCommittee.Errorf("%s sent the committee of epoch %d in place of that of epoch %d", from.Name, c.Epoch, epoch)
	}
	return c, err
}

// Next teaches v the committee after its pin, by the seal of the pinned one and by nothing else.
func Next(ctx context.Context, from remote.Node, v *ledger.Verifier) (*ledger.ProvenCommittee, error) {
	return learn(ctx, from, v, v.Pin().Epoch+1, func(uint64) error { return nil })
}

// Latest teaches v the latest committee that one node can prove. It fails with
// code.StaleCommittee if v knows a later one.
func Latest(ctx context.Context, from remote.Node, v *ledger.Verifier) (*ledger.ProvenCommittee, error) {
	call, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	data, err := from.Committee(call, remote.LatestEpoch)
	if err != nil {
		return nil, err
	}
	return v.AdvanceFrom(newPager(v).walk(ctx, from), data)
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

// Refuted reports whether an error of [Checking] is the node's fault. Any other means that the check could not be made.
func Refuted(ctx context.Context, err error) bool {
	switch code.Of(err) {
	case "", code.Unavailable, code.Overloaded, code.TooOld:
		return false
	}
	return ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded)
}
