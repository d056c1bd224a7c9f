package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"tidewater.example/sealed/internal/protocol/sale"
)

// A Trade is one honest trade of the schedule.
type Trade struct {
	Index    uint64        // counts from 0, in the order of Due
	Due      time.Duration // since the load began
	From, To int           // controllers
	Bytes    int
	Resend   bool
	Deal     bool // To signs an offer, and From accepts it
	Ends     bool // the parties cancel the deal once it is saved
}

const (
	// MaxDealBytes is the size up to which a deal's terms can be padded, which their note does. A larger trade is a plain one.
	MaxDealBytes = sale.MaxNote
	// One deal in endEvery is cancelled, beginning with one of the first, so that a short run has an ending too.
	endEvery, firstEnding = 200, 5
)

// OnLedger returns how many trades this one puts on the ledger, which is two if it is a deal that ends.
func (t Trade) OnLedger() int {
	if t.Ends {
		return 2
	}
	return 1
}

// Occasion returns the trade itself. It is what a trade, a cheat and a read have in common.
func (t Trade) Occasion() Trade { return t }

// A Read is one read of the schedule. Which trade it reads is settled only
// when it falls due, among those saved by then.
type Read struct {
	Index  uint64
	With   Trade // the trade with which it falls due
	Reader Reader
	Pick   float64 // uniform in [0, 1), for Age.Choose
	Other  int     // a controller, from which a Stranger is found
}

// Occasion returns the trade with which the read falls due.
func (r Read) Occasion() Trade { return r.With }

// A Reader is how the member who reads stands to the trade.
type Reader uint8

const (
	Author Reader = iota
	Counterparty
	Stranger
)

// Each purpose draws from its own stream, so that changing, say, the reads of
// a workload leaves its trades as they were.
const (
	arrivalStream = iota
	tradeStream
	readStream
	cheatArrivalStream
	cheatStream
)

// Trades yields the honest trades in order. It holds none in memory, so a load
// that falls behind needs no queue.
func (w *Workload) Trades() iter.Seq[Trade] {
	return func(yield func(Trade) bool) {
		rng := rand.New(rand.NewPCG(w.Seed, tradeStream))
		senders, recipients := zipf(w.Controllers, w.SenderSkew), zipf(w.Controllers, w.RecipientSkew)
		sizes := weighted(len(w.Sizes), func(i int) float64 { return w.Sizes[i].Weight })
		var t Trade
		honest, deals := w.Honest(), 0
		for t.Due = range w.arrivals() {
			t.From, t.To = senders.draw(rng)%honest, recipients.draw(rng)
			if t.To == t.From {
				t.To = (t.To + 1) % w.Controllers
			}
			t.Bytes = w.Sizes[sizes.draw(rng)].Bytes
			t.Resend = rng.Float64() < w.ResendFraction
			t.Deal = w.Kind == Deals && t.Bytes <= MaxDealBytes
			if t.Deal {
				deals++
			}
			t.Ends = t.Deal && deals%endEvery == firstEnding
			if !yield(t) {
				return
			}
			t.Index++
		}
	}
}

// ScheduledReads yields the reads in order. They fall due with trades, whether
// or not those are saved.
func (w *Workload) ScheduledReads() iter.Seq[Read] {
	return func(yield func(Read) bool) {
		rng := rand.New(rand.NewPCG(w.Seed, readStream))
		var r Read
		for r.With = range w.Trades() {
			for range int(w.Reads.PerTrade + rng.Float64()) {
				r.Reader, r.Pick, r.Other = Reader(rng.IntN(2)), rng.Float64(), rng.IntN(w.Controllers)
				if rng.Float64() < w.Reads.UnauthorizedFraction {
					r.Reader = Stranger
				}
				if !yield(r) {
					return
				}
				r.Index++
			}
		}
	}
}

// LeastResidents is how many controllers a part of the load needs, so that each trade has a stranger.
const LeastResidents = 3

