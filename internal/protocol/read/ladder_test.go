package read_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

var roads = []read.Road{read.AnyRoad, read.VaultRoad}

// seats returns count seats in a row.
func seats(from, count int) quorum.Seats { return quorum.Size(count).All() << from }

func newReader(w *readtest.World) *read.Reader { return read.NewReader(w.Verifier, time.Now) }

func jobFor(t testing.TB, w *readtest.World, id share.ID, who *share.Keys) (*read.Job, *group.Scalar) {
	t.Helper()
	encoded, err := w.Receipt(id)
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := w.Verifier.Receipt(encoded)
	if unknown, ok := errors.AsType[*ledger.UnknownEpochError](err); ok {
		proven, _ := w.Committee(unknown.Epoch)
		w.Verifier.Learn(proven)
		receipt, err = w.Verifier.Receipt(encoded)
	}
	if err != nil {
		t.Fatal(err)
	}
	job := read.ForReceipt(receipt)
	key, ok := who.ReaderKey(&receipt.Commitment)
	if ok {
		job.AsParty(who)
	} else {
		key, _ = who.GrantKey()
	}
	return job, &key
}

func readOne(t *testing.T, w *readtest.World, r *read.Reader, id share.ID, who *share.Keys, road read.Road) read.Result {
	t.Helper()
	job, key := jobFor(t, w, id, who)
	results, err := r.Read(t.Context(), w, job, key, road)
	if err != nil {
		t.Fatalf("road %d: %v", road, err)
	}
	return results[0]
}

func readBlock(t testing.TB, s read.Source, r *read.Reader, b *readtest.Block, who *share.Keys, road read.Road) []read.Result {
	t.Helper()
	key, _ := who.GrantKey()
	results, err := r.Read(t.Context(), s, read.ForEntry(b.Block, 0, b.Manifest, 0), &key, road)
	if err != nil {
		t.Fatalf("road %d: %v", road, err)
	}
	return results
}

func wantTrades(t testing.TB, drafts []*share.Draft, results ...read.Result) {
	t.Helper()
	if len(results) != len(drafts) {
		t.Fatalf("%d results for %d trades", len(results), len(drafts))
	}
	for i, r := range results {
		if d := drafts[i]; r.Err != nil || !bytes.Equal(r.Trade.Body, d.Body) || r.Trade.Author != d.Author || r.Trade.To != d.To {
			t.Fatalf("trade %d is not the one saved (%v)", i, r.Err)
		}
	}
}

// wantAsked checks what has been asked of dealers, leaving out repeats.
func wantAsked(t *testing.T, w *readtest.World, want ...string) {
	t.Helper()
	var got []string
	for _, q := range w.Queries() {
		got = append(got, []string{"-", "keys", "vault", "proven"}[q.Secret]+"+"+[]string{"-", "pieces", "runs", "columns"}[q.Text])
	}
	if got = slices.Compact(got); !slices.Equal(got, want) {
		t.Fatalf("asked for %q, want %q", got, want)
	}
}

func TestHonestReadsStayOnTheFirstRung(t *testing.T) {
	sharetest.InBothForms(t, honestReadsStayOnTheFirstRung)
}

func honestReadsStayOnTheFirstRung(t *testing.T, form share.Form) {
	for _, n := range []quorum.Size{4, 7, 64} {
		w := readtest.NewIn(t, n, form)
		drafts, b := w.Trade(11, 2000)
		r := newReader(w)
		for _, who := range []*share.Keys{readtest.Author, readtest.Counterparty, readtest.Settlement} {
			for road, asked := range map[read.Road]string{read.AnyRoad: "keys", read.KeyRoad: "keys", read.VaultRoad: "vault"} {
				wantTrades(t, drafts[9:10], readOne(t, w, r, drafts[9].ID(), who, road))
				wantAsked(t, w, asked+"+pieces")
				wantTrades(t, drafts, readBlock(t, w, r, b, readtest.Settlement, road)...)
				if queries := w.Queries(); len(queries) != 1 {
					t.Fatalf("a batch took %d queries", len(queries))
				}
			}
		}
		if r.Suspects() != 0 {
			t.Errorf("honest seats are suspected: %b", r.Suspects())
		}
	}
}

// A bare threshold of honest dealers is up, and the liars always answer first.
func TestLiarsCostOnlyTime(t *testing.T) { sharetest.InBothForms(t, liarsCostOnlyTime) }

