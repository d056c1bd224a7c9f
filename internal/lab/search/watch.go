package search

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/handover"
)

// glance is how often the nodes are looked at.
const glance = 50 * time.Millisecond

// A view is the cluster as the attacker and the checks last saw it. It is never changed.
type view struct {
	*remote.StatusReply              // of the node that has come furthest
	witness             *sim.Process // that node
	dealers             []*sim.Process
	liars               map[sign.PublicKey]bool
	seats               map[sign.PublicKey]int // of every node's pool
	lacking             []int                  // by seat, the columns and blocks that its winner, or else its dealer, lacks
}

func (v *view) idle() bool { return v.Progress.Phase == handover.Idle && !v.Progress.Called }

// settled reports whether the sitting committee has signed, and no other is on its way.
func (v *view) settled() bool { return v.idle() && v.TipEpoch == v.Epoch }

func (v *view) honestDealers() []*sim.Process {
	return slices.DeleteFunc(slices.Clone(v.dealers), func(p *sim.Process) bool { return v.liars[p.Key] })
}

// A watcher checks every block of every node against one order, and chooses the liars of each committee.
type watcher struct {
	*trial
	order    []digest.Hash           // by height, from 1
	checked  map[*sim.Process]uint64 // the height up to which a node's blocks agree with it
	attempt  uint64                  // the last whose winners the attacker has chosen among
	attacked bool
}

func (w *watcher) run() {
	for {
		time.Sleep(glance)
		w.hooks.Heartbeat()
		w.look()
	}
}

func (w *watcher) look() {
	was := w.view.Load()
	v := &view{StatusReply: was.StatusReply, witness: was.witness, dealers: was.dealers, liars: was.liars, seats: make(map[sign.PublicKey]int)}
	byName, statuses := make(map[string]*sim.Process), make(map[*sim.Process]*remote.StatusReply)
	for _, p := range w.Nodes() {
		s := p.Status()
		byName[p.Name], statuses[p], v.seats[p.Key] = p, s, p.Seat
		if !p.Up() {
			continue
		}
		if next := w.checkBlocks(p, s.Height); next != nil {
			v.dealers = w.seated(next)
		}
		if s.Height > 0 && s.Height >= v.Height && s.Height == w.checked[p] {
			v.StatusReply, v.witness = s, p
		}
	}
	if v.Handover != was.Handover || v.TipEpoch != was.TipEpoch {
		w.say("epoch %d, block %d of epoch %d; %s", v.Epoch, v.Height, v.TipEpoch, v.Handover)
	}

	next := v.dealers
	if len(v.Progress.Winners) > 0 {
		next = nil
		for _, name := range v.Progress.Winners {
			next = append(next, byName[name])
		}
	}
	for _, p := range next {
		v.lacking = append(v.lacking, statuses[p].Missing+int(v.Height)-int(statuses[p].Height))
	}
	switch {
	case !w.attacked && v.TipEpoch > 0:
		w.attacked, w.attempt = true, v.Progress.Attempt
		w.beginAttack(v)
	case w.attacked && len(v.Progress.Winners) > 0 && v.Progress.Attempt > w.attempt:
		w.attempt = v.Progress.Attempt
		w.corrupt(v, next, v.dealers)
	}
	if lying := len(v.dealers) - len(v.honestDealers()); lying > w.plan.Liars {
		w.fail("harness", "%d dealers lie", lying)
	}
	w.view.Store(v)
	for _, p := range w.Nodes() {
		if v.liars[p.Key] && !was.liars[p.Key] {
			go p.Wear(w.plan.NodeLiar) // it waits for a crash that is under way
		} else if was.liars[p.Key] && !v.liars[p.Key] {
			go p.Wear("")
		}
	}
	if stage := w.stage(); stage == Drawing && v.Progress.Phase == handover.Keying || stage == Keying && v.Progress.Phase == handover.Dealing {
		w.enter(stage + 1)
	}
}

// checkBlocks compares a node's new blocks with the order. It returns the last committee
// that is named in a block which no node had shown before.
func (w *watcher) checkBlocks(p *sim.Process, tip uint64) (next *committee.Committee) {
	w.checked[p] = min(w.checked[p], tip) // it has lost blocks, and must get the same ones again
	for w.checked[p] < tip {
		height := w.checked[p] + 1
		b, err := p.Probe().Block(w.Context(), height)
		if err != nil {
			break
		}
		if height > uint64(len(w.order)) {
			w.order = append(w.order, b.Header.Hash())
			if b.Body.Next != nil {
				next = b.Body.Next
			}
		}
		if b.Header.Hash() != w.order[height-1] {
			w.fail("fork", "%s has another block %d than a node had before it", p.Name, height)
		}
		w.checked[p] = height
	}
	return next
}

func (w *watcher) seated(c *committee.Committee) (dealers []*sim.Process) {
	nodes := w.Nodes()
	for _, seat := range c.Seats {
		dealers = append(dealers, nodes[slices.IndexFunc(nodes, func(p *sim.Process) bool { return p.Key == seat.Key })])
	}
	return dealers
}

func (w *watcher) beginAttack(v *view) {
	w.corrupt(v, v.dealers, nil)
	r := generator(w.plan.Seed, "standbys")
	for _, p := range w.Nodes() {
		if r.IntN(100) < w.plan.LyingStandbys && !slices.Contains(v.dealers, p) {
			v.liars[p.Key] = true
		}
	}
	v.liars[w.lyingGateway().Key] = true
	w.lyingGateway().Wear(w.plan.GatewayLiar)
}

// corrupt gives a committee the plan's number of liars, as soon as it is drawn. It takes none of
// the spared, who are the sitting dealers. Lying standbys that have won seats beyond that number turn honest.
func (w *watcher) corrupt(v *view, members, spared []*sim.Process) {
	r := generator(w.plan.Seed+v.Progress.Round, "corruption")
	seats, first := r.Perm(len(members)), r.IntN(len(members))
	for i := 0; w.plan.Adjacent && i < len(seats); i++ {
		seats[i] = (first + i) % len(seats)
	}
	v.liars = maps.Clone(v.liars)
	room := w.plan.Liars
	for _, seat := range seats {
		if key := members[seat].Key; v.liars[key] {
			v.liars[key] = room > 0
			room--
		}
	}
	for _, seat := range seats {
		if p := members[seat]; room > 0 && !v.liars[p.Key] && !slices.Contains(spared, p) {
			v.liars[p.Key] = true
			room--
		}
	}
	w.say("the committee, with a star on each liar: %s", v.describe(members))
}

func (v *view) describe(nodes []*sim.Process) string {
	var names []string
	for _, p := range nodes {
		if v.liars[p.Key] {
			names = append(names, p.Name+"*")
		} else {
			names = append(names, p.Name)
		}
	}
	return strings.Join(names, " ")
}
