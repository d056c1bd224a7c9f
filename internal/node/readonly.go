package node

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/overlay"
	"tidewater.example/sealed/internal/storage/store"
	"tidewater.example/sealed/internal/storage/watermark"
)

// A node that starts on a full disk runs read-only, on an overlay that keeps its changes in memory.
// Nothing there is durable, so it acknowledges, votes and posts nothing. It follows the order and
// serves readers. Two things must reach the disk all the same, and both are writes in place: the
// count of the decrees that it has seen, and the erasure of secrets. Once there is room, the node
// drops the overlay and starts again from its disk.

const (
	// maxKeptInMemory is how much a read-only node writes to its overlay before it keeps no more blocks
	// or columns. If the ledger grows by that much, a quorum of other dealers has room, and serves those.
	maxKeptInMemory = 64 << 20
	// maxOverlay leaves room for the blocks and columns that were on their way by then.
	maxOverlay = 1 << 30
	// probeBytes is the size of the write that shows a disk to have room.
	probeBytes = 256 << 10
)

var errRoomAgain = errors.New("the disk has room again")

// readOnly is the state of a node that runs on an overlay.
type readOnly struct {
	beneath Config // has the real file systems
	overlay *overlay.FS
	// patience is how long the node runs before it first looks for room.
	patience time.Duration

	noting   sync.Mutex    // held while the watermark is written, and while sealedIn rises
	decrees  atomic.Uint64 // a view with fewer may lack a revocation
	sealedIn atomic.Uint64 // the epochs before this one have closed durably
	skimming atomic.Bool   // blocks are checked and dropped, so the tip stays behind
}

// runReadOnly runs a node on overlays of its disks. It returns errRoomAgain once they have room.
func runReadOnly(ctx context.Context, c Config, patience time.Duration) error {
	err := runOnOverlay(ctx, c, overlay.New(c.FS, maxOverlay), patience)
	if !store.IndexIsDamaged(err) || ctx.Err() != nil {
		return err
	}
	// The order to rebuild the index has gone with the overlay, so every later start would meet the same damage. The
	// next run gets a new overlay, because it would take the blocks in the old one for durable.
	c.Log.Warn("the index is damaged, so this read-only node rebuilds it in memory", "error", err)
	rebuilt := overlay.New(c.FS, maxOverlay)
	if err := store.OrderRebuild(rebuilt, c.FS.PathJoin(c.Dir, HistoryDir)); err != nil {
		return err
	}
	return runOnOverlay(ctx, c, rebuilt, patience)
}

func runOnOverlay(ctx context.Context, c Config, data *overlay.FS, patience time.Duration) error {
	r := &readOnly{beneath: c, overlay: data, patience: patience}
	c.FS, c.KeyFS = data, overlay.New(c.KeyFS, maxOverlay)
	if c.Metrics != nil {
		// The next run registers the same metrics, so those of this one must end with it.
		var current atomic.Pointer[prometheus.Registry]
		current.Store(prometheus.NewRegistry())
		defer current.Store(prometheus.NewRegistry())
		c.Metrics.MustRegister(prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) { current.Load().Collect(ch) }))
		c.Metrics = current.Load()
	}
	_, err := run(ctx, c, r)
	return err
}

// checkFree returns ENOSPC if the data folder's disk has less free than so many eighths of its reserve.
// A file system that reports no size is not full for that.
func (c *Config) checkFree(eighths uint64) error {
	usage, err := c.FS.GetDiskUsage(c.Dir)
	if err == nil && usage.TotalBytes > 0 && usage.AvailBytes <= reserveOf(usage.TotalBytes)*eighths/8 {
		return syscall.ENOSPC
	}
	return nil
}

// probeRoom tries a write beside the data and beside the key. No measure shows a quota, or a lack of inodes.
func (c *Config) probeRoom() error {
	const name = "room" + disk.DraftSuffix
	return errors.Join(disk.MakeDir(c.FS, c.Dir),
		disk.Probe(c.FS, c.FS.PathJoin(c.Dir, name), probeBytes), disk.Probe(c.KeyFS, c.KeyFile+"."+name, probeBytes))
}

// awaitRoom ends a read-only run once the disk has twice the room below which such a run begins.
func (pr *process) awaitRoom() {
	c := &pr.readOnly.beneath
	retry.Sleep(pr.ctx, pr.readOnly.patience)
	for retry.Sleep(pr.ctx, measureEvery) {
		usage, _ := c.FS.GetDiskUsage(c.Dir) // for the metric, which is 0 if that is unknown
		pr.room.free.Store(usage.AvailBytes)
		err := c.checkFree(2)
		if err == nil {
			err = c.probeRoom()
		}
		if err == nil {
			pr.fail(errRoomAgain)
		}
	}
}

