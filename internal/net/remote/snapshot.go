package remote

import (
	"context"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
)

// What a node with no history asks, in order to begin at the end of a volume.
var (
	Snapshots     = peer.Method{ID: 80, Name: "snapshots", Lane: peer.Fetch, MaxRequest: small, MaxReply: MaxOffers * (small + 32*maxStatePieces), Public: true}
	SnapshotPiece = peer.Method{ID: 81, Name: "snapshot_piece", Lane: peer.Fetch, MaxRequest: small, MaxReply: 3 * ReplyBudget, Public: true}
)

const (
	// MaxOffers lets dealers agree although some are a few volumes behind with packing.
	MaxOffers      = 4
	maxStatePieces = 256
)

// An Offer is a dealer's word on the ledger at the end of a volume.
type Offer struct {
	Volume uint64
	Record digest.Hash   // of that volume's record, which covers the catalogue up to there
	State  []digest.Hash // of the pieces of the state after its last block
}

func (o *Offer) Code(c *wire.Codec) {
	c.U64(&o.Volume)
	o.Record.Code(c)
	wire.List(c, &o.State, maxStatePieces)
}

// Offers are those of one dealer.
type Offers []Offer

func (o *Offers) Code(c *wire.Codec) { wire.List(c, (*[]Offer)(o), MaxOffers) }

// A PieceKind is a part of what a joining node fetches.
type PieceKind uint8

// The kinds of piece.
const (
	StatePiece   PieceKind = iota // number Index of the state after the volume
	RecordsPiece                  // Count records of the catalogue, which end with the volume's
	TablePiece                    // the table of the volume's common file
	PagesPiece                    // Count pages of that file, from Index on
)

// A SnapshotRequest names one piece.
type SnapshotRequest struct {
	Kind         PieceKind
	Volume       uint64
	Index, Count int
}

func (r *SnapshotRequest) Code(c *wire.Codec) {
	const most = 1 << 20
	c.U8((*uint8)(&r.Kind))
	c.U64(&r.Volume)
	c.Int(&r.Index, most)
	c.Int(&r.Count, most)
}

// Snapshots returns a dealer's offers. They are only its word, so the call goes to nobody but the holder of its voting key.
func (n Node) Snapshots(ctx context.Context) (Offers, error) {
	offers, err := callAt[Offers](ctx, n.Network, n.Addr, Snapshots, nil)
	if err != nil {
		return nil, err
	}
	return *offers, nil
}

// SnapshotPiece returns an unchecked piece.
func (n Node) SnapshotPiece(ctx context.Context, r SnapshotRequest) ([]byte, error) {
	n.Addr.Holds = sign.PublicKey{} // the answer proves itself
	return n.Network.Call(ctx, n.Addr, SnapshotPiece, wire.Marshal(&r))
}
