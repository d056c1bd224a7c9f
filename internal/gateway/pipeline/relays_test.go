package pipeline

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/gateway/admission"
	"tidewater.example/sealed/internal/protocol/batch"
)

func TestARelayAtEverySiteComesFromABudgetAndNeverInAnOverload(t *testing.T) {
	const unsigned, usual, everywhere = 7, 14, 28
	w := sharetest.New(t, 64)
	s := newSim(t, w, 1)
	s.p.SetSites([]quorum.Seats{0x1111111111111111, 0x2222222222222222, 0x4444444444444444, 0x8888888888888888})
	split := w.Splitter.Split(w.Draft(t, 2048))
	prepared, err := batch.Prepare(w.Scope, split)
	if err != nil {
		t.Fatal(err)
	}
	b, _ := batch.Build(w.Scope, w.Signing[0], []*batch.Prepared{prepared})
	f := &flight[int]{manifest: b.Manifest}
	for seat := unsigned; seat < 64; seat++ {
		f.trip.Signed = append(f.trip.Signed, batch.Stored{Seat: seat})
	}
	relays := func() int { return len(s.p.chooseRelays(f, w.Scope.Size.All(), s.now)) }

	for _, overload := range []admission.Decision{{Full: true}, {Behind: true}} {
		if s.p.decision = overload; relays() != usual {
			t.Errorf("%+v has %d relays", overload, relays())
		}
	}
	s.p.decision = admission.Decision{}
	paid := nearRelayRate / ((everywhere - usual) * b.Manifest.ColumnSize())
	for i := range paid + 1 {
		if got := relays(); got != everywhere && i < paid || got != usual && i == paid {
			t.Fatalf("batch %d has %d relays, and the budget pays for %d batches", i, got, paid)
		}
	}
	if s.now = s.now.Add(time.Second); relays() != everywhere {
		t.Error("the budget does not recover")
	}
}
