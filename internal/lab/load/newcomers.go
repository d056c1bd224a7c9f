package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/retry"
)

const (
	// residentsPerNewcomer gives enough downloads to take all the bytes that gateways allow for them. A newcomer
	// dials every gateway, so many more would test the limit on connections instead. See journal/scenes-with-no-roster.md.
	residentsPerNewcomer = 10
	// arrivalSpan is the time within which all the newcomers arrive.
	arrivalSpan = 5 * time.Second
	// newcomerPause is how long one waits before it asks again for a roster that it was refused.
	newcomerPause = time.Second
)

// admitNewcomers starts clients with no roster as the first phase ends. Each asks for the roster
// until it has that, and is then replaced by another, until the part has sent all its trades.
func (l *Load) admitNewcomers(ctx context.Context, sent <-chan struct{}) {
	ctx, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	var served atomic.Int64
	first := l.Start.Add(l.Workload.Phases[0].Seconds.Duration())
	for i := 0; i < len(l.residents); i += residentsPerNewcomer {
		arrival := first.Add(arrivalSpan * time.Duration(i) / time.Duration(len(l.residents)))
		all.Go(func() {
			for retry.Sleep(ctx, time.Until(arrival)) && l.fetchRoster(ctx, int(l.residents[i])) {
				served.Add(1)
			}
		})
	}
	<-sent
	stop()
	all.Wait()
	l.Log.Info("newcomers", "part", l.Part, "fetched_the_roster", served.Load())
}

// fetchRoster reports whether a new client of a controller got the roster in force.
func (l *Load) fetchRoster(ctx context.Context, controller int) bool {
	ledger, err := client.Connect(l.Genesis, client.Options{Dial: l.dialFrom(l.Workload.SiteOf(controller))})
	if err != nil {
		return false
	}
	defer ledger.Close()
	for m := ledger.Member(l.Members[controller]); ; {
		if _, _, err := m.RosterInForce(ctx); err == nil {
			return true
		}
		if !retry.Sleep(ctx, newcomerPause) {
			return false
		}
	}
}
