package failover

// A slow answer may mean that the whole ledger is slow, so a hedge waits long, and ever longer. But a gateway answers
// a dial or a ping before any work. One that has not done so is silent: it is dead or cut off, whatever the ledger's
// state. A call then escapes to another gateway after little more than a round trip. Escapes have a budget of their
// own, so hedges that came to nothing on a slow ledger do not keep a member at a dead gateway.

import (
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/monotonic"
)

// A pulse is what a gateway's connections have shown of whether it is within reach. See api.Client.Pulse.
type pulse interface {
	Pulse() (owedSince time.Time, roundTrip time.Duration)
}

// readPulse returns zeros for a gateway that has no connections.
func (g *Gateway) readPulse() (owedSince time.Time, roundTrip time.Duration) {
	if g.pulse == nil {
		return time.Time{}, 0
	}
	return g.pulse.Pulse()
}

// silentAt returns when a running lane's gateway counts as silent, unless it is heard by then. That is the
// zero time if it has been heard, or if no round trip is known. One that was never reached is taken to be as far as any.
func (r *race) silentAt(l *lane, now time.Time) time.Time {
	owedSince, roundTrip := l.readPulse()
	if roundTrip == 0 {
		for i := range r.lanes {
			_, other := r.lanes[i].readPulse()
			roundTrip = max(roundTrip, other)
		}
	}
	at := monotonic.Later(owedSince, l.began).Add(roundTrip*3/2 + r.patience/8)
	heard := owedSince.IsZero() && !now.Before(at) // before then, the attempt may have yet to send anything
	if roundTrip == 0 || heard {
		return time.Time{}
	}
	return at
}

// escapeAt returns when the gateways of all running attempts count as silent, or the zero time if one of them will not.
func (r *race) escapeAt(now time.Time) (at time.Time) {
	for i := range r.lanes {
		if l := &r.lanes[i]; l.running {
			silentAt := r.silentAt(l, now)
			if silentAt.IsZero() {
				return time.Time{}
			}
			at = monotonic.Later(at, silentAt)
		}
	}
	return at
}

// stranded reports whether an escape is due. A stream's own answers can fill the link, and so delay a ping's.
func (r *race) stranded(now time.Time) bool {
	at := r.escapeAt(now)
	return !at.IsZero() && !now.Before(at) && r.transfer.hold(r.pool) == 0
}

// escapePause returns how long a call may sleep and still escape in time. A gateway that has been heard
// can fall silent later, which nothing signals. So a young call looks now and then.
func (r *race) escapePause(now time.Time) time.Duration {
	switch at := r.escapeAt(now); {
	case now.Before(at):
		return at.Sub(now)
	case r.lanes[0].pulse != nil && now.Sub(r.began) < 2*r.patience:
		return r.patience / 8
	}
	return r.patience
}

// payToEscape takes a token, and reports whether there was one. It is free to follow another call, which
// the next gateway has served during the silence. So a member's calls that are stuck together need few tokens.
func (r *race) payToEscape(next *lane, now time.Time) bool {
	served := next.health[r.Duty].get().won
	follows := !slices.ContainsFunc(r.lanes, func(l lane) bool {
		owedSince, _ := l.readPulse()
		return l.running && !served.After(monotonic.Later(owedSince, l.began))
	})
	if follows {
		return true
	}
	paid := r.pool.escapes.Take(0, now)
	if paid {
		r.escapes++
	}
	return paid
}

// noteEscape has the Pool leave the first gateway if that has lost the call after a silence, as one that is starved of CPU does.
// The call's tokens come back only if it is silent still, since in an overload of all gateways some escapes win by chance.
func (r *race) noteEscape(winner *lane, now time.Time) {
	first := &r.lanes[0]
	if !first.running {
		return
	}
	at := r.silentAt(first, now)
	silent := !at.IsZero() && !now.Before(at)
	if silent || winner.escape {
		r.refuge = winner.Gateway
	}
	if silent {
		r.pool.escapes.Credit(float64(r.escapes), now)
	}
}
