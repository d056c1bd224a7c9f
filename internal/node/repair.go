package node

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/internal/batch"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/peer"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/remote"
	"tidewater.example/sealed/internal/sign"
)

// When a dealer fails, its whole pool lacks the same columns. Each batch is then
// rebuilt by one standby, which the batch's ID names, and the others wait for
// it. If all rebuilt for themselves, 21 failed dealers would cost the rest more
// traffic than the trades do, and slow more of them into failing.

const (
	repairSlots    = 4 // batches rebuilt at once: catching up must not starve live trades
	repairPatience = 4 * time.Second
	copiesTried    = 3
	longestHedge   = repairPatience / 2

	// A call that waits on a repair outlives its link, and so what the link may hold.
	mendingSlots = 1024
)

// isPoolMate reports whether a node keeps the same columns as this one. A dealer that
// was replaced is in no pool of the registry, but keeps its seat's until its term ends.
func (v *view) isPoolMate(key sign.PublicKey) bool {
	seat, found := v.Committee.SeatOf(key)
	if !found {
		_, seat, found = v.Registry.Node(key)
	}
	return found && seat == v.seat
}

// repairers returns the standbys of this node's pool, in the order in which
// they answer for a batch.
func (v *view) repairers(id batch.ID) []committee.Node {
	if v.seat < 0 {
		return nil
	}
	dealer := v.Committee.Seats[v.seat].Key
	standbys := slices.DeleteFunc(slices.Clone(v.Registry.Pools[v.seat]), func(n committee.Node) bool { return n.Key == dealer })
	if len(standbys) == 0 {
		return nil
	}
	first := int(binary.BigEndian.Uint16(id[:])) % len(standbys)
	return slices.Concat(standbys[first:], standbys[:first])
}

// delegate gets a column from the pool mate that answers for its batch. It is not
// done if that falls to this node, because all before it have failed.
func (n *node) delegate(id batch.ID, m *batch.Manifest) (done bool, err error) {
	v := n.now()
	for _, mate := range v.repairers(id) {
		if n.is(mate) {
			break
		}
		if n.avoided(mate.Key) {
			continue
		}
		ctx, cancel := context.WithTimeout(n.ctx, repairPatience)
		columns, err := remote.At(n.Network, mate).Repair(ctx, id)
		cancel()
		g := gathering{node: n, manifest: m, seat: v.seat}
		if err == nil && g.check(mate.Key, columns) == nil {
			if g.add(columns); g.enough() {
				return true, g.keep(id)
			}
		}
		n.mute(mate.Key)
	}
	return false, nil
}

func (n *node) serveRepair(ctx context.Context, from peer.Caller, id *batch.ID) ([]byte, error) {
	v := n.now()
	if !v.isPoolMate(from.Key) {
		return nil, code.Unauthenticated.Errorf("only a pool mate may ask")
	}
	if _, held := n.store.Has(*id); !held {
		release, err := n.mending.take(ctx, from.Key)
		if err != nil {
			return nil, err
		}
		defer release()
		await(ctx, &n.changed, blockWait, func() bool { return n.store.FirstOrdered(*id) > 0 })
		m, err := n.store.Manifest(*id)
		if err != nil || n.store.FirstOrdered(*id) == 0 || n.repair(*id, m) != nil {
			return nil, errNotHeld
		}
	}
	return n.serveColumns(ctx, from, id)
}

