package books

// The database may be on the disk of the proofs, and billing matters more than they do. So the oldest proofs give way.

import (
	"context"
	"errors"
	"os"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/service/books/proofs"
)

const (
	// maxReserve bounds the twentieth of a disk that older files leave free. It takes a minute of 20,000 trades a second.
	maxReserve = 4 << 30
	// lastReserve bounds what even the latest proofs leave free. It holds SQLite's log twice.
	lastReserve = 512 << 20
	// storedTogether is how many bytes are written after one look at the room.
	storedTogether = 1 << 20
)

var errNoRoom = errors.New("the disk is nearly full, and no older proof is left to give way")

// lacks reports whether so many more bytes would leave the disk with less than a reserve.
func (k *keeper) lacks(bytes, reserve uint64) bool {
	usage, err := k.disk.GetDiskUsage(k.dir)
	return err == nil && usage.AvailBytes < min(usage.TotalBytes/20, reserve)+bytes
}

// crowded reports whether the disk is nearly full.
func (k *keeper) crowded() bool { return k.lacks(0, maxReserve) }

// checkRoom fails if the last proofs found no room, and there is still none. It looks anew, since no more trades may come.
func (k *keeper) checkRoom() error {
	if k != nil && k.starved.Load() && k.lacks(storedTogether, lastReserve) {
		return code.Unavailable.Errorf("the disk of the proofs is nearly full, so watchers hear of no trade; keep 512 MiB or 5%% of it free")
	}
	return nil
}

// store is the only way by which proofs reach the files. They must be in order. It leaves out those that expire to make room.
func (k *keeper) store(ctx context.Context, items []proofs.Item) error {
	k.storing.Lock()
	defer k.storing.Unlock()
	for len(items) > 0 {
		count, bytes := 0, uint64(0)
		for ; count < len(items) && bytes < storedTogether; count++ { // in parts, since all of them may never fit
			if p := items[count].Proof; p != nil {
				bytes += uint64(len(p.Trade))
			}
		}
		var err error
		switch {
		case items[0].Position <= k.crowdedOut.Load():
			items = items[1:]
		case k.lacks(bytes, lastReserve):
			err = k.makeRoom(ctx, items[0].Position)
			k.starved.Store(errors.Is(err, errNoRoom))
		default:
			err, items = k.files.Put(items[:count]), items[count:]
			k.starved.Store(false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// makeRoom gives up some of the oldest proofs, for the sake of that at a position, which may itself be among them.
func (k *keeper) makeRoom(ctx context.Context, position uint64) error {
	held, err := k.files.Segments()
	if err != nil {
		return err
	}
	if len(held) == 0 {
		return errNoRoom
	}
	oldest, committed := held[0], k.books.Position() // only committed trades can expire, since that goes by their rows
	switch {
	case position < oldest.First() && position <= committed:
		return k.expireEarly(ctx, min(oldest.First()-1, committed))
	case oldest < proofs.SegmentOf(committed):
		return k.dropEarly(ctx, oldest)
	}
	middle, err := k.files.Middle(oldest)
	through := min(middle, committed)
	switch {
	case err != nil:
		return err
	case middle == 0:
		return k.drop(oldest)
	case through < oldest.First() || through < middle && through <= k.crowdedOut.Load():
		return errNoRoom // the proofs that fail now are read from the ledger again
	}
	if err := k.expireEarly(ctx, through); err != nil {
		return err
	}
	if err := k.files.Shed(through); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if err := k.expireEarly(ctx, committed); err != nil {
		return err
	}
	return k.drop(oldest)
}

// dropEarly gives up the proofs of a segment that the books have passed, and of all before it.
func (k *keeper) dropEarly(ctx context.Context, segment proofs.Segment) error {
	if err := k.expireEarly(ctx, segment.Last()); err != nil {
		return err
	}
	return k.drop(segment)
}

func (k *keeper) drop(segment proofs.Segment) error {
	if err := k.files.Drop(segment); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// expireEarly has the proofs up to a committed position count as expired, with the rest of its block. The caller holds k.storing.
func (k *keeper) expireEarly(ctx context.Context, through uint64) error {
	err := k.books.readOn(ctx, k.books.readers, maxSilence, func(v *view) error { // not in line behind the calls
		last, err := v.tradesAt(int64(through))
		if err == nil {
			k.crowdedMs.Store(max(k.crowdedMs.Load(), last[0].timeMs+1))
			k.crowdedOut.Store(max(k.crowdedOut.Load(), through))
		}
		return err
	})
	if err == nil {
		k.log.Warn("the disk of the proofs is nearly full, so the oldest expire early; make room, or lower proof_days", "through", through)
	}
	return err
}
