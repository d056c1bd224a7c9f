package failover

import (
	"math"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

const (
	// starvedAfter is how long a member is shed and served nothing before its detour moves for free, in multiples of the
	// Patience. It is jittered, so that members who were refused together do not move together.
	starvedAfter = 8
	// detourTurn is how long each gateway then has, in the same unit. A call so reaches twelve in a minute.
	detourTurn = 5
)

// A detour is the one gateway, besides its own, to which a member that is being shed sends its calls of one duty.
// It belongs to the member, so it outlasts a call that times out there.
//
// Moving it costs a token. But a member cannot tell liars from a ledger that is full, so one that is starved moves it
// from gateway to gateway for nothing, and stops returning to its own in exchange. It so asks all of them, one at a time.
type detour struct {
	gateway *Gateway // or nil
	moved   time.Time
	paid    bool // with a token. Otherwise it dials only a fallback, which a full gateway declines.
}

// inTurn reports whether the last move has yet to have its time.
func (d detour) inTurn(patience time.Duration, now time.Time) bool {
	return now.Sub(d.moved) < detourTurn*patience
}

func (r *race) starved(now time.Time) bool {
	return !r.windows.starvesAt.IsZero() && !now.Before(r.windows.starvesAt)
}

// needsDetour reports whether the call may go to a lane's gateway only by moving the detour there.
func (r *race) needsDetour(l *lane, now time.Time) bool {
	switch {
	case !l.began.IsZero() && code.Of(l.err) != code.Overloaded, l.health[r.Duty].get().standsIn(now):
		return false
	case l.Gateway == r.windows.detour.gateway: // a second attempt as slow as the first would outlast the turn
		return r.starved(now) && l.err != nil && now.Sub(l.began) > detourTurn*r.patience/2
	case l == &r.lanes[0], l == r.home():
		return r.starved(now) && r.windows.of(l.Gateway).sheds > 0
	case !r.refused.IsZero() && !r.hopeful(now): // the refusal stands only once every gateway has been asked
		return false
	}
	return r.starved(now) || r.met(code.Overloaded, now)
}

// home returns the first lane whose gateway has not failed the call, or nil. To return there is no detour.
func (r *race) home() *lane {
	if i := slices.IndexFunc(r.lanes, func(l lane) bool { return !faulty(l.err) }); i >= 0 {
		return &r.lanes[i]
	}
	return nil
}

// nextDetour returns the lane whose gateway was tried longest ago.
func (r *race) nextDetour(lanes []*lane) *lane {
	triedAt := func(l *lane) time.Time { return r.windows.of(l.Gateway).triedAt }
	return slices.MinFunc(lanes, func(x, y *lane) int { return triedAt(x).Compare(triedAt(y)) })
}

// moveDetour moves the detour to a lane's gateway if a move is due, and reports whether it was.
func (r *race) moveDetour(next *lane, now time.Time) bool {
	ws, starved := r.windows, r.starved(now)
	w := ws.of(next.Gateway)
	// All that a token buys a starved member is a dial that cannot be declined.
	wanted := !starved || now.Sub(r.began) >= shedPatience*r.patience && w.sheds == 0
	paid := wanted && now.Sub(ws.detour.moved) >= r.detourGap(now) && r.spend(0, now)
	if !paid && (!starved || ws.detour.inTurn(r.patience, now)) {
		return false
	}
	ws.detour = detour{next.Gateway, now, paid}
	w.triedAt, w.size = now, max(w.size, 1) // a backlog must not go there all at once
	return true
}

// detourGap returns how long after one move a token may pay for the next. Each token that
// has not come back is a sign that all gateways are full, and triples it.
func (r *race) detourGap(now time.Time) time.Duration {
	spent := math.Round(budgetReserve - r.pool.Budget.Balance(now))
	return time.Duration(float64(r.patience) * (math.Pow(hedgeGrowth, spent) - 1) / 4)
}