// repair gets this seat's column of a batch: a copy from its pool, or else from
// f+1 other columns. Pieces are ciphertext, so neither leaks.
func (n *node) repair(id batch.ID, m *batch.Manifest) error {
	_, err, _ := n.repairs.Do(string(id[:]), func() (any, error) {
		hurried, err := n.awaitSlot(n.repairing)
		if err != nil {
			return nil, err
		}
		hedge, patience := fillHedge, fillHedge/2
		if !hurried {
			defer func() { <-n.repairing }()
			// On a slow link a copy would be given up for f+1 columns, which make it slower.
			hedge = min(max(fillHedge, 2*n.lag(n.now())), longestHedge)
			patience = 2 * hedge
		}
		ctx, cancel := context.WithCancel(n.ctx)
		defer cancel()
		if hedge > fillHedge {
			// A winner cannot afford such waits, and will start again without them.
			n.running.Go(func() {
				defer cancel()
				await(ctx, &n.changed, patience+2*callTimeout, func() bool { return n.hurried(n.now()) })
			})
		}
		if _, held := n.store.Has(id); held {
			return nil, nil
		}
		v := n.now()
		if v.seat < 0 {
			return nil, code.Unavailable.Errorf("this node has been replaced, and has no column to keep")
		}
		g := gathering{node: n, manifest: m, seat: v.seat, hedge: hedge}
		pool := slices.DeleteFunc(n.pool(v), func(mate remote.Node) bool { return n.avoided(mate.Addr.Key) })
		if !hurried && len(pool) > copiesTried {
			pool = append(pool[:1], follow.Shuffled(pool[1:])[:copiesTried-1]...)
		}
		if g.gather(ctx, id, patience, follow.Search{Sources: pool, Width: 1, Hedge: patience / 4}); !g.enough() {
			others := follow.Search{Sources: n.columnSources(v, hurried || v.dealer), Width: m.Size().Threshold(), Hedge: hedge, BackOff: true, Widen: hurried}
			if err := g.gather(ctx, id, 2*callTimeout, others); err != nil {
				return nil, shortage{err, g.seats.Len()}
			}
		}
		return nil, g.keep(id)
	})
	return err
}

// A gathering holds the checked columns of one batch, on the way to a seat's own.
type gathering struct {
	node     *node
	manifest *batch.Manifest
	seat     int
	hedge    time.Duration // a source that takes about this long is thought mute
	columns  []batch.Column
	seats    quorum.Seats
}

// gather runs a search for at most limit. A search that widens is one for which a vote waits, and
// there the limit applies to each call instead. So it ends only when every source has been
// asked, and liars cannot make it begin again before it reaches an honest holder.
func (g *gathering) gather(ctx context.Context, id batch.ID, limit time.Duration, search follow.Search) error {
	if !search.Widen {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	return follow.Ask(ctx, search, func(ctx context.Context, from remote.Node) ([]batch.Column, error) {
		if search.Widen {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, limit)
			defer cancel()
		}
		// One that keeps silent would cost every batch a wait, and gaps would open faster than they close.
		defer time.AfterFunc(g.hedge*4/5, func() { g.node.mute(from.Addr.Key) }).Stop()
		began := time.Now()
		columns, err := from.Columns(ctx, id)
		if err == nil {
			g.node.served(from.Addr.Key, time.Since(began))
		}
		return columns, errors.Join(err, g.check(from.Addr.Key, columns))
	}, func(_ remote.Node, columns []batch.Column, err error) (useful, enough bool) {
		return err == nil && g.add(columns), g.enough()
	})
}

func (g *gathering) check(from sign.PublicKey, columns []batch.Column) error {
	for i := range columns {
		if err := g.manifest.CheckColumn(g.node.now().Ledger, &columns[i]); err != nil {
			return g.node.blame(from, "column", err)
		}
	}
	return nil
}

func (g *gathering) add(checked []batch.Column) (useful bool) {
	for _, column := range checked {
		if !g.seats.Has(column.Seat) {
			g.seats.Add(column.Seat)
			g.columns, useful = append(g.columns, column), true
		}
	}
	return useful
}

func (g *gathering) enough() bool {
	return g.seats.Has(g.seat) || g.seats.Len() >= g.manifest.Size().Threshold()
}

func (g *gathering) keep(id batch.ID) error {
	n := g.node
	if own := slices.IndexFunc(g.columns, func(c batch.Column) bool { return c.Seat == g.seat }); own >= 0 {
		n.metrics.fetched.WithLabelValues("column").Inc()
		return n.keepColumns(id, g.columns[own:own+1])
	}
	keep, err := batch.Repair(n.now().Ledger, g.manifest, g.seat, g.columns)
	if err != nil {
		return err
	}
	if len(keep) > 1 {
		n.blame(g.manifest.Gateway, "column root", code.BadBatch.Errorf("batch %v has a forged root for seat %d", id, g.seat))
	}
	n.metrics.fetched.WithLabelValues("repair").Inc()
	return n.keepColumns(id, keep)
}
