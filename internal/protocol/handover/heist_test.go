package handover

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

var heists = flag.Uint64("heists", 60, "storms with a thief to simulate among 4 seats; half as many among 7, and one in 300 among 64")

// A heist is a storm with a thief in it. The thief sees everything, aims at the nodes that
// matter at each moment, and takes as much as the referee allows.
type heist struct {
	*sim
	thief   *thief
	referee *referee
	plan
	muted  map[*node]uint64 // until when the thief holds back a node's notes
	events map[string]int
}

// A plan has the chance of each move in one step.
type plan struct {
	copy, cut, damage, stealOperator float64 // of one node
	seize, usurp, useOld             float64 // for each node
	answer                           float64 // that an operator answers an alarm
	daring                           int     // pools beyond f in which the thief may leave nodes exposed or locked out
	lawless                          bool    // it ignores the referee
}

func newHeist(t testing.TB, seed uint64, n quorum.Size) *heist {
	m := newSim(t, seed, n, 2, 30_000)
	m.trades = seed % 3 * 8_000
	h := &heist{sim: m, thief: m.newThief(), muted: map[*node]uint64{}, events: map[string]int{}}
	h.referee = m.newReferee(h.thief)
	m.untilEpoch(1, 5_000)
	for _, nd := range m.nodes {
		// The thief starts with a backup of every key file from before the founding, which the standbys have yet to outlive.
		h.referee.records[nd].exposed = m.head().NodeKey(nd.Key) == nd.Key
		h.thief.keepNodeKey(nd, decode[ratchet.File](t, nd.keyFiles[0]).Key)
	}
	m.hold = func(nd *node, _ *Note) bool { return m.nowMs < h.muted[nd] }

	// Squaring makes most seeds mild in most respects, so that handovers still end.
	some := func(most float64) float64 { x := m.rng.Float64(); return most * x * x }
	m.weather = weather{
		loss: some(0.3), lag: some(0.7), crash: some(0.005), tornStep: some(0.2),
		outage: some(0.01), call: 0.01 + some(0.1), jump: some(0.05), delayMs: uint64(some(3_000)),
	}
	scale := float64(n.Faulty())
	h.plan = plan{
		copy: scale * (0.02 + some(0.3)), cut: scale * some(0.05), damage: scale * some(0.05), stealOperator: some(0.005),
		seize: some(1) * float64(m.rng.IntN(2)), usurp: m.rng.Float64(), useOld: 0.1, answer: 0.02 + some(0.5), daring: m.rng.IntN(4) / 3,
	}
	return h
}

// step lets the simulation, the referee, the operators and the thief each have a turn.
func (h *heist) step() {
	h.rushing = h.chance(0.7)
	h.sim.step()
	h.referee.check()
	for _, nd := range h.nodes {
		if nd.p != nil && nd.p.WantsReset() && h.chance(h.answer) {
			reset := h.reset
			if h.nowMs/stepMs%2 == 0 {
				reset = h.resetWithSpare
			}
			file := reset(nd)
			h.referee.noteBirth(file.Pending.Note.Next)
			if h.takeReset(nd, file) == nil {
				h.events["resets"]++
			}
		}
	}
	h.breakIn()
	for _, nd := range h.nodes {
		h.use(nd)
	}
	h.thief.speak(quorum.Seats(h.rng.Uint64()) & h.n.All())
}

// times turns a rate, which may exceed 1, into a number of moves.
func (h *heist) times(rate float64) int { return int(rate + h.rng.Float64()) }

func (h *heist) breakIn() {
	for range h.times(h.copy) {
		if nd := h.target(); h.lawless || h.dares(nd) && h.referee.allowCopy(nd) {
			h.thief.copy(nd)
			h.events["copies"]++
		}
	}
	for range h.times(h.cut) {
		nd, untilMs := h.target(), h.nowMs+h.rng.Uint64N(25_000)
		if h.chance(0.5) {
			nd.cutUntilMs = untilMs
		} else {
			h.muted[nd] = untilMs
		}
	}
	for range h.times(h.damage) {
		nd := h.target()
		if files := h.otherFiles(nd); h.dares(nd) && h.referee.allowRestore(nd, files) {
			h.restore(nd, files)
			h.events["wiped or restored machines"]++
		}
	}
	if h.chance(h.stealOperator) {
		nd := h.target()
		h.thief.keys[nd.OperatorKey] = nd.operator
	}
}