// overlayIsFull reports whether the node is read-only, and has no memory for more history.
func (pr *process) overlayIsFull() bool {
	return pr.readOnly != nil && pr.readOnly.overlay.Written() > pr.OverlayBytes
}

// skimming reports whether the node has dropped blocks for that reason, so that its tip is not the ledger's.
func (pr *process) skimming() bool { return pr.readOnly != nil && pr.readOnly.skimming.Load() }

// skim has a read-only node act on a checked run of blocks that follows head, before it keeps them.
// It returns those that are to be queued. Once the overlay is full that is none, and only the head moves on.
func (fo *follower) skim(head ledger.Chain, run []ledger.Block) []ledger.Block {
	if fo.readOnly == nil || len(run) == 0 {
		return run
	}
	for i := range run {
		for _, note := range run[i].Body.Notes {
			if d := note.Decree; d != nil && d.Act == ledger.RevokeGrant {
				fo.noteDecrees(d.Number)
			}
		}
		head = head.After(&run[i])
	}
	fo.noteSealedIn(head.Tip.Epoch)
	if !fo.overlayIsFull() {
		return run
	}
	if !fo.skimming() {
		fo.readOnly.skimming.Store(true)
		fo.Log.Warn("this read-only node has no memory for more blocks; it goes on checking them for revocations and handovers")
	}
	fo.queue.skipTo(head)
	if epoch := head.Committee.Epoch; epoch > fo.rotation.sitting() {
		fo.rotation.succeed(epoch) // the keeper then erases from memory and from the overlay alone
	}
	fo.changed.Raise()
	return nil
}

// beginReadOnly turns off batches and votes. It finds out whether a revocation could be recorded,
// and what the disk holds that is to be erased.
func (rp *replica) beginReadOnly() {
	r, v := rp.readOnly, rp.now()
	rp.room.state.Store(int32(notVoting))
	if err := watermark.NoteDecrees(r.beneath.KeyFS, rp.KeyFile, v.Decrees); err != nil {
		r.decrees.Store(math.MaxUint64)
		rp.Log.Warn("this read-only node could not record a revocation, so it serves the parties of a trade and no grant", "error", err)
	}
	if v.Tip.Height <= rp.before.Height { // the tip was synced, so if it is a closing block, that is durable
		rp.noteSealedIn(v.Committee.Epoch)
	}
}

// noteDecrees keeps a read-only node from serving grants by a view with fewer decrees, in this run and in later ones.
func (rp *replica) noteDecrees(count uint64) {
	r := rp.readOnly
	r.noting.Lock()
	defer r.noting.Unlock()
	if count <= r.decrees.Load() {
		return
	}
	r.decrees.Store(count)
	if err := watermark.NoteDecrees(r.beneath.KeyFS, rp.KeyFile, count); err != nil {
		rp.Log.Warn("could not record a decree in the watermark; after a restart this node must hear of it again", "error", err)
	}
}

// lacksDecrees reports whether the node has seen a decree that v does not have.
func (rp *replica) lacksDecrees(v *view) bool {
	return v.Decrees < rp.before.Decrees || rp.readOnly != nil && v.Decrees < rp.readOnly.decrees.Load()
}

// noteSealedIn tells eraseBeneath that the epochs before this one are over for good. A closing block
// in the overlay is not enough, because a loss of power could still take that from everybody.
func (rp *replica) noteSealedIn(epoch uint64) {
	r := rp.readOnly
	r.noting.Lock()
	defer r.noting.Unlock()
	if epoch > r.sealedIn.Load() {
		r.sealedIn.Store(epoch)
		rp.changed.Raise()
	}
}

// eraseBeneath erases old secrets from the real disk, for as long as a read-only node runs.
func (rp *replica) eraseBeneath() {
	c := &rp.readOnly.beneath
	for erased := uint64(0); rp.ctx.Err() == nil; {
		changed := rp.changed.Next()
		if first := rp.readOnly.sealedIn.Load(); first > erased {
			erased = first
			rp.must(rp.sentry.Erase(first), "erasing from the full disk")
			rp.must(c.destroyKeyShares(first), "removing old key shares")
		}
		select {
		case <-changed:
		case <-rp.ctx.Done():
		}
	}
}
