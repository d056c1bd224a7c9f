package node

// A dealer acknowledges a batch only when it can answer for every seat that has not signed for its
// column. This file sees to the spare columns for that, and spares_fetch.go moves them between dealers.

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// searchesPerGateway is more than the batches that an honest gateway has unacknowledged.
	searchesPerGateway = 8
	maxSearches        = 32 * searchesPerGateway
)

var errNoSpares = code.Unavailable.Errorf("the other dealers have not supplied the spare columns")

// covers is a node's work on the covers of deliveries.
type covers struct {
	searching *slots
	running   singleflight.Group // by batch
	relayed   sync.Map           // by batch, the spares that its gateway sent and then those that were fetched, until they are on disk
	stranded  sync.Map           // holds the batches whose searches may get no further without other dealers' spares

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

func (c *covers) newSearch(d *batch.Delivery, held, near quorum.Seats) (s *batch.Search) {
	c.with(func(now time.Time) {
		m := &d.Manifest
		if c.sources == nil || c.epoch < m.Epoch {
			c.epoch, c.sources = m.Epoch, make(map[sign.PublicKey]*batch.Sources)
			c.searched.Clear()
		}
		if c.sources[m.Gateway] == nil {
			c.sources[m.Gateway] = batch.NewSources()
		}
		c.sources[m.Gateway].Near = near
		s = c.sources[m.Gateway].Search(d, held, now)
	})
	return s
}

// neighbours returns the seats whose dealers are at this one's site, if there are other sites.
func (t *term) neighbours() quorum.Seats {
	for _, site := range t.dealer.now().Registry.Sites.Seats(t.committee) {
		if site.Has(t.keys.Seat) {
			return site
		}
	}
	return 0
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
		defer dl.arrived.Raise() // for those who ask for more than came
		defer dl.covers.relayed.Delete(id)
		defer dl.covers.stranded.Delete(id)
		dl.offerSpares(id, spares)
		searches := dl.covers.needsSearch(id, d)
		if searches {
			spares, err = t.gatherSpares(ctx, id, d)
			dl.offerSpares(id, spares)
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
	search := dl.covers.newSearch(d, held, t.neighbours())
	spares = append(spares, t.askGatherer(search, id, &d.Manifest)...)
	return t.runSearch(search, id, &d.Manifest, spares, true)
}
