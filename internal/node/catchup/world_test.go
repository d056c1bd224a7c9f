package catchup_test

import (
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/node/catchup"
	"tidewater.example/sealed/internal/protocol/committee"
)

const (
	blockEvery  = 200 * time.Millisecond
	dripDelay   = 4500 * time.Millisecond
	replyBlocks = 16

	lateQuestionLife = 5 * time.Second // as in the node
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
	replyLimit uint64   // the most blocks in a reply, if they list nothing
	fit        uint64   // the blocks in a full reply to the pull that a liar is now given
	contents   contents // what a block lists, if anything
	steps      bool     // whether standbys follow in steps, and not block by block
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
	sent   int           // bytes of blocks and their attachments
	link   *link         // nil if it is fast
	life   *life         // nil while it is down
}

// A life is one run of a node's process.
type life struct {
	planner   *catchup.Planner
	scheduler *fetch.Scheduler
	searches  map[*fetch.Search]search
	intake
	floor         uint64 // what was sealed when it began
	answer, votes bool
	next          time.Time
	calls         int // in flight
}

func newWorld(t *testing.T, size quorum.Size, standbys int, seed uint64) *world {
	w := &world{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, uint64(size))), now: time.Unix(1, 0),
		size: size, pools: make([][]committee.Node, size), delay: 20 * time.Millisecond, hints: true,
		blockBytes: 2 << 20 / replyBlocks, replyLimit: replyBlocks,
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
	n.life = &life{
		planner: catchup.New(n.Key, w.random, w.now), floor: w.sealed,
		scheduler: fetch.NewScheduler(n.Key, w.random), searches: make(map[*fetch.Search]search),
	}
	n.life.scheduler.SetCommittee(w.now, &w.committee)
	w.step(n)
}

// step is the driver, and checks what must always hold.
func (w *world) step(n *node) {
	l := n.life
	if l == nil || l == bystander || n.liar != nil {
		return
	}
	out := l.planner.Step(w.now, catchup.View{
		Height: n.tip, Fetched: n.head(), Size: l.scheduler.Size(), Transit: l.scheduler.Transit(), Far: l.scheduler.Far(), Full: n.head()-n.tip > 4<<20/uint64(w.blockBytes), Eager: !w.steps,
		Committee: &w.committee, Pools: w.pools, Seat: n.seat, Dealer: n.dealer, Voting: n.dealer && l.votes,
	})
	switch {
	case out.MayVote && n.tip+1 < l.floor:
		w.failf("%s may vote on block %d, though %d was sealed before it started", n.Name, n.tip+1, l.floor)
	case l.votes && !out.MayVote, (l.answer || out.MayVote) && !out.MayAnswer:
		w.failf("%s took a permission back", n.Name)
	case !out.Next.After(w.now):
		w.failf("%s would spin", n.Name)
	case l.calls > int(w.size)+32 && w.contents.batches == 0:
		w.failf("%s has %d calls in flight", n.Name, l.calls)
	}
	l.answer, l.votes = out.MayAnswer, out.MayVote
	for _, pull := range out.Pulls {
		w.pull(n, pull)
	}
	for _, q := range out.Questions {
		w.ask(n, q)
	}
	for _, source := range out.Sources {
		n.link.dial(w, route{w.find(source), peer.Fetch})
	}
	for _, mate := range out.Mates {
		n.link.dial(w, route{w.find(mate), peer.Repair})
	}
	fetching := l.scheduler.Step(w.now)
	for _, r := range fetching.Requests {
		l.searches[r.Search].ask(r)
	}
	for _, s := range fetching.Exhausted {
		l.finish(s, false)
	}
	if len(fetching.Exhausted) > 0 {
		w.step(n)
		return
	}
	if !fetching.Next.IsZero() && fetching.Next.Before(out.Next) {
		out.Next = fetching.Next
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

// A search is what the driver knows of a want.
type search struct {
	ask   func(*fetch.Request)
	ended func(met bool)
}

func (l *life) get(want fetch.Want, s search) { l.searches[l.scheduler.Add(want)] = s }

func (l *life) finish(s *fetch.Search, met bool) {
	ended := l.searches[s].ended
	delete(l.searches, s)
	ended(met)
}

func (l *life) done(now time.Time, r *fetch.Request, outcome fetch.Outcome) {
	ended := l.scheduler.Done(now, r, outcome)
	if ended {
		l.finish(r.Search, true)
	}
}

// head is the last block that a node has checked.
func (n *node) head() uint64 { return max(n.tip, n.life.fetched) }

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
		w.after(w.upTo(w.delay)+from.link.latency()+to.link.latency(), func() {
			if to.life != nil {
				arrive()
			}
		})
	}
}

