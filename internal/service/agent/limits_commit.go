package agent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/net/officeapi"
	"tidewater.example/sealed/internal/service/agent/notes"
	"tidewater.example/sealed/office"
)

// An admission counts a commitment if it fits the limits, or else returns those that stand in its way.
type admission func(commitment, Limits) (rivals []commitment, _ error)

func (a *Agent) commitmentOfOffer(o *deal.Offer) commitment {
	c := commitment(notes.CommitmentOf(o.Deal, &o.Terms, o.Maker))
	c.Offered, c.Ledger = true, a.member.Ledger().ID()
	return c
}

// reserveOffer holds an offer that the member signs against the profile's limits, and counts it until it is unreserved or kept.
func (a *Agent) reserveOffer(ctx context.Context, o *deal.Offer) error {
	return a.commit(ctx, o, a.commitmentOfOffer(o), a.commitments.reserve)
}

// countsWithOtherExpiry reports whether a deal counts that differs from an offer only in its expiry. It has the same nonce, and so the same key.
func (a *Agent) countsWithOtherExpiry(o *deal.Offer) bool {
	return slices.ContainsFunc(a.commitments.alike(a.commitmentOfOffer(o)), func(id deal.ID) bool {
		terms := o.Terms
		terms.Expires = id.Expires()
		_, err := (&deal.Details{ID: id, Terms: &terms}).TermsOn(a.member.Ledger())
		return err == nil
	})
}

// commitAcceptance holds an offer that the member accepts under a key against the limits, and counts it from then on.
// Call done once the acceptance is queued or refused.
func (a *Agent) commitAcceptance(ctx context.Context, o *deal.Offer, key string) (done func(), _ error) {
	c := commitment(notes.CommitmentOf(o.Deal, &o.Terms, o.Taker()))
	c.Tickets, c.Ledger = []string{ticketOf(bareOf(key))}, a.member.Ledger().ID()
	done = a.commitments.beginPlacing(o.Deal)
	return done, a.commit(ctx, o, c, a.commitments.add)
}

// commit lets a deal pass that counts already, so that a repeat is never refused for the time that has gone by, or for a limit that
// was lowered. But an acceptance vouches for no offer of its deal, since it can be made up, and is held to no limit on its life.
func (a *Agent) commit(ctx context.Context, o *deal.Offer, c commitment, admit admission) error {
	if o.Kind != deal.KindDeal {
		return a.checkCancellation(o, c.Offered)
	}
	if counted, err := a.commitments.repeat(c); counted {
		return err
	}
	if err := a.takeNotes(); err != nil {
		return err
	}
	limits, err := a.checkLimits(&o.Terms, c.Offered)
	if err != nil {
		return err
	}
	if a.hasOffice() {
		if err := a.census.await(ctx, c, a.commitments.isComplete); err != nil {
			return err
		}
	}
	rivals, refusal := admit(c, limits)
	if rivals == nil {
		return refusal
	}
	return a.makeRoom(ctx, c, limits, admit, refusal)
}

// takeNotes counts the offers that the command has signed or accepted with this profile.
func (a *Agent) takeNotes() error {
	a.checkNotes()
	return notes.Take(a.options.Profile, func(c notes.Commitment) error { return a.commitments.include(commitment(c)) })
}

// checkNotes asks for a census if some of the command's notes may be lost.
func (a *Agent) checkNotes() {
	if a.commitments.checkNotes() {
		a.census.want()
	}
}

func (a *Agent) checkLimits(terms *deal.Terms, signsOffer bool) (Limits, error) {
	limits, err := loadLimits(a.options.Profile)
	if err != nil {
		return limits, err
	}
	now, _ := a.member.Clock()
	return limits, limits.check(terms, signsOffer, now)
}

// checkCancellation holds a cancellation that the member signs or accepts to the limits that concern it.
func (a *Agent) checkCancellation(o *deal.Offer, signsOffer bool) error {
	limits, err := loadLimits(a.options.Profile)
	if err != nil {
		return err
	}
	now, _ := a.member.Clock()
	if !signsOffer {
		return limits.checkCancellation(&o.Terms, o.Taker(), now)
	}
	return cmp.Or(limits.checkCancellation(&o.Terms, o.Maker, now), limits.checkLife(o.Deadline(), now))
}

// fatesAtOnce is how many commitments makeRoom asks about before it tries the new one again.
const fatesAtOnce = 10 * officeapi.MaxAcceptances

// makeRoom drops the commitments in a new one's way that can never be owed, until it can add that one.
// It runs only when a limit is reached, so a member within its limits makes no call for them.
func (a *Agent) makeRoom(ctx context.Context, c commitment, limits Limits, admit admission, refusal error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout*2/3)
	defer cancel()
	before := a.commitments.released.Load()
	var unknown error
	select {
	case a.commitments.reviewing <- struct{}{}:
		refusal, unknown = a.review(ctx, c, limits, admit)
		<-a.commitments.reviewing
	case <-ctx.Done():
		unknown = errors.New("the office has yet to answer earlier requests")
	}
	switch {
	case unknown == nil:
		return refusal
	case a.commitments.released.Load() != before:
		return client.ErrUnavailable.Errorf("the agent is still learning which of the member's offers have lapsed (%v); repeat the request", unknown)
	}
	p := problemOf(refusal)
	p.Message += ". Some of them may have lapsed or ended, which could not be learned (" + unknown.Error() + ")"
	return p
}

