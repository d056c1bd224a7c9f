package agenda

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestOnlyOverFSeatsSetABatchAsideAndForEverLonger(t *testing.T) {
	l, a, now := ledgertest.New(t, 7), New(7), time.Now()
	o := l.Offer(nil, l.Draft())
	id := o.Certificate.Batch
	for _, lasts := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		if err := a.Offer(o); err != nil {
			t.Fatal(err)
		}
		for _, liar := range []int{0, 1, 0, 1} {
			if a.Lacks(liar, id, now) || a.Shelved(id, now) {
				t.Fatal("two seats of seven set a batch aside")
			}
		}
		if !a.Lacks(2, id, now) || len(a.Proposal(l.State, now).Offers) > 0 {
			t.Fatal("a batch that three seats of seven lack is still proposed")
		}
		now = now.Add(lasts)
		if !a.Shelved(id, now.Add(-time.Millisecond)) || a.Shelved(id, now) {
			t.Errorf("it is not set aside for %v", lasts)
		}
	}
}
