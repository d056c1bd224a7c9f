package read

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// How long a dealer is avoided. Only a dealer can seal a lie, whereas a useless
// answer may be a gateway's doing or an honest dealer's bad luck.
const (
	afterUseless = 5 * time.Second
	afterLie     = time.Minute // doubles with each lie that follows a pardon
	longest      = time.Hour   // also how long a pardoned lie is remembered
)

// suspects remembers the dealers that wasted a reader's time. It only decides
// who is asked first.
type suspects struct {
	mu      sync.Mutex
	records map[sign.PublicKey]record // by identity, which outlasts an epoch
}

type record struct {
	until     time.Time     // avoid the dealer until then
	pardon    time.Time     // when the sentence for its last lie ends
	sentenced time.Duration // the length of that sentence
}

func (s *suspects) useless(dealer sign.PublicKey, now time.Time) {
	s.update(dealer, func(r *record) {
		if until := now.Add(afterUseless); until.After(r.until) {
			r.until = until
		}
	})
}

func (s *suspects) lied(dealer sign.PublicKey, now time.Time) {
	s.update(dealer, func(r *record) {
		// Many reads in flight may catch the same dealer at once.
		if now.Before(r.pardon) {
			return
		}
		if now.Sub(r.pardon) > longest {
			r.sentenced = 0
		}
		r.sentenced = min(max(afterLie, 2*r.sentenced), longest)
		r.pardon = now.Add(r.sentenced)
		r.until = r.pardon
	})
}

func (s *suspects) update(dealer sign.PublicKey, change func(*record)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records == nil {
		s.records = make(map[sign.PublicKey]record)
	}
	r := s.records[dealer]
	change(&r)
	s.records[dealer] = r
}

// among returns the seats to avoid. No more than may be faulty are named, the
// worst first, so that a gateway that garbles everything cannot hide real liars.
func (s *suspects) among(c *committee.Committee, now time.Time) (avoid quorum.Seats) {
	var seats []int
	var until [quorum.MaxSeats]time.Time
	s.mu.Lock()
	for seat := range c.Seats {
		if until[seat] = s.records[c.Seats[seat].Key].until; until[seat].After(now) {
			seats = append(seats, seat)
		}
	}
	s.mu.Unlock()
	slices.SortFunc(seats, func(a, b int) int { return until[b].Compare(until[a]) })
	for _, seat := range seats[:min(len(seats), c.Size().Faulty())] {
		avoid.Add(seat)
	}
	return avoid
}