// target prefers the nodes that have something to lose now: those in mid-rekey, those that
// have yet to see the end of their committee, and winners.
func (h *heist) target() *node {
	tempting := []func(*node) bool{
		func(nd *node) bool { return nd.p != nil && nd.p.key.Pending != nil },
		func(nd *node) bool { return h.blocks[nd.height].state.sitting.Epoch < h.epoch() },
		func(nd *node) bool { return h.head().wonSeat(nd.Key) >= 0 },
		func(nd *node) bool { return h.dealer(nd.seat) != nd },
		func(nd *node) bool { return h.referee.suspect(nd) },
	}[h.rng.IntN(5)]
	nodes := slices.DeleteFunc(slices.Clone(h.nodes), func(nd *node) bool { return !tempting(nd) })
	if len(nodes) == 0 {
		nodes = h.nodes
	}
	return nodes[h.rng.IntN(len(nodes))]
}

// dares reports whether the thief will risk one more node that may count at a later draw.
func (h *heist) dares(nd *node) bool {
	pools := quorum.Seats(1) << nd.seat
	for _, other := range h.nodes {
		if h.referee.suspect(other) {
			pools.Add(other.seat)
		}
	}
	if t := h.referee.running(h.head()); t != nil {
		pools |= t.counted
	}
	return pools.Len() <= h.n.Faulty()+h.daring
}

// otherFiles picks what a damaged machine comes back with. A backup is a copy, so the thief has every one.
func (h *heist) otherFiles(nd *node) snapshot {
	choices := []snapshot{{nil, nd.keyFile()}, {nd.disk(), nd.noKeyFile()}, {nil, nd.noKeyFile()}}
	if backups := h.thief.copies[nd]; len(backups) > 0 {
		backup := backups[h.rng.IntN(len(backups))]
		choices = append(choices, backup, snapshot{backup.disk, nd.keyFile()}, snapshot{nd.disk(), backup.keyFile})
	}
	return choices[h.rng.IntN(len(choices))]
}

// use does what the thief can in one node's name.
func (h *heist) use(nd *node) {
	s, th := h.head(), h.thief
	if th.keys[nd.OperatorKey] != nil && h.chance(4*h.stealOperator) && h.dares(nd) {
		th.reset(nd)
		h.events["resets under stolen keys"]++
	}
	mayOffer := s.phase == Keying && s.wonSeat(nd.Key) >= 0 && !s.offered.Has(nd.seat)
	switch key := th.keys[s.NodeKey(nd.Key)]; {
	case key == nil:
	case mayOffer && h.chance(h.usurp):
		// The node's own next key, if the thief has that, is the likeliest to pass unnoticed.
		next := th.nodeKeys[nd][len(th.nodeKeys[nd])-1]
		th.rekey(nd, key, next, th.offer(nd.seat))
		h.events["offers in others' names"]++
	case h.dealer(nd.seat) == nd && s.Unclaimed().Has(nd.seat) && h.chance(h.usurp):
		th.rekey(nd, key, th.nodeKeys[nd][len(th.nodeKeys[nd])-1], th.lateOffer(nd.seat))
		h.events["late offers in others' names"]++
	case h.chance(h.seize):
		th.rekey(nd, key, nil, nil)
	case s.phase == Idle && h.dealer(nd.seat) == nd && h.chance(0.05):
		th.send(s.Scope().Sign(nd.seat, key, new(Ask)))
	}
	if h.chance(h.useOld) {
		h.useOldCopy(nd, mayOffer)
	}
}

