package office

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/officeapi"
)

// redial returns when a member of the largest roster dials another office. Its own tells all its members of a new roster
// at one instant, and is then lost: in silence, or by closing the connection, or by refusing the next ping.
func redial(ctx context.Context, lostAt time.Time, how string) time.Time {
	member, office := net.Pipe()
	defer member.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pong := officeapi.AppendFrame(nil, &officeapi.Pong{TimeMs: 1})
	go func() {
		office.Write(pong)
		for {
			_, err := officeapi.ReadFromMember(office)
			switch {
			case err != nil:
				return
			case time.Now().Before(lostAt):
				office.Write(pong)
			case how == "refusing":
				office.Close()
			}
		}
	}()
	time.AfterFunc(time.Until(lostAt), func() {
		if office.Write(pong); how == "closing" {
			office.Close()
		}
	})
	regular := newRoutine(maxSpread)
	go new(deadlines).ping(ctx, member, regular, time.Now)
	pace := cadence{routine: regular}
	err := receive(ctx, member, newQueue(), &pace, nil)
	within, _ := newFailover(2).leave(parting{err: err, served: true, silence: pace.silence()}, maxSpread)
	return time.Now().Add(random.Duration(within + 1))
}

func TestALostOfficesMembersDialAnotherWithin40SecondsAndNotAllAtOnce(t *testing.T) {
	for _, how := range []string{"silence", "closing", "refusing"} {
		bubble.Test(t, func(t *testing.T) {
			lostAt := time.Now().Add(100 * time.Second)
			waits := make([]time.Duration, 1000)
			var members sync.WaitGroup
			for i := range waits {
				members.Go(func() { waits[i] = redial(t.Context(), lostAt, how).Sub(lostAt) })
			}
			members.Wait()
			slices.Sort(waits)
			if first, last := waits[0], waits[len(waits)-1]; first < 0 || last > maxSilence {
				t.Errorf("after %s, members dial from %v to %v", how, first, last)
			}
			third := len(waits) / 3 // at an even rate they would take 10 s
			for i, wait := range waits[third:] {
				if wait-waits[i] < 4*time.Second {
					t.Fatalf("after %s, a third of the members dial from %v to %v", how, waits[i], wait)
				}
			}
		})
	}
}
