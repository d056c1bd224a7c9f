package batch

// A dealer whose cover names a relay at every site asks its neighbours, which have their deliveries as soon as it does.
// Its ack waits for the slowest of them, so it soon passes one that stalls. See journal/spares-from-next-door.md.

import (
	"slices"
	"time"
)

const (
	// A neighbour is probably stalled once it has been silent for half of the first trip, for the dealer's
	// own lag and for leastNearPatience. A relay at another site gets farPatience times as long.
	leastNearPatience = 10 * time.Millisecond
	farPatience       = 3
	// A relay that has been overtaken so often in a row is not waited for, until it answers again.
	maxOvertaken = 2
)

// nearPatience returns zero unless the gateway has named more relays than it would in an overload.
func (s *Sources) nearPatience(d *Delivery) time.Duration {
	n := d.Manifest.Size()
	if s.Near == 0 || len(d.Cover.Relays) <= usualRelays(n, d.Cover.unsigned(n, d.Column.Seat).Len()) {
		return 0
	}
	return max(time.Duration(d.Cover.TripMs)*time.Millisecond/2, s.lag, leastNearPatience)
}

// rank puts neighbours first, and then the relays that have not been overtaken.
func (s *Sources) rank(relay int) int {
	if s.Near.Has(relay) {
		return -1
	}
	return s.overtaken[relay]
}

// noteOvertaken is for an open request that has been answered.
func (s *Search) noteOvertaken(answered Request) {
	for _, r := range s.open {
		if r.Request == answered {
			break
		}
		if r.Column == answered.Column && !s.held.Has(r.Column) {
			s.sources.overtaken[r.From] = min(s.sources.overtaken[r.From]+1, maxOvertaken)
		}
	}
	s.sources.overtaken[answered.From] = 0
}

// stallsAt returns when an open request is taken for stalled.
func (s *Search) stallsAt(r openRequest) time.Time {
	switch {
	case s.sources.overtaken[r.From] == maxOvertaken:
		return r.asked
	case s.near.Has(r.From):
		return r.asked.Add(s.nearPatience)
	}
	return r.asked.Add(farPatience * s.nearPatience)
}

// passStalled asks the next relay for each column whose last one has stalled. These hedges leave half of
// the budget to those that a search cannot do without. It returns wake, or an earlier time to look again.
func (s *Search) passStalled(now, wake time.Time) time.Time {
	for i := 0; i < len(s.open); i++ { // it goes on to the requests that it adds
		r := s.open[i]
		next := slices.IndexFunc(s.relays, func(other Request) bool { return other.Column == r.Column })
		passed := slices.ContainsFunc(s.open[i+1:], func(later openRequest) bool { return later.Column == r.Column })
		if next < 0 || passed || s.held.Has(r.Column) {
			continue
		}
		if due := s.stallsAt(r); due.After(now) {
			if due.Before(wake) {
				wake = due
			}
		} else if hedges := s.sources.hedges; hedges.TokensAt(now) > hedgeBurst/2 && hedges.AllowN(now, s.cost) {
			s.open = append(s.open, openRequest{s.relays[next], now})
			s.relays = slices.Delete(s.relays, next, next+1)
		}
	}
	return wake
}
