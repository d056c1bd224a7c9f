package pipeline

// A spare that a dealer fetches from another site costs its ack a third trip. So the gateway sends each unsigned
// seat's column to a relay at every site. journal/spares-from-next-door.md has the figures.

import (
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/batch"
)

// The columns that this takes, beyond two for each unsigned seat, come from a budget of so many bytes a second.
// At the peak a gateway sends dealers ten times as much.
const nearRelayRate = 4 << 20

// sites is what a pipeline knows of where the dealers are.
type sites struct {
	seats  []quorum.Seats
	budget *rate.Limiter
}

// SetSites says which seats share a site. Nothing but speed depends on it.
func (p *Pipeline[T]) SetSites(seats []quorum.Seats) {
	if p.sites.seats = seats; p.sites.budget == nil {
		p.sites.budget = rate.NewLimiter(nearRelayRate, nearRelayRate)
	}
}

// chooseRelays names a relay at every site only while the links have time to spare.
func (p *Pipeline[T]) chooseRelays(f *flight[T], among quorum.Seats, now time.Time) []batch.Request {
	n := p.scope.Size
	near := batch.ChooseRelays(n, f.trip.Signed, among, p.sites.seats...)
	if int(n)-len(f.trip.Signed) > batch.MaxRelayed(n) { // gatherers are about as many either way
		return near
	}
	anywhere := batch.ChooseRelays(n, f.trip.Signed, among)
	more := len(near) - len(anywhere)
	if more > 0 && (p.decision.Full || p.decision.Behind || !p.sites.budget.AllowN(now, more*f.manifest.ColumnSize())) {
		return anywhere
	}
	return near
}
