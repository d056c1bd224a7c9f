package node

// A dealer acknowledges a batch only when it can answer for every seat that has not signed for its
// column. This file gets the spare columns for that from other dealers, and serves theirs.

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// searchesPerGateway is more than the batches that an honest gateway has unacknowledged.
	searchesPerGateway = 8
	maxSearches        = 32 * searchesPerGateway
	// searchTimeout ends a search that honest dealers cannot be reached for. The next goes on from what it got.
	searchTimeout = time.Minute
	// relayWait is how long a relay that is asked for a spare waits for the delivery that brings it.
	relayWait = 10 * time.Second
)

var errNoSpares = code.Unavailable.Errorf("the other dealers have not supplied the spare columns")

// covers is a node's work on the covers of deliveries.
type covers struct {
	searching *slots
	running   singleflight.Group // by batch
	relayed   sync.Map           // by batch, the spares that its gateway sent, until they are on disk

	// searched holds the batches of this epoch whose searches have succeeded, whether or not the spares could be kept.
	searched sync.Map

	mu      sync.Mutex // also guards the searches that use sources
	epoch   uint64
	sources map[sign.PublicKey]*batch.Sources // by gateway
}

func (c *covers) with(do func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do(time.Now())
}

func (c *covers) newSearch(d *batch.Delivery, held quorum.Seats) (s *batch.Search) {
	c.with(func(now time.Time) {
		m := &d.Manifest
		if c.sources == nil || c.epoch < m.Epoch {
			c.epoch, c.sources = m.Epoch, make(map[sign.PublicKey]*batch.Sources)
			c.searched.Clear()
		}
		if c.sources[m.Gateway] == nil {
			c.sources[m.Gateway] = batch.NewSources()
		}
		s = c.sources[m.Gateway].Search(d, held, now)
	})
	return s
}

func (c *covers) needsSearch(id batch.ID, d *batch.Delivery) bool {
	_, searched := c.searched.Load(id)
	return !searched && !d.Covered()
}

// secureCover begins to make the spares of a checked cover durable, fetching those that it lacks. The
// function that it returns waits for that. A search that has begun outlasts its caller, and what it got is
// kept, so that a gateway cannot have the same columns fetched again by repeating a delivery.
func (t *term) secureCover(ctx context.Context, id batch.ID, d *batch.Delivery) (wait func() error) {
	dl := t.dealer
	if len(d.Cover.Spares) == 0 && !dl.covers.needsSearch(id, d) {
		return func() error { return nil }
	}
	done := dl.covers.running.DoChan(string(id[:]), func() (_ any, err error) {
		if !t.running.Begin() {
			return nil, errStopping
		}
		defer t.running.End()
		spares := d.Cover.Spares
		if len(spares) > 0 {
			dl.covers.relayed.Store(id, spares)
			defer dl.covers.relayed.Delete(id)
			dl.arrived.Raise()
		}
		searches := dl.covers.needsSearch(id, d)
		if searches {
			spares, err = t.gatherSpares(ctx, id, d)
		}
		dl.keepSpares(t.committee.Round, d.Manifest.Gateway, id, spares)
		if searches && err == nil { // not before the sync, or a repeat would be acknowledged too soon
			dl.covers.searched.Store(id, true)
		}
		return nil, err
	})
	return func() error {
		select {
		case result := <-done:
			return result.Err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// gatherSpares returns the spares of a cover together with those that it lacks, or with some of them and an error.
func (t *term) gatherSpares(ctx context.Context, id batch.ID, d *batch.Delivery) (spares []batch.Column, err error) {
	dl := t.dealer
	defer dl.metrics.stage("fetch_spares", time.Now())
	release, err := dl.covers.searching.take(ctx, d.Manifest.Gateway)
	if err != nil {
		return d.Cover.Spares, errNoSpares
	}
	defer release()
	earlier := dl.spares.Get(id, d.Column.Seat) // all of them, since the dealer's own column is no spare
	if d.Manifest.CheckColumns(t.scope.Ledger, earlier) != nil {
		earlier = nil
	}
	var held quorum.Seats
	for _, column := range slices.Concat(d.Cover.Spares, earlier) {
		if !held.Has(column.Seat) {
			held.Add(column.Seat)
			spares = append(spares, column)
		}
	}
	fetched, err := t.runSearch(dl.covers.newSearch(d, held), id, &d.Manifest)
	return append(spares, fetched...), err
}

// runSearch makes the requests of a search, and returns the columns that they brought.
func (t *term) runSearch(search *batch.Search, id batch.ID, m *batch.Manifest) (fetched []batch.Column, err error) {
	type answer struct {
		batch.Request
		column *batch.Column
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(t.ctx, searchTimeout)
	defer cancel()
	answers := make(chan answer, 2*quorum.MaxSeats) // a seat is asked at most once as a signer, and once as a relay
	for !search.Done() {
		var requests []batch.Request
		var wake time.Time
		t.dealer.covers.with(func(now time.Time) { requests, wake = search.Next(now) })
		if search.Exhausted() {
			return fetched, errNoSpares
		}
		for _, r := range requests {
			calls.Go(func() { answers <- answer{r, t.fetchSpare(ctx, id, m, r)} })
		}
		select {
		case a := <-answers:
			if a.column == nil {
				t.dealer.covers.with(func(now time.Time) { search.Failed(a.Request, now) })
				continue
			}
			if !slices.ContainsFunc(fetched, func(c batch.Column) bool { return c.Seat == a.Column }) { // both relays may answer
				fetched = append(fetched, *a.column)
			}
			t.dealer.covers.with(func(now time.Time) { search.Got(a.Request, now) })
		case <-time.After(time.Until(wake)):
		case <-ctx.Done():
			return fetched, errNoSpares
		}
	}
	return fetched, nil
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
