package fetch

import (
	"cmp"
	"maps"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
)

// This file has the rules for a link that is proven long. Its handshakes and TCP's slow start take
// seconds, and would otherwise pass for slow peers and a full link.

const (
	// timingLife is long enough for a standby's audits to reach over f dealers.
	timingLife = 10 * time.Minute
	// maxTrip is the longest round trip that is allowed for. Package peer cannot dial over a longer one.
	maxTrip = 2 * maxPatience
	// handshakeTrips is how many round trips pass before a new connection's first request
	// leaves: one each for TCP, TLS and the introductions.
	handshakeTrips = 3
	// firstFlight is what a new TCP connection sends in one round trip (RFC 6928).
	firstFlight = 14 << 10
)

// A timing is how long a dealer took over its last small question.
type timing struct {
	at   time.Time
	took time.Duration
}

// Timed reports that a node has answered a small question, and how long that took apart from any handshake.
//
// A link is proven long once over f dealers have been timed and none of them was quick. One of those is honest,
// so liars alone cannot bring that about. Only then may a request be waited for beyond maxPatience.
func (s *Scheduler) Timed(now time.Time, from sign.PublicKey, took time.Duration) {
	if !s.isDealer(from) {
		return
	}
	s.timings[from] = timing{now, took}
	quickest := took
	for key, t := range s.timings {
		if now.Sub(t.at) > timingLife || !s.isDealer(key) {
			delete(s.timings, key)
		} else {
			quickest = min(quickest, t.took)
		}
	}
	if len(s.timings) < s.dealers.Size().Threshold() { // too few can only shorten it
		quickest = min(quickest, s.window.proven)
	}
	s.window.proven = 0
	if quickest >= minPatience && quickest < maxTrip {
		s.window.proven = quickest
	}
}

// retime takes a dealer's piece for a timing, if the link seems to have become long: with the smallest window, no dealer
// has lately answered anything within maxPatience. Older quick timings are dropped, or they would deny it for ten minutes.
func (s *Scheduler) retime(now time.Time, r *Request) {
	took := r.arrived.Sub(r.began) - r.dialling
	if s.Far() || r.window > narrowWindow || min(took, s.window.quickest()) < maxPatience {
		return
	}
	for _, t := range s.timings {
		if t.took < maxPatience && now.Sub(t.at) < sampleLife { // the dealers are slow to serve, and not far away
			return
		}
	}
	maps.DeleteFunc(s.timings, func(_ sign.PublicKey, t timing) bool { return t.took < maxPatience })
	s.Timed(now, r.From.Key, took)
}

// Far reports whether the link has been proven long.
func (s *Scheduler) Far() bool { return s.window.proven > 0 }

// Dialled reports that a request waited so long for a connection. It comes before Done.
func (s *Scheduler) Dialled(r *Request, waited time.Duration) { r.dialling = waited }

// A flow is the scheduler's record of one connection to a peer. Columns have one of their own.
type flow struct {
	timely    int       // bytes asked for, and not yet late
	delivered int       // bytes, since it was last idle
	used      time.Time // when it last delivered
}

func (p *peer) flow(search *Search) *flow {
	if search.Priority == Columns {
		return &p.flows[1]
	}
	return &p.flows[0]
}

// capacity returns what the connection sends in a round trip. Slow start adds to that each byte that has arrived.
func (f *flow) capacity(now time.Time) int {
	if now.Sub(f.used) > sampleLife {
		f.delivered = 0
	}
	return firstFlight + f.delivered
}

func (f *flow) deliver(now time.Time, bytes int) {
	f.delivered, f.used = min(f.delivered+bytes, maxWindow), now
}

// hasRoom is [peer.hasRoom]. On a long link it also keeps background work within a connection's
// capacity. More would queue at the peer, and all be late.
func (s *Scheduler) hasRoom(now time.Time, search *Search, p *peer) bool {
	if f := p.flow(search); s.Far() && search.Priority != Live && f.timely >= f.capacity(now) {
		return false
	}
	window := s.limit(search)
	if s.Far() && search.Priority == Columns && len(search.tiers) == 0 { // a lone pool mate must be able to fill the link
		window += window * 3 / 4
	}
	return p.hasRoom(now, search.class(), window)
}

// headStart gives a quarter of a long link's window to copies of columns, ahead of their priority. They all
// come over one connection, whose slow start would otherwise begin only after the last manifest.
// A copy that does not fit waits its turn, or a slow mate could fill a small window and keep blocks out of it.
func (s *Scheduler) headStart(now time.Time) (requests []*Request) {
	if !s.Far() {
		return nil
	}
	room := s.window.bytes / 4
	for _, r := range s.timely {
		if r.preferred && r.Search.Priority == Columns {
			room -= r.charge
		}
	}
	for _, search := range s.searches {
		if s.inFlight[1] >= s.window.bytes {
			break
		}
		if search.over || search.Priority != Columns || len(search.asked) > 0 || len(search.preferred) == 0 {
			continue
		}
		p := search.preferred[0]
		if max(search.Bytes, minCharge) <= room && s.prefers(now, search, p) && s.hasRoom(now, search, p) {
			r := s.start(now, search, p)
			requests, room = append(requests, r), room-r.charge
		}
	}
	return requests
}

// timeOf returns how long a request took, without the round trips that a long link needs for a handshake, and
// for the slow start of a full answer. A peer can draw out its handshake, so that is excused only as far
// as the distance explains it.
func (w *window) timeOf(now time.Time, r *Request, full bool) time.Duration {
	took := cmp.Or(r.arrived, now).Sub(r.began)
	excused := min(r.dialling, handshakeTrips*w.proven*5/4)
	for left, flight := r.Bytes-r.capacity, 2*r.capacity; full && left > 0; left, flight = left-flight, 2*flight {
		excused += w.proven
	}
	return max(took-excused, min(took, w.proven))
}
