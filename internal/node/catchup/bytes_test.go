package catchup_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/fetch"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/protocol/committee"
)

// This file gives the world's blocks their manifests and columns, and its nodes a disk. It asks
// the scheduler for them as package node does.

// -link-seeds tries every kind of liar on every link. Eight seeds make 1,152 runs, so a plain `go test` leaves it
// out, and `make test` sets it, in test-seeds. See journal/fetcher.md.
var linkSeeds = flag.Uint64("link-seeds", 0, "seeds for each ledger, link and kind of liar in TestCatchingUpOverAnyLink; 0 tries one kind for each ledger and link")

// contents is what each block lists.
type contents struct {
	batches, manifestBytes, columnBytes int
	syncTime                            time.Duration
	jitter                              time.Duration // each message takes up to this much longer, as on a busy machine
	roundTrip                           time.Duration // of the link of the node that returns
	tcp                                 bool          // whether that node pays for handshakes and slow start
}

func (c contents) attached(manifests, columns bool) (bytes int) {
	if manifests {
		bytes += c.batches * c.manifestBytes
	}
	if columns {
		bytes += c.batches * c.columnBytes
	}
	return bytes
}

// An intake is what a node has fetched and has yet to complete.
type intake struct {
	fetched   uint64
	early     [][2]uint64    // ranges of blocks that cannot be checked yet: the one before, and the last
	manifests map[uint64]int // by height, how many are lacking
	columns   map[uint64]int
	gaps      []uint64 // the height of each lacking column that is not in hand yet
	inHand    int
	syncing   bool
	useful    int // bytes received that were needed
}

// queue takes in the blocks up to last, and asks for the manifests that did not come with them.
func (w *world) queue(n *node, last uint64, withManifests, withColumns bool) {
	l := n.life
	if w.contents.batches == 0 {
		n.tip = max(n.tip, last)
		return
	}
	if l.manifests == nil {
		l.manifests, l.columns = make(map[uint64]int), make(map[uint64]int)
	}
	for height := n.head() + 1; height <= last; height++ {
		l.fetched = height
		if !withColumns {
			l.columns[height] = w.contents.batches
		}
		for i := 0; i < w.contents.batches && !withManifests; i++ {
			l.manifests[height]++
			want := fetch.Want{Priority: fetch.Manifests, Height: height, Bytes: w.contents.manifestBytes}
			w.fetchPiece(n, want, func() { l.manifests[height]--; w.sync(n) })
		}
	}
	w.sync(n)
}

// sync adds the blocks that have their manifests, with one sync at a time.
func (w *world) sync(n *node) {
	l, last := n.life, n.tip
	for last < l.fetched && l.manifests[last+1] == 0 {
		last++
	}
	if l.syncing || last == n.tip {
		return
	}
	l.syncing = true
	w.after(w.contents.syncTime, func() {
		for ; n.tip < last; n.tip++ {
			for range l.columns[n.tip+1] {
				l.gaps = append(l.gaps, n.tip+1)
			}
		}
		l.syncing = false
		w.sync(n)
		w.fillGaps(n)
		w.step(n)
	})
}

func (w *world) fillGaps(n *node) {
	for l := n.life; len(l.gaps) > 0 && l.inHand < 256; l.gaps = l.gaps[1:] {
		height := l.gaps[0]
		want := fetch.Want{Priority: fetch.Columns, Height: height, Bytes: w.contents.columnBytes, Preferred: w.pools[n.seat], Parts: w.size.Threshold()}
		l.inHand++
		w.fetchPiece(n, want, func() {
			l.inHand--
			l.columns[height]--
			w.fillGaps(n)
		})
	}
}

