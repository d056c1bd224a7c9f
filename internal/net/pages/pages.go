// Package pages moves a verifier's pin to a later committee, by pages of seals or an anchor, from sources that may lie.
//
// Pages form a chain, so a source's one piece is its next page, and package pull decides whom to ask for that.
// A source is asked for seals only up to a committee that it has shown itself, since a thief can forge any goal.
package pages

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/net/pull"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// pagesPerTrial is for how many pages' time a source that delivers has the link to itself, before another is tried.
const pagesPerTrial = 4

// A Fetch returns one source's unchecked page from the pinned epoch to the end, or to its anchor if that is
// on the way to the goal. With an end of 0 only an anchor is wanted, and the page is nil if there is none.
type Fetch func(ctx context.Context, pinned, end uint64) (*ledger.Page, error)

// A Verifier has the pin that a walk moves. Pin may be called during Cross, but never two of Cross at once.
type Verifier interface {
	Pin() committee.Summary
	Cross(*ledger.Page) (*ledger.ProvenCommittee, error)
}

// A Walker runs one transfer for all who are moving a pin, so each page is fetched about once. It is safe for concurrent use.
type Walker struct {
	Verifier Verifier
	Interval time.Duration // of the transfer
	Target   time.Duration // how long a page should take at most
	Budget   pull.Budget
	Prepaid  bool // the callers of Walk have paid the Budget for their sources' first pages

	mu      sync.Mutex
	current *transfer // or nil
}

// A transfer lasts for as long as any call of Walk does. The Walker's mutex guards walking, and only run touches the rest.
type transfer struct {
	*Walker
	scheduler *pull.Transfer[*source, *source]
	stop      context.CancelFunc
	walking   []*source     // in random order, or else the liars that answered first would all be ahead
	others    []*source     // which are asked only for an anchor
	paidAt    time.Time     // for the last further source
	paged     bool          // some page has been crossed
	lastPage  time.Duration // how long the last one took
}

type source struct {
	fetch    Fetch
	stride   ledger.Stride
	goal     uint64 // zero for one of the others
	next     uint64 // for one of the others, the pin from which it is asked again
	answered bool
	ctx      context.Context // ends with the source's part in the transfer
	end      context.CancelCauseFunc
}

// errArrived ends the part of a source whose goal is one handover away, or nearer.
var errArrived = errors.New("the walk has arrived")

// Walk is a ledger.Walk for a source that has shown the committee of the goal. It returns once the pin is next to
// that, whichever source has brought it there, or once this one has failed.
//
// During a long walk the others are asked for an anchor. A source that hides it could hold a newcomer for hours with true seals.
func (w *Walker) Walk(ctx context.Context, goal uint64, from Fetch, others ...Fetch) error {
	s := &source{fetch: from, stride: ledger.Stride{Target: w.Target}, goal: goal}
	s.ctx, s.end = context.WithCancelCause(ctx)
	w.join(s, others)
	<-s.ctx.Done()
	w.leave(s)
	if err := context.Cause(s.ctx); err != errArrived {
		return err
	}
	return nil
}

func (w *Walker) join(s *source, others []Fetch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current == nil {
		ctx, stop := context.WithCancel(context.Background())
		w.current = &transfer{Walker: w, stop: stop, paidAt: time.Now()}
		for _, i := range random.Shared.Perm(len(others)) {
			w.current.others = append(w.current.others, &source{fetch: others[i], ctx: ctx})
		}
		go w.current.run(ctx)
	}
	t := w.current
	t.walking = slices.Insert(t.walking, random.Shared.IntN(len(t.walking)+1), s)
}

func (w *Walker) leave(s *source) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.current
	t.walking = slices.DeleteFunc(t.walking, func(other *source) bool { return other == s })
	if len(t.walking) == 0 {
		t.stop()
		w.current = nil
	}
}

func (t *transfer) run(ctx context.Context) {
	t.scheduler = pull.New(t.Interval, t, t.missing, time.Now())
	_ = t.scheduler.Run(ctx, t.fetch, func() bool { // only ctx ends it
		if t.seeking() {
			t.scheduler.Hurry(time.Now())
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, s := range t.walking {
			if t.Verifier.Pin().Epoch >= s.goal-1 {
				s.end(errArrived)
			}
		}
		t.scheduler.SetSources(slices.Concat(t.walking, t.others))
		return false
	})
}

// anyWalking reports whether a source that has shown a goal, and has not failed, passes a test.
func (t *transfer) anyWalking(test func(*source) bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.walking, func(s *source) bool { return s.ctx.Err() == nil && test(s) })
}

