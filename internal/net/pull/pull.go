// Package pull schedules the download of a large thing from sources that may lie.
//
// The thing comes in small pieces, each of which the caller verifies alone. Sources are asked for different pieces,
// so a slow link carries each about once, and a source that drips needs no detecting: others take its work. No timer
// fails a request. Time only brings in a further source, and a Budget pays for that.
//
// A Transfer reads no clock and does no I/O. docs/spec/pull.md states its rules, and testdata/traces.json
// holds the TypeScript client to the same decisions.
package pull

import (
	"iter"
	"slices"
	"time"
)

const (
	// MaxWindow is the most requests that one source has open.
	MaxWindow = 16

	// These are multiples of a Transfer's interval.
	slowAfter   = 4  // a piece that takes this long is slow, and a transfer with no piece for this long is stalled
	resendAfter = 15 // a source that is silent for this long is asked again, and then after twice as long
	liarRests   = 60
)

// A Budget pays for each request that is made because others are slow or have failed.
type Budget interface {
	// Pay reports whether a further source may be asked. The transfer is stalled
	// if no piece is arriving, and no source has asked it to wait.
	Pay(stalled bool, now time.Time) Payment
	// Refund returns a token whose source was prompt, which shows that not all are slow.
	Refund(now time.Time)
}

// A Payment is a Budget's answer.
type Payment int

const (
	Denied Payment = iota
	Free
	Token
)

// An Outcome is how a request ended.
type Outcome int

const (
	Verified Outcome = iota // the piece is true
	Answered                // the source has said what it has, which proves nothing yet
	Busy                    // the source asks the caller to come back later
	Failed                  // the source is out of reach, or lacks the piece
	False                   // the source has lied, or will be of no use
)

// A Request asks one source for one piece.
type Request[S, P comparable] struct {
	Source S
	Piece  P
	began  time.Time
}

// A Transfer is the state of one download. S identifies a source, and P a piece.
type Transfer[S, P comparable] struct {
	interval time.Duration
	budget   Budget
	missing  func(S) iter.Seq[P]

	sources    []*source[S]
	open       []*Request[S, P]
	vacancy    bool      // a source may be brought in for nothing
	hedgeAt    time.Time // from when a further source may be paid for
	progressAt time.Time // when the transfer began, or last had a verified piece
}

type source[S comparable] struct {
	id         S
	enlisted   bool        // it is given pieces as its window allows
	busy       bool        // its last answer was Busy
	open       int         // requests, apart from lost ones
	lostBefore time.Time   // its earlier requests are taken for lost, but their answers still count
	resends    int         // since its last verified piece
	verified   []time.Time // when its last pieces came
	overtook   time.Time   // it may be asked for a piece whose holders have been quiet since before then
	askedAt    time.Time
	servedAt   time.Time
	resumeAt   time.Time
	refundBy   time.Time // a verified piece before then returns its token
}

// New returns a Transfer with no sources. Missing yields the pieces that are still wanted of a source, the most urgent first.
func New[S, P comparable](interval time.Duration, budget Budget, missing func(S) iter.Seq[P], now time.Time) *Transfer[S, P] {
	return &Transfer[S, P]{interval: interval, budget: budget, missing: missing, vacancy: true, progressAt: now}
}

// SetSources lists the sources, the best first. Those that stay keep their state.
func (t *Transfer[S, P]) SetSources(ids []S) {
	sources := make([]*source[S], len(ids))
	for i, id := range ids {
		sources[i] = t.source(id)
	}
	for _, s := range t.sources {
		if s.enlisted && !slices.Contains(sources, s) {
			t.vacancy = true
		}
	}
	t.sources = sources
	t.open = slices.DeleteFunc(t.open, func(r *Request[S, P]) bool { return !slices.Contains(ids, r.Source) })
}

// source returns the state of a listed source, or else a new one.
func (t *Transfer[S, P]) source(id S) *source[S] {
	if i := slices.IndexFunc(t.sources, func(s *source[S]) bool { return s.id == id }); i >= 0 {
		return t.sources[i]
	}
	return &source[S]{id: id}
}

// Next returns a request to make now, or nil. Call it until it returns nil: after each Done, and a few times in each interval.
func (t *Transfer[S, P]) Next(now time.Time) *Request[S, P] {
	for _, s := range t.sources {
		s.verified = slices.DeleteFunc(s.verified, func(at time.Time) bool { return now.Sub(at) >= t.interval })
		if !s.enlisted || now.Before(s.resumeAt) || s.open >= min(max(2*len(s.verified)-1, 1), MaxWindow) {
			continue
		}
		piece, quietSince, ok := t.choose(s)
		overtaken := quietSince.Before(s.overtook) && (s.open == 0 || now.Sub(quietSince) >= t.interval)
		if ok && (quietSince.IsZero() || overtaken) {
			return t.ask(s, piece, now)
		}
	}
	return t.enlist(now)
}

