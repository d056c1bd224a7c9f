package node

import (
	"context"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// An encodedCommittee is a ledger.ProvenCommittee, ready to send.
type encodedCommittee struct {
	epoch uint64
	data  []byte
}

// serveCommittee returns a committee with its proof. The sitting one, which everybody asks
// for, is read from the disk once.
func (sv *server) serveCommittee(ctx context.Context, from peer.Caller, asked *remote.Epoch) ([]byte, error) {
	epoch, sitting := uint64(*asked), sv.now().Committee.Epoch
	if epoch == remote.LatestEpoch {
		epoch = sitting
	}
	if epoch == 0 || epoch > sitting {
		return nil, code.Unavailable.Errorf("this node has no proof of that committee")
	}
	if kept := sv.sittingProof.Load(); kept != nil && kept.epoch == epoch {
		return kept.data, nil
	}
	release, err := sv.lookBack(ctx, from)
	if err != nil {
		return nil, err
	}
	defer release()
	proven, err := ledger.Prove(epoch, sv.closingBlock)
	if err != nil {
		return nil, err
	}
	data := proven.Encode()
	if epoch == sitting {
		sv.sittingProof.Store(&encodedCommittee{epoch, data})
	}
	return data, nil
}

func (sv *server) serveCommitteePiece(ctx context.Context, from peer.Caller, r *remote.PieceRequest) ([]byte, error) {
	data, err := sv.serveCommittee(ctx, from, &r.Epoch)
	if err != nil {
		return nil, err
	}
	return ledger.CommitteePiece(data, r.Held)
}

// serveComing returns the hint of the next committee, if a notice runs.
func (sv *server) serveComing(ctx context.Context, _ peer.Caller, seen *remote.Height) ([]byte, error) {
	await(ctx, &sv.changed, blockWait, func() bool { return sv.now().Tip.Height >= uint64(*seen) })
	if coming := sv.now().Handover.Coming(); coming != nil {
		return wire.Marshal(coming), nil
	}
	return nil, nil
}
