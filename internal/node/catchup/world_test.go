package catchup_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/quorum"
)

const (
	blockEvery  = 200 * time.Millisecond
	pullTimeout = 5 * time.Second // beyond the pull's wait
	replyBlocks = 16
)

// A world is one committee and a few standbys, on a simulated clock and network.
// Blocks prove themselves, so a history is no more than its height.
type world struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Time
	events events
	trace  uint64 // a hash of every decision and its time

	size      quorum.Size
	committee committee.Committee
	pools     [][]committee.Node
	nodes     []*node // the dealers by seat, then the standbys
	sealed    uint64  // the highest block that a quorum has voted for

	blockBytes int
	loss       float64
	delay      time.Duration // at most
	liarsVote  bool
	idle       bool // no block is sealed
	hints      bool // whether an engine notices that it is behind
}

type node struct {
	committee.Node
	seat   int
	dealer bool
	liar   liar // nil if it is honest
	tip    uint64
	cut    bool
	far    time.Duration // added to an honest node's reply
	link   *link         // nil if it is fast
	life   *life         // nil while it is down
}

// A life is one run of a node's process.
type life struct {
	planner       *catchup.Planner
	floor         uint64 // what was sealed when it began
	answer, votes bool
	next          time.Time
	calls         int // in flight
}

func newWorld(t *testing.T, size quorum.Size, standbys int, seed uint64) *world {
	w := &world{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, uint64(size))), now: time.Unix(1, 0),
		size: size, pools: make([][]committee.Node, size), delay: 20 * time.Millisecond, hints: true,
		blockBytes: catchup.FullBudget / replyBlocks,
	}
	for i := range int(size) + standbys {
		n := &node{seat: i % int(size), dealer: i < int(size)}
		n.Name, n.Key[1], n.Key[2] = fmt.Sprint("node ", i), byte(w.random.Uint32()), byte(i)
		w.nodes, w.pools[n.seat] = append(w.nodes, n), append(w.pools[n.seat], n.Node)
		if n.dealer {
			w.committee.Seats = append(w.committee.Seats, committee.Seat{Node: n.Node})
		}
	}
	w.after(blockEvery, w.order)
	return w
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d, %d seats, at %v: %s", w.seed, w.size, w.now.Sub(time.Unix(1, 0)), fmt.Sprintf(format, args...))
}

