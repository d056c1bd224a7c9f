package agent

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"tidewater.example/sealed/internal/protocol/fate"
	"tidewater.example/sealed/office"
)

// doubtfulLosses remembers which written-off trades may have accepted an offer of the agent's. The answer cannot
// change, since a later offer did not exist when they were saved. The zero value is ready.
type doubtfulLosses struct {
	mu    sync.Mutex
	known map[office.Loss]bool
}

// firstFrom returns when the earliest such loss begins, or zero. A page's time stops there, or it would call that offer lapsed.
func (d *doubtfulLosses) firstFrom(losses []office.Loss, offers *answers) (from time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.known == nil {
		d.known = make(map[office.Loss]bool)
	}
	for _, l := range losses {
		doubtful, known := d.known[l]
		if !known {
			var err error
			doubtful, err = offers.openDuring(l.Times())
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
	s.noting.Do(s.noteEarlierOffers)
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
		if notes.read(name, &o) != nil {
			return true, nil
		}
		facts := fate.Facts{Deadline: o.Deadline, Made: o.Made, Origin: fate.ThisLedger, ReadUntil: o.Deadline, Losses: []fate.Loss{l}}
		if fate.Of(facts) == fate.Unknown {
			return true, nil
		}
	}
	return false, nil
}
