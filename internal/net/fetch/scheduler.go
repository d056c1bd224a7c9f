package fetch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Timeout is how long the driver keeps a request open, beyond its want's Wait.
const Timeout = 10 * time.Second

// copyPatience outlasts four losses of one packet, which TCP sends again after 0.2 s and then ever later.
const copyPatience = 4 * time.Second

// warmWeight is how much likelier background work is to ask a peer that has lately served it. A new
// link costs a handshake, which on a full link makes its first request late.
const warmWeight = 256

// A Scheduler decides which requests a process makes. Its driver calls Step after every other
// call, and at the time that Step names. It is not safe for concurrent use.
type Scheduler struct {
	self     sign.PublicKey
	random   *rand.Rand
	dealers  *committee.Committee
	window   window
	bypass   bypass
	peers    map[sign.PublicKey]*peer
	timings  map[sign.PublicKey]timing
	searches []*Search  // by priority and height
	timely   []*Request // open and not yet late: these fill the window
	heard    time.Time  // when the last answer arrived
	inFlight [2]int     // their bytes, by class
}

// A Search is a want on its way to being met.
type Search struct {
	Want
	preferred []*peer
	tiers     [][]*peer // those not asked yet, filled in when first needed; the sources, the fallback and the last resort
	asked     map[*peer]bool
	parts     int      // received
	open      int      // requests that are the first to their peers; only these keep the search going
	late      int      // of those
	timely    int      // open requests of any kind that are not late
	copying   int      // of those, the ones to preferred peers
	copy      *Request // the latest to a preferred peer, while it is open
	waves     int      // how often its latest requests have become late
	over      bool

	failed   []failure // of a persistent search, oldest first
	repeated bool      // its last request was not the first to that peer
}

// A failure is a source's request that ended with no answer.
type failure struct {
	peer *peer
	at   time.Time
}

// A Request asks one peer for a search's piece. The driver reports Done for each.
type Request struct {
	Search *Search
	From   committee.Node
	Bytes  int // the size to ask for, if the want names none

	charge    int // what it counts for in the window
	peer      *peer
	began     time.Time
	arrived   time.Time
	dialling  time.Duration
	window    int // when it began
	capacity  int // of its flow, then
	wave      int
	late      bool
	repeat    bool // the search has asked this peer before
	preferred bool
	pressing  bool // the window was well used, so a larger one might be
}

// Output is what the driver should do now.
type Output struct {
	Requests  []*Request
	Exhausted []*Search // these have ended without their pieces
	Next      time.Time // when to step again, or zero
}

// NewScheduler returns a scheduler that never asks self.
func NewScheduler(self sign.PublicKey, random *rand.Rand) *Scheduler {
	return &Scheduler{self: self, random: random, window: window{bytes: minWindow}, peers: make(map[sign.PublicKey]*peer), timings: make(map[sign.PublicKey]timing)}
}

// SetCommittee names the dealers, whose speed is taken as evidence about this node's link.
// It also forgets the peers that have long been idle, which may have left the ledger.
func (s *Scheduler) SetCommittee(now time.Time, c *committee.Committee) {
	if c == s.dealers {
		return
	}
	s.dealers = c
	for key, p := range s.peers {
		if now.Sub(p.used) > liarPenalty && p.inGoodStanding(now) {
			delete(s.peers, key)
		}
	}
}

// Window returns how many bytes may be in flight.
func (s *Scheduler) Window() int { return s.window.bytes }

// Transit returns how many bytes must be under way to keep up the recent rate: the link's bandwidth-delay product.
// That rate is seconds old, so a link that is proven long takes the whole window, unless it has lately been full.
func (s *Scheduler) Transit() int {
	if s.Far() && s.heard.Sub(s.window.filled) > sampleLife {
		return s.window.bytes
	}
	return int(s.window.rate * max(s.window.trip, s.window.proven).Seconds())
}

// Refute notes that an answer which was taken unchecked has turned out to be false.
func (s *Scheduler) Refute(now time.Time, from committee.Node) {
	p := s.peer(from)
	p.avoid(now, liarPenalty)
	p.lied, p.skipped = true, now.Add(maxPenalty)
}

func (s *Scheduler) peer(n committee.Node) *peer {
	p := s.peers[n.Key]
	if p == nil {
		p = new(peer)
		s.peers[n.Key] = p
	}
	p.Node = n
	return p
}

// Add begins a search. The want's lists are not changed, so wants may share them.
func (s *Scheduler) Add(w Want) *Search {
	search := &Search{Want: w, asked: make(map[*peer]bool)}
	search.preferred = s.candidates(search, w.Preferred)
	at, _ := slices.BinarySearchFunc(s.searches, search, func(a, b *Search) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.Height, b.Height), -1)
	})
	s.searches = slices.Insert(s.searches, at, search)
	return search
}

// Drop ends a search. Its open requests run their course.
func (s *Scheduler) Drop(search *Search) { search.over = true }

// class is 0 for live wants, and 1 for background ones.
func (w *Want) class() int { return min(int(w.Priority), 1) }

