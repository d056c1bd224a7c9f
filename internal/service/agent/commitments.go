package agent

import (
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"os"
	"sync"
	"time"

	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/office"
)

const quarter = 15 * time.Minute

// A commitment's file in agent/commitments is durable before its offer or its acceptance leaves the agent.
type commitment notes.Commitment

// whIn returns the Wh that fall in the quarter of an hour from a time, rounded up.
func (c commitment) whIn(start time.Time) int64 {
	seconds := min(c.End.Unix(), start.Add(quarter).Unix()) - max(c.Start.Unix(), start.Unix())
	if seconds <= 0 {
		return 0
	}
	high, low := bits.Mul64(c.Wh, uint64(seconds))
	wh, rest := bits.Div64(high, low, uint64(c.End.Unix()-c.Start.Unix()))
	return int64(wh + min(rest, 1))
}

const (
	millionths = 1_000_000
	// mostCost is the highest max_cost. Costs are counted only up to pastAnyCost, so that no sum of two overflows.
	mostCost    = 1_000_000_000_000
	pastAnyCost = mostCost*millionths + 1
)

// cost returns the millionths that the member pays, rounded up. What it is paid offsets nothing, since that deal may lapse or end.
// A record of 0.4.0 has no price until an office lists it, and counts at the worst price meanwhile.
func (c commitment) cost(worstPrice int64) int64 {
	pays := worstPrice
	if c.Price != nil && c.Sells {
		pays = -*c.Price
	} else if c.Price != nil {
		pays = *c.Price
	}
	if pays <= 0 {
		return 0
	}
	high, low := bits.Mul64(c.Wh, uint64(pays))
	if high >= 1000 {
		return pastAnyCost
	}
	cost, rest := bits.Div64(high, low, 1000)
	return int64(min(min(cost, pastAnyCost)+min(rest, 1), pastAnyCost))
}

// sharesQuarterWith reports whether two commitments are on one side, and both deliver in some quarter of an hour.
func (c commitment) sharesQuarterWith(other commitment) bool {
	return c.Sells == other.Sells && c.Start.Truncate(quarter).Before(other.End) && other.Start.Truncate(quarter).Before(c.End)
}

// A load is the energy of the quarter of an hour from a time.
type load struct {
	start time.Time
	wh    int64
}

// fullestQuarter returns that quarter of a commitment's delivery in which it and the others deliver the most.
// The sum can only rise in the quarter in which a delivery starts, or in the next, so no other is looked at.
func fullestQuarter(c commitment, others []commitment) (fullest load) {
	all, seen := append([]commitment{c}, others...), make(map[int64]bool)
	for _, rising := range all {
		first := rising.Start.Truncate(quarter)
		for _, start := range []time.Time{first, first.Add(quarter)} {
			if seen[start.Unix()] || c.whIn(start) == 0 {
				continue
			}
			seen[start.Unix()] = true
			here := load{start: start}
			for _, each := range all {
				here.wh += each.whIn(start)
			}
			if here.wh > fullest.wh {
				fullest = here
			}
		}
	}
	return fullest
}

// commitments keeps the member within max_wh_per_quarter and max_cost, however many deals its controller makes.
type commitments struct {
	records
	writing namedLocks // by a deal, so that whoever finds one in held knows it to be durable

	mu   sync.Mutex
	held map[deal.ID]commitment
}

// open counts a damaged file as lost. That can let one more deal through, where a refusal would stop them all.
func (s *commitments) open(dir string, log *slog.Logger) (err error) {
	s.held = make(map[deal.ID]commitment)
	s.records, err = openRecords(dir)
	if err != nil {
		return err
	}
	names, err := s.names()
	for i := 0; err == nil && i < len(names); i++ {
		var c commitment
		err = s.read(names[i], &c)
		if errors.Is(err, errDamaged) {
			log.Warn("one deal no longer counts towards max_wh_per_quarter, because its record is damaged", "file", s.path(names[i]))
			err = os.Remove(s.path(names[i]))
		} else if err == nil {
			s.held[c.Deal] = c
		}
	}
	return err
}

func (s *commitments) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.held)
}

// has reports whether a deal counts on more than an office's word.
func (s *commitments) has(id deal.ID) bool {
	_, has := s.find(id)
	return has
}

// find returns a deal that counts on more than an office's word.
func (s *commitments) find(id deal.ID) (commitment, bool) {
	defer s.writing.lock(id.String())()
	s.mu.Lock()
	defer s.mu.Unlock()
	held, has := s.held[id]
	return held, has && !held.Listed
}

// add records a commitment, unless that would pass a limit. It then also returns those that stand in the way.
func (s *commitments) add(c commitment, limits Limits) (rivals []commitment, err error) {
	defer s.writing.lock(c.Deal.String())()
	isNew, rivals, err := s.reserve(c, limits)
	if !isNew {
		return rivals, err
	}
	err = s.replace(fingerprint(c.Deal), c)
	if err != nil {
		s.forget(c.Deal)
	}
	return nil, err
}

