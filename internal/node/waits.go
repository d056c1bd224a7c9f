package node

import (
	"fmt"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/stall"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
)

// waits returns all that the node needs from others at this moment, for its log.
func (n *node) waits() []stall.Wait {
	v := n.now()
	if !n.caughtUp.Load() {
		var progress catchup.Progress
		n.sources.plan.with(func(p *catchup.Planner, _ time.Time) { progress = p.Progress() })
		return []stall.Wait{{
			For: "heights", From: v.Committee.Names(progress.Unheard), Item: v.Tip.Height,
			Detail: fmt.Sprintf("%d dealers are level with this node, and it needs %d", progress.Level, v.Committee.Size().Quorum()),
		}}
	}
	waits := handoverWaits(v)
	if t := n.rotation.term(v.Committee.Epoch); t != nil {
		waits = append(waits, t.waits(v)...)
	}
	return waits
}

func handoverWaits(v *view) []stall.Wait {
	s := v.Handover.Status()
	if s.Waiting == "" {
		return nil
	}
	winners, dealers := v.Handover.Awaited()
	type step struct {
		attempt uint64
		phase   handover.Phase
	}
	return []stall.Wait{{
		For: "handover", From: append(v.Committee.Names(dealers), namesOf(v.Handover.Incoming(), winners)...),
		Item: step{s.Attempt, s.Phase}, Detail: s.Waiting,
	}}
}

func (t *term) waits(v *view) (waits []stall.Wait) {
	t.mu.Lock()
	oldest, certified := t.agenda.Oldest()
	idle := t.agenda.Idle(v.State, time.Now())
	debtors := t.quota.Debtors(time.Now())
	t.mu.Unlock()

	if !certified && len(debtors) > 0 {
		wait := stall.Wait{For: "certificate", Item: v.Tip.End(), Detail: "this dealer has taken batches, and no quorum of acks has come for them"}
		for _, gateway := range debtors {
			wait.From = append(wait.From, v.names[gateway])
		}
		waits = append(waits, wait)
	}
	switch engine := t.engine.Load(); {
	case engine == nil && t.dealer.backfill.awaitsColumns(v):
		wait := stall.Wait{For: "columns", Item: v.Committee.Epoch, Detail: "this dealer votes only once it holds every earlier batch"}
		if last := t.dealer.outgoing(v); last != nil {
			wait.From = last.Names(last.Size().All())
		}
		waits = append(waits, wait)
	case engine != nil && (certified || !idle):
		// Liars can keep blocks coming that hold nothing, so a batch's wait ends only with that batch.
		w := engine.Waiting()
		wait := stall.Wait{
			For: "block", From: v.Committee.Names(w.From), Item: v.Tip.Height,
			Detail: fmt.Sprintf("height %d is in round %d, proposed by %s, and waits for: %s", w.Height, w.Round, v.Committee.Seats[w.Proposer].Name, w.Step),
		}
		if certified {
			wait.Item = oldest
		}
		waits = append(waits, wait)
	}
	return waits
}

func namesOf(bySeat []committee.Node, seats quorum.Seats) (names []string) {
	for seat := range seats.Each() {
		names = append(names, bySeat[seat].Name)
	}
	return names
}
