package read_test

import (
	"bytes"
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

// respond is all of a dealer's part.
func respond(q *read.Query, h *read.Holding) (*read.Answer, error) {
	d, err := read.Disclose(q, h)
	if err != nil {
		return nil, err
	}
	return d.Seal(q, h)
}

func queryBy(who *share.Keys, b *readtest.Block, secret read.Secret, text read.Text, trades ...int) *read.Query {
	key, ok := who.ReaderKey(new(b.Manifest.At(trades[0])))
	if !ok {
		key, _ = who.GrantKey()
	}
	return &read.Query{
		Epoch: 1, Height: b.Header.Height, Trades: trades, Secret: secret, Text: text,
		Reader: sharetest.Public(key), Ephemeral: sharetest.Public(group.ScalarOf(7)),
	}
}

func eachKind(do func(read.Secret, read.Text)) {
	for secret := range read.ProvenVaultShares + 1 {
		for text := range read.Columns + 1 {
			do(secret, text)
		}
	}
}

func TestAStrangerIsToldNothing(t *testing.T) { sharetest.InBothForms(t, aStrangerIsToldNothing) }

func aStrangerIsToldNothing(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 4, form)
	_, b := w.Trade(2, 100)
	nothing := wire.Marshal(&read.Disclosure{Parts: []read.Part{{Verdict: read.Denied}}})
	eachKind(func(secret read.Secret, text read.Text) {
		neighbour := queryBy(readtest.Author, b, secret, text, 0)
		neighbour.Trades[0] = 1
		for _, q := range []*read.Query{queryBy(readtest.Stranger, b, secret, text, 0), queryBy(readtest.Regulator, b, secret, text, 1), neighbour} {
			if d, err := read.Disclose(q, w.Holding(b, 1, 0)); err != nil || !bytes.Equal(wire.Marshal(d), nothing) {
				t.Errorf("%+v: %+v, %v", q, d, err)
			}
		}
	})

	// One trade of its own does not buy the shares of another.
	for secret := read.KeyShares; secret <= read.ProvenVaultShares; secret++ {
		d, err := read.Disclose(queryBy(readtest.Author, b, secret, read.Columns, 0, 1), w.Holding(b, 1, 0))
		if err != nil || d.Parts[0].Verdict != read.Given || d.Parts[1] != (read.Part{Verdict: read.Denied}) {
			t.Errorf("%+v, %v", d, err)
		}
	}
}

// A commitment that copies a victim's R and names the attacker as its reader can
// get into a batch, but never counts.
func TestOnlyTradesThatCountAreServed(t *testing.T) {
	sharetest.InBothForms(t, onlyTradesThatCountAreServed)
}