// fetchPiece gets a manifest or a column. A rebuild counts as one column's worth of useful
// bytes, unless the node has no pool mate.
func (w *world) fetchPiece(n *node, want fetch.Want, got func()) {
	l, parts, held := n.life, 0, false
	want.Sources = [][]committee.Node{w.committee.Nodes()}
	var s search
	s.ask = func(r *fetch.Request) {
		from, forged := w.find(r.From), false
		over := route{from, peer.Fetch}
		if want.Priority == fetch.Columns {
			over.lane = peer.Repair
		}
		end := w.call(n, from, fetch.Timeout, func(_ uint64, answered bool) {
			outcome := fetch.Failed
			if answered {
				l.scheduler.Arrived(w.now, r)
				parts++
			}
			switch {
			case !answered:
			case held:
				outcome = fetch.Last
			case forged:
				outcome, parts = fetch.False, parts-1
			case want.Parts == 0 || from.seat == n.seat || parts == want.Parts:
				outcome, held = fetch.Whole, true
			default:
				outcome = fetch.Part
			}
			if outcome == fetch.Whole || outcome == fetch.Part && len(w.pools[n.seat]) == 1 {
				l.useful += want.Bytes
			}
			l.done(w.now, r, outcome)
		})
		reply := func(_ uint64, genuine bool) {
			forged = !genuine
			w.reply(n, over, want.Bytes, func() { end(0, true) })
		}
		dialling := w.request(n, over, func() {
			if from.liar != nil {
				from.liar.serve(w, 0, 0, reply)
			} else {
				reply(0, true)
			}
		})
		l.scheduler.Dialled(r, dialling)
	}
	s.ended = func(met bool) {
		if met {
			got()
		} else {
			parts = 0
			l.get(want, s)
		}
	}
	l.get(want, s)
}

// complete returns the height up to which a node has its blocks and its columns.
func (n *node) complete() uint64 {
	height := n.tip
	for lacking, count := range n.life.columns {
		if count > 0 {
			height = min(height, lacking-1)
		}
	}
	return height
}

// A turncoat answers like an honest node until it has earned a large share, and then stalls.
type turncoat struct {
	boaster
	answers *int
}

func (c turncoat) serve(w *world, had uint64, _ time.Duration, reply func(uint64, bool)) {
	*c.answers++
	if *c.answers%16 < 8 {
		reply(min(had+1, w.sealed), true)
	}
}

// catchUpOver has a node miss 20 s of a ledger and return over a link, beside 21 liars of one kind.
// It returns the part of the bytes that were new, and the time taken as a part of what is allowed.
func catchUpOver(t *testing.T, c contents, speed float64, kind func() liar, alone bool, seed uint64) (fresh, taken float64) {
	const missed = 100
	w := newWorld(t, 64, 65, seed)
	w.delay += c.jitter
	w.blockBytes, w.steps, w.liarsVote = 4<<10+c.batches*3<<10, true, true
	n, mate := w.nodes[64], w.nodes[128]
	growth := float64(w.blockBytes + c.attached(true, true))
	if alone { // it is a dealer that must rebuild every column, and that does not get to vote
		n, w.pools[0] = w.nodes[0], w.pools[0][:1]
		growth += float64(w.size.Faulty() * c.attached(false, true))
	}
	for _, seat := range w.random.Perm(63)[:w.size.Faulty()-int(seed%2)] {
		w.nodes[1+seat].liar = kind()
	}
	if seed%2 == 1 && !alone {
		w.nodes[0].liar = kind() // the node's own dealer
	}
	// The others need no planner, since they always have every block.
	w.sealed, w.idle, w.hints, w.contents = missed, true, false, c
	var grow func()
	grow = func() {
		w.sealed++
		for _, other := range append(w.dealers()[:64:64], mate) {
			if other != n {
				other.tip, other.life = w.sealed, bystander
			}
		}
		w.after(blockEvery, grow)
	}
	grow()
	backlog := growth * missed
	growth /= blockEvery.Seconds()
	n.link, n.dealer = &link{rate: speed * growth, roundTrip: c.roundTrip}, false
	if c.tcp {
		n.link.tcp = make(map[route]*connection)
	}
	w.start(n)
	began, limit := w.now, 10*time.Second+time.Duration(3*backlog/(n.link.rate-growth)*1e9)
	// Level is within a step and a round trip of the tip. With long round trips one request at a
	// time cannot keep up, so the node falls some seconds behind before it turns to ranges again.
	// Each liar that stalls then costs a second, and not a quarter, so the start takes longer too.
	level := uint64(8)
	if c.roundTrip > 0 {
		level = 25
	}
	if c.jitter > 0 {
		level, limit = 25, limit+10*time.Second
	}
	if !w.until(limit, func() bool { return n.life.votes && n.complete()+level >= w.sealed }) {
		w.failf("after %v the node has %d of %d blocks, and the columns of %d", limit, n.tip, w.sealed, n.complete())
	}
	return float64(n.life.useful) / float64(n.link.received), float64(w.now.Sub(began)) / float64(limit)
}

