package node

// This file finds out whether a node holds its columns of ordered batches, and package permit says what follows for
// its votes, its offers of keys and its status. vouch.go does the same for the batches that wait for a block.
//
// No node can tell all that its disk lost while it was down. So each run proves its holdings anew, and until then
// the node is not stocked. One that knows of a loss also records a debt, and does not vote meanwhile.

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/node/permit"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store"
)

const (
	// readyLag is how many of the latest blocks may have columns that are still on their way. A winner can
	// fetch those in the time that the handover takes.
	readyLag = 64
	// columnLag is the same in time, for a ledger that makes few blocks.
	columnLag = 10 * time.Second
	// verdictWait is how long a question waits for stock to be taken in a new seat or epoch.
	verdictWait = 100 * time.Millisecond
)

// A proof is how far one run of a node has come in showing that it holds what it may have held before.
type proof struct {
	// votedAt is the last height at which an earlier run may have vouched for batches. That block can
	// yet be sealed on the old vote, so the node asks for it, and must hold its columns too.
	votedAt uint64
	// keptAt is the height of the block beside the watermark, or 0. That file names no ledger, and may be left from another.
	keptAt uint64

	caughtUpAt atomic.Uint64 // the tip when it had first caught up and knew its seat, or 0
	complete   atomic.Bool   // it durably holds its columns up to both
}

// lastVote is votedAt, or else the height after the kept block, unless that lies beyond a tip at which the node has caught up.
// A quorum held the block before a sealed one, so the ledger cannot be further behind than that.
func (p *proof) lastVote(tip uint64) uint64 {
	if p.keptAt > tip+1 {
		return p.votedAt
	}
	return max(p.votedAt, p.keptAt+1)
}

// holdsUpTo reports whether the node has its column of every batch up to a height, on its disk or in its archive.
func (bf *backfill) holdsUpTo(height uint64) bool {
	return bf.holdsVolumes() && !bf.store.MissingUpTo(height)
}

// holdsVolumes is all that a vote asks of the archive, since one that is down must not stop saving.
func (bf *backfill) holdsVolumes() bool {
	return !bf.store.OwesVolumes() || bf.archiver.Load().OutOfReach()
}

// provesVolumes reports whether the archive is known to hold, just now, all that the node has dropped.
func (bf *backfill) provesVolumes() bool {
	if a := bf.archiver.Load(); a != nil {
		return a.Whole() == nil
	}
	return bf.store.Base().Volumes == 0
}

// noteDebt records that the node owes its columns and spares, if the files beside its key show a block that its data folder
// lacks, or if it has lost its watermark. A loss of power can take back the watermark's height, but not the others.
func (bf *backfill) noteDebt() error {
	var held uint64
	if tip := bf.store.Tip(); tip != nil {
		held = tip.Header.Height
	}
	reached := max(held, bf.before.Height, max(bf.before.Signed, 1)-1)
	bf.proof.votedAt = reached + 1 // the first prepare at a height leaves no record
	if kept, err := bf.keptTip(); err == nil {
		bf.proof.keptAt = kept.Header.Height
		reached = max(reached, kept.Header.Height)
	}
	if held < reached || bf.before.Unsure {
		if err := bf.mark.OweColumns(); err != nil {
			return err
		}
	}
	if bf.mark.OwesColumns() {
		return bf.mark.OweSpares()
	}
	return nil
}

