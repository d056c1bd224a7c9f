package fault

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// A victim that was down is excused, but a fault that nobody felt has tested nothing.
func TestSomeVictimMustFeelAFault(t *testing.T) {
	for _, kind := range []workload.FaultKind{workload.Pause, workload.Slow, workload.Partition, workload.Lie} {
		w := &workload.Workload{Faults: []workload.Fault{{Kind: kind}}}
		for effect := range uint64(2) {
			here := history.Fault{Fault: w.Faults[0], Victims: []history.Victim{{Name: "a", Struck: true}, {Name: "b"}}}
			there := history.Fault{Fault: w.Faults[0], Victims: []history.Victim{{Name: "a"}, {Name: "b", Struck: true, Effect: effect}}}
			if failure := Merge(w, [][]history.Fault{{here}, {there}})[0].Failure; (failure == "") != (effect > 0) {
				t.Errorf("%s with an effect of %d: failure %q", kind, effect, failure)
			}
		}
	}
}

func TestAKillMustFindSomebodyAlive(t *testing.T) {
	for _, c := range []struct {
		kind   workload.FaultKind
		victim history.Victim
		took   bool
	}{
		{workload.Kill, history.Victim{}, true},
		{workload.Kill, history.Victim{WasDown: true}, false},
		{workload.PowerLoss, history.Victim{}, true},
		{workload.PowerLoss, history.Victim{WasDown: true}, false},
		{workload.PowerLoss, history.Victim{WasDown: true, Effect: 100}, true},
		{workload.WipeDisk, history.Victim{WasDown: true}, true},
	} {
		w := &workload.Workload{Faults: []workload.Fault{{Kind: c.kind}}}
		c.victim.Struck = true
		f := history.Fault{Fault: w.Faults[0], Victims: []history.Victim{{Struck: true, WasDown: true}, c.victim}}
		if failure := Merge(w, [][]history.Fault{{f}})[0].Failure; (failure == "") != c.took {
			t.Errorf("%s of %+v: failure %q", c.kind, c.victim, failure)
		}
	}
}

// stallingLog holds up the first line that is logged, as a busy machine may hold up any step.
type stallingLog struct {
	slog.Handler
	stall   time.Duration
	stalled atomic.Bool
}

func (*stallingLog) Enabled(context.Context, slog.Level) bool { return true }

func (l *stallingLog) Handle(context.Context, slog.Record) error {
	if !l.stalled.Swap(true) {
		time.Sleep(l.stall)
	}
	return nil
}

// Two blackouts must stay two when the first overruns, or the second finds nobody alive.
func TestFaultsThatAreScheduledApartStayApart(t *testing.T) {
	const ms = time.Millisecond
	c, err := devnet.Create(t.TempDir(), devnet.Options{Dealers: 4, Nodes: 4, Gateways: 1, Round: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for name, test := range map[string]struct {
		second      workload.Seconds
		stall, want time.Duration
	}{
		"on time":                {7, 0, 7000 * ms},
		"the first overruns":     {7, 3000 * ms, 9000 * ms},
		"they are meant to meet": {5, 3000 * ms, 5000 * ms},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := &workload.Workload{Faults: []workload.Fault{
				{At: 4.5, For: 1, Kind: workload.PowerLoss, Who: workload.All},
				{At: test.second, For: 1, Kind: workload.PowerLoss, Who: workload.All},
			}}
			d := newDirector(c, w, nil, slog.New(&stallingLog{Handler: slog.DiscardHandler, stall: test.stall}))
			d.ledger, d.stop = new(watcher), func() {}
			d.ledger.latest.Store(&sight{State: ledger.NewState(c.Genesis)})
			faults := d.Run(t.Context(), time.Now(), func() {})
			if faults[1].Began != test.want {
				t.Errorf("%s: the second blackout began at %v, want %v; the first ended at %v", name, faults[1].Began, test.want, faults[0].Ended)
			}
		})
	}
}