// Step notes the requests that have become late, and starts those that there is room for.
func (s *Scheduler) Step(now time.Time) (out Output) {
	s.window.refresh(now)
	s.expire(now)
	out.Requests = s.headStart(now)
	for _, search := range s.searches {
		if search.over { // it was dropped or met, so its caller has gone and must not hear of it again
			continue
		}
		stuck := search.Wait > 0 && search.waves > 0
		for !stuck && search.timely < search.width() && s.inFlight[search.class()] < s.limit(search) {
			p := s.choose(now, search)
			stuck = p == nil
			if !stuck && search.timely < search.width() { // the choice may have narrowed it
				out.Requests = append(out.Requests, s.start(now, search, p))
			}
		}
		if stuck && search.exhausted() {
			search.over = true
			out.Exhausted = append(out.Exhausted, search)
		} else if stuck {
			out.Next = now.Add(probeEvery)
		}
	}
	s.searches = slices.DeleteFunc(s.searches, func(search *Search) bool { return search.over })
	s.bypass.step(now, s.backlog())
	for _, r := range s.timely {
		if due := s.deadline(r); r.arrived.IsZero() && (out.Next.IsZero() || due.Before(out.Next)) {
			out.Next = due
		}
	}
	return out
}

// limit is the window that applies to a search. What background work does to a narrow link must not hold up votes.
func (s *Scheduler) limit(search *Search) int {
	if search.Priority == Live {
		return max(s.window.bytes, minWindow)
	}
	return s.window.bytes
}

// deadline is when a request becomes late. That of a live one depends on nothing that peers have done before.
func (s *Scheduler) deadline(r *Request) time.Time {
	patience := s.window.patience()
	if r.Search.Priority == Live {
		patience = livePatience
		for range min(r.wave, 8) {
			patience += patience / 2
		}
	}
	return r.began.Add(r.Search.Wait + patience)
}

func (s *Scheduler) expire(now time.Time) {
	silence := false
	s.timely = slices.DeleteFunc(s.timely, func(r *Request) bool {
		if !r.arrived.IsZero() || now.Before(s.deadline(r)) {
			return false
		}
		s.leaveWindow(r)
		r.late = true
		r.peer.late++
		if !r.repeat {
			r.Search.late++
		}
		r.Search.waves = max(r.Search.waves, r.wave+1)
		silence = silence || r.Search.Priority != Live && r.began.After(s.heard)
		return true
	})
	if silence {
		s.window.silence()
	}
}

func (s *Scheduler) leaveWindow(r *Request) {
	s.inFlight[r.Search.class()] -= r.charge
	r.peer.flow(r.Search).timely -= r.charge
	r.Search.timely--
	if r.preferred {
		r.Search.copying--
	}
}

// width is how many timely requests a search may have. From the second wave of late ones on, the
// surplus doubles, or else each of hundreds of peers that stall would cost a whole wait.
func (search *Search) width() int {
	lacking := 1
	if search.Brief {
		return lacking
	}
	if len(search.tiers) > 0 && search.copying == 0 {
		lacking = max(1, search.Parts-search.parts)
	}
	return lacking + 1<<min(max(search.waves-1, 0), 10) - 1
}

func (search *Search) exhausted() bool {
	if search.timely > 0 || len(search.tiers) == 0 && search.Wait == 0 {
		return false
	}
	if search.Patient && search.Wait == 0 && search.punctualPeersLeft() { // one that waits asks nobody after a late request
		return false
	}
	return search.Brief || search.open == 0 && !search.peersLeft(len(search.tiers))
}

// punctualPeersLeft reports whether a peer that has not been asked has no late request.
func (search *Search) punctualPeersLeft() bool {
	return slices.ContainsFunc(search.tiers, func(tier []*peer) bool {
		return slices.ContainsFunc(tier, func(p *peer) bool { return p.late == 0 })
	})
}

// peersLeft reports whether the first few tiers hold a peer that has not been asked.
func (search *Search) peersLeft(tiers int) bool {
	return slices.ContainsFunc(search.tiers[:tiers], func(tier []*peer) bool { return len(tier) > 0 })
}

// awaited reports whether a late request for a copy is still worth more than a rebuild. It is so
// for longer if its peer answers others in time, since then the link has likely lost its packets.
func (r *Request) awaited(now time.Time, w *window) bool {
	waited := now.Sub(r.began)
	return waited < maxPatience || waited < copyPatience && r.peer.serves(now, w)
}

