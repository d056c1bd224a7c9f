//go:build ignore

// This is a model of the queues on the grid, for ../what-a-batch-waits-for.md. It runs none of the system's code.
// Run it with: go run beat-model.go [OPTION+OPTION ...]. Times are in ms.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
)

const (
	tick, warm, length    = 0.25, 2000.0, 9000.0
	seats, gateways, need = 64, 20, 43
	beat                  = 200.0
	overhead              = 1.4 // from the costs in the profile to the CPU time of the whole process
)

// stolen is the percentage of each pool's cores that its host took, in its busiest 10 s.
var stolen = [seats]float64{3, 4, 5, 56, 3, 6, 5, 2, 5, 9, 10, 3, 2, 4, 4, 40, 25, 3, 29, 4, 18, 3, 3, 2, 4, 37, 12, 34, 12, 3, 38, 12, 2, 2, 4, 6, 16, 4, 29, 4, 3, 5, 26, 16, 41, 15, 7, 2, 4, 6, 10, 28, 31, 4, 32, 17, 4, 8, 39, 32, 3, 12, 56, 46}

type job struct {
	left float64
	then func()
}

// A machine has four cores. Its tunnel goes first, and takes two of them while it has bytes. Its program runs four jobs at a time.
type machine struct {
	site                      int
	steal, stalledUntil       float64
	tunnel, program, standbys []*job
	trips                     int // of a gateway
	awaitedUntil              [seats]int
}

type world struct {
	options       []string
	load          float64 // 1 is 20,000 deals a second
	random, hosts *rand.Rand
	now           float64
	timers        map[int][]func()
	dealers       []*machine
	gateways      []*machine
	samples       map[string][]float64

	agenda   []*batch
	ordering int
	proposed float64
}

type batch struct {
	gateway            *machine
	cut, acked, listed float64
}

func (w *world) after(d float64, f func()) {
	at := int(math.Ceil((w.now + max(d, tick)) / tick))
	w.timers[at] = append(w.timers[at], f)
}

// number returns the N of an option NAME=N.
func (w *world) number(name string, usual int) int {
	for _, option := range w.options {
		if n, ok := strings.CutPrefix(option, name+"="); ok {
			usual, _ = strconv.Atoi(n)
		}
	}
	return usual
}

func (w *world) has(option string) bool { return slices.Contains(w.options, option) }

func spares(unsigned int) int {
	if unsigned > 16 {
		return 21
	}
	return unsigned
}

func (w *world) note(what string, value float64) {
	if w.now > warm {
		w.samples[what] = append(w.samples[what], value)
	}
}

func (m *machine) run(cost float64, then func()) {
	m.program = append(m.program, &job{overhead * cost, then})
}

func (w *world) sync(m *machine, then func()) { w.after(2, func() { m.run(0.1, then) }) }

func (w *world) send(from, to *machine, kilobytes float64, then func()) {
	cost := func(m *machine) float64 {
		switch {
		case w.has("no-tunnel"):
			return 0
		case slices.Contains(w.gateways, m):
			return 0.01 + kilobytes*0.0065
		}
		return 0.01 + kilobytes*0.0075
	}
	far := 0.5
	if from.site != to.site {
		far = 15
	}
	from.tunnel = append(from.tunnel, &job{cost(from), func() {
		w.after(far, func() {
			to.tunnel = append(to.tunnel, &job{cost(to), func() { to.run(0.02+kilobytes*0.002, then) }})
		})
	}})
}

// work spends a budget on a queue, of which so many jobs run at once, and returns what it spent.
func work(queue *[]*job, threads int, budget float64) (spent float64) {
	for budget-spent > 1e-9 && len(*queue) > 0 {
		running := (*queue)[:min(threads, len(*queue))]
		step := (budget - spent) / float64(len(running))
		for _, j := range running {
			step = min(step, j.left)
		}
		var done []*job
		kept := len(running)
		for i := len(running) - 1; i >= 0; i-- {
			j := running[i]
			if j.left, spent = j.left-step, spent+step; j.left < 1e-9 {
				done = append(done, j)
			} else {
				kept--
				running[kept] = j
			}
		}
		*queue = (*queue)[kept:]
		for _, j := range done {
			j.then()
		}
	}
	return spent
}

func (w *world) step(m *machine) (busy float64) {
	const stall = 60 // the mean time for which a host takes a machine, fitted to the number of late signers
	if w.now >= m.stalledUntil && w.hosts.Float64() < tick/stall*m.steal/(1-m.steal) {
		m.stalledUntil = w.now + stall*w.hosts.ExpFloat64()
	}
	if w.now < m.stalledUntil {
		return 0
	}
	busy = 2 * work(&m.tunnel, 1, tick)
	left, own, others := 4*tick-busy, float64(min(4, len(m.program))), float64(min(8, len(m.standbys)))
	if w.has("standbys-yield") {
		spent := work(&m.program, 4, min(left, own*tick))
		return busy + spent + work(&m.standbys, 8, min(left-spent, others*tick))
	}
	each := min(tick, left/max(own+others, 1))
	return busy + work(&m.program, 4, own*each) + work(&m.standbys, 8, others*each)
}