func liarsCostOnlyTime(t *testing.T, form share.Form) {
	liars := maps.Clone(readtest.Liars)
	liars["medley"] = readtest.Medley
	for _, n := range []quorum.Size{4, 64} {
		w := readtest.NewIn(t, n, form)
		drafts, b := w.Trade(3, 700)
		for name, lie := range liars {
			t.Run(fmt.Sprint(n, " ", name), func(t *testing.T) {
				f := readtest.Faults{Liars: seats(1, n.Faulty()), Lie: lie, Down: seats(1+n.Faulty(), n.Faulty())}
				w.Break(f)
				for _, road := range roads {
					one, all := newReader(w), newReader(w)
					wantTrades(t, drafts[:1], readOne(t, w, one, drafts[0].ID(), readtest.Counterparty, road))
					wantTrades(t, drafts[:1], readOne(t, w, one, drafts[0].ID(), readtest.Settlement, road))
					wantTrades(t, drafts, readBlock(t, w, all, b, readtest.Settlement, road)...)
					if framed := (one.Suspects() | all.Suspects()) &^ f.Liars; framed != 0 {
						t.Errorf("honest seats are suspected: %b", framed)
					}
				}
			})
		}
	}
}

func TestLiarsAreAvoidedAndThenPardoned(t *testing.T) {
	w := readtest.New(t, 64)
	drafts, b := w.Trade(2, 700)
	liars := seats(10, 21)
	for _, name := range []string{"wrong shares", "wrong text", "wrong unless proven"} {
		for road, secret := range map[read.Road]string{read.AnyRoad: "keys", read.VaultRoad: "vault"} {
			for text, again := range map[string]func(*read.Reader){
				"pieces": func(r *read.Reader) {
					wantTrades(t, drafts[:1], readOne(t, w, r, drafts[0].ID(), readtest.Settlement, road))
				},
				"columns": func(r *read.Reader) { wantTrades(t, drafts, readBlock(t, w, r, b, readtest.Settlement, road)...) },
			} {
				w.Break(readtest.Faults{Liars: liars, Lie: readtest.Liars[name]})
				now := time.Now()
				r := read.NewReader(w.Verifier, func() time.Time { return now })
				again(r)
				if now = now.Add(30 * time.Second); r.Suspects() != liars {
					t.Fatalf("%s, %s+%s: suspects %b", name, secret, text, r.Suspects())
				}
				w.Queries()
				again(r)
				wantAsked(t, w, secret+"+"+text)

				if now = now.Add(time.Minute); r.Suspects() != 0 {
					t.Fatal("no pardon after a first lie")
				}
				again(r)
				if now = now.Add(90 * time.Second); r.Suspects() != liars {
					t.Fatal("a second lie is pardoned as soon as the first")
				}

				// They mend their ways, and nearly everyone else goes down.
				w.Break(readtest.Faults{Down: w.Size.All() &^ liars &^ 1})
				again(r)
			}
		}
	}
}

// Its shares and its proven pieces are right, so only the redone split shows its lie.
func TestADealerThatLiesOnlyInBarePiecesIsCaught(t *testing.T) {
	sharetest.InBothForms(t, aDealerThatLiesOnlyInBarePiecesIsCaught)
}

func aDealerThatLiesOnlyInBarePiecesIsCaught(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 7, form)
	drafts, _ := w.Trade(1, 100)
	liars := seats(2, 2)
	w.Break(readtest.Faults{Liars: liars, Lie: func(q *read.Query, h *read.Holding, d *read.Disclosure) {
		if q.Text == read.Pieces {
			readtest.WrongText(q, h, d)
		}
	}})
	r := newReader(w)
	wantTrades(t, drafts, readOne(t, w, r, drafts[0].ID(), readtest.Settlement, read.AnyRoad))
	if r.Suspects() != liars {
		t.Errorf("suspects %b", r.Suspects())
	}
}

// An onlooker is a gateway that notes whom each query may go to.
type onlooker struct {
	*readtest.World
	asked []string
}

func (o *onlooker) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	o.asked = append(o.asked, fmt.Sprintf("%d of epoch %d, but not %b", want, q.Epoch, avoid))
	return o.World.Ask(ctx, q, want, avoid)
}