func (s *Scheduler) start(now time.Time, search *Search, p *peer) *Request {
	r := &Request{Search: search, From: p.Node, Bytes: max(search.Bytes, minCharge), peer: p, began: now, window: s.window.bytes, wave: search.waves}
	if search.Bytes == 0 && (!p.lied || p.inGoodStanding(now)) {
		r.Bytes = s.Size()
	}
	r.charge = r.Bytes
	if search.Wait > 0 { // on an idle ledger it would hold its room for good
		r.charge = minCharge
	}
	flow := p.flow(search)
	r.capacity, flow.timely = flow.capacity(now), flow.timely+r.charge
	class := search.class()
	s.timely, s.inFlight[class] = append(s.timely, r), s.inFlight[class]+r.charge
	r.pressing = search.Bytes == 0 || s.inFlight[class] >= s.window.bytes/4
	p.held[class], p.used = load{p.held[class].requests + 1, p.held[class].bytes + r.charge}, now
	failures := len(search.failed)
	search.failed = slices.DeleteFunc(search.failed, func(f failure) bool { return f.peer == p })
	r.repeat = len(search.failed) < failures
	search.repeated = r.repeat
	if !r.repeat {
		search.open++
	}
	search.timely++
	r.preferred = !r.repeat && slices.Contains(search.preferred, p) && s.prefers(now, search, p)
	if r.preferred {
		search.copying++
		search.copy = r
	}
	search.strikeOff(p)
	return r
}

// Size returns how much to ask for where the answer can be cut to any size. Replies share the
// link evenly, so one that is far larger than the others in flight would always be late.
func (s *Scheduler) Size() int {
	others, bytes := 0, 0
	for _, search := range s.searches {
		if search.Priority > Blocks && bytes < s.window.bytes {
			others, bytes = others+1, bytes+max(search.Bytes, minCharge)
		}
	}
	return min(maxSize, s.window.bytes/2, 2*s.window.bytes/(others+1))
}

// Arrived reports that an answer is here. Until it has been checked it keeps its place in the
// window, and cannot become late. So a node that is short of CPU asks for less, and not for more.
func (s *Scheduler) Arrived(now time.Time, r *Request) { r.arrived, s.heard = now, now }

// Done reports what a request brought, and returns whether that ended its search.
func (s *Scheduler) Done(now time.Time, r *Request, outcome Outcome) (ended bool) {
	search, p, class := r.Search, r.peer, r.Search.class()
	if r.late {
		p.late--
	} else {
		s.timely = slices.DeleteFunc(s.timely, func(other *Request) bool { return other == r })
		s.leaveWindow(r)
	}
	p.held[class] = load{p.held[class].requests - 1, p.held[class].bytes - r.charge}
	if !r.repeat {
		search.open--
		if r.late {
			search.late--
		}
	}
	if search.Persistent && outcome == Failed && r.arrived.IsZero() && now.Sub(r.began) < Timeout && search.hasSource(p) {
		search.failed = append(search.failed, failure{p, now})
	}
	if search.copy == r {
		search.copy = nil
	}
	s.judge(now, r, outcome)
	if outcome == Part {
		search.parts++
	}
	ended = !search.over && outcome.ends()
	search.over = search.over || ended
	return ended
}

// judge learns from a request about the link and about the peer.
func (s *Scheduler) judge(now time.Time, r *Request, outcome Outcome) {
	p, w, answered := r.peer, &s.window, !r.arrived.IsZero()
	full := outcome == Part || outcome == Whole
	took := w.timeOf(now, r, full)
	s.bypass.note(now, r, outcome, took)
	if answered && full {
		p.flow(r.Search).deliver(now, r.Bytes)
	}
	if answered && (full || outcome == Last && r.Search.Wait == 0) {
		if s.isDealer(p.Key) && (full || s.inFlight[1] == 0) { // a short answer overtakes long ones, which would then all seem late
			w.sample(sample{p.Key, r.began, took})
		}
		if took < w.proven { // one prompt dealer ends the proof
			s.Timed(now, p.Key, took)
		}
		s.retime(now, r)
		if took <= w.measuredPatience() {
			w.backOff = 0
		}
	}
	if answered && outcome != False {
		w.learn(r, full, took)
	}
	if r.late {
		p.missed = now
	}
	switch waited := took - r.Search.Wait; {
	case outcome == False:
		s.Refute(now, r.From)
	case outcome == Failed && waited >= Timeout:
		p.strike(now, waited)
		// Otherwise searches for lost pieces would wait for this peer one after another. A pool mate that has
		// lately served keeps its place, or one request that the link has lost would have every waiting column rebuilt.
		for _, search := range s.searches {
			if now.Sub(p.served) > trialLife || !slices.Contains(search.preferred, p) {
				search.strikeOff(p)
			}
		}
	case outcome == Failed: // a prompt refusal costs nothing, and a partition should leave no long grudge
		if waited > w.patience() {
			p.avoid(now, waited)
		}
	case outcome == Short:
		p.avoid(now, shortPenalty)
	case waited > w.tolerance() && r.preferred && answered && p.serves(now, w): // the link may have lost a packet
		// Copies queue on one connection, so all may be late. Rebuilds would then take the link from it.
		if r.Search.Parts > 1 && outcome.ends() {
			p.served = now
		}
	case waited > w.tolerance():
		p.strike(now, waited)
	case answered:
		p.earned, p.strikes, p.served = p.earned+1, max(p.strikes-1, 0), now
		p.lied, p.took = p.lied && !full, waited
	}
}

func (s *Scheduler) isDealer(key sign.PublicKey) bool {
	if s.dealers == nil {
		return false
	}
	_, seated := s.dealers.SeatOf(key)
	return seated
}
