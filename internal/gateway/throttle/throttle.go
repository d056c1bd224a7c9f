// Package throttle decides which members have cheated, and for how long a
// gateway turns them away. It does no I/O and reads no clock.
//
// Some evidence is certain: garbage, a failed public check, or more refusals
// than there can be liars. Fewer refusals prove nothing by themselves, since
// the dealers that refused may all be lying. But a dealer cannot tell whose
// trade is whose, so its lies fall on all members alike, and a member that keeps
// standing out from the others in its batches is probably a cheat. See
// [Book.Compare]. It is not certainly one, so it only loses its priority.
package throttle

import (
	"math"
	"time"
)

// Each offence adds one to a member's debt, which halves every minute. The
// member is turned away while it owes more than is tolerated.
const (
	debtHalfLife = time.Minute
	tolerated    = 4.0  // a faulty controller first gets the errors that explain its fault
	maxDebt      = 64.0 // four minutes
	// toleratedInAll bounds the debt of all members together, which halves likewise. Past it, one offence
	// earns maxDebt. Otherwise thousands of cheaters could each stay tolerated, and spoil every batch.
	toleratedInAll = 64.0
)

// Suspicion is the logarithm of the odds by which luck fails to explain a
// member's refusals. An honest member reaches the threshold less than once in
// 10^12 comparisons, which is over a year of the grid's peak.
const (
	threshold         = 12 * math.Ln10
	suspicionHalfLife = time.Hour
)

// A Book holds what is known against each member M. The zero value is empty.
// It is not safe for concurrent use.
type Book[M comparable] struct {
	accounts map[M]account
	all      account // has the debt of every offence
	counted  counted[M]
}

type account struct {
	debt, suspicion float64
	at              time.Time
}

func (b *Book[M]) get(member M, now time.Time) account { return b.accounts[member].decayed(now) }

func (a account) decayed(now time.Time) account {
	if elapsed := now.Sub(a.at).Seconds(); a != (account{}) && elapsed > 0 {
		a.debt *= math.Exp2(-elapsed / debtHalfLife.Seconds())
		a.suspicion *= math.Exp2(-elapsed / suspicionHalfLife.Seconds())
	}
	a.at = now
	return a
}

func (b *Book[M]) put(member M, a account) {
	if a.debt < 0.01 && a.suspicion < 0.01 {
		delete(b.accounts, member)
		return
	}
	if b.accounts == nil {
		b.accounts = make(map[M]account)
	}
	a.debt = min(a.debt, maxDebt)
	b.accounts[member] = a
}

// Wait returns how much longer a member is turned away, or zero.
func (b *Book[M]) Wait(member M, now time.Time) time.Duration {
	debt := b.get(member, now).debt
	if debt <= tolerated {
		return 0
	}
	return time.Duration(math.Log2(debt/tolerated)*float64(debtHalfLife)) + time.Millisecond
}

// Offend records certain evidence against a member.
func (b *Book[M]) Offend(member M, now time.Time) {
	a := b.get(member, now)
	a.debt++
	b.all = b.all.decayed(now)
	b.all.debt++
	if b.all.debt > toleratedInAll {
		a.debt = maxDebt
	}
	b.put(member, a)
}

// Sweep forgets what has decayed, and returns how many members are turned away.
func (b *Book[M]) Sweep(now time.Time) (throttled int) {
	for member := range b.accounts {
		a := b.get(member, now)
		if b.put(member, a); a.debt > tolerated {
			throttled++
		}
	}
	return throttled
}
