package search

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
)

// A cohort is a committee, or the winners of an attempt, with those of its members that count among the f.
type cohort struct {
	members []*host
	faulty  map[*host]bool
	keys    *committee.Committee // nil for winners
}

func newCohort(members []*host) *cohort { return &cohort{members: members, faulty: map[*host]bool{}} }

// A world is what has been seen of the ledger. The rig's lock guards it.
type world struct {
	tip     *remote.StatusReply // of the node that has come furthest
	witness *host
	order   []digest.Hash
	epochs  []*cohort
	winners *cohort // of the running attempt, or nil
	attempt uint64
	moved   time.Time // when a new block was last seen, or the calm began
}

func (w *world) sitting() *cohort { return w.epochs[len(w.epochs)-1] }

// cohorts returns those in which a fault counts now.
func (w *world) cohorts() []*cohort {
	cohorts := []*cohort{w.sitting()}
	if epoch := uint64(len(w.epochs) - 1); epoch > 0 && w.tip.TipEpoch < epoch {
		cohorts = append(cohorts, w.epochs[epoch-1])
	}
	if w.winners != nil {
		cohorts = append(cohorts, w.winners)
	}
	return cohorts
}

// charge counts a node as faulty wherever it must, unless some cohort has no room for it.
func (t *stormTrial) charge(h *host) bool {
	cohorts := slices.DeleteFunc(t.cohorts(), func(g *cohort) bool { return !slices.Contains(g.members, h) })
	for _, g := range cohorts {
		if room := quorum.Size(t.plan.Seats).Faulty() - len(g.faulty); room < 0 || room == 0 && !g.faulty[h] {
			return false
		}
	}
	for _, g := range cohorts {
		g.faulty[h] = true
	}
	return true
}

func (t *stormTrial) watch() {
	for {
		time.Sleep(glance)
		t.hooks.Heartbeat()
		t.look()
		t.endKnownHalt()
	}
}

// look compares every node's new blocks with the one order, and keeps the count of faulty nodes.
func (t *stormTrial) look() {
	for _, h := range t.nodes() {
		if h.Up() {
			t.lookAt(h)
		}
	}
	t.recount()
}

func (t *stormTrial) lookAt(h *host) {
	asked, s := time.Now(), h.Status()
	t.mu.Lock()
	checked := min(h.checked, s.Height) // it may have lost blocks, and must get the same ones again
	t.mu.Unlock()
	for ; checked < s.Height; checked++ {
		b, err := h.Probe().Block(t.Context(), checked+1)
		if err != nil {
			break
		}
		if !t.agrees(checked+1, b.Header.Hash(), b.Body.Next) {
			t.fail("fork", "%s has another block %d than a node had before it", h.Name, checked+1)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h.checked, h.voting = checked, s.Voting
	if lost := h.markLost.Load(); lost != nil && s.Voting && asked.After(*lost) {
		h.markLost.CompareAndSwap(lost, nil)
	}
	if t.plan.has("wipes in a row") && s.Voting && s.Epoch == uint64(len(t.epochs)-1) && asked.After(h.harmed) && !h.everLied.Load() && h.role() == honest {
		delete(t.sitting().faulty, h)
	}
	if s.Height > 0 && s.Height == checked && s.Height >= t.tip.Height {
		if s.Handover != t.tip.Handover || s.TipEpoch != t.tip.TipEpoch {
			t.say("epoch %d, block %d of epoch %d; %s", s.Epoch, s.Height, s.TipEpoch, s.Handover)
		}
		t.tip, t.witness = s, h
	}
}

// agrees reports whether a block is the one at its height. The first that is seen there becomes that one.
func (t *stormTrial) agrees(height uint64, hash digest.Hash, next *committee.Committee) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if height > uint64(len(t.order)) {
		t.order, t.moved = append(t.order, hash), time.Now()
		if next != nil {
			t.seat(next)
		}
	}
	return t.order[height-1] == hash
}

// recount follows the winners of the running attempt.
func (t *stormTrial) recount() {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch p := t.tip.Progress; {
	case t.tip.Height < uint64(len(t.order)):
		return
	case len(p.Winners) == 0 || p.Phase == handover.Idle:
		t.winners = nil
	case t.winners == nil || p.Attempt != t.attempt:
		var members []*host
		for _, name := range p.Winners {
			members = append(members, t.hosts[slices.IndexFunc(t.hosts, func(h *host) bool { return h.Name == name })])
		}
		t.winners, t.attempt = newCohort(members), p.Attempt
	}
	// A liar that is drawn into a cohort with no room for it turns honest.
	for _, h := range t.hosts {
		if h.role() != honest && !h.IsGateway() && !t.charge(h) {
			t.cast(h, honest)
		}
	}
}

// seat adds a committee. Those that were faulty as its winners are faulty in it, and so is one that is locked out.
func (t *stormTrial) seat(c *committee.Committee) {
	g := newCohort(nil)
	for _, seat := range c.Seats {
		h := t.hosts[slices.IndexFunc(t.hosts, func(h *host) bool { return h.Key == seat.Key })]
		g.members = append(g.members, h)
		if t.winners != nil && t.winners.faulty[h] || t.keyless.Load() == h {
			g.faulty[h] = true
		}
	}
	g.keys, t.epochs, t.winners = c, append(t.epochs, g), nil
	t.say("epoch %d has %s", c.Epoch, g)
}

func (g *cohort) String() string {
	var names []string
	for _, h := range g.members {
		names = append(names, h.Name)
		if g.faulty[h] {
			names[len(names)-1] += "*"
		}
	}
	return strings.Join(names, " ")
}

// A role is how a process behaves. A silent one sends and answers nothing.
type role int32

const (
	honest role = iota
	lying
	silent
)

// cast gives a process a role. The caller must have counted it among the faulty, if that is needed.
func (t *stormTrial) cast(h *host, r role) {
	if h.role() != r {
		t.say("%s is %s from now on", h.Name, [...]string{"honest", "lying", "silent"}[r])
	}
	h.acting.Store(int32(r))
	if r == lying {
		h.everLied.Store(true)
	}
}

// describe says how every node stands.
func (t *stormTrial) describe() string {
	t.mu.Lock()
	lines := []string{fmt.Sprintf("at %.1f s: epoch %d (%s), block %d of epoch %d; %s", time.Since(t.began).Seconds(), t.tip.Epoch, t.sitting(), t.tip.Height, t.tip.TipEpoch, t.tip.Handover)}
	if t.winners != nil {
		lines[0] += "; winners " + t.winners.String()
	}
	t.mu.Unlock()
	if o := t.lapse.Load(); o != nil {
		lines = append(lines, "earlier, "+o.Broken+": "+o.Detail)
	}
	for _, h := range t.nodes() {
		s := h.Status()
		line := fmt.Sprintf("%s: block %d, epoch %d, lacks %d", h.Name, s.Height, s.Epoch, s.Missing)
		for _, fact := range []struct {
			holds bool
			text  string
		}{
			{!h.Up(), "down"}, {h.role() == silent, "SILENT"}, {h.role() == lying, "LYING"}, {h.lostDisk.Load(), "once lost its disk"},
			{s.Dealer, "dealer"}, {!s.CaughtUp, "not caught up"}, {s.Behind, "behind"}, {s.LockedOut, "locked out"},
			{s.Dealer && !s.Voting, "no vote"}, {s.Dealer && !s.Dealing, "no delivery key"}, {s.Dealer && !s.Vault, "no vault share"},
		} {
			if fact.holds {
				line += ", " + fact.text
			}
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}