// choose returns the first missing piece that nobody is being asked for, with a zero time.
// Failing that, it returns the one whose holders have been quiet for longest, and since when.
func (t *Transfer[S, P]) choose(s *source[S]) (piece P, quietSince time.Time, ok bool) {
	for p := range t.missing(s.id) {
		var latest time.Time
		for _, r := range t.open {
			if r.Piece == p {
				latest = later(latest, r.began)
			}
			if r.Piece == p && r.Source != s.id {
				latest = later(latest, t.source(r.Source).servedAt)
			}
		}
		if latest.IsZero() {
			return p, latest, true
		}
		if !ok || latest.Before(quietSince) {
			piece, quietSince, ok = p, latest, true
		}
	}
	return piece, quietSince, ok
}

// enlist brings in the source that was asked longest ago, if that is free, or is due and paid for.
func (t *Transfer[S, P]) enlist(now time.Time) *Request[S, P] {
	if !t.vacancy && now.Before(t.hedgeAt) {
		return nil
	}
	var next *source[S]
	var piece P
	stalled := len(t.open) == 0 || now.Sub(t.progressAt) >= slowAfter*t.interval
	for _, s := range t.sources {
		stalled = stalled && !s.busy
		lost := min(now.Sub(s.askedAt), now.Sub(t.progressAt)) >= resendAfter*t.interval<<s.resends
		if now.Before(s.resumeAt) || s.open > 0 && !lost || next != nil && !s.askedAt.Before(next.askedAt) {
			continue
		}
		if p, _, ok := t.choose(s); ok {
			next, piece = s, p
		}
	}
	if next == nil {
		return nil
	}
	payment := Free
	if !t.vacancy {
		payment = t.budget.Pay(stalled, now)
	}
	switch payment {
	case Denied:
		return nil
	case Token:
		next.refundBy = now.Add(t.interval)
	}
	if next.open > 0 {
		next.resends++
		next.open, next.lostBefore = 0, now
	}
	t.vacancy, t.hedgeAt = false, now.Add(t.interval)
	next.enlisted, next.overtook = true, now
	return t.ask(next, piece, now)
}

func (t *Transfer[S, P]) ask(s *source[S], piece P, now time.Time) *Request[S, P] {
	r := &Request[S, P]{s.id, piece, now}
	t.open = append(t.open, r)
	s.open++
	s.askedAt = now
	return r
}

// Done takes the outcome of a request. Wait is how long a source that is Busy or has Failed is left alone.
func (t *Transfer[S, P]) Done(r *Request[S, P], outcome Outcome, wait time.Duration, now time.Time) {
	i := slices.Index(t.open, r)
	if i < 0 { // its source is no longer listed
		return
	}
	t.open = slices.Delete(t.open, i, i+1)
	s := t.source(r.Source)
	if !r.began.Before(s.lostBefore) {
		s.open--
	}
	s.busy = outcome == Busy
	switch outcome {
	case Verified:
		if now.Before(s.refundBy) {
			t.budget.Refund(now)
		}
		s.overtook = later(s.overtook, r.began)
		s.verified, s.resends, s.refundBy = append(s.verified, now), 0, time.Time{}
		s.servedAt, t.progressAt = now, now
		// Sources that share a slow link only lengthen each other's pieces, so a slow one makes way for another that delivers.
		relieved := func(other *source[S]) bool { return other != s && other.enlisted && other.servedAt.After(r.began) }
		if now.Sub(r.began) >= slowAfter*t.interval && slices.ContainsFunc(t.sources, relieved) {
			s.enlisted = false
		}
	case Busy: // it stays enlisted, since the others are probably as busy
		s.rest(now.Add(wait))
	case Failed:
		if s.enlisted {
			t.hedgeAt = now
		}
		s.enlisted = false
		s.rest(now.Add(wait))
	case False:
		if s.enlisted {
			t.vacancy = true
		}
		s.enlisted = false
		s.rest(now.Add(liarRests * t.interval))
	}
}

// Exhausted reports whether every source has been asked, and has since failed or lied.
func (t *Transfer[S, P]) Exhausted() bool {
	return !slices.ContainsFunc(t.sources, func(s *source[S]) bool { return s.enlisted || s.askedAt.IsZero() })
}

// rest closes a source's window, and leaves it alone until a time at least.
func (s *source[S]) rest(until time.Time) {
	s.verified, s.resumeAt = nil, later(s.resumeAt, until)
}

func later(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