// R6: some dealers misbehave about a bait that one member reads, under its one-time
// key or a grant. Its next read as a party must ask whom anyone's would.
func TestDealersCannotMarkAMember(t *testing.T) {
	w := readtest.New(t, 64)
	drafts, _ := w.Trade(2, 100)
	baited, later := drafts[0].ID(), drafts[1].ID()
	asks := func(r *read.Reader) []string {
		w.Break(readtest.Faults{})
		source := &onlooker{World: w}
		job, key := jobFor(t, w, later, readtest.Counterparty)
		if _, err := r.Read(t.Context(), source, job, key, read.AnyRoad); err != nil {
			t.Fatal(err)
		}
		return source.asked
	}
	try := func(name string, mark readtest.Faults) {
		for _, who := range []*share.Keys{readtest.Counterparty, readtest.Settlement} {
			now := time.Now()
			clock := func() time.Time { return now }
			victim, other := read.NewReader(w.Verifier, clock), read.NewReader(w.Verifier, clock)
			w.Break(mark)
			wantTrades(t, drafts[:1], readOne(t, w, victim, baited, who, read.AnyRoad))
			if who == readtest.Counterparty && victim.Suspects() != 0 {
				t.Errorf("%s: a party's read marks the reads under its grant", name)
			}
			if got, want := asks(victim), asks(other); !slices.Equal(got, want) {
				t.Errorf("%s: the victim asks %q, and others ask %q", name, got, want)
			}
		}
	}
	for name, lie := range readtest.Liars {
		try(name, readtest.Faults{Liars: seats(0, 14), Lie: lie})
	}
	w.Handover()
	try("the ex-dealers are silent", readtest.Faults{Erased: 1})
}

func TestTooFewDealers(t *testing.T) {
	w := readtest.New(t, 7)
	drafts, _ := w.Trade(1, 100)
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Author)
	for name, lie := range readtest.Liars {
		if name == "wrong unless proven" || name == "pieces for every seat" {
			continue // with a proof to give, these are honest enough
		}
		w.Break(readtest.Faults{Down: seats(0, 3), Liars: seats(3, 2), Lie: lie})
		if results, err := newReader(w).Read(t.Context(), w, job, key, read.AnyRoad); !errors.Is(err, code.Unavailable) {
			t.Errorf("%s: %v, %v", name, results, err)
		}
	}
}

func TestSilenceDoesNotLeadToDearerRungs(t *testing.T) {
	w := readtest.New(t, 7)
	_, b := w.Trade(2, 100)
	w.Break(readtest.Faults{Down: seats(0, 5)})
	key, _ := readtest.Settlement.GrantKey()
	for road, asked := range map[read.Road]string{read.AnyRoad: "keys+columns", read.VaultRoad: "vault+columns"} {
		if _, err := newReader(w).Read(t.Context(), w, read.ForEntry(b.Block, 0, b.Manifest, 0), &key, road); !errors.Is(err, code.Unavailable) {
			t.Fatal(err)
		}
		wantAsked(t, w, asked)
	}
}

func TestAcrossHandovers(t *testing.T) { sharetest.InBothForms(t, acrossHandovers) }

func acrossHandovers(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 7, form)
	drafts, b := w.Trade(2, 100)
	var later time.Duration
	r := read.NewReader(w.Verifier, func() time.Time { return time.Now().Add(later) })
	check := func(asked ...string) {
		t.Helper()
		wantTrades(t, drafts[:1], readOne(t, w, r, drafts[0].ID(), readtest.Counterparty, read.AnyRoad))
		wantAsked(t, w, asked...)
	}
	w.Handover()
	check("keys+pieces")
	w.Break(readtest.Faults{Erased: 1})
	check("keys+pieces", "vault+pieces")
	later = time.Minute
	check("vault+pieces")

	// The new committee has not started, however long ago the old one closed.
	stalled := before(w, func(q *read.Query) {
		w.Break(readtest.Faults{})
		if q.Epoch == 2 {
			w.Break(readtest.Faults{Down: w.Size.All()})
		}
	})
	wantTrades(t, drafts, readBlock(t, stalled, r, b, readtest.Settlement, read.AnyRoad)...)
	wantAsked(t, w, "vault+columns", "keys+columns")

	w.Handover()
	r = newReader(w)
	check("vault+pieces")
	wantTrades(t, drafts, readBlock(t, w, r, b, readtest.Settlement, read.AnyRoad)...)
}

// Liars of two committees together pass the threshold, and must not be added up.
func TestDenialsOfTwoCommitteesDoNotAddUp(t *testing.T) {
	w := readtest.New(t, 7)
	drafts, _ := w.Trade(1, 100)
	w.Handover()
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Author)
	source := before(w, func(q *read.Query) {
		liars := seats(2*int(q.Epoch), 2)
		w.Break(readtest.Faults{Liars: liars, Lie: readtest.Liars["denies"], Down: w.Size.All() &^ liars})
	})
	if results, err := newReader(w).Read(t.Context(), source, job, key, read.AnyRoad); !errors.Is(err, code.Unavailable) {
		t.Errorf("%v, %v", results, err)
	}
}

