package node

// This file gets spare columns from other dealers, and serves theirs.

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// searchTimeout ends a search that honest dealers cannot be reached for. The next goes on from what it got.
	searchTimeout = time.Minute
	// relayWait is how long a relay that is asked for a spare waits for the delivery that brings it.
	relayWait = 10 * time.Second
)

// noteLag is for a gateway's batch that has been unsealed, having come at some time.
func (c *covers) noteLag(gateway sign.PublicKey, came time.Time) {
	c.with(func(now time.Time) {
		if sources := c.sources[gateway]; sources != nil {
			sources.NoteLag(now.Sub(came))
		}
	})
}

// runSearch makes the requests of a search, and adds the columns that they bring to those that it began with. Other dealers
// are fetching the spares of a live batch too, so if the signers within reach prove too few, it asks them for what they have.
func (t *term) runSearch(search *batch.Search, id batch.ID, m *batch.Manifest, spares []batch.Column, live bool) ([]batch.Column, error) {
	type answer struct {
		batch.Request
		column *batch.Column
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(t.ctx, searchTimeout)
	defer cancel()
	answers := make(chan answer, 2*quorum.MaxSeats) // a seat is asked at most once as a signer, and once as a relay
	gathered := make(chan spareList, 1)
	for !search.Done() {
		var requests []batch.Request
		var wake time.Time
		var resort int
		var stranded, resorts bool
		linked := t.reaches()
		t.dealer.covers.with(func(now time.Time) {
			requests, wake = search.Next(now)
			if stranded = live && search.Stranded(linked, now); stranded {
				resort, resorts = search.LastResort(linked, now)
			}
		})
		if search.Exhausted() {
			return spares, errNoSpares
		}
		for _, r := range requests {
			calls.Go(func() { answers <- answer{r, t.fetchSpare(ctx, id, m, r)} })
		}
		if stranded {
			t.dealer.offerStranded(id, spares)
		}
		if resorts {
			request := wantedBy(search, id)
			calls.Go(func() { gathered <- t.gatherFrom(ctx, resort, lastResortWait, request, m) })
		}
		select {
		case g := <-gathered:
			spares = append(spares, t.takeGathered(search, id, g)...)
		case a := <-answers:
			if a.column == nil {
				t.dealer.covers.with(func(now time.Time) { search.Failed(a.Request, now) })
				continue
			}
			if !slices.ContainsFunc(spares, func(c batch.Column) bool { return c.Seat == a.Column }) { // both relays may answer
				spares = append(spares, *a.column)
			}
			t.dealer.covers.with(func(now time.Time) { search.Got(a.Request, now) })
		case <-time.After(time.Until(wake)):
		case <-ctx.Done():
			return spares, errNoSpares
		}
	}
	return spares, nil
}

// fetchSpare returns the checked column that a request brings, or nil.
func (t *term) fetchSpare(ctx context.Context, id batch.ID, m *batch.Manifest, r batch.Request) *batch.Column {
	count := func(outcome string) { t.dealer.metrics.spareRequests.WithLabelValues(outcome).Inc() }
	source := t.dealers[r.From]
	column, err := source.Spare(ctx, remote.SpareRequest{Batch: id, Seat: r.Column})
	switch {
	case ctx.Err() != nil:
		count("abandoned")
		return nil
	case err != nil:
		count("failed")
		return nil
	}
	if err := m.CheckColumn(t.scope.Ledger, column); err != nil {
		count("wrong")
		t.dealer.sources.blame(source.Addr.Key, "spare", err)
		return nil
	}
	count("ok")
	return column
}

// serveSpare gives another dealer this dealer's own column of a batch, or one that it relays.
func (dl *dealer) serveSpare(ctx context.Context, from peer.Caller, r *remote.SpareRequest) ([]byte, error) {
	v := dl.now()
	if _, sits := v.Committee.SeatOf(from.Key); !sits {
		return nil, code.Unavailable.Errorf("spare columns are for sitting dealers")
	}
	var columns []batch.Column
	if r.Seat != v.seat {
		await(ctx, &dl.arrived, relayWait, func() bool {
			relayed, _ := dl.covers.relayed.Load(r.Batch)
			columns, _ = relayed.([]batch.Column)
			return columns != nil || dl.spares.Has(r.Batch)
		})
	}
	release, err := dl.server.lookBack(ctx, from)
	if err != nil {
		return nil, err
	}
	defer release()
	if r.Seat == v.seat {
		columns, _ = dl.store.Columns(r.Batch)
	} else if columns == nil {
		columns = dl.spares.Get(r.Batch, r.Seat)
	}
	for _, column := range columns {
		if column.Seat == r.Seat {
			return column.Pieces, nil
		}
	}
	return nil, errNotHeld
}
