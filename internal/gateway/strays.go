package gateway

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/sealed/internal/crypto/share"
)

// A stray is a trade whose key has no time, or an old one. Every dealer must look for its ID in the index of all
// history, and on a long ledger that takes its disk. So strays have a budget, within which their senders take turns.
// See journal/aged-index.md.
const (
	// straysPerSecond is the budget of all gateways together. It is two thirds of what a shared virtual disk could check.
	straysPerSecond = 4000
	// strayBurst is how many may pass one gateway at once, after a calm.
	strayBurst = 64
	// strayAge leaves room for an hour's backlog to drain behind the trades of a peak. Dealers have just written those hours' tables.
	strayAge = 3 * time.Hour
	// strayPart is the part of a rationed window in which strays may wait, one for each member. They wait in places that other trades
	// need. But one member's backlog is enough for rations, and must not shut out everybody else's strays.
	strayPart = 8
	// longLedger is the count of trades from which the index, at 3 GB, may have outgrown a dealer's memory.
	longLedger = 1 << 27
)

func isStray(id share.ID, now time.Time) bool {
	return id.Undated() || id.Birth() < share.BirthAt(now.Add(-strayAge))
}

// paceStray makes the trade of the visit in ctx wait for its turn, if it is a stray on a long ledger.
func (g *gateway) paceStray(ctx context.Context, id share.ID) error {
	l, tip := g.limiters, g.recent.tip()
	if tip == nil || tip.Header.End() < l.longFrom.Load() || !isStray(id, time.Now()) {
		return nil
	}
	v := ctx.Value(visitKey{}).(*visit)
	places := int64(v.places)
	own, all := v.member.straying.Add(places)-places, l.straying.Add(places)-places
	defer v.member.straying.Add(-places)
	defer l.straying.Add(-places)
	if l.trades.Rationed() && (own > 0 || all > int64(l.trades.Places()/strayPart)) {
		return l.dealersBusy(ctx, savingStray)
	}
	done, err := l.send(ctx, savingStray, 1)
	if err != nil {
		return err
	}
	defer done(nil)
	if roster := g.members.roster.Load(); roster != nil {
		l.strays.SetLimit(straysPerSecond / rate.Limit(max(len(roster.GatewaysOf(g.Genesis)), 1)))
	}
	if l.strays.Wait(ctx) != nil { // the caller's deadline comes first
		return l.dealersBusy(ctx, savingStray)
	}
	return nil
}