type hooked struct {
	*readtest.World
	hook func(*read.Query)
}

func before(w *readtest.World, hook func(*read.Query)) read.Source { return hooked{w, hook} }

func (h hooked) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	h.hook(q)
	return h.World.Ask(ctx, q, want, avoid)
}

func TestCheatedDealersStillServe(t *testing.T) { sharetest.InBothForms(t, cheatedDealersStillServe) }

func cheatedDealersStillServe(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 64, form)
	drafts := []*share.Draft{w.Draft(300), w.Draft(300)}
	cheating, victims := w.Splitter().Split(drafts[1]), seats(5, 21)
	for seat := range victims.Each() {
		cheating.Sealed[seat][0] ^= 1
	}
	b, err := w.Save(0, w.Splitter().Split(drafts[0]), cheating)
	if err != nil {
		t.Fatal(err)
	}

	wantTrades(t, drafts[1:], readOne(t, w, newReader(w), drafts[1].ID(), readtest.Author, read.AnyRoad))
	if queries := w.Queries(); len(queries) != 1 {
		t.Errorf("the certificate names the holders, yet it took %d queries", len(queries))
	}
	wantTrades(t, drafts, readBlock(t, w, newReader(w), b, readtest.Settlement, read.AnyRoad)...)
	wantAsked(t, w, "keys+columns", "keys+-")

	w.Break(readtest.Faults{Down: w.Size.All() &^ victims &^ 1})
	wantTrades(t, drafts[1:], readOne(t, w, newReader(w), drafts[1].ID(), readtest.Author, read.AnyRoad))
	w.Queries()
	wantTrades(t, drafts, readBlock(t, w, newReader(w), b, readtest.Settlement, read.AnyRoad)...)
	if queries := w.Queries(); !slices.Equal(queries[len(queries)-1].Trades, []int{1}) {
		t.Errorf("the vault was asked about %v", queries[len(queries)-1].Trades)
	}
}

func TestForgedColumnRoots(t *testing.T) { sharetest.InBothForms(t, forgedColumnRoots) }

func forgedColumnRoots(t *testing.T, form share.Form) {
	forged := seats(43, 21)
	for name, f := range map[string]readtest.Faults{
		"of the honest dealers that are left": {Down: seats(1, 42)},
		"of liars":                            {Down: seats(22, 21), Liars: forged, Lie: func(*read.Query, *read.Holding, *read.Disclosure) {}},
	} {
		t.Run(name, func(t *testing.T) {
			w := readtest.NewIn(t, 64, form)
			w.Break(f)
			drafts := []*share.Draft{w.Draft(300), w.Draft(3000)}
			b, err := w.Save(forged, w.Splitter().Split(drafts[0]), w.Splitter().Split(drafts[1]))
			if err != nil {
				t.Fatal(err)
			}
			for _, road := range roads {
				wantTrades(t, drafts[1:], readOne(t, w, newReader(w), drafts[1].ID(), readtest.Author, road))
				wantTrades(t, drafts, readBlock(t, w, newReader(w), b, readtest.Settlement, road)...)
			}
		})
	}
}

// dealt shares r afresh, as an author that does not follow the recipe might.
func dealt(d *share.Dealing) *share.Dealing {
	d.F[1] = group.RandomScalar(rand.Reader)
	d.F.AtSeats(d.KeyShares)
	return d
}

// everyReader checks that all readers reach one verdict, with and without liars.
func everyReader(t *testing.T, w *readtest.World, split *share.Split, lie readtest.Liar, check func(read.Result)) {
	t.Helper()
	b, err := w.Save(0, split)
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range []readtest.Faults{{}, {Liars: seats(0, w.Size.Faulty()), Lie: lie}} {
		w.Break(f)
		for _, road := range roads {
			r := newReader(w)
			check(readOne(t, w, r, split.Commitment.ID(), readtest.Counterparty, road))
			check(readOne(t, w, r, split.Commitment.ID(), readtest.Settlement, road))
			check(readBlock(t, w, r, b, readtest.Settlement, road)[0])
			if framed := r.Suspects() &^ f.Liars; framed != 0 {
				t.Errorf("the author framed seats %b", framed)
			}
		}
	}
}

