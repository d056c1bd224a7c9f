package read_test

import (
	"context"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// A dribbler is an honest gateway beside liars of whom one answers each query for key shares, at the
// last moment. It counts the queries that would each have lasted for the gateway's 3 s.
type dribbler struct {
	*readtest.World
	liars, keyless quorum.Seats
	slow           int
}

func (d *dribbler) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	answers, err := d.World.Ask(ctx, q, want, avoid|d.liars)
	if err != nil || q.Secret != read.KeyShares {
		return answers, err
	}
	for seat := range (d.keyless &^ avoid).Each() {
		h := d.Holding(d.Blocks()[q.Height-1], q.Epoch, seat)
		h.KeyShares = nil
		disclosure, _ := read.Disclose(q, h)
		answer, _ := disclosure.Seal(q, h)
		answers[seat] = wire.Marshal(answer)
	}
	if len(answers) == 0 {
		d.slow++
		for seat := range (d.liars &^ avoid).Each() {
			answers[seat] = []byte("junk")
			break
		}
	}
	return answers, nil
}

// At 64 seats, 22 honest dealers are up, and one of them was in the reserve and has no key share.
// TestLiarsCannotEachCostAReadThreeSeconds in internal/lab/sim times such queries on real nodes.
func TestTwentyOneLiarsCannotOutlastAReadsDeadline(t *testing.T) {
	w := readtest.New(t, 64)
	drafts, _ := w.Trade(1, 2000)
	const third = quorum.Seats(1<<21 - 1)
	w.Break(readtest.Faults{Down: third << 21})
	encoded, _ := w.Receipt(drafts[0].ID())
	receipt, err := w.Verifier.Receipt(encoded)
	if err != nil {
		t.Fatal(err)
	}
	key, _ := readtest.Counterparty.ReaderKey(&receipt.Commitment)
	source := &dribbler{World: w, liars: third, keyless: 1 << 63}
	results, err := read.NewReader(w.Verifier, time.Now).Read(t.Context(), source, read.ForReceipt(receipt), &key, read.AnyRoad)
	if err != nil || results[0].Trade == nil {
		t.Fatal(results, err)
	}
	if source.slow > 3 {
		t.Errorf("the read waited for %d queries of 3 s each; `sealed read` gives up after 30 s, and `sealed settle` after 60", source.slow)
	}
}

// A committee has just been named and has not started, so only the ex-dealers can serve. Their answers come
// a few at a time, as when liars use up a gateway's budget. The reader must come back to them.
func TestAReaderThatLeftTheKeySharesComesBackIfTheVaultIsSilent(t *testing.T) {
	w := readtest.New(t, 16)
	drafts, _ := w.Trade(1, 2000)
	w.Handover()
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Counterparty)
	source := &trickler{World: w, junk: seats(0, 5)}
	results, err := newReader(w).Read(t.Context(), source, job, key, read.AnyRoad)
	if err != nil || results[0].Trade == nil || !source.askedVault {
		t.Fatal(results, err, source.askedVault)
	}
}

// A trickler passes on one answer for each query for key shares, the liars' junk first, and none for any other.
type trickler struct {
	*readtest.World
	junk       quorum.Seats
	askedVault bool
}

func (s *trickler) Ask(ctx context.Context, q *read.Query, _ int, avoid quorum.Seats) (map[int][]byte, error) {
	if q.Epoch == s.Epoch() {
		s.askedVault = true
		return nil, nil
	}
	for seat := range (s.junk &^ avoid).Each() {
		return map[int][]byte{seat: []byte("junk")}, nil
	}
	return s.World.Ask(ctx, q, 1, avoid)
}

// The honest dealers' roots are forged, and the trades are so large that each has room for one run. Some of those
// are the same, so the reader must go on to the columns, and must not first hear out the liars one by one.
func TestLiarsCannotOutlastAReadThatLacksLentRuns(t *testing.T) {
	sharetest.InBothForms(t, liarsCannotOutlastAReadThatLacksLentRuns)
}

func liarsCannotOutlastAReadThatLacksLentRuns(t *testing.T, form share.Form) {
	for _, atOnce := range []int{1, 5, 19} { // the last two fill a response with runs, and with pieces
		for _, road := range []read.Road{read.AnyRoad, read.VaultRoad} {
			w := readtest.NewIn(t, 64, form)
			draft := w.Draft(share.MaxBody)
			source, began := w.SaveAmongStallers(draft, atOnce), time.Now()
			now := func() time.Time { return began.Add(time.Duration(source.Waits()) * 3 * time.Second) }
			job, key := jobFor(t, w, draft.ID(), readtest.Counterparty)
			results, err := read.NewReader(w.Verifier, now).Read(t.Context(), source, job, key, road)
			if err != nil {
				t.Fatal(err)
			}
			wantTrades(t, []*share.Draft{draft}, results...)
			t.Logf("with %d liars at a time, on road %d, %d queries waited", atOnce, road, source.Waits())
			if source.Waits() > 9 {
				t.Errorf("with %d liars at a time, the read waited for %d queries of 3 s each; `sealed read` gives up after 30 s", atOnce, source.Waits())
			}
		}
	}
}

// The liars know that a reader leaves a rung after a short response, so they fill each one at the last moment.
func TestLiarsCannotOutlastAReadByFillingEachResponse(t *testing.T) {
	for lacking, spoiled := range map[string]bool{"key share": false, "run": true} {
		w := readtest.New(t, 64)
		draft := w.Draft(share.MaxBody)
		source, began := w.SaveAmongFillers(draft, spoiled), time.Now()
		now := func() time.Time { return began.Add(time.Duration(source.Waits()) * 3 * time.Second) }
		job, key := jobFor(t, w, draft.ID(), readtest.Counterparty)
		results, err := read.NewReader(w.Verifier, now).Read(t.Context(), source, job, key, read.AnyRoad)
		if err != nil {
			t.Fatal(err)
		}
		wantTrades(t, []*share.Draft{draft}, results...)
		if source.Waits() > 3 {
			t.Errorf("for one %s, the read waited for %d queries of 3 s each", lacking, source.Waits())
		}
	}
}

// With no liar, any t dealers serve a trade from bare pieces, whatever its size and whichever roots were forged.
// Ex-dealers are asked for nothing else.
func TestBarePiecesSufficeWhateverRootsWereForged(t *testing.T) {
	sharetest.InBothForms(t, barePiecesSufficeWhateverRootsWereForged)
}

func barePiecesSufficeWhateverRootsWereForged(t *testing.T, form share.Form) {
	for _, n := range []quorum.Size{4, 7, 16, 33, 63, 64} {
		w := readtest.NewIn(t, n, form)
		forged := seats(int(n)-n.Faulty(), n.Faulty())
		w.Break(readtest.Faults{Down: n.All() &^ forged &^ 1})
		for _, size := range []int{1, 2000, 5000, 20_000, share.MaxBody} {
			draft := w.Draft(size)
			if _, err := w.Save(forged, w.Splitter().Split(draft)); err != nil {
				t.Fatal(err)
			}
			wantTrades(t, []*share.Draft{draft}, readOne(t, w, newReader(w), draft.ID(), readtest.Counterparty, read.VaultRoad))
			if queries := w.Queries(); len(queries) != 1 {
				t.Errorf("at %d seats, a trade of %d bytes took %d queries", n, size, len(queries))
			}
		}
	}
}
