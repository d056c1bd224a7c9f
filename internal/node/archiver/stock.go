package archiver

import (
	"time"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/cold"
)

// This file puts the node's questions and the loops' evidence to the planner, under its lock.

func (a *Archiver) facts() facts {
	return facts{now: time.Now(), ledger: a.Host.State(), dropped: a.Store.Base().Volumes, owes: a.Store.OwesVolumes()}
}

// ask returns one of the planner's judgements. A nil Archiver has dropped nothing, and gives the zero value.
func ask[T any](a *Archiver, judge func(*planner, facts) T) (answer T) {
	if a == nil {
		return answer
	}
	at := a.facts()
	a.mu.Lock()
	defer a.mu.Unlock()
	return judge(&a.planner, at)
}

// Whole returns nil only on evidence that the node's archives hold every volume that it has dropped. An archive that
// does not answer is no evidence. It is for what the operator is told, and must hold up no vote or offer.
// It never waits for an archive. A nil Archiver has dropped nothing.
func (a *Archiver) Whole() error { return ask(a, (*planner).whole) }

// Fit returns nil unless the node's dropped volumes are a reason to offer no keys: it has never found them, or its archives
// have answered that they lack one. An archive that fails must hold up no handover. So one that was read back before counts
// while it is down, and a loss is excused once a refill has proved to be of no use. So is one that a full archive cannot mend,
// unless that has lost most of its volumes. It never waits for an archive.
func (a *Archiver) Fit() error { return ask(a, (*planner).fit) }

// OutOfReach reports whether a node that owes its volumes cannot ask an archive from which it has read back every one. The loss
// of its disk took nothing from there, so it votes and offers keys, as after any start beside an archive that is down.
func (a *Archiver) OutOfReach() bool {
	return ask(a, func(p *planner, _ facts) bool { return p.outOfReach() })
}

// FoundAllBut reports whether a node that owes its volumes has found them, but for those that nobody supplies and that a write-off
// names. That may be one which is yet to be ordered, since it takes this node's vote. A nil Archiver has found none.
func (a *Archiver) FoundAllBut(writtenOff ledger.Spans) bool {
	return ask(a, func(p *planner, _ facts) bool { return p.foundAllBut(writtenOff) })
}

func (a *Archiver) count() count { return ask(a, (*planner).gauges) }

// change alters what is known of an archive, and draws the consequences.
func (a *Archiver) change(site *cold.Site, do func(*stock)) {
	wasFit, wasWhole := a.Fit() == nil, a.Whole() == nil
	a.mu.Lock()
	do(a.stockOf(site))
	a.mu.Unlock()
	paid := a.Store.OwesVolumes() && a.FoundAllBut(a.Host.State().WrittenOff)
	if paid {
		a.settling.Do(func() {
			if a.Store.SettleVolumes() == nil { // an error stops the store
				a.Log.Info("this node's archive has the volumes before its snapshot", "volumes", a.droppedBefore, "took_ms", time.Since(a.began).Milliseconds())
			}
		})
	}
	if paid || wasFit != (a.Fit() == nil) || wasWhole != (a.Whole() == nil) {
		a.Host.Stocked()
	}
}

// awaySites returns the archives that did not answer at the last look.
func (a *Archiver) awaySites() map[*cold.Site]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	away := make(map[*cold.Site]bool)
	for _, s := range a.stocks {
		away[s.site] = s.away != nil
	}
	return away
}

func (a *Archiver) flawOf(f cold.File) flaw {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stockOf(f.Site).flaws[f]
}

func (a *Archiver) noteFlaw(f cold.File, found flaw) {
	a.change(f.Site, func(s *stock) { s.note(f, found) })
}

func (a *Archiver) noteLoss(f cold.File, found flaw) {
	a.change(f.Site, func(s *stock) { s.noteLoss(f, found) })
}
