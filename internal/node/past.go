package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/storage/cold"
	"tidewater.example/sealed/internal/storage/store"
)

// A read of dropped history waits for an archive, which may be slow or away. So it takes a slot of its
// own kind, and meanwhile holds no other slot, no lock and no term. It fails only as unavailable.

const (
	// coldSlots are for dealers and gateways. Other nodes and strangers have outsiderSlots of their own.
	coldSlots = 64
	coldTurns = coldSlots / 2 // of one peer
	// coldWait is how long a read waits for a slot, and coldTimeout how long it may then take.
	coldWait, coldTimeout = time.Second, 5 * time.Second
	// coldReplyTime ends a reply of many blocks or columns early, so that a slow archive makes it short and not late.
	coldReplyTime = 500 * time.Millisecond
)

var errArchiveFails = code.Unavailable.After(time.Second, "that is in this node's archive, which does not supply it just now")

// errArchiveLacks is for an archive that has answered. Only that is evidence that a written-off batch is gone.
var errArchiveLacks = code.Unavailable.After(time.Second, "that is in this node's archive, which has no good copy just now")

// A past reads history. Only one that came from lookFarBack reaches what the node has dropped.
type past struct {
	*replica
	ctx   context.Context // nil unless it may wait for an archive
	began time.Time
}

// lookFarBack waits for a turn to read dropped history.
func (sv *server) lookFarBack(ctx context.Context, from peer.Caller) (_ past, release func(), err error) {
	waiting, cancel := context.WithTimeout(ctx, coldWait)
	defer cancel()
	slots := sv.recalling
	if from.Standing != peer.Insider {
		slots = sv.replaying
	}
	leave, err := slots.take(waiting, from.Key)
	if err != nil {
		return past{}, nil, errArchiveFails
	}
	ctx, end := context.WithTimeout(ctx, coldTimeout)
	stop := context.AfterFunc(sv.ctx, end)
	return past{sv.replica, ctx, time.Now()}, func() { stop(); end(); leave() }, nil
}

// lookBackAt is lookFarBack for what is archived, and otherwise lookBack.
func (sv *server) lookBackAt(ctx context.Context, from peer.Caller, archived bool) (_ past, release func(), err error) {
	if archived {
		return sv.lookFarBack(ctx, from)
	}
	release, err = sv.lookBack(ctx, from)
	return past{replica: sv.replica}, release, err
}

// anyArchived reports whether any of some batches was first ordered by a block that the node has dropped.
func (rp *replica) anyArchived(ids ...batch.ID) bool {
	return slices.ContainsFunc(ids, func(id batch.ID) bool {
		_, archived := rp.store.ArchivedAt(id)
		return archived
	})
}

// heightOf returns that of the block which gave out a position.
func (sv *server) heightOf(ctx context.Context, from peer.Caller, position uint64) (uint64, error) {
	height, err := sv.store.HeightOf(position)
	if !errors.Is(err, store.ErrArchived) {
		return height, err
	}
	p, release, err := sv.lookFarBack(ctx, from)
	if err != nil {
		return 0, err
	}
	defer release()
	return fromArchive(p, func() (uint64, error) { return p.cold.HeightOf(p.ctx, position) })
}

// late reports whether a reply that has something should be sent as it is.
func (p past) late() bool { return p.ctx != nil && time.Since(p.began) > coldReplyTime }

// fromArchive runs a read of the archives. The reason for a failure is the operator's business, and not the caller's.
func fromArchive[T any](p past, read func() (T, error)) (none T, _ error) {
	if p.ctx == nil {
		return none, errArchiveFails // it was dropped just now, and the next request finds it
	}
	result, err := read()
	if err == nil {
		return result, nil
	}
	if !errors.Is(p.ctx.Err(), context.Canceled) {
		p.metrics.coldAlarms.Do(func() { p.Log.Warn("could not read old history from the archive", "error", err) })
	}
	if p.ctx.Err() == nil && !errors.Is(err, cold.ErrUnreachable) && !p.cold.MayBeUnmounted(p.ctx) {
		return none, errArchiveLacks
	}
	return none, errArchiveFails
}

func (p past) block(height uint64) (*ledger.Block, error) {
	b, err := p.store.Block(height)
	if !errors.Is(err, store.ErrArchived) {
		return b, p.lacks(height, err)
	}
	return fromArchive(p, func() (*ledger.Block, error) { return p.cold.Block(p.ctx, height) })
}

func (p past) manifest(id batch.ID) (*batch.Manifest, error) {
	m, err := p.store.Manifest(id)
	if !absent(err) {
		return m, err
	}
	height, archived := p.store.ArchivedAt(id)
	if !archived {
		return nil, err
	}
	return fromArchive(p, func() (*batch.Manifest, error) { return p.cold.Manifest(p.ctx, height, id) })
}

func (p past) columns(id batch.ID) ([]batch.Column, error) {
	columns, err := p.store.Columns(id)
	if !absent(err) {
		return columns, err
	}
	height, archived := p.store.ArchivedAt(id)
	if !archived {
		return nil, err
	}
	seat := p.now().seat
	if seat < 0 { // a node that was replaced may be the last to have its old seat's columns
		mark := p.mark.Verified()
		if seat = mark.Seat; len(mark.Archives) == 0 {
			return nil, err
		}
	}
	return fromArchive(p, func() ([]batch.Column, error) { return p.cold.Columns(p.ctx, height, id, seat) })
}

// An oldEntry is what a query needs of a block that was dropped.
type oldEntry struct {
	header *ledger.Header
	// The rest is not set for a confirmation.
	allotment *ledger.Allotment
	manifest  *batch.Manifest
	columns   []batch.Column
}

// recall reads from the archive what a query needs, or returns nil if its block is on the disk.
// The allotment and the manifest, by which a reader is admitted, come from pages that the catalogue vouches for.
func (sv *server) recall(ctx context.Context, from peer.Caller, q *read.Query) (*oldEntry, error) {
	if !sv.store.Base().Archived(q.Height) {
		return nil, nil
	}
	p, release, err := sv.lookFarBack(ctx, from)
	if err != nil {
		return nil, err
	}
	defer release()
	b, err := fromArchive(p, func() (*ledger.Block, error) { return p.cold.Unsealed(p.ctx, q.Height) })
	if err != nil {
		return nil, err
	}
	old := &oldEntry{header: &b.Header}
	if q.Secret == read.Confirmation {
		return old, nil
	}
	if q.Entry >= len(b.Body.Entries) {
		return nil, errNoEntry(q)
	}
	old.allotment = &b.Allotments()[q.Entry]
	if old.manifest, err = p.manifest(old.allotment.Batch); err != nil {
		return nil, sv.lacks(q.Height, err)
	}
	if q.Text != read.NoText { // as on the disk, what cannot be loaded is left out
		old.columns, _ = p.columns(old.allotment.Batch)
	}
	return old, nil
}

func errNoEntry(q *read.Query) error {
	return code.UnknownID.Errorf("block %d has no entry %d", q.Height, q.Entry)
}
