package batch_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/batch"
)

var someBatch = batch.ID{'b'}

func bitmap(trades ...int) (b batch.Bitmap) {
	for _, i := range trades {
		b.Set(i)
	}
	return b
}

func (w world) ack(seat int, refused batch.Bitmap) batch.Ack {
	return batch.NewAck(w.Scope, someBatch, seat, refused, w.Signers[seat])
}

func (w world) certificate(count int, seats quorum.Seats) *batch.Certificate {
	c := &batch.Certificate{Epoch: w.Scope.Epoch, Batch: someBatch, Count: count}
	for seat := range seats.Each() {
		c.Acks = append(c.Acks, w.ack(seat, nil))
	}
	return c
}

func TestBitmap(t *testing.T) {
	b := bitmap(0, 7, 8, 500, 1023)
	b.Clear(1023)
	if got := slices.Collect(b.Each()); !slices.Equal(got, []int{0, 7, 8, 500}) || b.Len() != 4 {
		t.Errorf("holds %v", got)
	}
	if b.Rank(8) != 2 || b.Rank(9) != 3 || b.Has(-1) || b.Has(1<<20) || !b.Fits(501) || b.Fits(500) {
		t.Error("wrong at a border")
	}
	var back batch.Bitmap
	if err := wire.Unmarshal(wire.Marshal(&b), &back); err != nil || !back.Equal(b) || len(back) != 63 {
		t.Errorf("decoded %d bytes: %v", len(back), err)
	}
	if wire.Unmarshal([]byte{0, 0, 0, 2, 1, 0}, &back) == nil {
		t.Error("a second encoding of one set was accepted")
	}
	for count := range 20 {
		if full := batch.Full(count); full.Len() != count || !full.Fits(count) {
			t.Errorf("Full(%d) = %x", count, full)
		}
	}
}

// B5.
func TestCertificate(t *testing.T) {
	w := newWorld(t, 64)
	const last = 42
	for name, spoil := range map[string]func(*batch.Certificate){
		"42 acks":          func(c *batch.Certificate) { c.Acks = c.Acks[1:] },
		"one seat twice":   func(c *batch.Certificate) { c.Acks[1] = c.Acks[0] },
		"out of order":     func(c *batch.Certificate) { slices.Reverse(c.Acks) },
		"no such seat":     func(c *batch.Certificate) { c.Acks[last].Seat = 64 },
		"a borrowed ack":   func(c *batch.Certificate) { c.Acks[last].Seat = 50 },
		"another batch":    func(c *batch.Certificate) { c.Batch[1]++ },
		"a hidden refusal": func(c *batch.Certificate) { c.Acks[3].Signature = w.ack(3, bitmap(1)).Signature },
		"a framed trade":   func(c *batch.Certificate) { c.Acks[3].Refused = bitmap(1) },
		"a refusal beyond": func(c *batch.Certificate) { c.Acks[3] = w.ack(3, bitmap(10)) },
		"no trades":        func(c *batch.Certificate) { c.Count = 0 },
	} {
		c := w.certificate(10, quorum.Size(43).All())
		if err := c.Verify(w.Scope, w.Signing); err != nil {
			t.Fatal(err)
		}
		spoil(c)
		if err := c.Verify(w.Scope, w.Signing); !errors.Is(err, code.BadBatch) {
			t.Errorf("%s: %v", name, err)
		}
	}

	c, next := w.certificate(4, quorum.Size(44).All()), w.Scope
	c.Acks[0], c.Acks[1] = w.ack(0, bitmap(1, 2)), w.ack(1, bitmap(2, 3))
	if got := c.Accepted(64); !got.Equal(bitmap(0, 1, 3)) {
		t.Errorf("accepted %b", got)
	}
	next.Epoch++
	if err := c.Verify(next, w.Signing); !errors.Is(err, code.StaleEpoch) {
		t.Errorf("in the next epoch: %v", err)
	}
	if c.Epoch++; c.Verify(next, w.Signing) == nil {
		t.Error("acks were carried into the next epoch")
	}
}

func TestCertificateMatchesItsHeader(t *testing.T) {
	w := newWorld(t, 4)
	_, trades := w.trades(2, 10)
	b := w.build(trades)
	for count := range 4 {
		c := batch.Certificate{Epoch: w.Scope.Epoch, Batch: b.ID, Count: count}
		if c.Matches(w.Scope.Ledger, &b.Manifest.Header) != (count == 2) {
			t.Errorf("wrong for a count of %d", count)
		}
	}
}

