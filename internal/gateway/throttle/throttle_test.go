package throttle

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/share"
)

const (
	liars   = quorum.Seats(1<<21 - 1) // seats 0 to 20
	cheater = -1
	rare    = 7 // the look of member 1, who alone sends trades of its size
)

var start = time.Unix(1e9, 0)

// A lie marks the refusals of the 21 liars. It may not read Member, except to
// spare accomplices.
type lie func(batch []Trade[int], r *rand.Rand)

func refuseWhere(pick func(i int, t Trade[int], r *rand.Rand) bool) lie {
	return func(batch []Trade[int], r *rand.Rand) {
		for i := range batch {
			if pick(i, batch[i], r) {
				batch[i].Refused |= liars
			}
		}
	}
}

func eachAlone(chance float64) lie {
	return func(batch []Trade[int], r *rand.Rand) {
		for i := range batch {
			for seat := range liars.Each() {
				if r.Float64() < chance {
					batch[i].Refused.Add(seat)
				}
			}
		}
	}
}

var lies = map[string]lie{
	"nothing":        func([]Trade[int], *rand.Rand) {},
	"everything":     refuseWhere(func(int, Trade[int], *rand.Rand) bool { return true }),
	"half":           refuseWhere(func(_ int, _ Trade[int], r *rand.Rand) bool { return r.IntN(2) == 0 }),
	"a tenth":        refuseWhere(func(_ int, _ Trade[int], r *rand.Rand) bool { return r.IntN(10) == 0 }),
	"the first":      refuseWhere(func(i int, _ Trade[int], _ *rand.Rand) bool { return i == 0 }),
	"the rare size":  refuseWhere(func(_ int, t Trade[int], _ *rand.Rand) bool { return t.Look == rare }),
	"each its tenth": eachAlone(0.1),
	"each its half":  eachAlone(0.5),
}

func newID() (id share.ID) {
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	return id
}

// honestBatch draws senders nearly as Zipf(1) does, with member 0 the busiest.
func honestBatch(size int, zipf *rand.Zipf) []Trade[int] {
	batch := make([]Trade[int], size)
	for i := range batch {
		batch[i].ID = newID()
		if batch[i].Member = int(zipf.Uint64()); batch[i].Member == 1 {
			batch[i].Look = rare
		}
	}
	return batch
}

func shuffle(batch []Trade[int], r *rand.Rand) {
	r.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
}

func TestLiarsFrameNobody(t *testing.T) {
	for name, lie := range lies {
		for _, size := range []int{3, 40, 400} {
			t.Run(fmt.Sprint(name, "/", size), func(t *testing.T) {
				t.Parallel()
				r := rand.New(rand.NewPCG(1, uint64(size)))
				zipf := rand.NewZipf(r, 1.001, 1, 40_000)
				var book Book[int]
				worst := 0.0
				for n := range 200_000 / max(size, 10) {
					batch := honestBatch(size, zipf)
					lie(batch, r)
					if book.Compare(batch, r, start) != nil {
						t.Fatalf("batch %d convicted an honest member", n)
					}
					for _, trade := range batch {
						worst = max(worst, book.accounts[trade.Member].suspicion)
					}
				}
				t.Logf("the worst suspicion was %.1f of %.1f", worst, threshold)
			})
		}
	}
}

// A trade that missed its quorum comes again, and dealers know it by its ID.
func TestLiarsFrameNobodyByATradeThatIsSentAgain(t *testing.T) {
	r := rand.New(rand.NewPCG(6, 0))
	var book Book[int]
	batch := make([]Trade[int], 40)
	for i := range batch {
		batch[i] = Trade[int]{Member: i, ID: newID()}
	}
	batch[0].Refused = liars
	for n := range 1000 {
		if shuffle(batch, r); book.Compare(batch, r, start) != nil {
			t.Fatalf("attempt %d convicted an honest member", n+1)
		}
	}
}

// A lying gateway that drops a trade knows whose it is when it comes through
// an honest one, and the acks are then just those of a cheat.
func TestTradesThatArePointedOutDoNotThrottleTheirMember(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 0))
	var book Book[int]
	for n := range 100 {
		batch := make([]Trade[int], 40)
		for i := range batch {
			batch[i] = Trade[int]{Member: i, ID: newID()}
		}
		batch[0].Refused.Add(0)
		shuffle(batch, r)
		book.Compare(batch, r, start)
		if wait := book.Wait(0, start); wait > 0 {
			t.Fatalf("one lying dealer had the member throttled for %v by %d trades", wait.Round(time.Second), n+1)
		}
	}
}

