package agent

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestADealWaitsForTheOfficeUnlessThatHasJustFailed(t *testing.T) {
	const answerTakes = time.Second
	for sinceFailure, want := range map[time.Duration]time.Duration{2 * time.Second: 0, time.Minute: answerTakes} {
		bubble.Test(t, func(t *testing.T) {
			var s census
			s.open()
			s.fail(errors.New("the office is down"))
			answered := make(chan struct{})
			go func() {
				defer close(answered)
				s.rest(context.Background(), time.Now(), mostCensusPause)
				time.Sleep(answerTakes)
				s.note(func() { s.from, s.to, s.watching, s.failure = noon, noon.Add(day), true, nil })
			}()
			time.Sleep(sinceFailure)
			began := time.Now()
			if err := s.await(t.Context(), commitment{Start: noon, End: noon.Add(quarter)}, func() bool { return true }); err != nil || time.Since(began) != want {
				t.Errorf("%v after a failure, a deal waited %v and not %v (%v)", sinceFailure, time.Since(began), want, err)
			}
			<-answered
		})
	}
}

func TestADealWaitsForAsLongAsAnOfficeAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		offices, answers int
		gap              time.Duration
	}{"a hundred years to list": {1, 100, time.Second}, "two hung offices before a third": {3, 1, 7 * time.Second}} {
		bubble.Test(t, func(t *testing.T) {
			s := census{changed: make(chan struct{}), censusFacts: censusFacts{offices: c.offices}}
			listed := make(chan struct{})
			go func() {
				defer close(listed)
				for range c.answers {
					time.Sleep(c.gap)
					s.answered()
				}
				s.note(func() { s.from, s.to, s.lists = noon, noon.Add(day), 1 })
			}()
			err := s.await(t.Context(), commitment{Start: noon, End: noon.Add(quarter)}, func() bool { return true })
			if f, _ := s.facts(); err != nil || f.lists == 0 {
				t.Errorf("with %s, a deal was judged without the list (%v)", name, err)
			}
			<-listed
		})
	}
}

func TestHealthFailsWheneverTheCensusRefusesDeals(t *testing.T) {
	down, removed := errors.New("the office is down"), client.ErrUnknownMember.Errorf("removed")
	for _, c := range []struct {
		failure                  error
		complete, deals, healthy bool
	}{{down, true, true, true}, {down, false, false, false}, {errListTooLong, true, false, false}, {removed, true, true, false}} {
		bubble.Test(t, func(t *testing.T) {
			s := census{changed: make(chan struct{})}
			s.fail(c.failure)
			go func() { s.fail(c.failure) }()
			refusal := s.await(t.Context(), commitment{Start: noon, End: noon.Add(quarter)}, func() bool { return c.complete })
			f, _ := s.facts()
			if fault := f.fault(c.complete); (refusal == nil) != c.deals || (fault == nil) != c.healthy {
				t.Errorf("%+v: a deal gets %v, and health %v", c, refusal, fault)
			}
		})
	}
}
