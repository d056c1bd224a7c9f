package node

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/node/archiver"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/scrub"
	"tidewater.example/sealed/internal/storage/store"
)

// A batch is lost if fewer than f+1 of its columns are left anywhere. No node can tell that
// from an outage, so none ever gives a batch up by itself. It reports the batch as stuck,
// and stops waiting for it once the authority has written its positions off.

// newScrub returns the scrub of the node's history, which is how cold damage comes to light.
func (rp *replica) newScrub(a *archiver.Archiver) *scrub.Scrub {
	s := scrub.New(scrub.Config{
		Options: rp.Scrub, Stagger: scrub.StaggerOf(rp.self), FS: rp.FS, Path: rp.FS.PathJoin(rp.Dir, ScrubFile), Log: rp.Log,
		NewChecker: func(pace func(int) error) scrub.Checker {
			return archiveChecker{rp.store.NewChecker(pace), rp.ctx, a, pace}
		},
	})
	if rp.Metrics != nil {
		s.Register(rp.Metrics)
	}
	return s
}

// heed notes a write-off that is valid for the next block. A committee that is new or in debt, and waits for a lost batch,
// could never order the decree that writes it off, so its dealers do not wait for what such a decree names.
// They give nothing up for it, because it may never be ordered.
func (t *term) heed(d *ledger.Decree) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Anyone can post a decree again with other endorsements, but only the authority can make another.
	known := func(other *ledger.Decree) bool {
		return other.ExpiresMs == d.ExpiresMs && slices.Equal(other.Lost, d.Lost)
	}
	if !slices.ContainsFunc(t.writeOffs, known) {
		t.writeOffs = append(t.writeOffs, d)
	}
}

// heeded returns the positions that the write-offs name which this dealer has heeded, and which have not expired.
// It takes all of them, or anyone could undo a whole write-off by posting a partial one again.
func (ro *rotation) heeded(v *view) (positions ledger.Spans) {
	t := ro.term(v.Committee.Epoch)
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, d := range t.writeOffs {
		if d.CheckExpiry(nowMs()) == nil {
			positions = positions.With(d.Lost...)
		}
	}
	return positions
}

// waive stops waiting for a batch if the ledger has written off all its positions, and reports
// whether it did. That includes a batch whose trades had all been saved before.
func (bf *backfill) waive(gap store.Gap, writtenOff ledger.Spans) bool {
	waived, err := bf.store.Waive(gap, writtenOff)
	return waived && err == nil
}

// A shortage is the error of a search that gathered too few columns.
type shortage struct {
	error
	found   int
	unheard bool // fewer than a quorum of seats, with this node's, said what they have
}

func (s shortage) Unwrap() error { return s.error }

// inconclusive reports whether a search may have failed only because its holders were out of reach.
func inconclusive(err error) bool {
	short, _ := errors.AsType[shortage](err)
	return short.unheard
}

// noteFailure records a failed attempt at a gap, and tells the operator once it is stuck.
func (bf *backfill) noteFailure(gap store.Gap, cause error) {
	if bf.awaitsBlocks(gap) {
		bf.backlog.Deferred(time.Now(), gap)
		return
	}
	short, _ := errors.AsType[shortage](cause)
	if !bf.backlog.Failed(time.Now(), gap, short.found) || !bf.metrics.blames.Allow() {
		return
	}
	if manifest, _ := bf.store.Has(gap.Batch); !manifest {
		bf.Log.Warn("the other nodes cannot supply a manifest, which no write-off makes up for; see the runbook's section \"Damage on every node\"",
			"batch", gap.Batch, "height", gap.Height, "error", cause)
		return
	}
	positions, _ := bf.store.Positions(gap) // an error stops the store
	bf.Log.Warn("the other nodes cannot supply a batch; see the runbook's section \"Lost batch\"",
		"batch", gap.Batch, "height", gap.Height, "positions", positions.String(),
		"columns_found", short.found, "columns_needed", bf.now().Committee.Size().Threshold(), "error", cause)
}

// awaitsBlocks reports whether a gap's manifest may only be waiting for blocks that are being mended.
// It cannot be checked without them, so its failure says nothing about the other nodes.
func (bf *backfill) awaitsBlocks(gap store.Gap) bool {
	manifest, _ := bf.store.Has(gap.Batch)
	return !manifest && !bf.follower.blockLost.Load() && len(bf.store.SuspectBlocks(1)) > 0
}

// watchHoles keeps bf.holes up to date. It does not wait on a search, which can take seconds.
func (bf *backfill) watchHoles() {
	if bf.mark.OwesSpares() && bf.readOnly == nil {
		bf.running.Go(bf.refillSpares)
	}
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	for bf.ctx.Err() == nil {
		changed := bf.changed.Next()
		bf.takeStock()
		retry.Sleep(bf.ctx, time.Duration(bf.holes.Load().stuck.Count/fillPage)*fillPause/5) // many lost batches must not keep a core busy
		select {
		case <-changed:
		case <-seconds.C:
		case <-bf.ctx.Done():
		}
	}
}

func (bf *backfill) takeStock() {
	v, gaps := bf.now(), bf.store.Missing(fillPage)
	manifests := bf.store.SuspectManifests(fillPage) // no write-off makes up for one of these
	damaged := len(bf.store.SuspectBlocks(fillPage)) + len(manifests)
	for _, gap := range gaps {
		if v.seat >= 0 && bf.store.Damaged(gap.Batch) && !slices.Contains(manifests, gap.Batch) && !bf.isWithin(v.WrittenOff, gap) {
			damaged++
		}
	}
	batches := bf.archiver.Load().Stuck()
	for _, s := range bf.backlog.Stuck() {
		positions, _ := bf.store.Positions(s.Gap) // an error stops the store
		batches = append(batches, remote.StuckBatch{Batch: s.Batch, Height: s.Height, Positions: positions, Found: s.Found})
	}
	stuck := remote.Stuck{Count: len(batches), Oldest: slices.Clone(batches[:min(len(batches), remote.MaxStuck)])}
	var all []ledger.Span
	for _, b := range batches {
		all = append(all, b.Positions...)
	}
	exact := ledger.Spans{}.With(all...)
	stuck.Positions = exact.Joined(ledger.MaxSpans)
	stuck.Between = stuck.Positions.Len() - exact.Len()
	missing := len(gaps)
	if !bf.holdsVolumes() {
		missing = fillPage
	}
	h := &holes{missing: missing, damaged: damaged, stuck: stuck, seat: v.seat, epoch: v.Committee.Epoch}
	h.stocked = bf.judge(v, h)
	bf.holes.Store(h)
	bf.judged.Raise()
}

// isWithin reports whether spans hold every position of a gap's batch.
func (bf *backfill) isWithin(spans ledger.Spans, gap store.Gap) bool {
	positions, err := bf.store.Positions(gap)
	return err == nil && spans.Covers(positions...)
}

// holes is what a node knows itself to lack. The first two counts stop at a cap.
type holes struct {
	missing int // ordered batches without a column or a manifest
	damaged int // blocks and batches that failed a read and are not mended, but for columns that are written off, or a retired node's
	stuck   remote.Stuck

	stocked bool // the verdict on all that, in this seat and epoch
	seat    int
	epoch   uint64
}