// The liars spare their accomplices' trades, so that the others stand out.
func TestAccomplicesFrameNobody(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 0))
	var book Book[int]
	for n := range 20_000 {
		batch := make([]Trade[int], 16)
		for i := range batch {
			batch[i].Member, batch[i].ID = i, newID()
		}
		shuffle(batch, r)
		refuseWhere(func(_ int, t Trade[int], r *rand.Rand) bool { return t.Member < 8 && r.IntN(8) <= n%8 })(batch, r)
		if book.Compare(batch, r, start) != nil {
			t.Fatalf("batch %d convicted an honest member", n)
		}
	}
}

// The bound rests on this alone: whatever is refused, and whichever half of the
// members is honest, their factors are at most 1 on average.
func TestTheBetIsFair(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 0))
	for range 20_000 {
		group := make([]Trade[int], 1+r.IntN(40))
		for i := range group {
			if r.IntN(1+len(group)/4) == 0 {
				group[i].Refused = quorum.Seats(r.Uint64() >> r.IntN(64))
			}
		}
		f := factors(group)
		slices.Sort(f)
		worstHalf, sum := f[len(f)/2:], 0.0
		for _, factor := range worstHalf {
			sum += factor
		}
		if sum > float64(len(worstHalf))+1e-9 {
			t.Fatalf("the factors %v favour the accuser", f)
		}
	}
}

// Otherwise liars could aim at a busy member by refusing the front of a batch.
func TestAMemberStakesOneTradeAtRandom(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 0))
	batch := []Trade[int]{{Refused: 1}, {Refused: 2}, {Refused: 3}, {Refused: 4}}
	picks := map[quorum.Seats]int{}
	for range 4000 {
		for _, picked := range groups(batch, r)[0] {
			picks[picked.Refused]++
		}
	}
	for _, trade := range batch {
		if n := picks[trade.Refused]; n < 850 || n > 1150 {
			t.Errorf("the four trades were picked %v times", picks)
		}
	}
}

// tradesUntilCaught returns how many bad trades a cheater gets in, up to limit.
func tradesUntilCaught(t *testing.T, seed uint64, size, victims, limit int, lie lie) int {
	r := rand.New(rand.NewPCG(4, seed))
	zipf := rand.NewZipf(r, 1.001, 1, 40_000)
	var book Book[int]
	for n := range limit {
		bad := Trade[int]{Member: cheater, ID: newID()}
		for _, seat := range r.Perm(64)[:victims] {
			bad.Refused.Add(seat)
		}
		batch := append(honestBatch(size-1, zipf), bad)
		shuffle(batch, r)
		lie(batch, r)
		if convicted := book.Compare(batch, r, start); convicted != nil {
			if !slices.Equal(convicted, []int{cheater}) {
				t.Error("someone else is convicted")
			}
			return n + 1
		}
	}
	return limit
}

func TestCheatersAreCaught(t *testing.T) {
	const limit = 500
	for name, lie := range lies {
		for _, size := range []int{40, 400} {
			for _, victims := range []int{1, 21} {
				var counts []int
				for seed := range uint64(9) {
					counts = append(counts, tradesUntilCaught(t, seed, size, victims, limit, lie))
				}
				slices.Sort(counts)
				t.Logf("liars refuse %-15s batches of %3d, %2d victims: caught after %3d trades (worst %d)", name+",", size, victims, counts[4], counts[8])
				if counts[8] == limit {
					t.Errorf("liars refuse %s: a cheater of %d got away in batches of %d", name, victims, size)
				}
			}
		}
	}
}

func TestThrottlesDecay(t *testing.T) {
	var book Book[int]
	for range int(tolerated) {
		book.Offend(cheater, start)
	}
	if book.Wait(cheater, start) != 0 {
		t.Fatal("throttled within the tolerance")
	}
	for range 1000 {
		book.Offend(cheater, start)
	}
	wait := book.Wait(cheater, start)
	if wait < time.Minute || wait > 5*time.Minute || book.Wait(0, start) != 0 {
		t.Fatalf("the cheater waits %v and a stranger %v", wait, book.Wait(0, start))
	}
	if book.Wait(cheater, start.Add(wait-time.Second)) == 0 || book.Wait(cheater, start.Add(wait)) != 0 {
		t.Fatalf("the throttle does not end after the %v that it named", wait)
	}
	if book.Sweep(start.Add(time.Hour)); len(book.accounts) != 0 {
		t.Fatal("still remembered after an hour")
	}
}
