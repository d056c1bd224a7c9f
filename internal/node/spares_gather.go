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

// searchOrGather is runSearch for a live batch, whose spares other dealers are fetching too. It first asks a gatherer,
// if the batch has any. If the signers within reach prove too few, it asks them for what they have fetched.
func (t *term) searchOrGather(search *batch.Search, id batch.ID, m *batch.Manifest) (fetched []batch.Column, err error) {
	var gatherer int
	var patience time.Duration
	var named bool
	t.dealer.covers.with(func(now time.Time) { gatherer, patience, named = search.Gatherer(now) })
	if named {
		fetched = t.gatherFrom(gatherer, patience, search, id, m)
	}
	single, err := t.runSearch(search, id, m)
	fetched = append(fetched, single...)
	if !search.Exhausted() {
		return fetched, err
	}
	linked, began := t.reaches(), time.Now()
	var resorts []int
	t.dealer.covers.with(func(time.Time) { resorts = search.LastResorts(linked) })
	for _, seat := range resorts {
		fetched = append(fetched, t.gatherFrom(seat, lastResortWait, search, id, m)...)
		if search.Done() {
			return fetched, nil
		}
		if time.Since(began) > searchTimeout {
			break
		}
	}
	return fetched, err
}

// gatherFrom asks one dealer for all that a search lacks, and returns the checked columns that came.
func (t *term) gatherFrom(seat int, patience time.Duration, search *batch.Search, id batch.ID, m *batch.Manifest) []batch.Column {
	request, source := remote.GatheredRequest{Batch: id}, t.dealers[seat]
	request.Seats, request.Count = search.Wanted()
	ctx, cancel := context.WithTimeout(peer.WithMaxReply(t.ctx, request.Count*(m.ColumnSize()+columnFraming)), patience)
	defer cancel()
	columns, err := source.Gathered(ctx, request)
	columns, seats := chooseColumns(columns, &request)
	outcome := "gathered"
	if err != nil {
		outcome = "not_gathered"
	} else if err := m.CheckColumns(t.scope.Ledger, columns); err != nil {
		t.dealer.sources.blame(source.Addr.Key, "spare", err)
		columns, seats, outcome = nil, 0, "wrong"
	}
	t.dealer.metrics.spareRequests.WithLabelValues(outcome).Inc()
	t.dealer.covers.with(func(now time.Time) { search.Gathered(seat, seats, now) })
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

// serveGathered gives another dealer this dealer's spares of a batch, once it has fetched them. Its own column
// makes up for the caller's, which may be among them.
func (dl *dealer) serveGathered(ctx context.Context, from peer.Caller, r *remote.GatheredRequest) ([]byte, error) {
	v := dl.now()
	if _, sits := v.Committee.SeatOf(from.Key); !sits {
		return nil, code.Unavailable.Errorf("spare columns are for sitting dealers")
	}
	var columns []batch.Column
	inHand := false
	await(ctx, &dl.arrived, relayWait, func() bool {
		relayed, _ := dl.covers.relayed.Load(r.Batch)
		offered, _ := relayed.([]batch.Column)
		columns, _ = chooseColumns(offered, r)
		inHand = len(columns) > 0 && len(columns)+1 >= r.Count
		_, searched := dl.covers.searched.Load(r.Batch)
		return inHand || searched || dl.spares.Has(r.Batch)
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
