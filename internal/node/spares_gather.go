package node

// This file gets many spare columns from one dealer that has fetched them, and serves them so. Package batch decides whom to ask.

import (
	"context"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// lastResortWait is how long each dealer has to answer one that could not fetch its spares singly.
	lastResortWait = 4 * time.Second
	// columnFraming is more than a list takes for each column, beside its pieces.
	columnFraming = 16
)

// A spareList is the checked columns that one dealer has sent at once.
type spareList struct {
	from    int
	columns []batch.Column
}

// askGatherer returns the spares that a gatherer gives for a search, if the batch has any gatherers.
func (t *term) askGatherer(search *batch.Search, id batch.ID, m *batch.Manifest) []batch.Column {
	var gatherer int
	var patience time.Duration
	var named bool
	t.dealer.covers.with(func(now time.Time) { gatherer, patience, named = search.Gatherer(now) })
	if !named {
		return nil
	}
	return t.takeGathered(search, id, t.gatherFrom(t.ctx, gatherer, patience, wantedBy(search, id), m))
}

func wantedBy(search *batch.Search, id batch.ID) *remote.GatheredRequest {
	seats, count := search.Wanted()
	return &remote.GatheredRequest{Batch: id, Seats: seats, Count: count}
}

// gatherFrom asks one dealer for many columns.
func (t *term) gatherFrom(ctx context.Context, seat int, patience time.Duration, request *remote.GatheredRequest, m *batch.Manifest) spareList {
	source := t.dealers[seat]
	ctx, cancel := context.WithTimeout(peer.WithMaxReply(ctx, request.Count*(m.ColumnSize()+columnFraming)), patience)
	defer cancel()
	columns, err := source.Gathered(ctx, *request)
	columns, _ = chooseColumns(columns, request)
	outcome := "gathered"
	if err != nil {
		outcome = "not_gathered"
	} else if err := m.CheckColumns(t.scope.Ledger, columns); err != nil {
		t.dealer.sources.blame(source.Addr.Key, "spare", err)
		columns, outcome = nil, "wrong"
	}
	t.dealer.metrics.spareRequests.WithLabelValues(outcome).Inc()
	return spareList{seat, columns}
}

// takeGathered tells a search of an answer, and returns those of its columns that it still lacked.
func (t *term) takeGathered(search *batch.Search, id batch.ID, g spareList) []batch.Column {
	columns, seats := chooseColumns(g.columns, wantedBy(search, id))
	t.dealer.covers.with(func(now time.Time) { search.Gathered(g.from, seats, now) })
	return columns
}

// chooseColumns returns the first of some columns that a request asks for, one for each seat.
func chooseColumns(columns []batch.Column, r *remote.GatheredRequest) (chosen []batch.Column, seats quorum.Seats) {
	for _, column := range columns {
		if len(chosen) < r.Count && (r.Seats &^ seats).Has(column.Seat) {
			chosen = append(chosen, column)
			seats.Add(column.Seat)
		}
	}
	return chosen, seats
}

// offerSpares lets other dealers have some spares of a batch before they are on disk.
func (dl *dealer) offerSpares(id batch.ID, spares []batch.Column) {
	if len(spares) > 0 {
		dl.covers.relayed.Store(id, spares)
		dl.arrived.Raise()
	}
}

// offerStranded lets other dealers have what a search has so far, without waiting for more. It may be waiting for them.
func (dl *dealer) offerStranded(id batch.ID, spares []batch.Column) {
	dl.covers.relayed.Store(id, spares)
	if _, was := dl.covers.stranded.LoadOrStore(id, true); !was {
		dl.arrived.Raise()
	}
}

// serveGathered gives another dealer this dealer's spares of a batch, once it has fetched all that it can by itself.
// Its own column makes up for the caller's, which may be among them.
func (dl *dealer) serveGathered(ctx context.Context, from peer.Caller, r *remote.GatheredRequest) ([]byte, error) {
	v := dl.now()
	if _, sits := v.Committee.SeatOf(from.Key); !sits {
		return nil, code.Unavailable.Errorf("spare columns are for sitting dealers")
	}
	var columns []batch.Column
	inHand := false
	await(ctx, &dl.arrived, relayWait, func() bool {
		_, stranded := dl.covers.stranded.Load(r.Batch)
		relayed, _ := dl.covers.relayed.Load(r.Batch)
		offered, _ := relayed.([]batch.Column)
		columns, _ = chooseColumns(offered, r)
		inHand = len(columns) > 0 && len(columns)+1 >= r.Count
		_, searched := dl.covers.searched.Load(r.Batch)
		return inHand || stranded || searched || dl.spares.Has(r.Batch)
	})
	release, err := dl.server.lookBack(ctx, from)
	if err != nil {
		return nil, err
	}
	defer release()
	if !inHand {
		columns, _ = chooseColumns(slices.Concat(columns, dl.spares.Get(r.Batch, v.seat)), r) // all, since its own column is no spare
	}
	if len(columns) < r.Count {
		own, _ := dl.store.Columns(r.Batch)
		columns, _ = chooseColumns(append(columns, own...), r)
	}
	reply := remote.ColumnList(columns)
	size := columnFraming
	for _, column := range columns {
		size += len(column.Pieces) + columnFraming
	}
	return wire.Append(make([]byte, 0, size), &reply), nil
}
