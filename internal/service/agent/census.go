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
	"tidewater.example/sealed/internal/net/pin"
	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/office"
)

const (
	// censusLife is how long a census lasts. The deliveries that the limits allow move on meanwhile.
	censusLife = day
	// censusPatience is how long a deal waits for a census while it hears nothing of the one office. Each other office adds its time to connect.
	censusPatience = 5 * time.Second
	// The pause after a census that has failed doubles between these. A new deal cuts it to the first.
	leastCensusPause, mostCensusPause = time.Second, 5 * time.Minute
	// mostUnhealthyPause is in place of the second while health fails for the census, since a controller may then ask for no deal.
	mostUnhealthyPause = 10 * time.Second
	// mostListedWh keeps the amounts that a false office lists from overflowing a sum.
	mostListedWh = 1 << 40
	// leastListCap is how many deals a household's list may have. A member with a higher max_wh_per_quarter may have one for each Wh of that.
	leastListCap = 100_000
)

var (
	errNoAnswerYet = errors.New("no answer has come yet")
	errListTooLong = errors.New("the office lists more deals than max_wh_per_quarter makes likely; if they are true, raise it")
)

// A census says how well the commitments stand for the member's deals on the ledger.
type census struct {
	wanted chan struct{} // has room for one signal

	mu      sync.Mutex
	changed chan struct{} // closed and replaced by each change
	censusFacts
}

// censusFacts are all that both a new deal and health are judged by.
type censusFacts struct {
	from, to time.Time // the deliveries that the last list covered
	lists    int       // how many have been finished
	watching bool      // a watch goes on from the last list
	offices  int       // that the last attempt could ask

	failures int   // how many there have been
	failure  error // of the last attempt, unless an office has answered since
	recent   bool  // the failure still says that no office answers
}

// refusal returns why no deal can be held to the limits, or nil. Deals must go on while
// no office answers, so the agent then goes by its folder, if that is complete.
func (f censusFacts) refusal(complete bool) error {
	if f.failure == nil || complete && !errors.Is(f.failure, errListTooLong) {
		return nil
	}
	return errNoCensus(f.failure)
}

// fault returns what keeps the member from dealing, or nil.
func (f censusFacts) fault(complete bool) error {
	if errors.Is(f.failure, client.ErrUnknownMember) {
		return f.failure
	}
	return f.refusal(complete)
}

func errNoCensus(why error) error {
	return client.ErrUnavailable.Errorf("the agent's folder may lack some deals, as when it is new or restored, so it cannot hold a new one to the limits "+
		"until an office has listed them (%v); repeat the request once one answers", why)
}

func (s *census) open() { s.wanted, s.changed = make(chan struct{}, 1), make(chan struct{}) }

func (s *census) facts() (_ censusFacts, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.censusFacts, s.changed
}

func (s *census) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *census) fail(why error) {
	s.note(func() { s.failure, s.recent, s.failures = why, true, s.failures+1 })
}

// answered has deals go on waiting, since an office is giving its list.
func (s *census) answered() { s.note(func() { s.failure, s.recent = nil, false }) }

func (s *census) want() {
	select {
	case s.wanted <- struct{}{}:
	default:
	}
}

// await returns once a commitment can be judged.
func (s *census) await(ctx context.Context, c commitment, complete func() bool) error {
	first, _ := s.facts()
	for asked := false; ; asked = true {
		f, changed := s.facts()
		current := f.watching && complete() || f.lists > first.lists
		if current && !c.Start.Before(f.from) && !c.End.After(f.to) {
			return nil
		}
		refusal := f.refusal(complete())
		if f.recent && asked {
			return refusal
		}
		s.want()
		if f.recent && refusal == nil {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(censusPatience + time.Duration(max(f.offices-1, 0))*pin.DialTimeout):
			s.fail(errNoAnswerYet) // so that later deals do not wait too
		case <-ctx.Done():
			return errNoCensus(ctx.Err())
		}
	}
}

// rest waits out the pause after an attempt that began at some time, unless a deal wants another.
// An old failure says nothing of the office, so the next deal waits for an answer again.
func (s *census) rest(ctx context.Context, began time.Time, pause time.Duration) {
	forget := time.AfterFunc(censusPatience, func() { s.note(func() { s.recent = false }) })
	defer forget.Stop()
	select {
	case <-time.After(pause):
	case <-s.wanted:
		retry.Sleep(ctx, leastCensusPause-time.Since(began))
	case <-ctx.Done():
	}
}

// hasOffice reports whether the profile names one. If not, nobody can list its deals.
func (a *Agent) hasOffice() bool {
	return !isAbsent(filepath.Join(a.options.Profile, office.ContactFile))
}

// censusFault returns what the census has shown to keep the member from dealing, or nil.
func (a *Agent) censusFault() error {
	if !a.hasOffice() {
		return nil
	}
	f, _ := a.census.facts()
	return f.fault(a.commitments.isComplete())
}