// B6: 21 liars answer first and refuse everything.
func TestTallyOutlastsFastLiars(t *testing.T) {
	w := newWorld(t, 64)
	tally := batch.NewTally(w.Scope, someBatch, 100, w.Signing)
	for seat := range 64 {
		var refused batch.Bitmap
		if seat < 21 {
			refused = batch.Full(100)
		}
		if err := tally.Add(seat, w.ack(seat, refused)); err != nil {
			t.Fatal(err)
		}
		c, covered := tally.Certify(false)
		if seat < 63 && (c != nil || tally.Done()) {
			t.Fatalf("settled after %d acks", seat+1)
		}
		if seat == 63 && (covered.Len() != 100 || c.Holders() != ^quorum.Size(21).All() || !tally.Done()) {
			t.Errorf("%d trades are covered", covered.Len())
		}
	}
}

// B6: cheaters arrange that each ack after the 43rd completes one more of their
// trades, and one is left in doubt. The honest trades come last of all.
func TestCheatersCannotUseUpCertificates(t *testing.T) {
	w := newWorld(t, 64)
	const decoys, count = 20, 60
	tally, certificates := batch.NewTally(w.Scope, someBatch, count, w.Signing), 0
	for seat := range 63 {
		var refused batch.Bitmap
		for i := range count {
			if seat < min(i, decoys) || seat == 20 && i == decoys {
				refused.Set(i)
			}
		}
		tally.Add(seat, w.ack(seat, refused))
		c, covered := tally.Certify(false)
		if c != nil {
			certificates++
		}
		if seat == 62 && (covered.Len() != count-3 || certificates != 3 || tally.Done()) {
			t.Errorf("certificate %d covers %d trades", certificates, covered.Len())
		}
	}
	if tally.GiveUp(63); !tally.Lost().Equal(bitmap(decoys)) || !tally.Done() {
		t.Errorf("lost %b", tally.Lost())
	}
}

func TestTallyLingersOnlyForDoubtfulTrades(t *testing.T) {
	w := newWorld(t, 4)
	for refusals, want := range []int{3, 4} {
		tally, acks := batch.NewTally(w.Scope, someBatch, 5, w.Signing), 0
		for refused := batch.Full(refusals); !tally.Done(); refused, acks = nil, acks+1 {
			tally.Add(acks, w.ack(acks, refused))
			if c, covered := tally.Certify(true); c != nil && covered.Len() != 5 {
				t.Errorf("a certificate for %d trades", covered.Len())
			}
		}
		if acks != want {
			t.Errorf("done after %d acks, want %d", acks, want)
		}
	}
}

// A dealer answers a delivery, or does not. Honest ones refuse what they must.
type dealer func(w world, rng *rand.Rand, seat, count int, bad batch.Bitmap) (a batch.Ack, answers bool)

func honest(w world, _ *rand.Rand, seat, _ int, bad batch.Bitmap) (batch.Ack, bool) {
	return w.ack(seat, bad), true
}

func silent(world, *rand.Rand, int, int, batch.Bitmap) (batch.Ack, bool) { return batch.Ack{}, false }

func refuser(w world, _ *rand.Rand, seat, count int, _ batch.Bitmap) (batch.Ack, bool) {
	return w.ack(seat, batch.Full(count)), true
}

func fickle(w world, rng *rand.Rand, seat, count int, _ batch.Bitmap) (batch.Ack, bool) {
	var refused batch.Bitmap
	for range rng.IntN(count + 1) {
		refused.Set(rng.IntN(count + 1))
	}
	return w.ack(seat, refused), true
}

func forger(w world, _ *rand.Rand, seat, _ int, _ batch.Bitmap) (batch.Ack, bool) {
	a := w.ack(seat, nil)
	a.Signature[40]++
	return a, true
}

func impostor(w world, _ *rand.Rand, seat, _ int, _ batch.Bitmap) (batch.Ack, bool) {
	return w.ack((seat+1)%int(w.Scope.Size), nil), true
}

