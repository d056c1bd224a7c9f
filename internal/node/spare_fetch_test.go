//go:build !race

package node_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/liar"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
)

// The first seats of 10 are away, and the next three lie. With one away, both its relays are liars.
func TestDealersGetSparesPastLiars(t *testing.T) {
	for _, kind := range []liar.Name{"", "dripper", "forger", "hollow"} {
		t.Run(fmt.Sprint("liars=", kind), func(t *testing.T) {
			inMesh(t, 10, func(w *mesh) {
				next := w.batches(3, 100)
				for _, away := range []int{1, 3} {
					for seat := away; seat < away+3; seat++ {
						w.process(seat).Wear(kind)
					}
					b, present := next(), w.Genesis.Size().All()>>away<<away
					trip, began := w.firstTrip(b, present), time.Now()
					var deliveries sync.WaitGroup
					for seat := range present.Each() {
						deliveries.Go(func() {
							_, err := w.at(seat).Deliver(w.ctx, b.Deliveries([]int{seat}, trip)[0].Short())
							if err != nil || time.Since(began) > time.Second {
								w.t.Errorf("with %d away, seat %d took %v: %v", away, seat, time.Since(began), err)
							}
							for absent := range away {
								if seat >= away+3 && !w.supplies(seat, absent, b) {
									w.t.Errorf("with %d away, seat %d acknowledged and has no column for seat %d", away, seat, absent)
								}
							}
						})
					}
					deliveries.Wait()
					for seat := away; seat < away+3; seat++ {
						w.process(seat).Wear("")
					}
				}
			})
		})
	}
}

// Seat 0 of 7 is away. The gateway names relays and sends them nothing, gives up on its delivery, and repeats it.
func TestAnAckWaitsForSparesThatAreFetchedOnce(t *testing.T) {
	inMesh(t, 7, func(w *mesh) {
		const seat = 5
		b, present := w.batches(3, 100)(), w.Genesis.Size().All()&^1
		delivery := b.Deliveries([]int{seat}, w.firstTrip(b, present))[0].Short()
		stall := func(methods ...peer.Method) {
			for other := range present.Each() {
				w.end(other).stall(methods...)
			}
		}
		deliver := func(patience time.Duration) error {
			ctx, cancel := context.WithTimeout(w.ctx, patience)
			defer cancel()
			_, err := w.at(seat).Deliver(ctx, delivery)
			return err
		}
		if deliver(80*time.Millisecond) == nil {
			w.t.Fatal("the dealer acknowledged before it could have had the spare")
		}
		time.Sleep(time.Second)
		stall(remote.Spare)
		if err := deliver(time.Second); err != nil || !w.supplies(seat, 0, b) {
			w.t.Errorf("the dealer did not keep what it had fetched: %v", err)
		}
	})
}

func TestAShortDeliveryNeedsItsColumn(t *testing.T) {
	inMesh(t, 4, func(w *mesh) {
		b := w.batches(3, 100)()
		delivery := b.Deliveries([]int{0}, w.firstTrip(b, 0b1110))[0]
		if _, err := w.at(0).Deliver(w.ctx, delivery.Short()); !errors.Is(err, code.UnknownID) {
			w.t.Errorf("a dealer without its column answered %v", err)
		}
		_, err := w.at(0).Deliver(w.ctx, delivery.Whole())
		ok(w.t, err)
	})
}

// The dealer has no room for spares. A short delivery is far smaller than f columns, and a repeat is free of the quota.
func TestARepeatedDeliveryFetchesNothingThoughTheSparesWereDropped(t *testing.T) {
	inMeshWith(t, sim.Options{Seats: 7, SpareBytes: 1}, func(w *mesh) {
		const seat = 5
		b, present := w.batches(3, 100)(), w.Genesis.Size().All()&^0b11
		delivery := b.Deliveries([]int{seat}, w.firstTrip(b, present))[0].Short()
		for range 50 {
			_, err := w.at(seat).Deliver(w.ctx, delivery)
			ok(w.t, err)
		}
		if asked := int(w.end(seat).sparesAsked.Load()); asked != w.Genesis.Size().Faulty() {
			w.t.Errorf("the dealer asked for %d columns", asked)
		}
	})
}

// Eight seats of 25 are away, so each of the others needs eight spares. The first three of those are the gatherers, and two may lie.
func TestDealersGetSparesFromGatherersAndPastThem(t *testing.T) {
	const away, dealers, gatherers = 8, 17, 3
	inMesh(t, away+dealers, func(w *mesh) {
		next, present := w.batches(3, 100), w.Genesis.Size().All()>>away<<away
		for _, kind := range []liar.Name{"", "forger", "dripper"} {
			w.process(away).Wear(kind)
			w.process(away + 1).Wear(kind)
			b := next()
			trip, began := w.firstTrip(b, present), time.Now()
			var deliveries sync.WaitGroup
			for seat := range present.Each() {
				deliveries.Go(func() {
					_, err := w.at(seat).Deliver(w.ctx, b.Deliveries([]int{seat}, trip)[0].Short())
					if err != nil || time.Since(began) > time.Second {
						w.t.Errorf("beside %q, seat %d took %v: %v", kind, seat, time.Since(began), err)
					}
					if seat >= away+2 && !w.supplies(seat, seat%away, b) {
						w.t.Errorf("beside %q, seat %d acknowledged and has no column for seat %d", kind, seat, seat%away)
					}
				})
			}
			deliveries.Wait()
			single := 0
			for seat := range present.Each() {
				single += int(w.end(seat).sparesAsked.Swap(0))
			}
			if kind == "" && single > gatherers*away {
				w.t.Errorf("dealers asked for %d columns singly", single)
			}
			time.Sleep(time.Minute) // until those that failed are asked again
		}
	})
}