// include records a commitment that was made elsewhere, whatever the limit.
func (s *commitments) include(c commitment) error {
	defer s.writing.lock(c.Deal.String())()
	s.mu.Lock()
	held, has := s.held[c.Deal]
	s.mu.Unlock()
	if has && (c.Listed || !held.Listed) {
		if held.Price != nil || c.Price == nil {
			return nil
		}
		held.Price = c.Price
		c = held
	}
	if err := s.replace(fingerprint(c.Deal), c); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[c.Deal] = c
	return nil
}

func (s *commitments) reserve(c commitment, limits Limits) (isNew bool, rivals []commitment, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held, has := s.held[c.Deal]; has && !held.Listed {
		return false, nil, nil
	}
	if rivals, refusal := limits.checkBeside(c, s.held); refusal != nil {
		return false, rivals, refusal
	}
	s.held[c.Deal] = c
	return true, nil, nil
}

func (s *commitments) forget(id deal.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.held, id)
}

func (s *commitments) release(id deal.ID) {
	defer s.writing.lock(id.String())()
	s.forget(id)
	_ = os.Remove(s.path(fingerprint(id))) // a file that stays is released again after a restart
}

// releaseBefore drops the commitments whose delivery ended before a time, and with which no new deal may overlap.
func (s *commitments) releaseBefore(t time.Time) {
	var over []deal.ID
	s.mu.Lock()
	for id, c := range s.held {
		if c.End.Before(t) {
			over = append(over, id)
		}
	}
	s.mu.Unlock()
	for _, id := range over {
		s.release(id)
	}
}

// commit holds an offer of a deal against the profile's limits, and counts it from then on. One that counts already passes,
// so that a repeat is never refused for the time that has gone by, or for a limit that was lowered. But an acceptance
// vouches for no offer of its deal, since it can be made up, and is held to no limit on its life.
func (a *Agent) commit(ctx context.Context, o *deal.Offer, signsOffer bool) error {
	if o.Kind != deal.KindDeal {
		return nil
	}
	if held, has := a.commitments.find(o.Deal); has && (held.Offered || !signsOffer) {
		return nil
	}
	if err := a.takeNotes(); err != nil {
		return err
	}
	limits, err := a.checkLimits(&o.Terms, signsOffer)
	if err != nil {
		return err
	}
	party := o.Taker()
	if signsOffer {
		party = o.Maker
	}
	c := commitment(notes.CommitmentOf(o.Deal, &o.Terms, party))
	c.Offered = signsOffer
	if a.hasOffice() {
		if err := a.census.await(ctx, c); err != nil {
			return err
		}
	}
	rivals, refusal := a.commitments.add(c, limits)
	if rivals == nil {
		return refusal
	}
	if err := a.releaseLapsed(ctx, rivals); err != nil {
		p := problemOf(refusal)
		p.Message += ". Some of them may have lapsed or ended, which could not be learned (" + err.Error() + ")"
		return p
	}
	_, err = a.commitments.add(c, limits)
	return err
}

// takeNotes counts the offers that the command has signed or accepted with this profile.
func (a *Agent) takeNotes() error {
	return notes.Take(a.options.Profile, func(c notes.Commitment) error { return a.commitments.include(commitment(c)) })
}

func (a *Agent) checkLimits(terms *deal.Terms, signsOffer bool) (Limits, error) {
	limits, err := loadLimits(a.options.Profile)
	if err != nil {
		return limits, err
	}
	now, _ := a.member.Clock()
	return limits, limits.check(terms, signsOffer, now)
}

// checkCancellation holds a new offer to cancel to the one limit that concerns it.
func (a *Agent) checkCancellation(o *deal.Offer) error {
	limits, err := loadLimits(a.options.Profile)
	if err != nil {
		return err
	}
	now, _ := a.member.Clock()
	return limits.checkLife(o.Deadline(), now)
}

// releaseLapsed asks the office about some commitments, and drops those that can never be owed.
// It runs only when the limit is reached, so a member within its limits makes no call for them.
func (a *Agent) releaseLapsed(ctx context.Context, held []commitment) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	offers := make([]office.Offered, len(held))
	for i, c := range held {
		offers[i] = office.Offered{Deal: c.Deal, Deadline: c.Deadline}
	}
	return a.withOffice(ctx, func(o *office.Client) error {
		fates, err := o.Fates(ctx, offers...)
		for i, fate := range fates {
			if fate.State == office.OfferLapsed || fate.State == office.OfferEnded {
				a.commitments.release(held[i].Deal)
			}
		}
		return err
	})
}

// keepReleasing drops old commitments each hour, until the context ends.
func (a *Agent) keepReleasing(ctx context.Context) {
	for {
		_ = a.takeNotes() // so that they do not pile up; the next deal reports any failure
		if limits, err := loadLimits(a.options.Profile); err == nil {
			now, _ := a.member.Clock()
			a.commitments.releaseBefore(now.Add(-time.Duration(limits.MaxDaysPast+1) * day))
		}
		select {
		case <-time.After(time.Hour):
		case <-ctx.Done():
			return
		}
	}
}