// simulate runs one batch under loss, delay, repeats and liars, checks B5 and B6
// all along, and returns a trace.
func simulate(w world, seed uint64) (string, error) {
	rng, n := rand.New(rand.NewPCG(seed, 0)), w.Scope.Size
	count, loss := 1+rng.IntN(40), []float64{0, 0, 0.1, 0.4}[rng.IntN(4)]
	bad := make([]batch.Bitmap, n)
	for i := range count {
		if rng.IntN(4) == 0 {
			for _, seat := range rng.Perm(int(n))[:rng.IntN(n.Faulty()+3)] {
				bad[seat].Set(i)
			}
		}
	}

	// The network's order is the order of arrivals. Liars may jump the queue.
	type arrival struct {
		seat int
		ack  batch.Ack
	}
	var arrivals []arrival
	var trace strings.Builder
	sound, liars := make([]int, count), rng.IntN(n.Faulty()+1) // sound: honest acks that accept
	for k, seat := range rng.Perm(int(n)) {
		behave, at := dealer(honest), rng.IntN(len(arrivals)+1)
		lies := k >= int(n)-liars
		if lies {
			behave, at = []dealer{silent, refuser, fickle, forger, impostor}[rng.IntN(5)], at*rng.IntN(2)
		}
		a, answers := behave(w, rng, seat, count, bad[seat])
		if !answers || rng.Float64() < loss {
			continue
		}
		for range 1 + rng.IntN(2) {
			arrivals = slices.Insert(arrivals, at+rng.IntN(2)*(len(arrivals)-at), arrival{seat, a})
		}
		for i := range count {
			if !lies && !bad[seat].Has(i) {
				sound[i]++
			}
		}
	}

	tally := batch.NewTally(w.Scope, someBatch, count, w.Signing)
	var certified, lost batch.Bitmap
	certificates := 0
	for step := range len(arrivals) + 1 {
		if step < len(arrivals) {
			fmt.Fprintln(&trace, tally.Add(arrivals[step].seat, arrivals[step].ack))
		} else {
			for seat := range tally.Waiting().Each() {
				tally.GiveUp(seat)
			}
		}
		c, covered := tally.Certify(rng.IntN(3) == 0)
		for i := range tally.Lost().Each() {
			lost.Set(i)
		}
		if c == nil {
			continue
		}
		fmt.Fprintf(&trace, "%x %x\n", wire.Marshal(c), covered)
		if certificates++; certificates > batch.MaxCertificates {
			return "", errors.New("too many certificates")
		}
		if err := checkCertificate(w, c, covered); err != nil {
			return "", err
		}
		for i := range covered.Each() {
			if certified.Has(i) {
				return "", fmt.Errorf("trade %d is covered twice", i)
			}
			certified.Set(i)
		}
	}
	for i := range count {
		if certified.Has(i) == lost.Has(i) || sound[i] >= n.Quorum() && lost.Has(i) || !tally.Done() {
			return "", fmt.Errorf("trade %d, with %d honest acks: certified %t, lost %t", i, sound[i], certified.Has(i), lost.Has(i))
		}
	}
	return trace.String(), nil
}

// checkCertificate demands a valid certificate with no ack to spare.
func checkCertificate(w world, c *batch.Certificate, covered batch.Bitmap) error {
	if err := c.Verify(w.Scope, w.Signing); err != nil {
		return err
	}
	covers := func(acks []batch.Ack) bool {
		accepted := (&batch.Certificate{Count: c.Count, Acks: acks}).Accepted(w.Scope.Size)
		return !slices.ContainsFunc(slices.Collect(covered.Each()), func(i int) bool { return !accepted.Has(i) })
	}
	if !covers(c.Acks) {
		return errors.New("a covered trade lacks its quorum")
	}
	for k := range c.Acks {
		if covers(slices.Delete(slices.Clone(c.Acks), k, k+1)) {
			return fmt.Errorf("the ack of seat %d is not needed", c.Acks[k].Seat)
		}
	}
	return nil
}

func TestTallySimulation(t *testing.T) {
	for n, seeds := range map[quorum.Size]uint64{4: 2000, 7: 2000, 12: 500, 64: 100} {
		t.Run(fmt.Sprintf("n=%d", n), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, n)
			for seed := range seeds {
				trace, err := simulate(w, seed)
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				if seed%20 == 0 {
					if again, _ := simulate(w, seed); again != trace {
						t.Fatalf("seed %d does not repeat", seed)
					}
				}
			}
		})
	}
}
