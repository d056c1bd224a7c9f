package read_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// guesses is the number of answers that readtest's Forge returns.
const guesses = 4

// A forger is a gateway that knows the reader's secret. It answers in the names
// of some seats, and relays for the rest.
type forger struct {
	*readtest.World
	secret group.Scalar
	seats  quorum.Seats
	says   read.Disclosure
	guess  int
}

func (f forger) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	answers, err := f.World.Ask(ctx, q, want, avoid)
	for seat := range f.seats.Each() {
		answers[seat] = f.Forge(q, seat, f.secret, &f.says)[f.guess]
	}
	return answers, err
}

// R4: the author, or a grant holder, works out the counterparty's key and gives it to a gateway.
func TestKnowingTheReadersKeyForgesNoRefusal(t *testing.T) {
	sharetest.InBothForms(t, knowingTheReadersKeyForgesNoRefusal)
}

func knowingTheReadersKeyForgesNoRefusal(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 64, form)
	drafts, _ := w.Trade(1, 300)
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Counterparty)
	source := forger{World: w, secret: sharetest.CounterpartyKey(drafts[0]), seats: w.Size.All()}
	source.says.Parts = []read.Part{{Verdict: read.Denied}}
	if !source.secret.Equal(key) {
		t.Fatal("the attack is not mounted: the forger lacks the counterparty's key")
	}
	for source.guess = range guesses {
		if results, err := newReader(w).Read(t.Context(), source, job, key, read.AnyRoad); !errors.Is(err, code.Unavailable) {
			t.Errorf("guess %d: %v, %v", source.guess, results, err)
		}
	}
}

// R4: the forger seals lies in the names of 21 honest dealers. Only a grant holder
// remembers liars, and to frame anyone to it the forger needs a copy of its key.
func TestKnowingTheReadersKeyFramesNoDealer(t *testing.T) {
	sharetest.InBothForms(t, knowingTheReadersKeyFramesNoDealer)
}

func knowingTheReadersKeyFramesNoDealer(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 64, form)
	drafts, _ := w.Trade(1, 300)
	for _, who := range []*share.Keys{readtest.Counterparty, readtest.Settlement} {
		job, key := jobFor(t, w, drafts[0].ID(), who)
		for guess := range guesses {
			now := time.Now()
			r := read.NewReader(w.Verifier, func() time.Time { return now })
			results, err := r.Read(t.Context(), forger{World: w, secret: *key, seats: seats(0, 21), guess: guess}, job, key, read.AnyRoad)
			if err != nil {
				t.Fatal(err)
			}
			wantTrades(t, drafts, results...)
			now = now.Add(30 * time.Second) // past the wait for an answer that is merely useless
			if framed := r.Suspects(); framed != 0 {
				t.Errorf("guess %d: %d honest dealers are taken for liars", guess, framed.Len())
			}
		}
	}
}

type answerVector struct {
	Name            string        `json:"name"`
	Ledger          digest.Hash   `json:"ledger"`
	Seat            int           `json:"seat"`
	Delivery        group.Encoded `json:"delivery"`
	ReaderSecret    group.Scalar  `json:"reader_secret"`
	EphemeralSecret group.Scalar  `json:"ephemeral_secret"`
	Query           share.Piece   `json:"query"`
	Answer          share.Piece   `json:"answer"`
	Disclosure      share.Piece   `json:"disclosure"` // empty if the answer must not open
}

func TestAnswerVectors(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	w := sharetest.New(t, 4)
	const seat = 2
	p, e, delivery := w.Scalar(), w.Scalar(), w.Delivery[seat]
	q := &read.Query{Epoch: 3, Height: 9, Trades: []int{5}, Reader: sharetest.Public(p), Ephemeral: sharetest.Public(e), Secret: read.KeyShares}
	h := &read.Holding{Ledger: w.Scope.Ledger, Seat: seat, Delivery: group.NewMultiplier(&w.DeliverySecrets[seat])}
	denial := &read.Disclosure{Parts: []read.Part{{Verdict: read.Denied}}}
	sealed := func(q *read.Query) []byte {
		a, err := denial.Seal(q, h)
		if err != nil {
			t.Fatal(err)
		}
		return wire.Marshal(a)
	}
	earlier := *q
	earlier.Ephemeral = sharetest.Public(w.Scalar())
	withReader, withEphemeral := sharetest.Times(p, delivery), sharetest.Times(e, delivery)
	under := func(shared ...[]byte) []byte {
		return readtest.SealUnder(slices.Concat(shared...), q.Digest(h.Ledger), seat, denial)
	}

	var vectors []answerVector
	add := func(name string, answer, disclosure []byte) {
		vectors = append(vectors, answerVector{name, h.Ledger, seat, delivery, p, e, wire.Marshal(q), answer, disclosure})
	}
	add("the dealer's", sealed(q), wire.Marshal(denial))
	add("made from the specification", under(withReader[:], withEphemeral[:]), wire.Marshal(denial))
	add("to an earlier read", sealed(&earlier), nil)
	add("under the reader's key alone", under(withReader[:]), nil)
	add("under the ephemeral key alone", under(withEphemeral[:]), nil)
	for _, v := range sharetest.Golden(t, "answers.json", vectors) {
		var a read.Answer
		if err := wire.Unmarshal(v.Answer, &a); err != nil {
			t.Fatal(err)
		}
		if _, err := read.Unseal(q, h, &a); (err == nil) != (len(v.Disclosure) > 0) {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}