func (w *world) ask(n *node, q catchup.Question) {
	to := w.find(q.To)
	over := route{to, peer.Prompt}
	sent := w.now.Add(n.link.dial(w, over))
	l, began, late := n.life, w.now, false
	end := w.call(n, to, catchup.QuestionTimeout, func(claimed uint64, ok bool) {
		late = !ok
		if ok {
			n.life.scheduler.Timed(w.now, to.Key, w.now.Sub(sent))
		}
		n.life.planner.Answered(w.now, q, claimed, ok)
	})
	w.request(n, over, func() {
		if claimed, ok := w.claim(to); ok {
			w.send(to, n, func() {
				end(claimed, true)
				if late && n.life == l && w.now.Sub(began) < lateQuestionLife {
					l.scheduler.Timed(w.now, to.Key, w.now.Sub(sent))
					l.planner.AnsweredLate(q, claimed)
					w.step(n)
				}
			})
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
	l := n.life
	l.get(pull.Want, search{func(r *fetch.Request) { w.askBlocks(n, pull, r) }, func(met bool) { l.planner.Ended(w.now, pull, met) }})
}

func (w *world) askBlocks(n *node, pull catchup.Pull, r *fetch.Request) {
	l, from, had, began, deadline := n.life, w.find(r.From), n.head(), w.now, w.now.Add(pull.Wait)
	withManifests, withColumns := pull.Attached() || pull.Bulk, pull.Attached() && from.seat == n.seat
	each := w.blockBytes + w.contents.attached(withManifests, withColumns)
	fit := uint64((r.Bytes-1)/each + 1)
	if pull.Count > 0 {
		had = max(had, pull.Height-1)
		fit = max(pull.Height-1+uint64(pull.Count), had) - had
	}
	if fit == 0 {
		w.after(0, func() {
			if n.life == l {
				l.done(w.now, r, fetch.Last)
				w.step(n)
			}
		})
		return
	}
	if w.contents.batches == 0 {
		fit = min(fit, w.replyLimit)
	}
	var claimed uint64
	var forged bool
	end := w.call(n, from, pull.Wait+fetch.Timeout, func(last uint64, ok bool) {
		outcome, count := fetch.Failed, max(last, had)-had
		bytes := int(count) * each
		switch {
		case forged:
			outcome = fetch.False
		case ok:
			l.scheduler.Arrived(w.now, r)
			early := had > n.head()
			l.early = append(l.early, [2]uint64{had, last})
			slices.SortFunc(l.early, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
			for ; len(l.early) > 0 && l.early[0][0] <= n.head(); l.early = l.early[1:] {
				l.useful += int(max(l.early[0][1], n.head())-n.head()) * each
				w.queue(n, l.early[0][1], withManifests, withColumns)
				withManifests, withColumns, each = false, false, w.blockBytes
			}
			outcome = l.planner.Replied(w.now, pull, r.From, catchup.Reply{
				Took: w.now.Sub(began), Blocks: int(count), Bytes: bytes, Early: early, Tip: claimed, Full: count >= fit, ClaimsAhead: claimed > had+count,
				Attached: bytes - int(count)*w.blockBytes, Listed: int(count) * w.contents.attached(true, false),
			})
		}
		l.done(w.now, r, outcome)
	})
	reply := func(last uint64, ok bool) {
		claimed, _ = w.claim(from)
		bytes := int(max(last, had)-had) * each
		if !ok && w.contents.batches > 0 {
			bytes = r.Bytes
		}
		from.sent += bytes
		w.reply(n, route{from, peer.Fetch}, bytes, func() { forged = !ok; end(last, ok) })
	}
	var serve func()
	serve = func() {
		switch {
		case from.liar != nil:
			w.fit = fit
			from.liar.serve(w, had, pull.Wait, reply)
		case from.tip <= had && w.now.Before(deadline):
			w.after(blockEvery/2, serve)
		case n.far > 0:
			w.after(n.far, func() { reply(min(from.tip, had+fit), true) })
		default:
			reply(min(from.tip, had+fit), true)
		}
	}
	l.scheduler.Dialled(r, w.request(n, route{from, peer.Fetch}, serve))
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
		if n.liar == nil && n.life != bystander && (other.liar != nil || w.hints && other.tip > n.tip) {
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
