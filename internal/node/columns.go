package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/store"
)

const (
	// A repair moves f+1 times the bytes that it gains, so a node first gives a
	// late delivery time to land.
	lateDelivery = 2 * time.Second

	fillPage  = 256
	fillWidth = 16 // gaps in hand at once; few of them are being repaired here
	fillHedge = 250 * time.Millisecond
)

// fillColumns fetches the node's column of every ordered batch that lacks one. It takes
// the gaps a page at a time, oldest first, and moves past a page that it cannot close, so
// that lost batches do not keep it from the others.
func (n *node) fillColumns() {
	type mark struct {
		at     time.Time
		height uint64
	}
	var marks []mark    // where the tip stood, over the time that a gap is left alone
	var after store.Gap // where the page begins
	var decrees uint64
	reported := time.Now()
	for n.ctx.Err() == nil {
		v := n.now()
		marks = append(marks, mark{time.Now(), v.Tip.Height})
		for len(marks) > 1 && time.Since(marks[1].at) > lateDelivery {
			marks = marks[1:]
		}
		ripe, hurried := marks[0].height, n.hurried(v)
		if hurried {
			ripe = v.Tip.Height
		}
		if v.Decrees != decrees { // it may have written a batch off
			decrees = v.Decrees
			n.backlog.Wake()
		}
		page := n.store.MissingAfter(after, fillPage)
		gaps := slices.DeleteFunc(slices.Clone(page), func(g store.Gap) bool {
			return !n.backlog.Due(time.Now(), g, hurried) || g.Height > ripe || v.seat < 0
		})
		if len(gaps) == fillPage && time.Since(reported) > reportEvery {
			n.Log.Info("fetching columns", "at_height", gaps[0].Height, "tip", v.Tip.Height)
			reported = time.Now()
		}
		if hurried && n.fillAll(gaps) || !hurried && n.fillUntilHurried(gaps) {
			continue
		}
		if len(page) == fillPage && page[fillPage-1].Height <= ripe && v.seat >= 0 {
			after = page[fillPage-1]
		} else {
			after = store.Gap{}
			n.backlog.EndSweep()
		}
		select {
		case <-n.changed.next():
		case <-time.After(fillHedge):
		case <-n.ctx.Done():
		}
	}
}

// committeeHasSigned reports whether the sitting committee has sealed a block.
func (v *view) committeeHasSigned() bool { return v.Tip.Epoch == v.Committee.Epoch }

// awaitsColumns reports whether a dealer lacks a column that it must hold before it votes.
//
// The last committee may vanish once this one has sealed a block, so the f+1 honest signers
// of that block must hold every earlier batch. Later votes add nothing to that, and waiting
// then would only let one lost batch stop the ledger. A refresh keeps the same dealers, who
// have vouched for older batches already, so it waits only for those of the last epoch.
func (n *node) awaitsColumns(v *view) bool {
	if v.committeeHasSigned() || !n.store.MissingUpTo(v.Committee.First-1) {
		return false
	}
	last := n.outgoing(v)
	if last == nil || last.Round != v.Committee.Round {
		return true
	}
	return len(n.store.MissingAfter(store.Gap{Height: last.First}, 1)) > 0
}

// hurried reports whether the node's vote waits on its columns, or is about to.
func (n *node) hurried(v *view) bool {
	drawn := slices.ContainsFunc(v.Handover.Incoming(), n.is)
	if v.dealer {
		return !n.voting() && n.store.MissingUpTo(v.Committee.First-1) || drawn && !n.stocked(v)
	}
	return drawn
}

// stocked reports whether the node holds enough of its columns to offer keys.
func (n *node) stocked(v *view) bool {
	return !n.store.MissingUpTo(max(v.Tip.Height, readyLag) - readyLag)
}

// fillUntilHurried is fillAll, but leaves these gaps to close by themselves if the node
// comes to be hurried: a few that nobody answers for would keep it from all the others.
// It reports whether to look for more at once.
func (n *node) fillUntilHurried(gaps []store.Gap) bool {
	if len(gaps) == 0 {
		return false
	}
	var closed bool
	filling := make(chan struct{}, 1) // a slot that is taken until they are done
	filling <- struct{}{}
	n.running.Go(func() { closed = n.fillAll(gaps); <-filling })
	hurried, err := n.awaitSlot(filling)
	return err == nil && (hurried || closed)
}

// awaitSlot takes a slot, unless the node is hurried or comes to be while it
// waits: a winner has only seconds in which to offer its keys.
func (n *node) awaitSlot(slots chan<- struct{}) (hurried bool, err error) {
	for {
		changed := n.changed.next()
		if n.hurried(n.now()) {
			return true, nil
		}
		select {
		case slots <- struct{}{}:
			return false, nil
		case <-changed:
		case <-n.ctx.Done():
			return false, n.ctx.Err()
		}
	}
}

// fillAll reports whether it closed any gap.
func (n *node) fillAll(gaps []store.Gap) bool {
	var filling errgroup.Group
	filling.SetLimit(fillWidth)
	filled := make([]bool, len(gaps))
	for i, gap := range gaps {
		filling.Go(func() error {
			err := n.fillOrWaive(gap)
			filled[i] = err == nil
			return err
		})
	}
	if err := filling.Wait(); err != nil {
		n.Log.Debug("could not fetch a column", "error", err)
	}
	if !slices.Contains(filled, true) || n.must(n.store.Sync(), "syncing columns") != nil {
		return false
	}
	n.changed.raise()
	return true
}

// fillOrWaive closes one gap. A batch that is written off gets one more search, in case its
// holders are back, unless a vote waits.
func (n *node) fillOrWaive(gap store.Gap) error {
	v := n.now()
	writtenOff := n.writtenOff(v)
	if len(writtenOff) > 0 && n.hurried(v) && n.waive(gap, writtenOff) {
		n.backlog.Closed(gap)
		return nil
	}
	err := n.fill(gap)
	if err != nil && !n.waive(gap, writtenOff) {
		n.noteFailure(gap, err)
		return err
	}
	n.backlog.Closed(gap)
	return nil
}

// fill fetches what a batch lacks.
func (n *node) fill(gap store.Gap) error {
	m, err := n.store.Manifest(gap.Batch)
	if absent(err) {
		m, err = n.refetchManifest(gap)
	}
	if _, held := n.store.Has(gap.Batch); held || err != nil {
		return err
	}
	if !n.hurried(n.now()) {
		if done, err := n.delegate(gap.Batch, m); done {
			return err
		}
	}
	return n.repair(gap.Batch, m)
}

func (n *node) refetchManifest(gap store.Gap) (*batch.Manifest, error) {
	b, err := n.block(gap.Height)
	if err != nil {
		return nil, err
	}
	entry := slices.IndexFunc(b.Body.Entries, func(e ledger.Entry) bool { return e.Certificate.Batch == gap.Batch })
	if entry < 0 {
		return nil, code.Internal.Errorf("block %d does not list batch %v", gap.Height, gap.Batch)
	}
	ctx, cancel := context.WithTimeout(n.ctx, 2*callTimeout)
	defer cancel()
	manifests, err := n.manifests(ctx, b.Header.Epoch, b.Body.Entries[entry:entry+1], 0)
	return manifests[0], err
}

func (n *node) closingBlock(epoch uint64) (*ledger.Block, error) {
	height, err := n.store.Closing(epoch)
	if err != nil {
		return nil, err
	}
	return n.block(height)
}

func (n *node) block(height uint64) (*ledger.Block, error) {
	b, err := n.store.Block(height)
	return b, n.lacks(height, err)
}