func (w *world) cut(g *machine) {
	b, column := &batch{gateway: g, cut: w.now}, 22*w.load
	var signed []int
	var early [seats]bool // its shares went with the public part
	sent, delivered, acks := 0.0, false, 0
	var spared [seats]func(then func()) // waits for a relay's delivery
	deliver := func() {
		if delivered {
			return
		}
		delivered = true
		g.trips++
		w.note("signatures", w.now-sent)
		unsigned, asked := seats-len(signed), slices.Clone(signed)
		w.note("unsigned", float64(unsigned))
		for seat := range seats {
			if !slices.Contains(asked, seat) && len(w.dealers[seat].program)+len(w.dealers[seat].tunnel) < 400 {
				asked = append(asked, seat)
			}
		}
		asked = asked[:min(len(asked), seats-w.number("reserve", 7))]
		direct := 0.0
		if unsigned <= w.number("gateway-spares", 0) {
			direct, unsigned = float64(unsigned)*column, 0
		}
		if w.has("no-spares") {
			unsigned = 0
		}
		relays := min(2*unsigned, 22)
		if unsigned > 16 {
			unsigned, relays = 21, 21
		}
		for i, seat := range asked {
			d, arrived := w.dealers[seat], false
			var waiting []func()
			spared[seat] = func(then func()) {
				if arrived {
					then()
				} else {
					waiting = append(waiting, then)
				}
			}
			size, unsealing := 5+68*w.load+direct, 0.3+2.3*w.load
			if early[seat] {
				size, unsealing = 5+direct, 0.01
			}
			if i < relays {
				size += column
			}
			w.send(g, d, size, func() {
				began, parts := w.now, 2
				done := func() {
					if parts--; parts > 0 {
						return
					}
					if d.steal < 0.06 {
						w.note("ack", w.now-began)
					}
					w.send(d, g, 0.1, func() {
						if acks++; acks == need {
							w.certify(b, sent)
						}
					})
				}
				d.run(0.4, func() {
					arrived = true
					for _, then := range waiting {
						then()
					}
					d.run(unsealing, func() { w.sync(d, done) })
					kept := done
					if unsigned == 0 || w.has("spares-aside") {
						kept = func() {}
						done()
					}
					lacking := unsigned
					for c := range unsigned {
						relay := asked[c]
						if seat%2 == 1 && c+unsigned < relays {
							relay = asked[c+unsigned]
						}
						w.send(d, w.dealers[relay], 0.1, func() {
							spared[relay](func() {
								w.send(w.dealers[relay], d, column, func() {
									if lacking--; lacking == 0 {
										d.run(0.8*w.load, func() { w.sync(d, kept) })
									}
								})
							})
						})
					}
				})
			})
		}
	}
	took := 0.0
	review := func() { // as in pipeline/signing.go
		likely, unsigned := 0, seats-len(signed)
		for seat := range seats {
			if !slices.Contains(signed, seat) && g.trips < g.awaitedUntil[seat] {
				likely++
			}
		}
		saved := spares(unsigned) - spares(unsigned-likely)
		if took > 0 && (likely == 0 || saved < w.number("worth", 7) && w.now-sent >= took*3/2+10) {
			deliver()
		}
	}
	g.run(2+8*w.load, func() {
		sent = w.now
		for _, seat := range w.random.Perm(seats) {
			d := w.dealers[seat]
			size := 1 + 2*column
			if early[seat] = w.has("shares-first") && g.trips < g.awaitedUntil[seat]; early[seat] {
				size += 68 * w.load
			}
			w.send(g, d, size, func() {
				began := w.now
				d.run(0.3+0.3*w.load, func() {
					w.sync(d, func() {
						if early[seat] {
							d.run(0.3+2.3*w.load, func() {})
						}
						if d.steal < 0.06 {
							w.note("column", w.now-began)
						}
						w.send(d, g, 0.1, func() {
							if signed = append(signed, seat); len(signed) == need {
								took = w.now - sent
								w.after(took/2+10, review)
								w.after(2*took+10, deliver)
							}
							if took == 0 || w.now-sent <= 3*took+10 {
								g.awaitedUntil[seat] = g.trips + 8
							}
							review()
						})
					})
				})
			})
		}
	})
}

