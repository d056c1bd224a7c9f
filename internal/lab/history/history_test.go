package history

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/code"
)

func TestBodies(t *testing.T) {
	one, other := Bodies{1}, Bodies{2}
	body := one.Body(7, 2048)
	if !bytes.Equal(body, one.Body(7, 2048)) {
		t.Error("a body cannot be made again")
	}
	if bytes.Contains(body, one.Body(8, 16)) || bytes.Contains(body, other.Body(7, 16)) {
		t.Error("two bodies overlap")
	}
}

func TestOnlySavedTradesAreOfferedForReading(t *testing.T) {
	r := NewRecorder(time.Now(), Bodies{})
	last := func(saved int) int { return saved - 1 }
	anyTrade := func(Trade) bool { return true }
	r.Trade(Trade{}, code.Overloaded)
	if _, ok := r.Saved(last, anyTrade); ok {
		t.Fatal("a refused trade was offered")
	}
	for i := range uint64(2 * chunk) {
		r.Trade(Trade{Index: i}, nil)
	}
	r.Trade(Trade{}, code.Overloaded)
	if got, _ := r.Saved(last, anyTrade); got.Index != 2*chunk-1 {
		t.Errorf("got trade %d", got.Index)
	}
	if got, _ := r.Saved(last, func(t Trade) bool { return t.Index%100 == 0 }); got.Index != 2*chunk/100*100 {
		t.Errorf("got trade %d as the nearest that suits", got.Index)
	}
	if got := len(r.History().Trades); got != 2*chunk+2 {
		t.Errorf("recorded %d trades", got)
	}
}

func TestMergeKeepsOutcomes(t *testing.T) {
	start := time.Now()
	a, b := NewRecorder(start, Bodies{}), NewRecorder(start, Bodies{})
	a.Trade(Trade{}, code.Overloaded)
	b.Trade(Trade{}, context.DeadlineExceeded)
	b.Trade(Trade{}, nil)
	b.Trade(Trade{}, code.Overloaded)
	h := a.History()
	if err := h.Merge(b.History()); err != nil {
		t.Fatal(err)
	}
	for i, want := range []code.Code{code.Overloaded, Unanswered, "", code.Overloaded} {
		if got := h.Failure(h.Trades[i].Outcome).Code; got != want {
			t.Errorf("trade %d: got %q, want %q", i, got, want)
		}
	}
	if h.Merge(NewRecorder(start, Bodies{1}).History()) == nil {
		t.Error("merged a part of another run")
	}
}