func (w *world) dealers() []*node            { return w.nodes[:w.size] }
func (w *world) find(n committee.Node) *node { return w.nodes[n.Key[2]] }
func (w *world) chance(p float64) bool       { return w.random.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

// start starts a node, or crashes it and starts it again.
func (w *world) start(n *node) {
	n.life = &life{planner: catchup.New(n.Key, w.random, w.now), floor: w.sealed}
	w.step(n)
}

// step is the driver, and checks what must always hold.
func (w *world) step(n *node) {
	l := n.life
	if l == nil || n.liar != nil {
		return
	}
	out := l.planner.Step(w.now, catchup.View{
		Height: n.tip, Committee: &w.committee, Pools: w.pools, Seat: n.seat, Dealer: n.dealer, Voting: n.dealer && l.votes,
	})
	switch {
	case out.MayVote && n.tip+1 < l.floor:
		w.failf("%s may vote on block %d, though %d was sealed before it started", n.Name, n.tip+1, l.floor)
	case l.votes && !out.MayVote, (l.answer || out.MayVote) && !out.MayAnswer:
		w.failf("%s took a permission back", n.Name)
	case !out.Next.After(w.now):
		w.failf("%s would spin", n.Name)
	case l.calls > int(w.size)+32:
		w.failf("%s has %d calls in flight", n.Name, l.calls)
	}
	l.answer, l.votes = out.MayAnswer, out.MayVote
	for _, pull := range out.Pulls {
		w.pull(n, pull)
	}
	for _, q := range out.Questions {
		w.ask(n, q)
	}
	if !l.next.After(w.now) || out.Next.Before(l.next) {
		l.next = out.Next
		w.after(out.Next.Sub(w.now), func() {
			if n.life == l && l.next.Equal(w.now) {
				w.step(n)
			}
		})
	}
}

// call returns the function that ends a call, once. It fails after the timeout.
func (w *world) call(n, to *node, timeout time.Duration, ended func(tip uint64, ok bool)) (end func(uint64, bool)) {
	if w.trace = (w.trace ^ uint64(w.now.UnixNano()) ^ uint64(n.Key[2])<<8 ^ uint64(to.Key[2])) * 1099511628211; n == to {
		w.failf("%s called itself", n.Name)
	}
	l, over := n.life, false
	l.calls++
	end = func(tip uint64, ok bool) {
		if !over && n.life == l {
			over = true
			l.calls--
			ended(tip, ok)
			w.step(n)
		}
	}
	if to.life == nil && w.chance(0.5) {
		timeout = time.Millisecond // the connection is refused
	}
	w.after(timeout, func() { end(0, false) })
	return end
}

// send loses, delays and so reorders messages.
func (w *world) send(from, to *node, arrive func()) {
	if from.life != nil && !from.cut && !to.cut && !w.chance(w.loss) {
		w.after(w.upTo(w.delay), func() {
			if to.life != nil {
				arrive()
			}
		})
	}
}

func (w *world) ask(n *node, q catchup.Question) {
	to := w.find(q.To)
	end := w.call(n, to, catchup.QuestionTimeout, func(claimed uint64, ok bool) { n.life.planner.Answered(w.now, q, claimed, ok) })
	w.send(n, to, func() {
		if claimed, ok := w.claim(to); ok {
			w.send(to, n, func() { end(claimed, true) })
		}
	})
}

func (w *world) claim(n *node) (uint64, bool) {
	if n.liar != nil {
		return n.liar.claim(w)
	}
	return n.tip, true
}

func (w *world) pull(n *node, pull catchup.Pull) {
	from, had, deadline := w.find(pull.From), n.tip, w.now.Add(pull.Wait)
	began, fit := w.now, min(replyBlocks, uint64((pull.Budget-1)/w.blockBytes+1))
	var claimed uint64
	end := w.call(n, from, pull.Wait+pullTimeout, func(last uint64, ok bool) {
		outcome := catchup.Drained
		if !ok {
			outcome = catchup.Failed
		} else if last > n.tip && claimed > last {
			outcome = catchup.More
		} else if last > had && claimed > n.tip {
			outcome = catchup.Overtaken
		}
		n.tip = max(n.tip, last)
		n.life.planner.Pulled(w.now, pull, outcome, w.now.Sub(began), n.tip)
	})
	reply := func(last uint64, ok bool) {
		claimed, _ = w.claim(from)
		w.send(from, n, func() { n.link.carry(w, max(last, had)-had, func() { end(last, ok) }) })
	}
	var serve func()
	serve = func() {
		switch {
		case from.liar != nil:
			from.liar.serve(w, had, pull.Wait, reply)
		case from.tip <= had && w.now.Before(deadline):
			w.after(blockEvery/2, serve)
		case n.far > 0:
			w.after(n.far, func() { reply(min(from.tip, had+fit), true) })
		default:
			reply(min(from.tip, had+fit), true)
		}
	}
	w.send(n, from, serve)
}

// order stands in for the engines. A quorum at the same height seals the next
// block, which any of them may then fail to commit. Liars claim to be ahead.
func (w *world) order() {
	w.after(blockEvery, w.order)
	voters, liars := make(map[uint64][]*node), 0
	for _, n := range w.dealers() {
		if n.liar != nil && w.liarsVote {
			liars++
		} else if n.liar == nil && n.life != nil && n.life.votes && !n.cut {
			voters[n.tip] = append(voters[n.tip], n)
		}
	}
	for _, tip := range []uint64{w.sealed, w.sealed - 1} {
		if !w.idle && len(voters[tip])+liars >= w.size.Quorum() {
			w.sealed = tip + 1
			for _, n := range voters[tip] {
				if !w.chance(w.loss) {
					n.tip++
					w.step(n)
				}
			}
		}
	}
	for _, n := range w.dealers() {
		other := w.dealers()[w.random.IntN(int(w.size))]
		if n.liar == nil && (other.liar != nil || w.hints && other.tip > n.tip) {
			w.send(other, n, func() {
				n.life.planner.Hint(w.now, other.Node)
				w.step(n)
			})
		}
	}
}

// until runs the world until done holds, and reports whether it did in time.
func (w *world) until(limit time.Duration, done func() bool) bool {
	for end := w.now.Add(limit); !done(); w.run(blockEvery) {
		if !w.now.Before(end) {
			return false
		}
	}
	return true
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for !w.events.queue[0].at.After(end) {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) after(d time.Duration, do func()) {
	w.events.count++
	heap.Push(&w.events, event{w.now.Add(d), w.events.count, do})
}

type event struct {
	at     time.Time
	number int // breaks ties
	do     func()
}

type events struct {
	queue []event
	count int
}

func (e *events) Len() int      { return len(e.queue) }
func (e *events) Swap(i, j int) { e.queue[i], e.queue[j] = e.queue[j], e.queue[i] }
func (e *events) Push(x any)    { e.queue = append(e.queue, x.(event)) }

func (e *events) Less(i, j int) bool {
	a, b := e.queue[i], e.queue[j]
	return a.at.Before(b.at) || a.at.Equal(b.at) && a.number < b.number
}

func (e *events) Pop() any {
	last := e.queue[len(e.queue)-1]
	e.queue = e.queue[:len(e.queue)-1]
	return last
}
