package gateway

import (
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/monotonic"
	"tidewater.example/sealed/internal/gateway/admission"
)

// Nobody can be blamed for a trade that f dealers refuse and one more ignores, yet it stays in doubt
// for seconds, and costs the dealers as much as any other. Two rules keep such trades from crowding
// out the rest. One in doubt gives its places back. And while many have lately been dealt in vain,
// a member may have only one trade more than it has earned by trades that were saved.
//
// The window cannot pace trades that have given their places back. Yet if liars refuse every share, all
// trades are in doubt until the slowest honest dealer answers, and too many would each wait for it in vain.
// So credit also applies while many are in doubt, and a trade that is overdue halves its member's.
const (
	toleratedWaste = 1 << 11 // places
	wasteTicks     = 240     // in which waste fades to about a third
	// barredRetry is short, since all that such a member waits for is the end of a trade of its own.
	barredRetry = 250 * time.Millisecond
)

// bars returns why a member's trade may not be sent on now, or nil. The trade holds so many places already.
func (l *limiters) bars(member *account, holds int, now time.Time) error {
	if wait := time.Duration(member.throttled.Load() - monotonic.Nanos(now)); wait > 0 {
		return &code.Error{Code: code.Throttled, Message: "this member has sent bad shares", RetryAfter: wait}
	}
	others := int64(member.trades.Held()-holds) + member.dealt.Load()
	rationed := l.waste.Load() > toleratedWaste || l.doubted.Load() > toleratedWaste
	if rationed && others > member.credit.Load() {
		return overloaded(barredRetry)
	}
	// A suspect may have been framed, so it gives way only to others, and is never shut out.
	if others > 0 && member.suspected.Load() > monotonic.Nanos(now) && l.trades.Crowded(now) {
		return overloaded(barredRetry)
	}
	return nil
}

// doubt lets the call of a trade in doubt give way, and counts the trade as wasted until it is saved.
func (l *limiters) doubt(v *visit) {
	v.doubted.Store(true)
	l.doubted.Add(int64(v.places))
	l.waste.Add(int64(v.places))
	if v.limiter == l.trades && v.held.Release() { // it found no room outside the window, and must not stay there
		v.Preempt()
	}
}

// endDoubt is for a trade that was in doubt, when it ends.
func (l *limiters) endDoubt(v *visit, inVain bool) {
	v.doubted.Store(false)
	l.doubted.Add(-int64(v.places))
	if inVain {
		v.member.earn(-v.places)
	} else {
		l.waste.Add(-int64(v.places))
	}
}

// wasted notes that the dealers' work on a trade was of no use.
func (l *limiters) wasted(v *visit) {
	v.member.earn(-v.places)
	l.waste.Add(int64(v.places))
}

// fadeWaste ends a tick. Trades that were saved after all can have left the waste below zero.
func (l *limiters) fadeWaste() {
	waste := l.waste.Load()
	l.waste.Add(max(waste-waste/wasteTicks, 0) - waste)
}

// earn changes a member's credit. Two epochs may race, and an update that is lost does not matter.
func (a *account) earn(places int) {
	a.credit.Store(min(max(a.credit.Load()+int64(places), 0), admission.MaxWindow))
}

// halveCredit stops at half of what the member has in flight. One late batch can hold dozens of
// a busy member's trades, and would otherwise leave it nothing.
func (a *account) halveCredit() {
	credit, flying := a.credit.Load(), int64(a.trades.Held())+a.dealt.Load()
	a.credit.Store(min(credit, max(credit, flying)/2))
}
