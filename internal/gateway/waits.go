package gateway

import (
	"fmt"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/stall"
)

// waits returns all that the gateway needs from others at this moment, for its log.
func (g *gateway) waits() (waits []stall.Wait) {
	e := g.sitting.Load()
	if e == nil || !g.caughtUp.Load() {
		return []stall.Wait{{For: "tip", Detail: "no quorum of dealers has shown this gateway a recent block"}}
	}
	all := e.scope.Size.All()
	if g.members.clock.wrong() {
		detail := fmt.Sprintf("this machine's clock is over %v from the dealers' and its members', so their tokens are refused; set it", clockOff)
		waits = append(waits, stall.Wait{For: "clock", Detail: detail})
	}
	if g.tips.unproven() {
		waits = append(waits, stall.Wait{For: "tip", Detail: "a quorum of dealers is within reach, but too few of them vote; `sealed status` names those that do not"})
	}
	if !g.ready.Load() && (g.members.hasRoster() || g.lackedRoster() == 0) {
		down := all &^ quorum.Seats(e.up.Load())
		waits = append(waits, stall.Wait{For: "links", From: e.committee.Names(down), Detail: "too few dealers that have keys are within reach"})
	}
	if number := g.lackedRoster(); number > 0 {
		detail := fmt.Sprintf("the ledger's roster %d is not in %s, and no other gateway has served it; have the authority apply its proposal again, or copy it there", number, g.Config.Roster)
		waits = append(waits, stall.Wait{For: "roster", Detail: detail})
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if id, acked, exists := e.pipeline.OldestUncertified(); exists {
		waits = append(waits, stall.Wait{For: "acks", From: e.committee.Names(all &^ acked), Item: id, Detail: "no quorum has acknowledged a batch"})
	}
	if id, exists := e.pipeline.OldestUnordered(); exists {
		waits = append(waits, stall.Wait{For: "block", Item: id, Detail: "a batch is certified, and the dealers' logs say why they do not order it"})
	}
	return waits
}
