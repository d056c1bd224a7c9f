package office

import (
	"context"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/net/officeapi"
)

// hear has an office push trades after the given gaps, answer pings for a further time, and then fall silent.
// It returns how many early pings the member sent before that, and how long it then took to give the office up.
func hear(t *testing.T, pace *cadence, live bool, gaps []time.Duration, idle time.Duration) (pings int, noticed time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		member, office := net.Pipe()
		defer member.Close()
		push := func(m officeapi.Message) { office.Write(officeapi.AppendFrame(nil, m)) }
		pong := &officeapi.Pong{}
		if live {
			pong.TimeMs = 1
		}
		diesAt := time.Now().Add(idle)
		for _, gap := range gaps {
			diesAt = diesAt.Add(gap)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			push(pong)
			for _, gap := range gaps {
				sleep(ctx, gap)
				push(&officeapi.Record{})
			}
		}()
		frames := newQueue()
		frames.frames = make(chan officeapi.Message, 10*len(gaps))
		receive(ctx, member, frames, pace, func() {
			if time.Now().Before(diesAt) {
				pings++
				go push(pong)
			}
		})
		noticed = time.Since(diesAt)
	})
	return pings, noticed
}

func randomGaps(count int, mean time.Duration) (gaps []time.Duration) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range count {
		gaps = append(gaps, time.Duration(dice.ExpFloat64()*float64(mean)))
	}
	return gaps
}

func TestABusyMemberNoticesADeadOfficeWithinSeconds(t *testing.T) {
	var first cadence
	if _, noticed := hear(t, &first, true, randomGaps(100, 10*time.Millisecond), 0); noticed != leastLull+earlyPongTimeout {
		t.Errorf("it took %v", noticed)
	}
	if _, noticed := hear(t, &cadence{from: first.from}, true, randomGaps(100, 10*time.Millisecond), 0); noticed != maxSilence {
		t.Errorf("the next office, which may only be as busy as the first, was given up after %v", noticed)
	}
}

// Trades that come in a rush say nothing of the member's rate, and the office may have to pause for its database.
func TestAWatchThatIsCatchingUpKeepsItsPatience(t *testing.T) {
	if pings, noticed := hear(t, new(cadence), false, randomGaps(100, 10*time.Millisecond), 0); pings > 0 || noticed != maxSilence {
		t.Errorf("it sent %d pings, and gave the office up after %v", pings, noticed)
	}
}

func TestEarlyPingsAreFew(t *testing.T) {
	if pings, noticed := hear(t, new(cadence), true, randomGaps(2000, time.Second), 0); pings == 0 || pings > 2000/10 || noticed < 0 {
		t.Errorf("2,000 trades drew %d early pings, and the office was given up %v after its end", pings, noticed)
	}
	if pings, noticed := hear(t, new(cadence), true, randomGaps(100, 10*time.Millisecond), 35*time.Second); pings > 6 || noticed < 0 {
		t.Errorf("a lull after a rush drew %d early pings, and the office was given up %v after its end", pings, noticed)
	}
}
