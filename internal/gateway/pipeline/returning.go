package pipeline

// A closing block refuses every trade that is on its way. Their members split them again, and they come back together, one
// round trip later. They have waited for a beat once, and are the slowest trades of the whole epoch, so they do not wait again.
// See journal/the-seconds-of-a-handover.md.

import "time"

// awaitedEighths is the part of them that is waited for, since some members are far away or have given up.
const awaitedEighths = 7

// unsaved returns how many trades would fail if the pipeline were closed now.
func (p *Pipeline[T]) unsaved() int {
	count := len(p.queue) + len(p.again)
	for _, c := range p.building {
		count += c.places
	}
	for _, f := range p.flights {
		count += f.open.Len()
	}
	return count
}

// expect has the pipeline wait for the return of so many trades.
func (p *Pipeline[T]) expect(refused int) { p.returning = (refused*awaitedEighths + 7) / 8 }

// noteReturn counts a trade that has been queued. With the last that is awaited it makes the whole queue due, and reports that.
// Any trade counts, so this happens once in an epoch, whatever members do.
func (p *Pipeline[T]) noteReturn(now time.Time) (due bool) {
	if p.returning == 0 {
		return false
	}
	if p.returning--; p.returning > 0 {
		return false
	}
	for i := range p.queue {
		if t := &p.queue[i]; t.beat.After(now) {
			t.beat = now
		}
	}
	return true
}
