package catchup

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/sign"
)

// A delay is how long a node's latest column took to come.
type delay struct {
	took time.Duration
	at   time.Time
}

// Served notes how long a node of the ledger took to send a column.
func (p *Planner) Served(now time.Time, key sign.PublicKey, took time.Duration) {
	p.delays[key] = delay{took, now}
}

// Lag returns a time that f+1 dealers have each lately taken to send a column, or zero.
// One of them is honest, so liars cannot raise it. Silence does not count, or a
// partition would.
func (p *Planner) Lag(now time.Time, v View) time.Duration {
	took := make([]time.Duration, len(v.Committee.Seats))
	for seat, dealer := range v.Committee.Seats {
		if d := p.delays[dealer.Key]; now.Sub(d.at) < memory {
			took[seat] = d.took
		}
	}
	slices.Sort(took)
	return took[len(took)-v.Committee.Size().Threshold()]
}
