package batch_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/batch"
)

var fourSites = []quorum.Seats{0x1111111111111111, 0x2222222222222222, 0x4444444444444444, 0x8888888888888888}

// Sites are only the operators' word, so they may be uneven, and may leave seats out.
func TestEachSiteRelaysAsManyColumnsAsItCanAndEveryCoverPasses(t *testing.T) {
	w := newWorld(t, 64)
	_, trades := w.trades(1, 2048)
	b := w.build(trades)
	all := w.signed(b, w.Scope.Size.All())
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		unsigned, sites := int(seed%17), make([]quorum.Seats, 2+r.IntN(6))
		for seat := range 64 {
			if site := r.IntN(len(sites) + 1); site < len(sites) {
				sites[site].Add(seat)
			}
		}
		signed, asked := all[:64-unsigned], quorum.Seats(0)
		for _, s := range signed[:46] {
			asked.Add(s.Seat)
		}
		relays := batch.ChooseRelays(64, signed, asked, sites...)
		for _, site := range sites {
			var columns quorum.Seats
			for _, relay := range relays {
				if site.Has(relay.From) {
					columns.Add(relay.Column)
				}
			}
			if want := min(unsigned, (site & asked).Len()); columns.Len() != want {
				t.Errorf("seed %d: a site relays %d columns, and could relay %d", seed, columns.Len(), want)
			}
		}
		for _, s := range all[len(signed):] {
			if !slices.ContainsFunc(relays, func(r batch.Request) bool { return r.Column == s.Seat }) {
				t.Errorf("seed %d: the column of seat %d has no relay", seed, s.Seat)
			}
		}
		d := w.decode(b.Deliveries([]int{signed[0].Seat}, batch.FirstTrip{Signed: signed, Relays: relays})[0].Whole())
		if err := d.CheckCover(w.Scope, b.ID, w.Signing); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// nearSearch returns the delivery and the sources of seat 63, while seven seats have not signed.
func nearSearch(t *testing.T) (world, *batch.Delivery, *batch.Sources) {
	w, b := peakBatch(t)
	signers := w.Scope.Size.All() >> 7 << 7
	signed := w.signed(b, signers)
	trip := batch.FirstTrip{Signed: signed, Relays: batch.ChooseRelays(64, signed, signers, fourSites...), Took: 40 * time.Millisecond}
	sources := batch.NewSources()
	sources.Near = fourSites[3]
	return w, w.decode(b.Deliveries([]int{63}, trip)[0].Whole()), sources
}

func acrossSites(stalled quorum.Seats) behaviour {
	return func(r batch.Request) (time.Duration, bool) {
		switch {
		case stalled.Has(r.From):
			return time.Second, true
		case fourSites[3].Has(r.From):
			return time.Millisecond, true
		}
		return 30 * time.Millisecond, true
	}
}

func TestADealerAsksItsNeighboursAndSoonPassesOneThatStalls(t *testing.T) {
	w, d, sources := nearSearch(t)
	if got := search(t, sources, d, w.Now, acrossSites(0)); got.took != time.Millisecond || got.requests != 7 {
		t.Errorf("in calm the search took %v and %d requests", got.took, got.requests)
	}
	if got := search(t, sources, d, w.Now, acrossSites(1<<7)); got.took != 50*time.Millisecond || got.requests != 8 {
		t.Errorf("beside a stalled neighbour the search took %v and %d requests", got.took, got.requests)
	}
}

// A third of the relays sign, and then give nothing. Every column has one that is honest.
func TestRelaysThatWithholdSoonCostASearchOnlyATripBetweenSites(t *testing.T) {
	w, d, sources := nearSearch(t)
	var liars quorum.Seats
	for i, r := range d.Cover.Relays {
		if r.Column < 3 && i >= 7 {
			liars.Add(r.From)
		}
	}
	for i := range 6 {
		got := search(t, sources, d, w.Now.Add(time.Duration(i)*batch.LongestBeat), acrossSites(liars))
		if got.took > 170*time.Millisecond || i >= 2 && got.took != 30*time.Millisecond {
			t.Errorf("search %d took %v", i, got.took)
		}
	}
	search(t, sources, d, w.Now.Add(5*time.Second), acrossSites(0))
	if got := search(t, sources, d, w.Now.Add(6*time.Second), acrossSites(0)); got.requests != 7 {
		t.Errorf("once the neighbours answer again, a search makes %d requests", got.requests)
	}
}

// Every relay of one column fails, so the dealer turns to the signers. Two of the first have withheld spares before.
func TestSignersThatWereOvertakenAsRelaysAreAskedLast(t *testing.T) {
	w, d, sources := nearSearch(t)
	const liars = quorum.Seats(1<<7 | 1<<11)
	search(t, sources, d, w.Now, acrossSites(liars))
	search(t, sources, d, w.Now.Add(time.Second), func(r batch.Request) (time.Duration, bool) {
		if r.From == r.Column && liars.Has(r.From) {
			t.Errorf("seat %d was asked for its column", r.From)
		}
		return roundTrip, r.Column != 6
	})
}

// In an overload the gateway names only two relays for each column, which may be neighbours all the same.
func TestSlowNeighboursAreNotPassedInAnOverload(t *testing.T) {
	w, d, sources := nearSearch(t)
	d.Cover.Relays = d.Cover.Relays[14:]
	if got := search(t, sources, d, w.Now, func(batch.Request) (time.Duration, bool) { return 100 * time.Millisecond, true }); got.requests != 7 {
		t.Errorf("%d requests", got.requests)
	}
}

// The neighbours are all slow, but never overdue.
func TestSlowNeighboursCostNoMoreThanTheBudgetAndLeaveHalfOfIt(t *testing.T) {
	const searches, gap = 500, 200 * time.Millisecond
	w, d, sources := nearSearch(t)
	now, extra := w.Now, 0
	for range searches {
		extra += search(t, sources, d, now, func(batch.Request) (time.Duration, bool) { return 100 * time.Millisecond, true }).requests - 7
		now = now.Add(gap)
	}
	if most := (batch.MaxBytes+int((searches*gap).Seconds())*512<<10)/d.Manifest.ColumnSize() + 1; extra > most {
		t.Errorf("%d more requests, where half of the burst and the rate pay for %d", extra, most)
	}
}