func TestCheatingAuthors(t *testing.T) {
	t.Run("keyed", func(t *testing.T) { cheatingAuthors(t, readtest.New) })
	t.Run("first", func(t *testing.T) { cheatingAuthors(t, readtest.AtSecondVersion) })
}

func cheatingAuthors(t *testing.T, newWorld func(testing.TB, quorum.Size) *readtest.World) {
	malformed := func(t *testing.T) func(read.Result) {
		return func(r read.Result) {
			t.Helper()
			if !errors.Is(r.Err, code.MalformedTrade) || r.Trade != nil {
				t.Fatalf("got %v, %v", r.Trade, r.Err)
			}
		}
	}

	t.Run("junk", func(t *testing.T) {
		w := newWorld(t, 7)
		d := w.Splitter().Deal(w.Draft(100))
		rand.Read(d.Ciphertext)
		everyReader(t, w, w.Splitter().Seal(d), readtest.Medley, malformed(t))
	})

	// Nobody could redo its split, so nobody could prove its body from its receipt.
	t.Run("a polynomial of its own", func(t *testing.T) {
		w := newWorld(t, 7)
		everyReader(t, w, w.Splitter().Seal(dealt(w.Splitter().Deal(w.Draft(100)))), readtest.WrongShares, malformed(t))
	})

	// The dealers do not admit the counterparty, so nobody else may be shown a trade.
	t.Run("a hidden debt", func(t *testing.T) {
		w := newWorld(t, 7)
		draft := w.Draft(100)
		draft.Readers[1][0]++
		draft.Sign(readtest.Author, w.Verifier.Ledger())
		b, err := w.Save(0, w.Splitter().Split(draft))
		if err != nil {
			t.Fatal(err)
		}
		for _, road := range roads {
			malformed(t)(readOne(t, w, newReader(w), draft.ID(), readtest.Author, road))
			malformed(t)(readOne(t, w, newReader(w), draft.ID(), readtest.Settlement, road))
			malformed(t)(readBlock(t, w, newReader(w), b, readtest.Settlement, road)[0])
		}
	})

	// It saves junk, and has a liar hand out the pieces of a ciphertext that opens.
	t.Run("two ciphertexts", func(t *testing.T) {
		w := newWorld(t, 7)
		draft := w.Draft(100)
		other, d := w.Splitter().Shares(draft), w.Splitter().Deal(draft)
		rand.Read(d.Ciphertext)
		everyReader(t, w, w.Splitter().Seal(d), func(q *read.Query, _ *read.Holding, d *read.Disclosure) {
			if q.Text == read.Pieces {
				d.Pieces = nil
				for _, s := range other {
					d.Pieces = append(d.Pieces, read.Piece{Seat: s.Seat, Bare: s.Piece})
				}
			}
		}, malformed(t))
	})

	// It encrypts under another point than r·X, and a liar steers the bare vault
	// shares to that point.
	t.Run("another key", func(t *testing.T) {
		w := newWorld(t, 4)
		draft, c := w.Draft(100), w.Verifier.Latest()
		fake := group.HashToScalar(digest.Query)
		sp, err := share.NewSplitter(w.Splitter().Scope(), sharetest.Public(fake), group.Encoded{}, c.DeliveryKeys())
		if err != nil {
			t.Fatal(err)
		}
		b, err := w.Save(0, sp.Split(draft))
		if err != nil {
			t.Fatal(err)
		}
		// Seats 0 and 1 interpolate as 2·x₀ − x₁.
		var x0, half group.Scalar
		x0.Add(&fake, &w.Holding(b, 1, 1).Vault.Secret).Mul(&x0, half.Invert(new(group.ScalarOf(2))))
		steered := false
		w.Break(readtest.Faults{Liars: 1, Lie: func(q *read.Query, _ *read.Holding, d *read.Disclosure) {
			if q.Secret == read.VaultShares {
				d.Parts[0].Share, steered = sharetest.Times(x0, draft.R), true
			}
		}})
		source := avoiding{w, seats(2, 2)}
		job, key := jobFor(t, w, draft.ID(), readtest.Counterparty)
		results, err := newReader(w).Read(t.Context(), source, job, key, read.VaultRoad)
		if err != nil || !steered {
			t.Fatalf("steered: %v, %v", steered, err)
		}
		malformed(t)(results[0])
	})
}

// avoiding keeps some seats from giving bare vault shares.
type avoiding struct {
	*readtest.World
	seats quorum.Seats
}

func (a avoiding) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	if q.Secret == read.VaultShares {
		avoid |= a.seats
	}
	return a.World.Ask(ctx, q, want, avoid)
}