// prove completes the node's proof once it can, and ends its debt. The proof reaches past the watermark,
// because batches that the node had acknowledged may have been ordered while it was down.
func (bf *backfill) prove() error {
	p := &bf.proof
	if p.complete.Load() || !bf.caughtUp.Load() {
		return nil
	}
	v := bf.now()
	if v.seat < 0 {
		return nil
	}
	p.caughtUpAt.CompareAndSwap(0, v.Tip.Height)
	height := max(p.caughtUpAt.Load(), p.lastVote(v.Tip.Height))
	if bf.awaitsOldVote(v) || !bf.holdsUpTo(height) {
		return nil
	}
	// A gap closes when its column is written, which is before it is durable.
	if err := bf.store.Sync(); err != nil {
		return err
	}
	defer bf.changed.Raise()
	defer p.complete.Store(true)
	if v.Handover.Joining(bf.self) {
		bf.Log.Info("this node holds its seat's columns, and asks to take part in draws", "height", p.caughtUpAt.Load())
	}
	if !bf.mark.OwesColumns() {
		return nil
	}
	bf.Log.Info("this node holds its columns again", "height", p.caughtUpAt.Load())
	return bf.mark.SettleDebt()
}

// awaitsOldVote reports whether the next block is one for which the dealer may have voted in an earlier run.
func (bf *backfill) awaitsOldVote(v *view) bool {
	return v.dealer && v.Tip.Height < bf.proof.lastVote(v.Tip.Height)
}

// settledHeight returns the last block whose columns have had time to arrive.
func (v *view) settledHeight() uint64 { return max(v.Tip.Height, readyLag) - readyLag }

// judge reports whether another node may be wiped or given up on this one's word.
func (bf *backfill) judge(v *view, h *holes) bool {
	due := max(v.settledHeight(), bf.judgedTips.step(v.Tip.Height, columnLag))
	if v.dealer { // the last committee's machines may go once this one's are ready
		due = max(due, v.Committee.First-1)
	}
	f := bf.facts(v)
	f.holes, f.due = h, due
	return f.decide(permit.BeStocked) == permit.None
}

// stocked returns judge's last verdict, unless that is of another seat or an earlier epoch. It waits for no disk.
func (bf *backfill) stocked(ctx context.Context, v *view) bool {
	var h *holes
	return await(ctx, &bf.judged, verdictWait, func() bool {
		h = bf.holes.Load()
		return !h.stocked || h.seat == v.seat && h.epoch >= v.Committee.Epoch
	}) && h.stocked && !bf.writes.hung()
}

// committeeHasSigned reports whether the sitting committee has sealed a block.
func (v *view) committeeHasSigned() bool { return v.Tip.Epoch == v.Committee.Epoch }

// dueHeight returns the last block whose columns a dealer must hold before it votes.
//
// The last committee may vanish once this one has sealed a block, so the f+1 honest signers
// of that block must hold every earlier batch. Later votes add nothing to that, and waiting then
// would only let one lost batch stop the ledger. A dealer that has lost history waits all the same.
func (bf *backfill) dueHeight(v *view) (height uint64) {
	if !v.committeeHasSigned() {
		height = v.Committee.First - 1
	}
	if owed := bf.proof.caughtUpAt.Load(); owed > 0 && bf.mark.OwesColumns() {
		height = max(height, owed)
	}
	return height
}

// awaitsColumns reports whether a dealer lacks a column that it must hold before it votes. A write-off
// excuses a batch from that at once. The gap stays, and keeps the node from being stocked, until the dealers have failed to supply it.
func (bf *backfill) awaitsColumns(v *view) bool {
	due := bf.dueHeight(v)
	if due == 0 || bf.holdsUpTo(due) {
		return false
	}
	return !bf.holdsAllBut(v.WrittenOff.With(bf.rotation.heeded(v)...), due)
}

// holdsAllBut is holdsUpTo for the batches that lie outside some positions.
func (bf *backfill) holdsAllBut(excused ledger.Spans, height uint64) bool {
	if len(excused) == 0 {
		return bf.holdsUpTo(height)
	}
	for gap := range bf.gapsAfter(store.Gap{}) {
		if gap.Height > height {
			break
		}
		if !bf.isWithin(excused, gap) {
			return false
		}
	}
	return (bf.holdsVolumes() || bf.archiver.Load().FoundAllBut(excused)) && bf.store.Err() == nil // a store that has stopped lists no gaps
}