func (w *world) certify(b *batch, sent float64) {
	b.acked = w.now
	w.note("acks", w.now-sent)
	got := 0
	for _, d := range w.dealers {
		w.send(b.gateway, d, 3, func() {
			d.run(0.3, func() {
				if got++; got == seats/2 {
					b.listed, w.agenda = w.now, append(w.agenda, b)
				}
			})
		})
	}
}

// order makes a block, if one is due.
func (w *world) order() {
	gather, gap, depth := beat/2, beat*3/4, 1
	if w.has("no-gathering") {
		gather, gap = 0, 60
	}
	if w.has("two-heights") {
		depth = 2
	}
	if w.ordering >= depth || len(w.agenda) == 0 || w.now < w.agenda[0].listed+gather || w.now < w.proposed+gap {
		return
	}
	proposer := w.dealers[w.random.IntN(seats)]
	if len(proposer.program)+len(proposer.tunnel) > 400 {
		return
	}
	batches, began := w.agenda, w.now
	w.note("interval", w.now-w.proposed)
	w.agenda, w.proposed = nil, w.now
	w.ordering++
	var prepares, commits [seats]int
	stored := 0
	vote := func(from *machine, counts *[seats]int, then func(seat int)) {
		w.sync(from, func() {
			for seat, to := range w.dealers {
				w.send(from, to, 0.2, func() {
					if counts[seat]++; counts[seat] == need {
						to.run(0.4, func() { then(seat) })
					}
				})
			}
		})
	}
	store := func(seat int) {
		d := w.dealers[seat]
		w.sync(d, func() {
			switch stored++; stored {
			case seats / 4: // a gateway polls three dealers
				for _, b := range batches {
					w.send(d, b.gateway, 3*float64(len(batches)), func() {
						w.note("block", w.now-b.acked)
						w.note("whole", w.now-b.cut)
					})
				}
			case seats / 2:
				w.note("round", w.now-began)
				w.ordering--
			}
			var pass func(left int)
			pass = func(left int) {
				if left > 0 && !w.has("no-standbys") {
					cost := 1 + float64(len(batches))*(0.2+0.9*w.load)
					d.standbys = append(d.standbys, &job{cost, func() { pass(left - 1) }})
				}
			}
			pass(8)
		})
	}
	proposer.run(1, func() {
		for _, d := range w.dealers {
			w.send(proposer, d, 2, func() {
				d.run(1, func() { vote(d, &prepares, func(seat int) { vote(w.dealers[seat], &commits, store) }) })
			})
		}
	})
}

func play(options string, seed uint64, samples map[string][]float64) {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), hosts: rand.New(rand.NewPCG(seed, 1)), timers: map[int][]func(){}, samples: samples, load: 1}
	w.options = strings.Split(options, "+")
	if w.has("fifth") {
		w.load = 0.2
	}
	for seat := range seats {
		w.dealers = append(w.dealers, &machine{site: seat % 4, steal: stolen[seat] / 100})
		if w.has("quiet-hosts") {
			w.dealers[seat].steal = 0.02
		}
	}
	for i := range gateways {
		g := &machine{site: i % 4, steal: 0.08}
		w.gateways = append(w.gateways, g)
		var again func()
		again = func() { w.cut(g); w.after(beat, again) }
		phase := 0.0
		if w.has("stagger") {
			phase = beat * w.random.Float64()
		}
		w.after(phase, again)
	}
	for at := 0; w.now < length; at++ {
		w.now = float64(at) * tick
		for _, f := range w.timers[at] {
			f()
		}
		delete(w.timers, at)
		for _, d := range w.dealers {
			if d.steal < 0.2 && w.random.Float64() < tick*0.2*w.load { // reads, which go to the quick dealers, and the collector
				d.run(2, func() {})
				d.tunnel = append(d.tunnel, &job{0.3, func() {}})
			}
			if busy := w.step(d); d.steal < 0.06 && at%64 == 0 {
				w.note("busy", 100*busy/(4*tick))
			}
		}
		for _, g := range w.gateways {
			w.step(g)
		}
		w.order()
	}
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

func main() {
	for _, options := range os.Args[1:] {
		samples := map[string][]float64{}
		var means []float64
		for seed := range uint64(6) {
			before := len(samples["whole"])
			play(options, seed, samples)
			means = append(means, mean(samples["whole"][before:]))
		}
		fmt.Printf("%-42s", options)
		for _, what := range strings.Fields("signatures acks block whole unsigned column ack round interval busy") {
			fmt.Printf(" %s %.0f", what, mean(samples[what]))
		}
		slices.Sort(samples["whole"])
		fmt.Printf(" p99 %.0f seeds %.0f-%.0f\n", samples["whole"][len(samples["whole"])*99/100], slices.Min(means), slices.Max(means))
	}
}