func TestWhoMayRead(t *testing.T) { sharetest.InBothForms(t, whoMayRead) }

func whoMayRead(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 7, form)
	drafts, b := w.Trade(7, 100)
	// A bare threshold serves and withholds the same trades as a quorum, but proves no refusal.
	for down, refusal := range map[quorum.Seats]code.Code{0: code.NotAuthorized, seats(0, 2): code.NotAuthorized, seats(0, 4): code.Unconfirmed} {
		w.Break(readtest.Faults{Down: down})
		for _, road := range roads {
			r := newReader(w)
			if got := readOne(t, w, r, drafts[0].ID(), readtest.Stranger, road); !errors.Is(got.Err, refusal) {
				t.Errorf("a stranger got %v, %v", got.Trade, got.Err)
			}
			results := readBlock(t, w, r, b, readtest.Regulator, road)
			wantTrades(t, drafts[2:5], results[2:5]...)
			for _, i := range []int{0, 1, 5, 6} {
				if !errors.Is(results[i].Err, refusal) {
					t.Errorf("position %d is outside the grant: %v", results[i].Position, results[i].Err)
				}
			}
			if r.Suspects() != 0 {
				t.Errorf("dealers are suspected for a just refusal")
			}
		}
	}
}

// A recorder is a gateway that answers every query with what it saw for the first.
type recorder struct {
	*readtest.World
	first map[int][]byte
}

func (r *recorder) Ask(ctx context.Context, q *read.Query, _ int, _ quorum.Seats) (map[int][]byte, error) {
	if r.first == nil {
		r.first, _ = r.World.Ask(ctx, q, int(r.Size), 0)
	}
	return r.first, nil
}

func TestAnOldRefusalCannotBeReplayed(t *testing.T) {
	w := readtest.New(t, 4)
	drafts, _ := w.Trade(1, 100)
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Stranger)
	source := &recorder{World: w}
	if results, err := newReader(w).Read(t.Context(), source, job, key, read.AnyRoad); err != nil || !errors.Is(results[0].Err, code.NotAuthorized) {
		t.Fatalf("%v, %v", results, err)
	}
	if results, err := newReader(w).Read(t.Context(), source, job, key, read.AnyRoad); !errors.Is(err, code.Unavailable) {
		t.Fatalf("%v, %v", results, err)
	}
}

// A garbler is a gateway that spoils every answer.
type garbler struct{ *readtest.World }

func (g garbler) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	answers, err := g.World.Ask(ctx, q, want, avoid)
	for _, a := range answers {
		a[len(a)-1] ^= 1
	}
	return answers, err
}

func TestAGatewayCannotHideLiarsAmongTheHonest(t *testing.T) {
	w := readtest.New(t, 7)
	drafts, _ := w.Trade(1, 100)
	liars, now := seats(4, 2), time.Now()
	r := read.NewReader(w.Verifier, func() time.Time { return now })
	w.Break(readtest.Faults{Liars: liars, Lie: readtest.WrongShares})
	readOne(t, w, r, drafts[0].ID(), readtest.Settlement, read.AnyRoad)
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Settlement)
	if _, err := r.Read(t.Context(), garbler{w}, job, key, read.AnyRoad); !errors.Is(err, code.Unavailable) || r.Suspects() != liars {
		t.Errorf("suspects %b, %v", r.Suspects(), err)
	}
}

// A lateSource ends the context just as its answers come.
type lateSource struct {
	read.Source
	end context.CancelFunc
}

func (s lateSource) Ask(ctx context.Context, q *read.Query, want int, avoid quorum.Seats) (map[int][]byte, error) {
	defer s.end()
	return s.Source.Ask(ctx, q, want, avoid)
}

func TestAnswersThatComeTooLateAreNotOpened(t *testing.T) {
	w := readtest.New(t, 4)
	drafts, block := w.Trade(1, 100)
	job, key := jobFor(t, w, drafts[0].ID(), readtest.Author)
	ctx, end := context.WithCancel(t.Context())
	if _, err := newReader(w).Read(ctx, lateSource{w, end}, job, key, read.AnyRoad); !errors.Is(err, context.Canceled) {
		t.Errorf("a read: %v", err)
	}
	ctx, end = context.WithCancel(t.Context())
	if err := newReader(w).Confirm(ctx, lateSource{w, end}, &block.Header); !errors.Is(err, context.Canceled) {
		t.Errorf("a confirmation: %v", err)
	}
}
