package pipeline

// A trade that some dealers refuse may need the ack of every other. Calling up the reserve for it would have the
// slowest dealers unseal the whole batch and fetch its spares, so a few cheaters could overload them. Such trades
// go into a second batch instead, which is small and has no reserve. The ledger gives a trade only one position.

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
)

const (
	// A second batch takes at most one trade in fewOf. More tell of lying dealers, and all seats are then asked at once.
	fewOf = 12
	// leastForSecond is the smallest batch whose reserve costs more than a second batch does.
	leastForSecond = 128
)

// few reports whether so many trades of the batch are better off in a second one.
func (f *flight[T]) few(trades int) bool {
	return len(f.slots) >= leastForSecond && trades*fewOf <= len(f.slots)
}

// setAside moves some trades of a batch to the next second batch, if they are few and fit. It reports whether it did.
func (p *Pipeline[T]) setAside(f *flight[T], trades []int) bool {
	if !f.few(len(trades)) || f.doubted {
		return false
	}
	again, size := slices.Clip(p.again), 0
	for _, i := range trades {
		if !f.abandoned {
			again = append(again, f.trades[i])
		}
	}
	for _, t := range again {
		size += t.Prepared.Size()
	}
	if len(again) > batch.MaxTrades || size > batch.MaxBytes {
		return false
	}
	for _, i := range trades {
		f.take(i)
		f.tally.Withdraw(i)
	}
	p.again, f.changed = again, true
	return true
}

// cutSecond makes a batch of the trades that were set aside, once a quorum has answered the last such batch.
// Its certificates go with those of the next beat.
func (p *Pipeline[T]) cutSecond(now time.Time) {
	awaited := func(f *flight[T]) bool { return f.second && f.unanswered() }
	if len(p.again) == 0 || p.buildingSecond || slices.ContainsFunc(p.flights, awaited) {
		return
	}
	trades := p.again
	for i := range trades {
		trades[i].again = true
	}
	p.again, p.buildingSecond = nil, true
	p.build(trades, cut{at: now, beat: p.beat.after(now)})
}
