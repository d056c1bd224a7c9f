package check

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/tap"
	"tidewater.example/sealed/internal/protocol/ledger"
)

func TestOnlyASealInADealersLifeExcusesItsLostKeys(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	order := &Order{Sealed: []*ledger.Block{{Header: ledger.Header{Epoch: 1}}, {Header: ledger.Header{Epoch: 2, TimeMs: 50_000}}}}
	life, next := &tap.Life{Start: at(10)}, &tap.Life{Start: at(90)}
	for killed, want := range map[int64]bool{20: false, 60: true} {
		s := &Suspect{Killed: []time.Time{at(5), at(killed), at(95)}}
		if got := order.succeeded(1, s.death(life, next)); got != want {
			t.Errorf("a dealer that was killed at %d s is excused by a seal at 50 s: %v", killed, got)
		}
	}
}
