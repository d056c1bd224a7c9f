package admission

import (
	"time"

	"golang.org/x/time/rate"
)

// Rates of a Pacer in bytes a second, and its burst in bytes.
const (
	leastBulk   = 256 << 10
	restingBulk = 2 << 20
	BulkBurst   = 8 << 20 // two rosters of 40,000 members
)

// A Pacer is a token bucket for bulk data, such as rosters. That leaves by the same link as trades do, over
// hundreds of times as many connections, so TCP alone would give it nearly all of the link. The rate rises
// while it is used up and trades are prompt, and halves in each tick in which they are not.
type Pacer struct{ *rate.Limiter }

// NewPacer returns a Pacer with a full bucket.
func NewPacer() Pacer { return Pacer{rate.NewLimiter(restingBulk, BulkBurst)} }

// Adjust ends a tick.
func (p Pacer) Adjust(yield bool, now time.Time) {
	limit := p.Limit()
	switch {
	case yield:
		limit = max(limit/2, leastBulk)
		p.AllowN(now, max(int(p.TokensAt(now))-leastBulk, 0)) // a burst that was saved up in calm would take seconds of a narrow link
	case limit < restingBulk || p.TokensAt(now) < BulkBurst/2:
		limit *= 1.1
	default:
		limit *= 0.99
	}
	p.SetLimitAt(now, limit)
}
