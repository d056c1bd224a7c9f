package fault

import (
	"testing"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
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
