package node

import (
	"errors"
	"time"

	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/scrub"
	"tidewater.example/sealed/internal/store"
)

// A batch is lost if fewer than f+1 of its columns are left anywhere. No node can tell that
// from an outage, so none ever gives a batch up by itself. It reports the batch as stuck,
// and stops waiting for it once the authority has written its positions off.

// newScrub returns the scrub of the node's history, which is how cold damage comes to light.
func (n *node) newScrub() *scrub.Scrub {
	s := scrub.New(scrub.Config{
		Options: n.Scrub, FS: n.FS, Path: n.FS.PathJoin(n.Dir, ScrubFile), Log: n.Log,
		NewChecker: func(pace func(int) error) scrub.Checker { return n.store.NewChecker(pace) },
	})
	if n.Metrics != nil {
		s.Register(n.Metrics)
	}
	return s
}

// writtenOff returns the positions that the node need not hold. A new committee that waits
// for a lost batch could never order the decree that writes it off. So until that committee
// has sealed a block, its dealers also heed a decree that is valid for the next one.
func (n *node) writtenOff(v *view) ledger.Spans {
	if t := n.term(v.Committee.Epoch); t != nil && !v.committeeHasSigned() {
		if proposed := t.proposedWriteOff.Load(); proposed != nil {
			return v.WrittenOff.With(*proposed...)
		}
	}
	return v.WrittenOff
}

// waive stops waiting for a batch if all its positions are written off, and reports
// whether it did. That includes a batch whose trades had all been saved before.
func (n *node) waive(gap store.Gap, writtenOff ledger.Spans) bool {
	waived, err := n.store.Waive(gap, writtenOff)
	return waived && err == nil
}

// A shortage is the error of a search that gathered too few columns.
type shortage struct {
	error
	found int
}

func (s shortage) Unwrap() error { return s.error }

// noteFailure records a failed attempt at a gap, and tells the operator once it is stuck.
func (n *node) noteFailure(gap store.Gap, cause error) {
	short, _ := errors.AsType[shortage](cause)
	if !n.backlog.Failed(time.Now(), gap, short.found) || !n.metrics.blames.Allow() {
		return
	}
	positions, _ := n.store.Positions(gap) // an error stops the store
	n.Log.Warn("the other nodes cannot supply a batch; see the runbook's section \"Lost batch\"",
		"batch", gap.Batch, "height", gap.Height, "positions", positions.String(),
		"columns_found", short.found, "columns_needed", n.now().Committee.Size().Threshold(), "error", cause)
}

// watchHoles keeps n.holes up to date. It does not wait on a search, which can take seconds.
func (n *node) watchHoles() {
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	for n.ctx.Err() == nil {
		changed := n.changed.next()
		n.takeStock()
		select {
		case <-changed:
		case <-seconds.C:
		case <-n.ctx.Done():
		}
	}
}

func (n *node) takeStock() {
	v, gaps := n.now(), n.store.Missing(fillPage)
	damaged := len(n.store.SuspectBlocks(fillPage))
	for _, gap := range gaps {
		if n.store.Damaged(gap.Batch) && !n.isWrittenOff(v, gap) {
			damaged++
		}
	}
	var stuck remote.Stuck
	for _, s := range n.backlog.Stuck() {
		stuck.Count++
		if len(stuck.Oldest) < remote.MaxStuck {
			positions, _ := n.store.Positions(s.Gap) // an error stops the store
			stuck.Oldest = append(stuck.Oldest, remote.StuckBatch{Batch: s.Batch, Height: s.Height, Positions: positions, Found: s.Found})
		}
	}
	n.holes.Store(&holes{missing: len(gaps), damaged: damaged, stuck: stuck})
}

func (n *node) isWrittenOff(v *view, gap store.Gap) bool {
	positions, err := n.store.Positions(gap)
	return err == nil && v.WrittenOff.Covers(positions...)
}

// holes is what a node knows itself to lack. The first two counts stop at a cap.
type holes struct {
	missing int // ordered batches without a column or a manifest
	damaged int // blocks and batches that failed a read, and are neither mended nor written off
	stuck   remote.Stuck
}
