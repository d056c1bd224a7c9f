package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/ledger"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/store"
)

const (
	// A repair moves f+1 times the bytes that it gains. So a node first gives a
	// late delivery time to land, and the nodes of a pool go one after another,
	// that all but the first may copy.
	lateDelivery = 2 * time.Second
	poolStagger  = 400 * time.Millisecond

	fillPage   = 256
	fillWidth  = 4 // batches in hand at once: catching up must not starve live trades
	hurryWidth = 16
	fillHedge  = 250 * time.Millisecond
)

// fillColumns fetches the node's column of every ordered batch that lacks one,
// and whatever the disk has damaged.
func (n *node) fillColumns() {
	type mark struct {
		at     time.Time
		height uint64
	}
	var marks []mark // where the tip stood, over the time that a gap is left alone
	reported := time.Now()
	for n.ctx.Err() == nil {
		v := n.now()
		marks = append(marks, mark{time.Now(), v.Tip.Height})
		delay := lateDelivery
		if !v.dealer {
			delay += time.Duration(1+v.rank) * poolStagger
		}
		for len(marks) > 1 && time.Since(marks[1].at) > delay {
			marks = marks[1:]
		}
		ripe, width := marks[0].height, fillWidth
		if n.hurried(v) {
			ripe, width = v.Tip.Height, hurryWidth
		}
		gaps := n.store.Missing(fillPage)
		n.missing.Store(int64(len(gaps)))
		gaps = slices.DeleteFunc(gaps, func(g store.Gap) bool { return g.Height > ripe || v.seat < 0 })
		if len(gaps) == fillPage && time.Since(reported) > reportEvery {
			n.Log.Info("fetching columns", "at_height", gaps[0].Height, "tip", v.Tip.Height)
			reported = time.Now()
		}
		if n.fillAll(gaps, width) {
			continue
		}
		select {
		case height := <-n.damaged:
			n.mend(height)
		case <-n.changed.next():
		case <-time.After(fillHedge):
		case <-n.ctx.Done():
		}
	}
}

// hurried reports whether the node's vote waits on its columns, or is about to.
func (n *node) hurried(v *view) bool {
	if v.dealer {
		return n.store.MissingUpTo(v.Committee.First - 1)
	}
	return slices.ContainsFunc(v.Handover.Incoming(), n.is)
}

// fillAll reports whether it closed any gap.
func (n *node) fillAll(gaps []store.Gap, width int) bool {
	var filling errgroup.Group
	filling.SetLimit(width)
	filled := make([]bool, len(gaps))
	for i, gap := range gaps {
		filling.Go(func() error {
			b, err := n.store.Block(gap.Height)
			if err != nil {
				return n.lacks(gap.Height, err)
			}
			for e := range b.Body.Entries {
				if c := &b.Body.Entries[e].Certificate; c.Batch == gap.Batch {
					err = n.fill(b.Header.Epoch, c)
					filled[i] = err == nil
					break
				}
			}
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

// fill gets this seat's column of a batch: a copy from its pool, or else a
// repair from f+1 other columns. Pieces are ciphertext, so neither leaks.
func (n *node) fill(epoch uint64, c *batch.Certificate) error {
	ctx, cancel := context.WithTimeout(n.ctx, 2*callTimeout)
	defer cancel()
	m, err := n.manifest(ctx, epoch, c, 0)
	if _, held := n.store.Has(c.Batch); held || err != nil {
		return err
	}
	v := n.now()
	var (
		verified []batch.Column
		seats    quorum.Seats
	)
	ask := func(ctx context.Context, from remote.Node) ([]batch.Column, error) {
		// One that keeps silent would cost every batch a wait, and gaps would open faster than they close.
		defer time.AfterFunc(fillHedge*4/5, func() { n.mute.add(from.Addr.Key) }).Stop()
		columns, err := from.Columns(ctx, c.Batch)
		for i := 0; i < len(columns) && err == nil; i++ {
			if err = m.CheckColumn(v.Ledger, &columns[i]); err != nil {
				n.blame(from.Addr.Key, "column", err)
			}
		}
		return columns, err
	}
	enough := func() bool { return seats.Has(v.seat) || seats.Len() >= m.Size().Threshold() }
	take := func(_ remote.Node, columns []batch.Column, err error) (useful, done bool) {
		for _, column := range columns {
			if err == nil && !seats.Has(column.Seat) {
				seats.Add(column.Seat)
				verified, useful = append(verified, column), true
			}
		}
		return useful, enough()
	}

	pool := slices.DeleteFunc(n.pool(v, v.seat), func(mate remote.Node) bool { return n.shunned.has(mate.Addr.Key) || n.mute.has(mate.Addr.Key) })
	patience := 2 * fillHedge
	if n.hurried(v) {
		patience = fillHedge / 2
	}
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if follow.Ask(brief, follow.Search{Sources: pool, Width: 1, Hedge: patience / 4}, ask, take); !enough() {
		search := follow.Search{Sources: n.sources(v, c.Holders()), Width: m.Size().Threshold(), Hedge: fillHedge}
		if err := follow.Ask(ctx, search, ask, take); err != nil {
			return err
		}
	}
	if own := slices.IndexFunc(verified, func(column batch.Column) bool { return column.Seat == v.seat }); own >= 0 {
		n.metrics.fetched.WithLabelValues("column").Inc()
		return n.keepColumns(c.Batch, verified[own:own+1])
	}
	keep, err := batch.Repair(v.Ledger, m, v.seat, verified)
	if err != nil {
		return err
	}
	if len(keep) > 1 {
		n.blame(m.Gateway, "column root", code.BadBatch.Errorf("batch %v has a forged root for seat %d", c.Batch, v.seat))
	}
	n.metrics.fetched.WithLabelValues("repair").Inc()
	return n.keepColumns(c.Batch, keep)
}

// mend fetches a block again if the disk has damaged it. Its damaged batches are
// gaps like any other.
func (n *node) mend(height uint64) {
	v := n.now()
	if _, err := n.store.Block(height); !absent(err) || height > v.Tip.Height {
		return
	}
	// The block after it vouches for it, so that must be mended first.
	want := v.Tip.Hash()
	if height < v.Tip.Height {
		next, err := n.store.Block(height + 1)
		if err != nil {
			n.lacks(height+1, err)
			return
		}
		want = next.Header.Previous
	}
	ctx, cancel := context.WithTimeout(n.ctx, 2*callTimeout)
	defer cancel()
	err := follow.Ask(ctx, follow.Search{Sources: n.sources(v, 0), Width: 1, Hedge: fillHedge},
		func(ctx context.Context, from remote.Node) (*ledger.Block, error) {
			reply, err := from.Blocks(ctx, remote.BlocksRequest{Height: height})
			if err != nil || len(reply.Blocks) == 0 || reply.Blocks[0].Header.Hash() != want {
				return nil, code.Unavailable
			}
			b := &reply.Blocks[0]
			sealers, err := n.committeeOf(b.Header.Epoch)
			if err != nil {
				return nil, err
			}
			return b, b.Verify(v.Ledger, sealers)
		}, func(_ remote.Node, b *ledger.Block, err error) (useful, enough bool) {
			ok := err == nil && n.must(n.store.Restore(b), "restoring a block") == nil
			return ok, ok
		})
	n.Log.Warn("a block was damaged on disk", "height", height, "mended", err == nil)
}

func (n *node) committeeOf(epoch uint64) (*committee.Committee, error) {
	if epoch == 0 {
		return n.Genesis.Founders(), nil
	}
	b, err := n.closingBlock(epoch - 1)
	if err != nil {
		return nil, err
	}
	return b.Body.Next, nil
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