// bystander is the life of a node that only serves.
var bystander = new(life)

// A ledger is what the blocks of a case list, and its name.
type ledger struct {
	name string
	contents
}

func TestCatchingUpOverAnyLink(t *testing.T) {
	catchUpAt(t, []float64{1.25, 2, 5, 20}, []ledger{
		{"500 trades a second", contents{batches: 4, manifestBytes: 6 << 10, columnBytes: 4 << 10, syncTime: 20 * time.Millisecond}},
		{"20,000 trades a second", contents{batches: 4, manifestBytes: 107 << 10, columnBytes: 96 << 10, syncTime: 20 * time.Millisecond}},
		{"20,000 and a slow disk", contents{batches: 4, manifestBytes: 107 << 10, columnBytes: 96 << 10, syncTime: 250 * time.Millisecond}},
		{"20,000 on a busy machine", contents{batches: 4, manifestBytes: 107 << 10, columnBytes: 96 << 10, syncTime: 20 * time.Millisecond, jitter: 200 * time.Millisecond}},
	})
}

// With these seeds, liars' first late answers come before the link's rate has been measured.
func TestLateAnswersInTheFirstSecondDoNotShutAFastLinksWindow(t *testing.T) {
	t.Parallel()
	peak := contents{batches: 4, manifestBytes: 107 << 10, columnBytes: 96 << 10, syncTime: 20 * time.Millisecond}
	for _, seed := range []uint64{1, 40, 246, 568} {
		catchUpOver(t, peak, 20, func() liar { return trickler{} }, false, seed)
	}
}

// The round trip of these is that of a link through a geostationary satellite.
var (
	farAt500  = ledger{"500 trades a second", contents{batches: 4, manifestBytes: 6 << 10, columnBytes: 4 << 10, syncTime: 20 * time.Millisecond, roundTrip: 600 * time.Millisecond}}
	farAtPeak = ledger{"20,000 trades a second", contents{batches: 4, manifestBytes: 107 << 10, columnBytes: 96 << 10, syncTime: 20 * time.Millisecond, roundTrip: 600 * time.Millisecond}}
)

func TestCatchingUpOverALongLink(t *testing.T) {
	t.Parallel()
	catchUpAt(t, []float64{1.25, 2, 5, 20}, []ledger{farAt500, farAtPeak}, func(l ledger, speed float64) bool { return l.name == farAtPeak.name && speed == 1.25 })
	catchUpOver(t, farAtPeak.contents, 1.25, func() liar { return nil }, false, 0)
}

func TestCatchingUpOverALongAndFullLinkBesideLiars(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		catchUpOver(t, farAtPeak.contents, 1.25, func() liar { return boaster{} }, false, seed)
	}
}