func onlyTradesThatCountAreServed(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 4, form)
	drafts, _ := w.Trade(1, 100)
	b, err := w.Save(0, w.Splitter().Split(w.Draft(100)), w.Splitter().Split(drafts[0]))
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		spoil func(*read.Query)
		want  code.Code
	}{
		"as it is":                          {func(*read.Query) {}, ""},
		"not counted":                       {func(q *read.Query) { q.Trades = []int{1} }, code.UnknownID},
		"past the batch":                    {func(q *read.Query) { q.Trades = []int{2} }, code.UnknownID},
		"another entry":                     {func(q *read.Query) { q.Entry = 1 }, code.UnknownID},
		"another block":                     {func(q *read.Query) { q.Height-- }, code.UnknownID},
		"no trades":                         {func(q *read.Query) { q.Trades = nil }, code.Malformed},
		"a trade twice":                     {func(q *read.Query) { q.Trades = []int{0, 0} }, code.Malformed},
		"the identity":                      {func(q *read.Query) { q.Reader = group.Encoded{} }, code.Malformed},
		"the identity as the ephemeral key": {func(q *read.Query) { q.Ephemeral = group.Encoded{} }, code.Malformed},
		"no point as the ephemeral key":     {func(q *read.Query) { q.Ephemeral = group.Encoded{1} }, code.Malformed},
		"no point at all":                   {func(q *read.Query) { q.Reader = group.Encoded{1} }, code.Malformed},
	} {
		q := queryBy(readtest.Settlement, b, read.VaultShares, read.Columns, 0)
		test.spoil(q)
		if _, err := respond(q, w.Holding(b, 1, 0)); code.Of(err) != test.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnswersShowNoSecret(t *testing.T) { sharetest.InBothForms(t, answersShowNoSecret) }

func answersShowNoSecret(t *testing.T, form share.Form) {
	w := readtest.NewIn(t, 4, form)
	drafts, b := w.Trade(1, 100)
	h, r := w.Holding(b, 1, 0), drafts[0].R
	point, _ := r.Decode()
	keyShare, partial := h.KeyShares[0], sharetest.Times(h.Vault.Secret, r)
	var padPoint [1]group.Encoded
	h.Delivery.MulEach([]group.Point{point}, padPoint[:])
	eachKind(func(secret read.Secret, text read.Text) {
		// Naming the trade's R as the reader makes the dealer compute the point behind its pad.
		oracle := queryBy(readtest.Author, b, secret, text, 0)
		oracle.Reader, oracle.Ephemeral = r, r
		for _, q := range []*read.Query{queryBy(readtest.Author, b, secret, text, 0), oracle} {
			a, err := respond(q, h)
			if err != nil {
				t.Fatal(err)
			}
			for _, secret := range [][32]byte{keyShare, partial, padPoint[0]} {
				if bytes.Contains(a.Sealed, secret[:8]) {
					t.Errorf("%+v: a secret is in the clear", q)
				}
			}
			if again, _ := respond(q, h); bytes.Equal(again.Sealed[:12], a.Sealed[:12]) {
				t.Error("a replayed query reuses a nonce")
			}

			other := *q
			other.Ephemeral = sharetest.Public(group.ScalarOf(8))
			if _, err := read.Unseal(&other, h, a); !errors.Is(err, code.Unauthenticated) {
				t.Errorf("the answer passes for that of another query: %v", err)
			}
			if _, err := read.Unseal(q, h, a); err != nil {
				t.Error(err)
			}
		}
	})
}

// One nonce in two proofs would give the dealer's vault share to whoever can flip a bit in either.
func TestAReplayedQueryGetsAnotherProof(t *testing.T) {
	w := readtest.New(t, 4)
	_, b := w.Trade(1, 100)
	q, h := queryBy(readtest.Author, b, read.ProvenVaultShares, read.NoText, 0), w.Holding(b, 1, 0)
	first, _ := read.Disclose(q, h)
	second, _ := read.Disclose(q, h)
	if first.Proof.Challenge.Equal(&second.Proof.Challenge) {
		t.Error("the proof's nonce repeats")
	}
}

func FuzzQuery(f *testing.F) {
	w := readtest.New(f, 4)
	_, b := w.Trade(9, 100)
	var seeds []*read.Query
	eachKind(func(secret read.Secret, text read.Text) {
		seeds = append(seeds, queryBy(readtest.Settlement, b, secret, text, 8), queryBy(readtest.Regulator, b, secret, text, 1, 2))
	})
	wiretest.Fuzz(f, func(t *testing.T, q *read.Query) {
		if a, err := respond(q, w.Holding(b, 1, 0)); err == nil && len(wire.Marshal(a)) > read.MaxAnswer {
			t.Error("the answer is over the limit")
		}
	}, seeds...)
}

func FuzzAnswer(f *testing.F) { wiretest.Fuzz(f, nil, &read.Answer{Sealed: []byte("sealed")}) }

// FuzzDisclosure has a liar seal whatever it likes, on every rung.
func FuzzDisclosure(f *testing.F) {
	w := readtest.New(f, 4)
	drafts, b := w.Trade(1, 100)
	var seeds []*read.Disclosure
	eachKind(func(secret read.Secret, text read.Text) {
		d, _ := read.Disclose(queryBy(readtest.Author, b, secret, text, 0), w.Holding(b, 1, 0))
		seeds = append(seeds, d)
	})
	wiretest.Fuzz(f, func(t *testing.T, said *read.Disclosure) {
		w.Break(readtest.Faults{Liars: 1, Down: 2, Lie: func(q *read.Query, h *read.Holding, d *read.Disclosure) {
			if q.Secret == read.KeyShares && len(said.Pieces) > 0 && said.Pieces[0].Run != nil {
				readtest.WrongShares(q, h, d) // up to where runs are read
			} else {
				*d = *said
			}
		}})
		for _, road := range roads {
			wantTrades(t, drafts, readOne(t, w, newReader(w), drafts[0].ID(), readtest.Author, road))
			wantTrades(t, drafts, readBlock(t, w, newReader(w), b, readtest.Settlement, road)...)
		}
		w.Queries()
	}, seeds...)
}

// A thief names itself as the reader of a victim's R, and picks T after the
// challenge, so that the Schnorr equation holds without r. A lying gateway puts the
// copy ahead of the victim's trade, in a batch that a quorum acknowledges.
func TestACopiedRNamesNoNewReader(t *testing.T) {
	copiedRNamesNoNewReader(t, readtest.New(t, 4))
	copiedRNamesNoNewReader(t, readtest.AtSecondVersion(t, 4))
}

func copiedRNamesNoNewReader(t *testing.T, w *readtest.World) {
	scope, victim := w.Splitter().Scope(), w.Splitter().Split(w.Draft(100))
	p, thief := readtest.Stranger.GrantKey()
	dealing := w.Splitter().Deal(w.Draft(100))
	dealing.Commitment.R = victim.Commitment.R
	tag := digest.Sum(digest.ReaderTag, victim.Commitment.R[:], []byte{0}, thief[:])
	dealing.Commitment.Readers[0] = share.Tag(tag[:])
	copied, err := batch.Prepare(scope, w.Splitter().Seal(dealing))
	if err != nil || !copied.Split.Commitment.Admits(sharetest.Public(p)) {
		t.Fatalf("the attack is not mounted properly: %v", err)
	}
	r, _ := victim.Commitment.R.Decode()
	var simulated group.Point
	simulated.Sub(simulated.BaseMul(&copied.Split.Proof[0]), r.Mul(new(share.Challenge(copied.Digest)), &r))
	copied.Split.T = simulated.Encode()
	if w.Form() == share.KeyedForm {
		// T goes into e, so the thief cannot pick it last, and the batch gets no ack at all.
		if b := w.Order(0, copied); len(b.Body.Entries[0].Certificate.Acks) != 0 {
			t.Error("a dealer acknowledged the copy")
		}
		return
	}
	genuine, _ := batch.Prepare(scope, victim)

	b := w.Order(0, copied, genuine)
	if entry := &b.Body.Entries[0]; len(entry.Certificate.Acks) != 4 || !entry.Counted.Equal(batch.Bitmap{0b10}) {
		t.Fatalf("%d acks, and the trades %b count", len(entry.Certificate.Acks), entry.Counted)
	}
	eachKind(func(secret read.Secret, text read.Text) {
		for index := range 2 {
			q := &read.Query{Epoch: 1, Height: b.Header.Height, Trades: []int{index}, Reader: thief, Secret: secret, Text: text}
			if d, err := read.Disclose(q, w.Holding(b, 1, 0)); err == nil && d.Parts[0].Verdict != read.Denied {
				t.Errorf("the thief may read trade %d", index)
			}
		}
	})
}

// A dealer reads an old batch into a buffer that the next query uses again.
func TestAListableQuerysDisclosureOutlivesTheHolding(t *testing.T) {
	w := readtest.New(t, 4)
	_, b := w.Trade(1, 100)
	h := w.Holding(b, 1, 0)
	d, err := read.Disclose(queryBy(readtest.Author, b, read.KeyShares, read.Pieces, 0), h)
	if err != nil || len(d.Pieces) != 1 {
		t.Fatalf("the reader got no piece: %v", err)
	}
	before := wire.Marshal(d)
	clear(h.Columns[0].Pieces)
	clear(h.Manifest.Commitments)
	if !bytes.Equal(wire.Marshal(d), before) {
		t.Error("the disclosure changed with the batch's memory")
	}
}
