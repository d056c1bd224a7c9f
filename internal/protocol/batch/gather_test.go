package batch_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/batch"
)

// besideDead returns the deliveries of a batch by seat, when the first seats are dead and the rest have signed in a random order.
func besideDead(w world, b *batch.Batch, dead int, sites ...quorum.Seats) map[int]*batch.Delivery {
	live := w.Scope.Size.All() >> dead << dead
	signed := w.signed(b, live)
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(signed), func(i, j int) { signed[i], signed[j] = signed[j], signed[i] })
	trip := batch.FirstTrip{Signed: signed, Relays: batch.ChooseRelays(w.Scope.Size, signed, live)}
	deliveries := make(map[int]*batch.Delivery)
	for seat := range live.Each() {
		deliveries[seat] = w.decode(b.Deliveries([]int{seat}, trip)[0].Whole())
	}
	return deliveries
}

func TestMostDealersHaveTheirSparesFromAGathererThatAsksNoOther(t *testing.T) {
	w, b := peakBatch(t)
	for dead, want := range map[int]int{16: 0, 17: 39, 21: 36} {
		served, asking := make(map[int]int), quorum.Seats(0)
		for seat, d := range besideDead(w, b, dead) {
			if err := d.CheckCover(w.Scope, b.ID, w.Signing); err != nil {
				t.Fatal(err)
			}
			if gatherer, _, ok := batch.NewSources().Search(d, 0, w.Now).Gatherer(w.Now); ok {
				served[gatherer]++
				asking.Add(seat)
			}
		}
		if asking.Len() != want {
			t.Errorf("beside %d dead, %d dealers ask a gatherer", dead, asking.Len())
		}
		for gatherer, dealers := range served {
			if asking.Has(gatherer) || dealers > 6 {
				t.Errorf("beside %d dead, seat %d serves %d dealers, and those that ask are %b", dead, gatherer, dealers, asking)
			}
		}
	}
}

// Each gatherer may send all the columns just too late, so that they are fetched twice.
func TestGatherersThatFailCostFewWaitsAndNoMoreThanTheBudget(t *testing.T) {
	const span, budget = 10 * time.Minute, 512 << 10
	w, b := peakBatch(t)
	var d *batch.Delivery
	for _, d = range besideDead(w, b, 21) {
		if len(d.Cover.Spares) == 0 {
			break
		}
	}
	sources, asked := batch.NewSources(), 0
	for now := w.Now; now.Sub(w.Now) < span; now = now.Add(batch.ShortestBeat) {
		s := sources.Search(d, 0, now)
		if gatherer, _, ok := s.Gatherer(now); ok {
			if wasted := asked * 21 * b.Manifest.ColumnSize(); float64(wasted) > budget*now.Sub(w.Now).Seconds() {
				t.Fatalf("%d bytes were wasted in %v", wasted, now.Sub(w.Now))
			}
			asked++
			s.Gathered(gatherer, 0, now)
		}
	}
	if asked == 0 || asked > 5*len(d.Cover.Relays) {
		t.Errorf("%d searches waited for one of %d gatherers", asked, len(d.Cover.Relays))
	}
}

// Every source answers at once, but the dealer is so short of CPU that it takes half a second to see that.
func TestADealerThatLagsDoesNotHedge(t *testing.T) {
	w, b := peakBatch(t)
	d, sources := w.decode(w.covered(b, 63, w.Scope.Size.All()>>21<<21)), batch.NewSources()
	for range 8 {
		sources.NoteLag(400 * time.Millisecond)
	}
	late := func(batch.Request) (time.Duration, bool) { return 500 * time.Millisecond, true }
	if requests := search(t, sources, d, w.Now, late).requests; requests != 21 {
		t.Errorf("%d requests for 21 columns", requests)
	}
}

func TestSitesTooSmallForAGathererCountWithTheRest(t *testing.T) {
	w, b := peakBatch(t)
	live, sites := w.Scope.Size.All()>>21<<21, []quorum.Seats{7 << 21}
	for seat := 24; seat < 64; seat += 2 {
		sites = append(sites, 3<<seat)
	}
	if gatherers := batch.ChooseRelays(w.Scope.Size, w.signed(b, live), live, sites...); len(gatherers) < 7 {
		t.Errorf("43 dealers share %d gatherers", len(gatherers))
	}
}

// No request is ever answered, but for those that fail.
func TestSlownessSendsLastResortsOnlyFromTheBudget(t *testing.T) {
	const span, budget, burst = time.Minute, 512 << 10, 2 * batch.MaxBytes
	w, b := peakBatch(t)
	live := w.Scope.Size.All() >> 21 << 21
	d := w.decode(w.covered(b, 63, live))
	for failing := range 2 {
		s, columns, resorts := batch.NewSources().Search(d, 0, w.Now), 0, 0
		for now := w.Now; now.Sub(w.Now) < span; now = now.Add(10 * time.Millisecond) {
			requests, _ := s.Next(now)
			if columns += len(requests); now.Equal(w.Now) && failing > 0 {
				s.Failed(requests[0], now)
			}
			if !s.Stranded(live, now) {
				continue
			}
			if seat, ok := s.LastResort(live, now); ok {
				columns, resorts = columns+21, resorts+1
				s.Gathered(seat, 0, now)
			}
		}
		if hedged := (columns - 21 - failing) * b.Manifest.ColumnSize(); (resorts > 0) != (failing > 0) || float64(hedged) > burst+budget*span.Seconds() {
			t.Errorf("with %d signers failing, there were %d last resorts, and %d bytes of hedges", failing, resorts, hedged)
		}
	}
}