// Homes returns, for each controller, the part of the load that runs its client. The parts get as
// nearly as may be the same traffic: the busiest controller that is left goes to the least busy part that has room.
func (w *Workload) Homes(controllers, parts int) []int {
	homes, traffic, room := make([]int, controllers), make([]float64, parts), w.rooms(controllers, parts)
	for c := range homes {
		home := -1
		for part := range parts {
			if room[part] > 0 && (home < 0 || traffic[part] < traffic[home]) {
				home = part
			}
		}
		homes[c] = home
		room[home]--
		traffic[home] += w.busyness(c)
	}
	return homes
}

func (w *Workload) busyness(controller int) float64 {
	return math.Pow(float64(controller+1), -w.SenderSkew)
}

// rooms returns how many controllers each part runs. One that is busier than a part's fair share would
// make its thousands of neighbours late, so it has as few as may be. At most one part in ten is given
// over to that, which bounds the open files of the others. Those get the same number each.
func (w *Workload) rooms(controllers, parts int) []int {
	all, even := 0.0, controllers/parts
	for c := range controllers {
		all += w.busyness(c)
	}
	room := make([]int, 0, parts)
	for len(room) < parts/10 && w.busyness(len(room)) > all/float64(parts) {
		room = append(room, min(LeastResidents, even))
		controllers -= room[len(room)-1]
	}
	for left := parts - len(room); left > 0; left-- {
		room = append(room, (controllers+left-1)/left)
		controllers -= room[len(room)-1]
	}
	return room
}

// ageSpan is how many trades count as the recent or the oldest ones.
const ageSpan = 1000

// Choose returns which of the saved trades, oldest first, a read takes.
func (a Age) Choose(pick float64, saved int) int {
	near := int(pick * float64(min(saved, ageSpan)))
	switch a {
	case Uniform:
		return int(pick * float64(saved))
	case Oldest:
		return near
	default:
		return saved - 1 - near
	}
}

// arrivals yields the time at which each trade falls due.
func (w *Workload) arrivals() iter.Seq[time.Duration] { return w.arrivalsFrom(arrivalStream) }

func (w *Workload) arrivalsFrom(stream uint64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		rng := rand.New(rand.NewPCG(w.Seed, stream))
		var start time.Duration
		for _, p := range w.Phases {
			for at := range p.arrivals(rng) {
				if !yield(start + at.Duration()) {
					return
				}
			}
			start += p.Seconds.Duration()
		}
	}
}

// arrivals steps along the expected number of trades so far, and inverts that
// to a time, which is exact for a ramp too.
func (p Phase) arrivals(rng *rand.Rand) iter.Seq[Seconds] {
	length, last := float64(p.Seconds), p.Rate
	if p.RampTo != nil {
		last = *p.RampTo
	}
	total, slope := length*(p.Rate+last)/2, (last-p.Rate)/length
	step := rng.ExpFloat64
	if p.Arrivals == Even || p.Arrivals == Burst {
		step = func() float64 { return 1 }
	}
	return func(yield func(Seconds) bool) {
		count := step()
		if p.Arrivals == Even || p.Arrivals == Burst {
			count = 0.5 // clear of the edges, where rounding would move a trade to another period
		}
		for ; count < total; count += step() {
			at := 2 * count / (p.Rate + math.Sqrt(max(0, p.Rate*p.Rate+2*slope*count)))
			if period := float64(p.BurstEvery); p.Arrivals == Burst {
				at = period * math.Floor(at/period)
			}
			if !yield(Seconds(at)) {
				return
			}
		}
	}
}

// A distribution holds cumulative weights.
type distribution []float64

func weighted(n int, weight func(int) float64) distribution {
	d, sum := make(distribution, n), 0.0
	for i := range d {
		sum += weight(i)
		d[i] = sum
	}
	return d
}

// zipf is a table, because rand.Zipf takes only exponents above 1.
func zipf(n int, exponent float64) distribution {
	return weighted(n, func(i int) float64 { return math.Pow(float64(i+1), -exponent) })
}

func (d distribution) draw(rng *rand.Rand) int {
	u := rng.Float64() * d[len(d)-1]
	return sort.Search(len(d)-1, func(i int) bool { return d[i] > u })
}
