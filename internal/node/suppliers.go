package node

// A pool that was away lacks the columns for which the dealers that stayed have kept spares. This file asks a few
// of those dealers for them before a rebuild, and limits what standbys can make a dealer decode.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/node/supply"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/store"
)

const (
	// standbysShare is the part of one core that all standbys together can make a dealer spend on its spares.
	standbysShare = 0.25
	// standbysWait is how long a standby waits for that share. It then gets the dealer's own column, for a rebuild.
	standbysWait = time.Second
)

// suppliersFor returns the dealers to ask for the columns of some gaps ahead of a rebuild. A vote or a draw waits for none.
func (bf *backfill) suppliersFor(v *view, gaps []store.Gap) (suppliers []committee.Node) {
	if bf.columnsNeeded(v) || !bf.supplies.Worthwhile() {
		return nil
	}
	var holders []quorum.Seats
	var b *ledger.Block
	for _, gap := range gaps {
		if gap.Height < v.Committee.First { // the spares are with dealers that have left
			continue
		}
		if b == nil || b.Header.Height != gap.Height {
			var err error
			if b, err = bf.store.Block(gap.Height); err != nil {
				return nil
			}
		}
		holders = append(holders, spareHolders(b, gap.Batch, v.seat))
	}
	for _, seat := range supply.Choose(v.Committee.Size(), v.seat, holders, int(gaps[0].Batch[2])+int(bf.self[0])) {
		suppliers = append(suppliers, v.dealers[seat])
	}
	return suppliers
}

// spareHolders returns the seats that acknowledged a batch, unless a given seat was there to sign for its own column.
func spareHolders(b *ledger.Block, id batch.ID, seat int) (holders quorum.Seats) {
	for i := range b.Body.Entries {
		if c := &b.Body.Entries[i].Certificate; c.Batch == id {
			for _, ack := range c.Acks {
				holders.Add(ack.Seat)
			}
		}
	}
	if (holders | b.Seal.Signers()).Has(seat) {
		return 0
	}
	return holders
}

// getColumns runs a search for the columns of some gaps, with their suppliers after the want's own preferred peers.
func (bf *backfill) getColumns(v *view, gaps []store.Gap, want fetch.Want, call fetch.Call) error {
	suppliers := bf.suppliersFor(v, gaps)
	want.Preferred = slices.Concat(want.Preferred, suppliers)
	var asked, rebuilding atomic.Bool
	err := bf.sources.fetcher.Get(bf.ctx, want, func(ctx context.Context, from committee.Node, bytes int) (func() fetch.Outcome, error) {
		if slices.Contains(suppliers, from) {
			asked.Store(true)
		} else if !slices.Contains(want.Preferred, from) {
			rebuilding.Store(true)
		}
		return call(ctx, from, bytes)
	})
	if asked.Load() {
		bf.supplies.Note(err == nil && !rebuilding.Load())
	}
	return err
}

// supplyStandby waits for a turn to answer a standby of another pool from the spares, and returns that pool's seat.
// It returns no turn if this node does not supply that pool, has no spares of the batches, or has spent its share.
func (sv *server) supplyStandby(ctx context.Context, from peer.Caller, ids []batch.ID) (seat int, release func()) {
	v := sv.now()
	_, seat, listed := v.Registry.Node(from.Key)
	if !listed || !v.dealer || v.dealsOrWon(from.Key) || !supply.Suppliers(v.Committee.Size(), seat).Has(v.seat) || !slices.ContainsFunc(ids, sv.spares.Has) {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, standbysWait)
	defer cancel()
	release, _ = paced(ctx, from.Key, sv.standingBy, sv.decoding)
	return seat, release
}
