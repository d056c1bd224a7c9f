package node

import (
	"context"
	"errors"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/node/join"
)

// This file connects package join to the node.

// joinIfEmpty has a node with an archive and no history begin at a snapshot, if the dealers vouch for one.
// It comes after the watermark is open, which must know that the node started with nothing.
func (rp *replica) joinIfEmpty() error {
	if len(rp.Archive.Archives) == 0 || rp.FullReplay || rp.readOnly != nil || !rp.store.Empty() {
		return nil
	}
	if err := rp.store.Close(); err != nil {
		return err
	}
	_, _, ofGenesis := rp.now().Registry.Node(rp.self)
	_, err := join.Run(rp.ctx, join.Config{
		Genesis: rp.Genesis, Network: rp.Network, Seeds: rp.Seeds, Log: rp.Log, FS: rp.FS, Dir: rp.FS.PathJoin(rp.Dir, HistoryDir), Held: rp.before.Height,
		Founding: ofGenesis && rp.before.Height == 0 && !rp.before.Unsure,
	})
	if err != nil {
		return err
	}
	closed := rp.store
	if err := rp.openHistory(); err != nil {
		rp.store = closed // which the caller closes again
		return err
	}
	return rp.hold(rp.now().State)
}

func (rp *replica) doubtVolumes() {
	archiver.DoubtVolumes(rp.store, rp.cold, rp.mark.Verified(), rp.now().seat)
}

// noRequest is that of a method which takes none.
type noRequest struct{}

func (*noRequest) Code(*wire.Codec) {}

func (sv *server) serveSnapshots(ctx context.Context, from peer.Caller, _ *noRequest) ([]byte, error) {
	release, err := sv.lookBack(ctx, from)
	if err != nil {
		return nil, err
	}
	defer release()
	offers := sv.snapshots.Offers(sv.now().State)
	return wire.Marshal(&offers), nil
}

func (sv *server) serveSnapshotPiece(ctx context.Context, from peer.Caller, r *remote.SnapshotRequest) ([]byte, error) {
	p, release, err := sv.supplyRepair(ctx, from, join.Archived(r))
	if err != nil {
		return nil, err
	}
	defer release()
	return sv.snapshots.Piece(p.ctx, r)
}

// stopped reports whether an error means only that the node was told to stop.
func stopped(ctx context.Context, err error) bool {
	return ctx.Err() != nil && errors.Is(err, ctx.Err())
}
