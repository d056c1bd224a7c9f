package agent

// A member's key may also make deals elsewhere, and its agent's folder may come from a backup. So the agent takes a
// census: it has the office list the member's deals, and then hears of new ones by a watch. See journal/a-controllers-limits.md.

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/office"
)

const (
	// censusLife is how long a census lasts. The deliveries that the limits allow move on meanwhile.
	censusLife = day
	// censusPatience is how long a deal waits for a census.
	censusPatience = 5 * time.Second
	// The pause after a census that has failed doubles between these. A new deal cuts it to the first.
	leastCensusPause, mostCensusPause = time.Second, 5 * time.Minute
	// mostListedWh keeps the amounts that a false office lists from overflowing a sum.
	mostListedWh = 1 << 40
)

// A census says how well the commitments stand for the member's deals on the ledger.
type census struct {
	origin origin
	wanted chan struct{} // has room for one signal

	mu       sync.Mutex
	from, to time.Time     // the deliveries that the last census covered
	failure  error         // of the last attempt
	changed  chan struct{} // closed and replaced by each attempt
	restored bool          // the folder is a copy, and has had no census since
}

// open takes a folder that it cannot mark for a new one, so that a full disk keeps no agent from starting.
func (s *census) open(dir string) {
	s.origin, s.wanted, s.changed = origin{dir}, make(chan struct{}, 1), make(chan struct{})
	s.restored, _ = s.origin.isCopy()
}

func (s *census) want() {
	select {
	case s.wanted <- struct{}{}:
	default:
	}
}

// await returns once a commitment can be judged. Deals must go on while no office
// answers, so the agent then goes by its folder, unless it knows that to be out of date.
func (s *census) await(ctx context.Context, c commitment) error {
	patience := time.After(censusPatience)
	for asked := false; ; asked = true {
		s.mu.Lock()
		covered, restored, failure, changed := !c.Start.Before(s.from) && !c.End.After(s.to), s.restored, s.failure, s.changed
		s.mu.Unlock()
		if covered {
			return nil
		}
		if asked && restored && failure != nil {
			return errNoCensus(failure)
		}
		s.want()
		if !restored && failure != nil {
			return nil
		}
		select {
		case <-changed:
		case <-patience:
			s.note(func() { s.failure = errors.New("no answer has come yet") }) // so that later deals do not wait too
			patience = time.After(censusPatience)
		case <-ctx.Done():
			return errNoCensus(ctx.Err())
		}
	}
}

func errNoCensus(why error) error {
	return client.ErrUnavailable.Errorf("the agent's folder may lack some deals, as after a restore, so it cannot hold a new one to max_wh_per_quarter "+
		"until an office has listed them (%v); repeat the request once one answers", why)
}

func (s *census) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

// hasOffice reports whether the profile names one. If not, nobody can list its deals.
func (a *Agent) hasOffice() bool {
	return !isAbsent(filepath.Join(a.options.Profile, office.ContactFile))
}

// keepCounting takes one census after another, until the context ends.
func (a *Agent) keepCounting(ctx context.Context) {
	for pause := leastCensusPause; ctx.Err() == nil; pause = min(2*pause, mostCensusPause) {
		began := time.Now()
		asOf, err := a.takeCensus(ctx)
		if err == nil {
			a.countNewDeals(ctx, asOf)
		} else {
			a.census.note(func() { a.census.failure = err })
		}
		if time.Since(began) > mostCensusPause {
			pause = leastCensusPause
		}
		a.census.rest(ctx, began, pause+random.Duration(pause))
	}
}

// rest waits out the pause after an attempt that began at some time, unless a deal wants another.
// An old failure says nothing of the office, so it is forgotten, and the next deal waits for an answer again.
func (s *census) rest(ctx context.Context, began time.Time, pause time.Duration) {
	forget := time.AfterFunc(censusPatience, func() { s.note(func() { s.failure = nil }) })
	defer forget.Stop()
	select {
	case <-time.After(pause):
	case <-s.wanted:
		retry.Sleep(ctx, leastCensusPause-time.Since(began))
	case <-ctx.Done():
	}
}

// takeCensus counts every deal whose delivery may meet one that the limits allow. It returns a position up to which it has all.
func (a *Agent) takeCensus(ctx context.Context) (asOf uint64, _ error) {
	limits, err := loadLimits(a.options.Profile)
	if err != nil {
		return 0, err
	}
	now, _ := a.member.Clock()
	now = now.Truncate(quarter)
	from, to := now.Add(-time.Duration(limits.MaxDaysPast+1)*day), now.Add(time.Duration(limits.MaxDaysAhead)*day+2*censusLife)
	for start := from; start.Before(to); start = start.Add(deal.MaxDelivery) {
		listed, err := a.countListed(ctx, office.Period{From: start, To: start.Add(deal.MaxDelivery)})
		if err != nil {
			return 0, err
		}
		if start.Equal(from) {
			asOf = listed
		}
	}
	if err := a.census.origin.mark(); err != nil {
		return 0, err
	}
	a.census.note(func() {
		a.census.from, a.census.to, a.census.failure, a.census.restored = from, to, nil, false
		select {
		case <-a.census.wanted: // whoever still wants one asks again
		default:
		}
	})
	return asOf, nil
}

func (a *Agent) countListed(ctx context.Context, p office.Period) (asOf uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	var listed []commitment
	now, _ := a.member.Clock() // the deadline of each, so that an honest office calls a false one lapsed whatever its ID says
	err := a.withOffice(ctx, func(o *office.Client) (err error) {
		if p.Member, err = a.member.Name(ctx); err != nil {
			return err
		}
		summary, err := o.Items(ctx, p, func(s *office.Share) error {
			length := s.DeliveryEnd.Sub(s.DeliveryStart)
			if length <= 0 || length > deal.MaxDelivery || !s.DeliveryStart.Before(p.To) || !s.DeliveryEnd.After(p.From) {
				return client.ErrMalformed.Errorf("the office lists a delivery that cannot be in the period")
			}
			listed = append(listed, commitment{
				Deal: s.Deal, Sells: s.Side == office.Sold, Wh: min(uint64(s.SignedWh), mostListedWh), Price: new(s.Price),
				Start: s.DeliveryStart, End: s.DeliveryEnd, Deadline: now, Listed: true,
			})
			return nil
		})
		if summary == nil {
			return err
		}
		asOf = summary.AsOf
		return nil // nobody can list the trades that are written off
	})
	for i := 0; err == nil && i < len(listed); i++ {
		err = a.commitments.include(listed[i])
	}
	return asOf, err
}

// countNewDeals counts the deals after a position, until another census is due or wanted, or the watch ends.
func (a *Agent) countNewDeals(ctx context.Context, after uint64) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(ctx, censusLife-random.Duration(censusLife/2))
	defer cancel()
	running.Go(func() {
		select {
		case <-a.census.wanted:
			cancel()
			a.census.want() // for keepCounting
		case <-ctx.Done():
		}
	})
	name, err := a.member.Name(ctx)
	if err != nil {
		return
	}
	o, err := office.Open(a.member, a.options.Profile)
	if err != nil {
		return
	}
	for news, err := range o.Watch(office.Cursor{Position: after}).Follow(ctx) {
		if err != nil {
			return
		}
		for _, item := range news.Items {
			stands := item.Kind == deal.KindDeal && item.EndedBy == 0
			if stands && a.commitments.include(commitment(notes.CommitmentOf(item.Deal.ID, item.Deal.Terms, name))) != nil {
				return // the next census has it
			}
		}
	}
}
