package agent

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/office"
)

// doubtfulLosses remembers which written-off trades may have accepted an offer of the agent's, since finding that out
// reads every note. The zero value is ready.
type doubtfulLosses struct {
	mu    sync.Mutex
	known map[office.Loss]bool
}

// add counts an offer that has just been noted. It may be older than a loss, as when it is repeated after the folder was lost.
func (d *doubtfulLosses) add(o office.Offered) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for l, doubtful := range d.known {
		d.known[l] = doubtful || wasOpenDuring(o, l.Times())
	}
}

// doubtfulFrom returns when the earliest such loss begins, or zero. A page's time stops there, or it would call that offer lapsed.
func (s *answers) doubtfulFrom(losses []office.Loss) (from time.Time) {
	if len(losses) == 0 {
		return from
	}
	s.noting.Do(s.noteEarlierOffers) // before the lock, which each note takes
	d := &s.losses
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.known == nil {
		d.known = make(map[office.Loss]bool)
	}
	for _, l := range losses {
		doubtful, known := d.known[l]
		if !known {
			var err error
			doubtful, err = s.openDuring(l.Times())
			if err == nil {
				d.known[l] = doubtful
			}
		}
		if when := l.Times(); doubtful && (from.IsZero() || when.From.Before(from)) {
			from = when.From
		}
	}
	return from
}

// openDuring reports whether an offer that the agent has signed may have been open in a loss. It says so too if it fails.
func (s *answers) openDuring(l fate.Loss) (bool, error) {
	notes := s.offerNotes()
	names, err := notes.names()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	for _, name := range names {
		var o office.Offered
		if name == notedAll {
			continue
		}
		if notes.read(name, &o) != nil || wasOpenDuring(o, l) {
			return true, nil
		}
	}
	return false, nil
}

func wasOpenDuring(o office.Offered, l fate.Loss) bool {
	facts := fate.Facts{Deadline: o.Deadline, Made: o.Made, Origin: fate.ThisLedger, ReadUntil: o.Deadline, Losses: []fate.Loss{l}}
	return fate.Of(facts) == fate.Unknown
}