func (t *transfer) missing(s *source) iter.Seq[*source] {
	wanted := s.answered || !t.retrialDue()
	if s.goal == 0 {
		wanted = t.Verifier.Pin().Epoch >= s.next && t.long()
	}
	return pull.Only(s, wanted && s.ctx.Err() == nil && !t.scheduler.Asking(s))
}

// retrialDue reports whether a source that was overtaken now goes ahead of prepaid ones. Liars that fail and come back are always new.
func (t *transfer) retrialDue() bool {
	overtaken := func(s *source) bool { return s.answered && !t.scheduler.Asking(s) }
	return t.Prepaid && time.Since(t.paidAt) >= pagesPerTrial*t.Target && t.anyWalking(overtaken)
}

// Pay implements pull.Budget. A further source copies the page that is under way, so one is tried only after several.
func (t *transfer) Pay(stalled bool, now time.Time) pull.Payment {
	if t.Prepaid && t.anyWalking(t.unasked) {
		if t.retrialDue() {
			t.paidAt = now
		}
		return pull.Free
	}
	if !t.seeking() && now.Sub(t.paidAt) < pagesPerTrial*t.lastPage && t.anyWalking(t.scheduler.Asking) {
		return pull.Denied
	}
	payment := t.Budget.Pay(stalled, now)
	if payment != pull.Denied {
		t.paidAt = now
	}
	return payment
}

// Refund implements pull.Budget.
func (t *transfer) Refund(now time.Time) { t.Budget.Refund(now) }

func (t *transfer) unasked(s *source) bool { return !s.answered && !t.scheduler.Asking(s) }

// seeking reports whether the walk is still long after a page, and one of the others has yet to be asked for an anchor.
func (t *transfer) seeking() bool {
	return t.paged && t.long() && slices.ContainsFunc(t.others, t.unasked)
}

// long reports whether some goal is more than the largest page away.
func (t *transfer) long() bool {
	pinned := t.Verifier.Pin().Epoch
	return t.anyWalking(func(s *source) bool { return s.goal > pinned+ledger.MaxPageSteps })
}

func (t *transfer) fetch(_ context.Context, s, _ *source) (func() pull.Outcome, error) {
	pinned, began := t.Verifier.Pin().Epoch, time.Now()
	if s.goal == 0 {
		return t.fetchAnchor(s, pinned)
	}
	if pinned >= s.goal-1 {
		return nil, errArrived
	}
	end := s.stride.End(pinned, s.goal-1)
	page, err := s.fetch(s.ctx, pinned, end)
	took := time.Since(began)
	return func() pull.Outcome {
		s.answered = true
		s.stride.Took(took, err)
		known := t.Verifier.Pin().Epoch - pinned // of the page's epochs, which other sources have brought meanwhile
		if err == nil {
			err = t.cross(s, page)
		}
		switch stale := errors.Is(err, code.StaleCommittee); {
		case stale && known == 0:
			s.end(code.BadCommittee.Errorf("the page leads no further than epoch %d", pinned))
			return pull.False
		case err != nil && !stale:
			s.end(err)
			return pull.False
		case stale || 2*known >= end-pinned: // or two sources could share the link for good, each just ahead of the other
			return pull.Failed
		}
		t.paged, t.lastPage = true, min(took, t.Target)
		return pull.Verified
	}, nil
}

// fetchAnchor takes any answer but an overloaded source's for the piece, since nothing can prove that there is no anchor.
func (t *transfer) fetchAnchor(s *source, pinned uint64) (func() pull.Outcome, error) {
	page, err := s.fetch(s.ctx, pinned, 0)
	return func() pull.Outcome {
		s.answered, s.next = true, pinned+ledger.MaxPageSteps
		if err == nil && page != nil {
			err = t.cross(s, page)
		}
		if errors.Is(err, code.Overloaded) {
			return pull.Failed
		}
		return pull.Verified
	}, nil
}

// cross does nothing for a source whose Walk may have returned.
func (t *transfer) cross(s *source, page *ledger.Page) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := s.ctx.Err(); err != nil {
		return err
	}
	_, err := t.Verifier.Cross(page)
	return err
}