// review is makeRoom's work. It returns the last result of adding the commitment, and why some in its way could not be asked about.
func (a *Agent) review(ctx context.Context, c commitment, limits Limits, admit admission) (refusal, unknown error) {
	rivals, refusal := admit(c, limits)
	if rivals == nil {
		return refusal, nil
	}
	unknown = a.withOffice(ctx, func(o *office.Client) error {
		for asked := make(map[deal.ID]bool); ; { // another limit may have other rivals
			rivals = slices.DeleteFunc(rivals, func(r commitment) bool { return asked[r.Deal] })
			if len(rivals) == 0 {
				return nil
			}
			questions := a.questionsAbout(ctx, rivals)
			for _, q := range questions {
				asked[q.Deal] = true
			}
			if err := a.releaseUnowed(ctx, o, questions); err != nil {
				return err
			}
			rivals, refusal = admit(c, limits)
		}
	})
	return refusal, unknown
}

// A question asks whether a commitment can still be owed.
type question struct {
	office.Offered
	abandoned bool // it is an acceptance that has left the outbox, so it binds only if it is saved by now
	stands    bool // an office has told of its deal
}

// questionsAbout returns the next questions about some commitments.
func (a *Agent) questionsAbout(ctx context.Context, rivals []commitment) []question {
	abandoned := a.commitments.findAbandoned(func() ([]client.Queued, error) { return a.outbox.List(ctx) })
	now, _ := a.member.Clock()
	questions := make([]question, len(rivals))
	for i, c := range rivals {
		q := question{Offered: office.Offered{Deal: c.Deal, Deadline: c.Deadline, Ledger: c.Ledger}, stands: a.commitments.stands(c.Deal)}
		if abandoned[c.Deal] && c.Deadline.After(now) {
			q.abandoned, q.Deadline = true, now.Add(-time.Millisecond)
		}
		questions[i] = q
	}
	return likeliestOf(questions)
}

// likeliestOf returns up to fatesAtOnce questions, about the commitments that are likeliest to be owed no more.
func likeliestOf(questions []question) []question {
	rank := map[bool]int{true: 1}
	slices.SortFunc(questions, func(x, y question) int {
		return cmp.Or(rank[x.stands]-rank[y.stands], x.Deadline.Compare(y.Deadline))
	})
	return questions[:min(len(questions), fatesAtOnce)]
}

func (a *Agent) releaseUnowed(ctx context.Context, o *office.Client, questions []question) error {
	offers := make([]office.Offered, len(questions))
	for i, q := range questions {
		offers[i] = q.Offered
		offers[i].Made = a.answers.offered(q.Deal).Made
	}
	fates, err := o.Fates(ctx, offers...)
	for i, fate := range fates {
		switch q := questions[i]; {
		case fate.State == office.OfferLapsed && q.abandoned:
			a.commitments.releaseAbandoned(q.Deal)
		case fate.State == office.OfferLapsed, fate.State == office.OfferEnded:
			a.commitments.release(q.Deal)
		}
	}
	return err
}

// keepTakingNotes brings the command's notes into memory soon, where no restore or removal of the folder can reach them.
func (a *Agent) keepTakingNotes(ctx context.Context) {
	for ctx.Err() == nil {
		_ = a.takeNotes() // the next deal reports any failure
		retry.Sleep(ctx, resumeEvery)
	}
}

// keepReleasing drops old commitments each hour, until the context ends.
func (a *Agent) keepReleasing(ctx context.Context) {
	for {
		_ = a.takeNotes()                                       // so that old ones are dropped too; the next deal reports any failure
		_, _ = notes.Accepting(notes.Folder(a.options.Profile)) // which removes what killed commands have left
		_ = a.commitments.save()                                // health reports any failure
		a.releaseOld(ctx)
		select {
		case <-time.After(time.Hour):
		case <-ctx.Done():
			return
		}
	}
}

// releaseOld drops the commitments with which no new deal may overlap. This machine's clock only
// suggests which, and the ledger must confirm the time, since nothing could bring an open offer back.
func (a *Agent) releaseOld(ctx context.Context) {
	limits, err := loadLimits(a.options.Profile)
	if err != nil {
		return
	}
	kept := time.Duration(limits.MaxDaysPast+1) * day
	now, _ := a.member.Clock()
	old, lastEnd := a.commitments.endedBefore(now.Add(-kept))
	if len(old) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := a.member.EndAfter(ctx, lastEnd.Add(kept)); err != nil {
		return
	}
	for _, id := range old {
		a.commitments.release(id)
	}
}
