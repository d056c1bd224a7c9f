package agent

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
)

func TestADealWaitsForTheOfficeUnlessThatHasJustFailed(t *testing.T) {
	const answerTakes = time.Second
	for sinceFailure, want := range map[time.Duration]time.Duration{2 * time.Second: 0, time.Minute: answerTakes} {
		bubble.Test(t, func(t *testing.T) {
			var s census
			s.open(t.TempDir())
			s.failure = errors.New("the office is down")
			answered := make(chan struct{})
			go func() {
				defer close(answered)
				s.rest(context.Background(), time.Now(), mostCensusPause)
				time.Sleep(answerTakes)
				s.note(func() { s.from, s.to, s.failure = noon, noon.Add(day), nil })
			}()
			time.Sleep(sinceFailure)
			began := time.Now()
			if err := s.await(t.Context(), commitment{Start: noon, End: noon.Add(quarter)}); err != nil || time.Since(began) != want {
				t.Errorf("%v after a failure, a deal waited %v and not %v (%v)", sinceFailure, time.Since(began), want, err)
			}
			<-answered
		})
	}
}