func (h *heist) useOldCopy(nd *node, mayOffer bool) {
	s, th := h.head(), h.thief
	key := th.nodeKeys[nd][h.rng.IntN(len(th.nodeKeys[nd]))]
	if key.Public() == s.NodeKey(nd.Key) {
		return
	}
	h.events["uses of old copies"]++
	switch backups := th.copies[nd]; {
	case mayOffer:
		th.rekey(nd, key, key, th.offer(nd.seat))
	case s.Unclaimed().Has(nd.seat):
		th.rekey(nd, key, key, th.lateOffer(nd.seat))
	case s.chosen() != 0:
		th.send(s.Scope().Sign(nd.seat, key, &Accept{Dealers: dealersOf(s.deals)}))
	case len(backups) > 0 && h.chance(0.7):
		if pending := decode[ratchet.File](h.t, backups[h.rng.IntN(len(backups))].keyFile).Pending; pending != nil {
			th.send((&Rekey{pending.Note}).Encode())
		}
	default:
		th.rekey(nd, key, key, nil)
	}
}

// run reports whether the thief stayed within the counting rule to the end.
func (h *heist) run() bool {
	for end := h.nowMs + 90_000; h.nowMs < end && !h.referee.over; {
		h.step()
	}
	// The weather clears and the break-ins stop, but the thief goes on with the node keys that it has.
	h.weather, h.halted = weather{}, false
	h.copy, h.cut, h.damage, h.stealOperator, h.answer = 0, 0, 0, 0, 0.5
	for end := h.nowMs + 300_000; !h.referee.over && !h.recovered(); h.step() {
		if h.nowMs >= end {
			h.t.Fatalf("no recovery: epoch %d, %+v", h.epoch(), h.head().Status())
		}
	}
	if h.referee.over {
		return false
	}
	h.checkKey()
	if h.thief.opensVault() {
		h.t.Fatal("the thief has the vault key")
	}
	if !bytes.Equal(wire.Marshal(h.replay()), wire.Marshal(h.head())) {
		h.t.Fatal("a replay of the blocks gives another state")
	}
	for _, t := range h.referee.tallies {
		if t.committee != nil && t.counted.Len() == h.n.Faulty() {
			h.events["committees in which f counted"]++
		}
		if t.committee != nil && slices.Contains(t.offers[:h.n], nil) {
			h.events["committees with late winners"]++
		}
	}
	h.events["handovers"] += int(h.epoch())
	return true
}

// recovered reports whether nothing is left of the attack.
func (h *heist) recovered() bool {
	troubled := func(nd *node) bool { return h.referee.suspect(nd) || nd.p == nil || nd.p.LockedOut() }
	return !slices.ContainsFunc(h.nodes, troubled) && h.referee.sitting.counted == 0 && len(h.head().Overdue()) == 0 && h.whole()
}

func TestHeists(t *testing.T) {
	var mu sync.Mutex
	var runs, lawful int
	events := map[string]int{}
	t.Cleanup(func() {
		t.Logf("%d of %d runs kept to the counting rule to the end; in all: %v", lawful, runs, events)
		// A check that the attack has not gone soft. It is skipped when -run picks a few seeds.
		if runs >= 90 && !t.Failed() && (lawful < runs/2 || len(events) < 9) {
			t.Error("too few runs lasted, or some kind of event never happened")
		}
	})
	for n, count := range map[quorum.Size]uint64{4: *heists, 7: *heists / 2, 64: *heists / 300} {
		for seed := range count {
			t.Run(fmt.Sprintf("n=%d/seed=%d", n, seed), func(t *testing.T) {
				t.Parallel()
				h := newHeist(t, seed, n)
				lasted := h.run()
				mu.Lock()
				defer mu.Unlock()
				runs++
				if lasted {
					lawful++
				}
				for name, count := range h.events {
					events[name] += count
				}
			})
		}
	}
}

// The control: a thief that ignores the counting rule must get the key, or the search for it proves nothing.
func TestALawlessHeistOpensTheVault(t *testing.T) {
	h := newHeist(t, 1, 4)
	h.plan, h.referee.over = plan{copy: 0.5, lawless: true}, true
	for range 100 {
		h.step()
	}
	if !h.thief.opensVault() {
		t.Fatal("the thief copied everything, and did not find the key")
	}
}

func TestHeistRepeats(t *testing.T) {
	trace := func(seed uint64) []byte {
		h := newHeist(t, seed, 4)
		h.run()
		return wire.Marshal(h.head())
	}
	if one := trace(3); !bytes.Equal(one, trace(3)) || bytes.Equal(one, trace(4)) {
		t.Fatal("a run is not a function of its seed")
	}
}
