package batch_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/batch"
)

const roundTrip = 5 * time.Millisecond

// A behaviour says when a request is answered, and whether with the right column.
type behaviour func(batch.Request) (after time.Duration, ok bool)

func promptly(batch.Request) (time.Duration, bool) { return roundTrip, true }

type searchResult struct {
	got      quorum.Seats
	requests int
	took     time.Duration
}

// search runs a delivery's search to its end in simulated time.
func search(t *testing.T, sources *batch.Sources, d *batch.Delivery, start time.Time, answer behaviour) (result searchResult) {
	t.Helper()
	type reply struct {
		batch.Request
		at time.Time
		ok bool
	}
	var held quorum.Seats
	for _, column := range d.Cover.Spares {
		held.Add(column.Seat)
	}
	allowed := slices.Clone(d.Cover.Relays)
	for _, s := range d.Cover.Signed {
		allowed = append(allowed, batch.Request{From: s.Seat, Column: s.Seat})
	}
	var replies []reply
	now := start
	for s := sources.Search(d, held, now); !s.Done(); {
		requests, wake := s.Next(now)
		if s.Exhausted() || now.Sub(start) > time.Minute {
			t.Fatalf("the search is stuck after %d requests", result.requests)
		}
		for _, r := range requests {
			i := slices.Index(allowed, r)
			if i < 0 {
				t.Fatalf("%+v is a repeat, or is for a column that its dealer was not sent", r)
			}
			after, ok := answer(r)
			allowed, replies = slices.Delete(allowed, i, i+1), append(replies, reply{r, now.Add(after), ok})
			result.requests++
		}
		slices.SortStableFunc(replies, func(a, b reply) int { return a.at.Compare(b.at) })
		first := replies[0]
		if wake.Before(first.at) {
			now = wake
			continue
		}
		now, replies = first.at, replies[1:]
		if first.ok {
			result.got.Add(first.Column)
			s.Got(first.Request, now)
		} else {
			s.Failed(first.Request, now)
		}
	}
	result.took = now.Sub(start)
	return result
}

// peakBatch returns a batch of the size that the grid's peak makes.
func peakBatch(t *testing.T) (world, *batch.Batch) {
	w := newWorld(t, 64)
	_, trade := w.trades(1, 2048)
	return w, w.build(slices.Repeat(trade, 333))
}

// Some of 21 liars do not sign, and the others sign and then withhold or spoil what they are asked for.
func TestLiarsCannotStopASearchAndDelayOnlyTheFirstFew(t *testing.T) {
	w, b := peakBatch(t)
	for seed := range uint64(44) {
		r := rand.New(rand.NewPCG(seed, 0))
		seats, unsigned := r.Perm(64), int(seed%22)
		liars, signers := seats[:21], w.Scope.Size.All()
		for _, seat := range liars[:unsigned] {
			signers.Remove(seat)
		}
		d, sources := w.decode(w.covered(b, seats[63], signers)), batch.NewSources()
		now, delayed := w.Now, 0
		for range 100 {
			result := search(t, sources, d, now, func(request batch.Request) (time.Duration, bool) {
				switch {
				case !slices.Contains(liars, request.From):
					return roundTrip, true
				case seed < 22 || r.IntN(2) == 0:
					return time.Hour, false
				}
				return roundTrip, false
			})
			now = now.Add(max(result.took, batch.ShortestBeat))
			if result.took > 10*roundTrip {
				delayed++
			}
			if result.took > time.Second || result.requests > 2*21+7 {
				t.Fatalf("seed %d: %d requests in %v", seed, result.requests, result.took)
			}
		}
		if delayed > 2 {
			t.Errorf("seed %d: liars delayed %d searches of 100", seed, delayed)
		}
	}
}

// Every dealer is honest, and answers in one to two times the first trip, or else long after it.
func TestSlowDealersAreAskedForNoMoreThanTheBudget(t *testing.T) {
	const batches, budget = 600, 8<<20 + 62*512<<10
	w, b := peakBatch(t)
	for _, unsigned := range []int{1, 7, 8, 16, 17, 21} {
		d := w.decode(w.covered(b, 63, w.Scope.Size.All()>>unsigned<<unsigned))
		needed := search(t, batch.NewSources(), d, w.Now, promptly).requests
		if want := map[bool]int{true: unsigned, false: 21}[unsigned <= 16]; needed != want {
			t.Errorf("with %d unsigned, %d requests", unsigned, needed)
		}
		for tripMs, allowed := range map[uint32]int{500: 0, 0: budget} {
			r, sources, extra := rand.New(rand.NewPCG(1, 0)), batch.NewSources(), 0
			d.Cover.TripMs = tripMs
			slow := func(batch.Request) (time.Duration, bool) {
				return time.Duration(500+r.IntN(500)) * time.Millisecond, true
			}
			for now := w.Now; now.Sub(w.Now) < batches*batch.ShortestBeat; {
				result := search(t, sources, d, now, slow)
				now, extra = now.Add(result.took), extra+result.requests-needed
			}
			if extra*b.Manifest.ColumnSize() > allowed {
				t.Errorf("with %d unsigned and a first trip of %d ms, %d requests more", unsigned, tripMs, extra)
			}
		}
	}
}

// Fourteen seats have not signed, and one signer never answers. Each batch has other relays.
func TestDealersFetchFewSparesMoreThanThereAreUnsignedSeats(t *testing.T) {
	const unsigned, liar, searches = 14, 14, 200
	w, b := peakBatch(t)
	signed := w.decode(w.covered(b, 63, w.Scope.Size.All()>>unsigned<<unsigned)).Cover.Signed
	signed = append(signed, batch.NewStored(w.Scope, b.ID, 63, w.Signers[63]))
	r, sources, now, fetched := rand.New(rand.NewPCG(1, 0)), batch.NewSources(), w.Now, 0
	for range searches {
		r.Shuffle(len(signed), func(i, j int) { signed[i], signed[j] = signed[j], signed[i] })
		trip := batch.FirstTrip{Signed: signed, Relays: batch.ChooseRelays(64, signed, w.Scope.Size.All())}
		result := search(t, sources, w.decode(b.Deliveries([]int{63}, trip)[0].Whole()), now, func(request batch.Request) (time.Duration, bool) {
			if request.From == liar {
				return time.Hour, false
			}
			return promptly(request)
		})
		now, fetched = now.Add(batch.LongestBeat), fetched+result.got.Len()
	}
	t.Logf("%.1f columns a search", float64(fetched)/searches)
	if fetched > (unsigned+2)*searches {
		t.Error("that is too many")
	}
}

// With f seats unsigned a batch needs the ack of every signer, so the slowest must not also serve the others.
func TestTheLastSignersAreAskedForNoSpares(t *testing.T) {
	w, b := peakBatch(t)
	var signed []batch.Stored
	for _, seat := range rand.New(rand.NewPCG(1, 0)).Perm(64)[:43] {
		signed = append(signed, batch.NewStored(w.Scope, b.ID, seat, w.Signers[seat]))
	}
	var served [64]int
	for _, s := range signed {
		d := w.decode(b.Deliveries([]int{s.Seat}, batch.FirstTrip{Signed: signed})[0].Whole())
		for source := range search(t, batch.NewSources(), d, w.Now, promptly).got.Each() {
			served[source]++
		}
	}
	for place, s := range signed {
		if place >= 22 && served[s.Seat] > 0 {
			t.Errorf("signer %d of 43 served %d dealers", place+1, served[s.Seat])
		}
	}
}
