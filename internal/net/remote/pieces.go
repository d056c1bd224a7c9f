package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// CommitteePiece is Committee for a caller that checks each piece before it asks for the next.
var CommitteePiece = peer.Method{ID: 91, Name: "committee_piece", Lane: peer.Fetch, MaxRequest: small, MaxReply: ledger.MaxCommitteePiece, Public: true}

// A PieceRequest asks for the piece of an epoch's committee that follows those which the asker holds.
type PieceRequest struct {
	Epoch Epoch
	Held  int
}

func (r *PieceRequest) Code(c *wire.Codec) {
	r.Epoch.Code(c)
	c.Int(&r.Held, ledger.MaxProvenCommittee/digest.PieceSize+1)
}

// CommitteePiece returns an unchecked ledger.CommitteePiece of the committee of an epoch, or of LatestEpoch.
func (n Node) CommitteePiece(ctx context.Context, epoch uint64, held int) ([]byte, error) {
	n.Addr.Holds = sign.PublicKey{} // the answer proves itself
	return n.Network.Call(ctx, n.Addr, CommitteePiece, wire.Marshal(&PieceRequest{Epoch(epoch), held}))
}
