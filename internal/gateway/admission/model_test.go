package admission

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/sealed/internal/protocol/batch"
)

var start = time.Unix(1e9, 0)

const step, steps = 10 * time.Millisecond, 100 // of a model, in a second

// A model is a gateway with a Limiter and a Controller, before dealers that take in capacity trades a second in order of
// arrival, and answer no batch sooner than latency. Its members are drawn nearly as Zipf(1) does, and do not come back
// when they are turned away.
type model struct {
	capacity int
	latency  time.Duration
	batch    time.Duration // answers come together this often
	overhead int           // what a batch costs the dealers besides its trades, in trades
	straggle time.Duration // added to the latency of a batch of 16 trades or more, which has a reserve
	refused  map[*Share]bool

	now        time.Time
	limiter    *Limiter
	shares     []Share
	controller Controller
	zipf       *rand.Zipf
	queue      []arrival
	flights    []*flight
	inFlight   int
}

type arrival struct {
	member *Share
	at     time.Time
}

type flight struct {
	trades []arrival
	stamp  Stamp
	cutAt  time.Time
	left   int // trades that the dealers have yet to take in
}

type result struct {
	saved, shed, mostUnsaved, mostInFlight int
	worstDelay                             time.Duration
}

func newModel(capacity int, latency time.Duration) *model {
	return &model{
		capacity: capacity, latency: latency, batch: step, refused: make(map[*Share]bool),
		now: start, limiter: newLimiter(MaxWindow), shares: make([]Share, 40_001),
		zipf: rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.001, 1, 40_000),
	}
}

func (m *model) run(rate int, span time.Duration) (r result) {
	for end := m.now.Add(span); m.now.Before(end); {
		for range rate / steps {
			a := arrival{&m.shares[m.zipf.Uint64()], m.now}
			if m.limiter.Enter(a.member, 1) {
				m.queue = append(m.queue, a)
			} else {
				m.refuse(a, &r)
			}
		}
		r.mostUnsaved = max(r.mostUnsaved, m.limiter.Taken())
		m.now = m.now.Add(step)
		d := m.decide(m.answer(&r))
		r.mostInFlight = max(r.mostInFlight, m.inFlight)
		for len(m.queue) > 0 && m.now.Sub(m.queue[0].at) >= d.LongestWait {
			m.limiter.Leave(m.queue[0].member, 1)
			m.refuse(m.queue[0], &r)
			m.queue = m.queue[1:]
		}
		m.limiter.Apply(d)
	}
	return r
}

func (m *model) refuse(a arrival, r *result) {
	r.shed++
	m.refused[a.member] = true
	m.limiter.Book(a.member, m.now)
}

// answer is one step of the dealers.
func (m *model) answer(r *result) (answers []Answer) {
	work := m.capacity / steps
	for _, f := range m.flights {
		done := min(work, f.left)
		f.left, work = f.left-done, work-done
	}
	for m.now.Sub(start)%m.batch == 0 && len(m.flights) > 0 {
		f := m.flights[0]
		latency := m.latency
		if len(f.trades) >= 16 {
			latency += m.straggle
		}
		if f.left > 0 || m.now.Sub(f.cutAt) < latency {
			break
		}
		for _, a := range f.trades {
			m.limiter.Leave(a.member, 1)
			r.saved, r.worstDelay = r.saved+1, max(r.worstDelay, m.now.Sub(a.at))
		}
		answers = append(answers, Answer{f.stamp, m.now.Sub(f.cutAt)})
		m.flights, m.inFlight = m.flights[1:], m.inFlight-len(f.trades)
	}
	return answers
}

// decide steps the controller until it cuts no more.
func (m *model) decide(answers []Answer) (d Decision) {
	for {
		f := Facts{Now: m.now, Waiting: len(m.queue), Trades: len(m.queue), Fit: min(len(m.queue), batch.MaxTrades), InFlight: m.inFlight, Batches: len(m.flights), Answers: answers}
		if len(m.queue) > 0 {
			f.Waited, f.Due = m.now.Sub(m.queue[0].at), m.queue[0].at.Before(m.now.Truncate(batch.ShortestBeat))
		}
		if len(m.flights) > 0 {
			f.Flown = m.now.Sub(m.flights[0].cutAt)
		}
		m.controller, d = m.controller.Step(f)
		if d.Cut == 0 {
			return d
		}
		m.flights = append(m.flights, &flight{slices.Clone(m.queue[:d.Cut]), d.Stamp, m.now, d.Cut + m.overhead})
		m.queue, m.inFlight, answers = m.queue[d.Cut:], m.inFlight+d.Cut, nil
	}
}