// keepCounting takes one census after another, until the context ends.
func (a *Agent) keepCounting(ctx context.Context) {
	for pause := leastCensusPause; ctx.Err() == nil; pause = min(2*pause, mostCensusPause) {
		began := time.Now()
		asOf, err := a.takeCensus(ctx)
		if err == nil {
			err = a.countNewDeals(ctx, asOf)
			a.census.note(func() { a.census.watching = false })
		}
		if err != nil {
			a.census.fail(err)
		}
		if time.Since(began) > mostCensusPause {
			pause = leastCensusPause
		}
		if a.censusFault() != nil {
			pause = min(pause, mostUnhealthyPause)
		}
		a.census.rest(ctx, began, pause+random.Duration(pause))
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
	l := list{
		deals: make(map[deal.ID]commitment),
		from:  now.Add(-time.Duration(limits.MaxDaysPast+1) * day), to: now.Add(time.Duration(limits.MaxDaysAhead)*day + 2*censusLife),
	}
	most := int(min(max(leastListCap, limits.MaxWhPerQuarter), 1<<30))
	err = a.withOffice(ctx, func(o *office.Client) error {
		a.census.note(func() { a.census.offices, a.census.recent = o.Offices(), a.census.recent && a.commitments.isComplete() })
		for start := l.from; start.Before(l.to); start = start.Add(deal.MaxDelivery) {
			summary, err := a.listDeals(ctx, o, office.Period{From: start, To: start.Add(deal.MaxDelivery)}, l.deals, most)
			if err != nil {
				return err
			}
			a.census.answered()
			if start.Equal(l.from) {
				asOf = summary.AsOf
			}
			l.lacks = l.lacks || summary.Lost > 0
		}
		return nil
	})
	l.finished = err == nil
	if errors.Is(err, errListTooLong) || !l.finished && len(l.deals) == 0 {
		return 0, err
	}
	a.commitments.takeList(l, most)
	_ = a.commitments.save() // the deals count all the same, and health reports the failure
	if err != nil {
		return 0, err
	}
	a.census.note(func() {
		a.census.from, a.census.to, a.census.watching, a.census.failure, a.census.recent = l.from, l.to, true, nil, false
		a.census.lists++
		select {
		case <-a.census.wanted: // whoever still wants one asks again
		default:
		}
	})
	return asOf, nil
}

// listDeals adds those of one period to some deals, of which there may be at most some number.
func (a *Agent) listDeals(ctx context.Context, o *office.Client, p office.Period, deals map[deal.ID]commitment, most int) (_ *office.Summary, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	if p.Member, err = a.member.Name(ctx); err != nil {
		return nil, err
	}
	now, _ := a.member.Clock() // the deadline of each, so that an honest office calls a false one lapsed whatever its ID says
	var told time.Time
	summary, err := o.Items(ctx, p, func(s *office.Share) error {
		length := s.DeliveryEnd.Sub(s.DeliveryStart)
		if length <= 0 || length > deal.MaxDelivery || !s.DeliveryStart.Before(p.To) || !s.DeliveryEnd.After(p.From) {
			return client.ErrMalformed.Errorf("the office lists a delivery that cannot be in the period")
		}
		if _, again := deals[s.Deal]; !again && len(deals) >= most {
			return errListTooLong
		}
		if time.Since(told) > time.Second {
			told = time.Now()
			a.census.answered()
		}
		deals[s.Deal] = commitment{
			Deal: s.Deal, Sells: s.Side == office.Sold, Wh: min(uint64(s.SignedWh), mostListedWh), Price: new(s.Price),
			Start: s.DeliveryStart, End: s.DeliveryEnd, Deadline: now, Listed: true,
		}
		return nil
	})
	if summary == nil {
		return nil, err
	}
	return summary, nil // nobody can list the trades that are written off
}

// countNewDeals counts the deals after a position, until another census is due or wanted, or the watch ends.
// It fails only if the member's key is refused, since any other end says nothing of whether an office would give a list.
func (a *Agent) countNewDeals(ctx context.Context, after uint64) error {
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
		return refusedKey(err)
	}
	o, err := a.openOffices()
	if err != nil {
		return nil
	}
	for news, err := range o.Watch(office.Cursor{Position: after}).Follow(ctx) {
		if err != nil {
			return refusedKey(err)
		}
		for _, item := range news.Items {
			if item.Kind == deal.KindDeal && item.EndedBy == 0 {
				a.commitments.hear(commitment(notes.CommitmentOf(item.Deal.ID, item.Deal.Terms, name)))
			}
		}
	}
	return nil
}

func refusedKey(err error) error {
	if errors.Is(err, client.ErrUnknownMember) {
		return err
	}
	return nil
}
