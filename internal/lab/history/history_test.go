package history

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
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

// On a machine that is short of CPU, whoever is filing entries can be off its core for a long time.
func TestNoClientWaitsForTheRecorder(t *testing.T) {
	r := NewRecorder(time.Now(), Bodies{})
	r.Trade(Trade{Index: 1}, nil)
	r.mu.Lock()
	returned := make(chan time.Duration, 1)
	go func() {
		r.Trade(Trade{Index: 2}, nil)
		r.Resend(Trade{}, nil)
		r.Bad(BadTrade{}, code.BadShare)
		r.Setback("gateway", code.Overloaded)
		r.Lookup(Lookup{}, nil)
		r.Read(Read{}, nil)
		r.Settled(Settled{}, nil)
		r.Receipt(Receipt{})
		r.Saved(func(int) int { return 0 }, func(Trade) bool { return true })
		returned <- time.Since(r.h.Start)
	}()
	var by time.Duration
	select {
	case by = <-returned:
	case <-time.After(30 * time.Second):
		t.Fatal("a client that has its receipt waits for the recorder")
	}
	r.mu.Unlock()

	h := r.History()
	got := []int{len(h.Trades), len(h.Resends), len(h.Bad), len(h.Setbacks), len(h.Lookups), len(h.Reads), len(h.Settled), len(h.Receipts)}
	if !slices.Equal(got, []int{2, 1, 1, 1, 1, 1, 1, 1}) {
		t.Fatalf("recorded %v entries of each kind", got)
	}
	if done := h.Trades[1].Done; done > by {
		t.Errorf("a trade that ended by %v is recorded as ending at %v", by, done)
	}
}

func TestTheRecorderKeepsEveryEntryInEachClientsOrder(t *testing.T) {
	const clients, each = 16, chunk
	r := NewRecorder(time.Now(), Bodies{})
	var wg sync.WaitGroup
	for from := range int32(clients) {
		wg.Go(func() {
			for i := range uint64(each) {
				r.Trade(Trade{From: from, Index: i, Bytes: 1}, nil)
				if got, ok := r.Saved(func(saved int) int { return saved - 1 }, func(Trade) bool { return true }); ok && got.Bytes != 1 {
					t.Error("a trade was offered for reading before it was filed")
				}
			}
		})
	}
	wg.Wait()
	if r.unfiled.Load() != nil {
		t.Error("entries are left unfiled, so their trades cannot be read")
	}
	var next [clients]uint64
	for _, trade := range r.History().Trades {
		if trade.Index != next[trade.From] {
			t.Fatalf("client %d: trade %d came in place of %d", trade.From, trade.Index, next[trade.From])
		}
		next[trade.From]++
	}
	if saved, failed, _ := r.Counts(); saved != clients*each || failed != 0 {
		t.Errorf("counted %d saved trades and %d failed ones", saved, failed)
	}
}