// catchUpAt runs each ledger over links of so many times its growth.
// The cases for which an apart is true have a test of their own.
func catchUpAt(t *testing.T, speeds []float64, ledgers []ledger, apart ...func(ledger, float64) bool) {
	kinds := []func() liar{func() liar { return turncoat{answers: new(int)} }}
	for _, l := range append([]liar{nil, staller{}, trickler{}}, liars...) {
		kinds = append(kinds, func() liar { return l })
	}
	for i, ledger := range ledgers {
		for j, speed := range speeds {
			if len(apart) > 0 && apart[0](ledger, speed) {
				continue
			}
			kinds, seeds := kinds, max(*linkSeeds, 1)
			if *linkSeeds == 0 {
				kinds = kinds[(4*i+j)%len(kinds):][:1]
			}
			t.Run(fmt.Sprint(ledger.name, " at ", speed), func(t *testing.T) {
				t.Parallel()
				leastFresh, mostTaken := 1.0, 0.0
				for _, kind := range kinds {
					for seed := range seeds {
						t.Run(fmt.Sprintf("%T", kind()), func(t *testing.T) {
							alone := seed%8 == 7
							fresh, taken := catchUpOver(t, ledger.contents, speed, kind, alone, seed)
							if fresh < 0.5 {
								t.Errorf("seed %d: %.0f%% of the bytes were new", seed, 100*fresh)
							}
							leastFresh, mostTaken = min(leastFresh, fresh), max(mostTaken, taken)
						})
					}
				}
				t.Logf("at least %.0f%% of the bytes were new, and it took at most %.0f%% of the time allowed", 100*leastFresh, 100*mostTaken)
			})
		}
	}
}

// This fills the largest window. TestCatchingUpOverAnyLink has it beside each kind of liar, given eight seeds.
func TestRebuildingEveryColumnOnABusyMachine(t *testing.T) {
	t.Parallel()
	c := contents{batches: 4, manifestBytes: 107 << 10, columnBytes: 96 << 10, syncTime: 20 * time.Millisecond, jitter: 200 * time.Millisecond}
	for _, speed := range []float64{1.25, 2, 5, 20} {
		t.Run(fmt.Sprint("at ", speed), func(t *testing.T) {
			t.Parallel()
			catchUpOver(t, c, speed, func() liar { return nil }, true, 7)
		})
	}
}

// A fitful liar serves what it is asked for, and is late with every so many answers.
type fitful struct {
	withholder
	answers *int
	every   int
}

func (f fitful) serve(w *world, had uint64, _ time.Duration, reply func(uint64, bool)) {
	*f.answers++
	var delay time.Duration
	if *f.answers%f.every == 0 {
		delay = 1200 * time.Millisecond
	}
	w.after(delay, func() { reply(min(had+replyBlocks, w.sealed), true) })
}

// With erratic delays, the quickest answer takes far less than the usual one. If late answers cut the
// window to what the quickest would need, the rate falls, and the next cut is deeper.
func TestLateAnswersDoNotStarveARebuildOnAFastLink(t *testing.T) {
	t.Parallel()
	c := contents{batches: 4, manifestBytes: 6 << 10, columnBytes: 4 << 10, syncTime: 20 * time.Millisecond, jitter: 200 * time.Millisecond}
	catchUpOver(t, c, 20, func() liar { return fitful{answers: new(int), every: 2} }, true, 1)
}

func rebuildOnASlowLink(t *testing.T, seed uint64) {
	c := contents{batches: 4, manifestBytes: 768, columnBytes: 512, syncTime: 20 * time.Millisecond, jitter: 200 * time.Millisecond}
	catchUpOver(t, c, 2, func() liar { return fitful{answers: new(int), every: 2} }, true, seed)
}

func TestLateAnswersDoNotStarveARebuildOnASlowLink(t *testing.T) {
	t.Parallel()
	rebuildOnASlowLink(t, 100)
}

// Where the rate is low enough for late answers to cut the window, liars that are often late must not starve a rebuild.
func TestLateAnswersNeverStarveARebuildOnASlowLink(t *testing.T) {
	t.Parallel()
	end := uint64(132)
	if *linkSeeds == 0 { // test-seeds runs them all, without the race detector
		end = 102
	}
	for seed := uint64(101); seed < end; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rebuildOnASlowLink(t, seed)
		})
	}
}
