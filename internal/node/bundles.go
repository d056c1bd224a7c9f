package node

import (
	"context"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/storage/store"
)

// A small column costs less than the request for it. So a node that lacks many asks for them in bundles, and
// then searches singly for any that its bundle did not bring. See journal/bulk-catch-up.md.

// bundleFrom is how many gaps must be due at once before they are bundled.
const bundleFrom = fillPage / 2

// A bundle is some gaps whose columns are asked for together.
type bundle struct {
	gaps  []store.Gap
	bytes int // of one seat's columns
}

// bundles divides gaps among bundles. One standby answers for all the batches of each.
func (bf *backfill) bundles(v *view, gaps []store.Gap) (all []*bundle) {
	limit := min(bf.sources.fetcher.BundleSize(), remote.MaxBundleBytes)
	open := make(map[sign.PublicKey]*bundle)
	for _, gap := range gaps {
		size := limit // so that a batch which is damaged or written off goes alone
		if m, err := bf.store.Manifest(gap.Batch); err == nil && !bf.isWithin(v.WrittenOff, gap) {
			size = m.ColumnSize()
		}
		if len(gaps) < bundleFrom {
			all = append(all, &bundle{gaps: []store.Gap{gap}, bytes: size})
			continue
		}
		var repairer sign.PublicKey
		if mates := v.repairers(gap.Batch); len(mates) > 0 {
			repairer = mates[0].Key
		}
		b := open[repairer]
		if b == nil || len(b.gaps) == remote.MaxBundled || b.bytes+size > limit {
			b = new(bundle)
			open[repairer], all = b, append(all, b)
		}
		b.gaps, b.bytes = append(b.gaps, gap), b.bytes+size
	}
	return all
}

// fetchBundle gets this seat's columns of a bundle, as far as the pool and the dealers have them.
func (h *gapsInHand) fetchBundle(bf *backfill, b *bundle) {
	v, last := bf.now(), b.gaps[len(b.gaps)-1]
	if len(b.gaps) == 1 || v.seat < 0 {
		return
	}
	var gatherings []*gathering
	for _, gap := range b.gaps {
		m, err := bf.store.Manifest(gap.Batch)
		if err != nil {
			return
		}
		gatherings = append(gatherings, &gathering{backfill: bf, id: gap.Batch, manifest: m, seat: v.seat})
	}
	// A dealer that lacks this much rebuilds it all before it votes, so its standbys need only copy.
	holder := bf.awaitRepairer(last.Batch, slices.Concat(v.dealers[v.seat:][:1], v.repairers(last.Batch)))
	want := bf.columnWant(v, last, gatherings[0].manifest, holder)
	want.Bytes, want.Fallback, want.LastResort, want.Persistent = b.bytes, nil, nil, false
	if supplier := h.supplier.Load(); supplier != nil && v.dealer { // any dealer answers a dealer from its spares
		want.Preferred = append(want.Preferred, *supplier)
	}
	room := int64(want.Bytes * want.Parts)
	if bf.gathering.Acquire(bf.ctx, room) != nil {
		return
	}
	defer bf.gathering.Release(room)
	_ = bf.getColumns(v, b.gaps, want, func(ctx context.Context, from committee.Node, _ int) (func() fetch.Outcome, error) {
		return h.askBundle(ctx, bf, from, gatherings)
	})
	for _, g := range gatherings {
		g.release()
	}
}

// askBundle asks one node for those columns of a bundle that are still lacking. It is a [fetch.Call].
func (h *gapsInHand) askBundle(ctx context.Context, bf *backfill, from committee.Node, all []*gathering) (check func() fetch.Outcome, _ error) {
	open := slices.DeleteFunc(slices.Clone(all), func(g *gathering) bool { return g.kept.Load() })
	switch len(open) {
	case 0:
		return nil, fetch.ErrNeedless
	case 1:
		return open[0].ask(ctx, from, 0)
	}
	ids, bytes := make(remote.BatchList, len(open)), 0
	for i, g := range open {
		ids[i], bytes = g.id, bytes+g.manifest.ColumnSize()
	}
	columns, err := remote.At(bf.Network, from).Bundle(ctx, ids, bytes)
	return func() fetch.Outcome {
		outcome, supplied := takeBundle(open, from, columns)
		if supplied && !bf.now().isPoolMate(from.Key) {
			h.supplier.Store(&from)
		}
		return outcome
	}, err
}

// takeBundle gives each column of an answer to its gathering. The answer is a part only if it is one for every batch still open.
// It also reports whether the answer supplied a column of the node's own seat, which was checked and kept.
func takeBundle(gatherings []*gathering, from committee.Node, columns []batch.Column) (outcome fetch.Outcome, supplied bool) {
	outcome = fetch.Whole
	for i, g := range gatherings {
		var given []batch.Column
		if i < len(columns) && len(columns[i].Pieces) > 0 {
			given = columns[i : i+1]
		}
		switch one := g.take(from, given); {
		case one == fetch.False:
			return one, false
		case one == fetch.Whole:
			supplied = supplied || len(given) > 0 && given[0].Seat == g.seat
		case one == fetch.Failed, one == fetch.Part && outcome == fetch.Whole:
			outcome = one
		}
	}
	return outcome, supplied
}

func (sv *server) serveColumns(ctx context.Context, from peer.Caller, ids *remote.BatchList) ([]byte, error) {
	p, seat, release, err := sv.admitToColumns(ctx, from, *ids)
	if err != nil {
		return nil, err
	}
	defer release()
	var reply remote.ColumnList
	bytes, refusal := 0, errNotHeld
	for i := 0; i < len(*ids) && bytes < remote.MaxBundleBytes && (bytes == 0 || !p.late()); i++ {
		columns, err := p.columnsFor(seat, (*ids)[i])
		if err == errArchiveFails { // the caller may give up a written-off batch that is not held
			refusal = err
		}
		for _, column := range columns {
			bytes += len(column.Pieces)
		}
		if len(*ids) > 1 && len(columns) != 1 {
			columns = make([]batch.Column, 1)
		}
		reply = append(reply, columns...)
	}
	if bytes == 0 {
		return nil, refusal
	}
	return wire.Marshal(&reply), nil
}

// admitToColumns waits for a turn to serve columns. It returns the asker's seat, or -1 if it gets nothing from the spares.
func (sv *server) admitToColumns(ctx context.Context, from peer.Caller, ids []batch.ID) (_ past, seat int, release func(), err error) {
	archived := sv.anyArchived(ids...)
	if !archived {
		if seat, release := sv.supplyStandby(ctx, from, ids); release != nil {
			return past{replica: sv.replica}, seat, release, nil
		}
	}
	p, release, err := sv.supplyRepair(ctx, from, archived)
	seat, sits := sv.now().Committee.SeatOf(from.Key)
	if !sits {
		seat = -1
	}
	return p, seat, release, err
}

// columnsFor returns a seat's column of a batch if the spares give it, and otherwise what this node keeps, if anything.
func (p past) columnsFor(seat int, id batch.ID) ([]batch.Column, error) {
	columns, err := p.columns(id)
	if err != nil {
		return nil, err
	}
	if supplied := p.supplySeat(seat, id, columns); supplied != nil {
		return supplied, nil
	}
	return columns, nil
}
