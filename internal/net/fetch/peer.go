package fetch

import (
	"time"

	"tidewater.example/sealed/internal/protocol/committee"
)

// How long a peer stays in bad standing. That only changes the order in which peers are
// asked, so a penalty that hits an honest peer costs time and nothing else.
const (
	maxPenalty   = 2 * time.Minute // for lateness
	shortPenalty = time.Minute
	maxSkip      = 2 * time.Second
	liarPenalty  = 15 * time.Minute

	// sureRequests is how many requests a peer may hold before it has earned more.
	sureRequests = 2
	probeEvery   = 500 * time.Millisecond
)

// A peer is the scheduler's record of one other node.
type peer struct {
	committee.Node
	held     [2]load // by class, late requests included
	flows    [2]flow
	late     int           // open requests that are late
	earned   int           // answers in time since its last penalty
	lied     bool          // its last answer of any size was false, so it is asked for little
	strikes  int           // each doubles the next penalty, and each answer in time takes one away
	avoided  time.Time     // until when it is asked last
	skipped  time.Time     // until when it is left out even where it is preferred
	took     time.Duration // for its last answer in time
	quickest time.Duration
	rebased  int       // see window
	served   time.Time // when it last answered in time, or went on from that with late copies
	slow     time.Time // when it last took slowAnswer or longer
	missed   time.Time // when a late request to it last ended
	used     time.Time
}

type load struct{ requests, bytes int }

func (p *peer) inGoodStanding(now time.Time) bool { return p.late == 0 && !now.Before(p.avoided) }

// hasRoom reports whether the peer's share allows another request. A peer that stalls therefore
// holds two requests at first, and never more than half of the window. A peer that has lost some
// requests may still answer others, so it can always be tried after probeEvery.
func (p *peer) hasRoom(now time.Time, class, window int) bool {
	held := p.held[class]
	if p.earned > 0 { // it has answered since its last penalty
		held.requests -= p.late
	}
	return held.requests < sureRequests+p.earned && held.bytes < window/2 || p.late > 0 && now.Sub(p.used) >= probeEvery
}

// preferable is inGoodStanding for a peer whose answer is much cheaper than the others'. It is
// worth another try sooner, and worth keeping while it answers most requests in time.
func (p *peer) preferable(now time.Time, w *window) bool {
	return !now.Before(p.skipped) && (p.late == 0 || p.serves(now, w))
}

// serves reports whether the peer has just served. On a long link that must outlast
// the wait for a later request, and the round trip in which TCP repairs a loss.
func (p *peer) serves(now time.Time, w *window) bool {
	return now.Sub(p.served) < maxPatience+3*w.proven
}

func (p *peer) avoid(now time.Time, penalty time.Duration) {
	p.earned = 0
	if until := now.Add(penalty); until.After(p.avoided) {
		p.avoided, p.skipped = until, now.Add(min(penalty/8, maxSkip))
	}
}

// strike avoids a peer for many times as long as it kept the node waiting, so that a
// liar wastes an ever smaller part of the node's time.
func (p *peer) strike(now time.Time, wasted time.Duration) {
	if !now.Before(p.skipped) { // the requests of one slow moment count once
		p.strikes = min(p.strikes+1, 8)
	}
	p.avoid(now, min(8*wasted<<p.strikes, maxPenalty))
}
