package office

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

const (
	// redialRate is how many watchers of the whole roster dial again in a second, when their offices have failed
	// at one instant. Each costs a handshake and a proof of the tip. At 200,000 members they take maxSpread.
	redialRate = 6_667
	minSpread  = time.Second
	maxSpread  = 30 * time.Second
)

// spreadOf returns the time over which so many members spread something that all of them would do at once.
func spreadOf(members int) time.Duration {
	return min(max(time.Duration(members)*time.Second/redialRate, minSpread), maxSpread)
}

// errStale ends the connection to an office that answers, but is far behind a ledger that has a quorum.
var errStale = code.Unavailable.Errorf("it is behind the ledger")

// lasting reports whether trying the same office again would end in the same error.
func lasting(err error) bool {
	return code.Of(err).LastsAtOffice()
}

// A failover decides which office a watch dials next, and when. It goes round them all before it waits again.
type failover struct {
	order   []int   // of the offices; the first is in use
	untried int     // how many others are left in this round
	rounds  int     // how many have passed with no office serving
	lasting []error // by office; see lasting
}

func newFailover(offices int) *failover {
	f := &failover{untried: offices - 1, lasting: make([]error, offices)}
	for office := range offices {
		f.order = append(f.order, office)
	}
	return f
}

// beginAt puts an office first, before any has been dialled.
func (f *failover) beginAt(office int) *failover {
	f.order = slices.Insert(slices.Delete(f.order, office, office+1), 0, office)
	return f
}

// office returns the one to dial.
func (f *failover) office() int { return f.order[0] }

// A parting is how a connection to an office has ended.
type parting struct {
	err      error
	served   bool // the office had brought the watch up to date
	advanced bool // it had given a trade

	lull, silence time.Duration // of its cadence, or zero
}

// leave moves on to another office, if there is one. The caller waits a random part of the returned time before it dials.
// The error ends the watch, and comes once every office has a lasting one.
func (f *failover) leave(p parting, spread time.Duration) (within time.Duration, _ error) {
	left := f.office()
	if p.advanced {
		clear(f.lasting)
	}
	f.lasting[left] = nil
	if lasting(p.err) {
		f.lasting[left] = p.err
	}
	if !slices.Contains(f.lasting, nil) {
		// A caller can get round an expired cursor, so that says more than another office's fault.
		expired := slices.IndexFunc(f.lasting, func(err error) bool { return errors.Is(err, code.ExpiredCursor) })
		return 0, f.lasting[max(expired, 0)]
	}

	f.order = append(f.order[1:], left)
	switch {
	case p.served:
		slices.Sort(f.order[:len(f.order)-1])
		f.untried, f.rounds = len(f.order)-1, 0
		if errors.Is(p.err, errStale) {
			return 0, nil // members learn that by their pings, which are spread already
		}
		spread = min(spread, max(maxSilence-p.silence, 0)) // see routine
		if p.lull > 0 {                                    // few members are busy, so they need not be spread as widely as all
			return min(spread, p.lull), nil
		}
		return spread, nil
	case f.untried > 0:
		f.untried--
		return 0, nil
	}
	f.untried, f.rounds = len(f.order)-1, min(f.rounds+1, 5)
	return min(spread<<f.rounds, maxSpread), nil
}
