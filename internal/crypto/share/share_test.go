package share_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

// gather returns what a reader makes of these seats' shares.
func gather(t testing.TB, shares []share.Share, seats quorum.Seats) (r group.Scalar, ciphertext []byte) {
	var keyShares []group.Scalar
	pieces := make([][]byte, len(shares))
	for seat := range seats.Each() {
		keyShares, pieces[seat] = append(keyShares, shares[seat].KeyShare), shares[seat].Piece
	}
	ciphertext, err := share.Decode(shares[0].Scope.Size, pieces)
	if err != nil {
		t.Fatal(err)
	}
	return share.Combine(seats, keyShares), ciphertext
}

// S1, S2.
func TestAnyThresholdOpensByBothRoads(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		for _, n := range []quorum.Size{4, 6, 7, 31, 64} {
			for _, size := range []int{1, 256, 257, 2048, share.MaxBody} {
				t.Run(fmt.Sprintf("n=%d/bytes=%d", n, size), func(t *testing.T) {
					w := sharetest.NewIn(t, n, form)
					d := w.Draft(t, size)
					shares, split := w.Splitter.Shares(d), w.Splitter.Split(d)
					for seat := range shares {
						if err := shares[seat].Check(); err != nil {
							t.Fatal(err)
						}
					}
					m := &shares[0].Commitment
					if _, _, err := split.Expand(w.Scope); err != nil || split.Commitment != *m || m.ID() != d.ID() {
						t.Fatalf("the split and the shares differ: %v", err)
					}
					if size := len(wire.Marshal(split)); size > share.MaxSplit {
						t.Errorf("a split of %d bytes", size)
					}

					r, ciphertext := gather(t, shares, w.Seats(n.Threshold()))
					keyShares, ok := share.Redo(w.Scope, m, &d.Trade, ciphertext)
					if !ok || !keyShares[3].Equal(&shares[3].KeyShare) {
						t.Error("redoing the split gives another")
					}
					bySecret, err := w.Opener.ByKeyShares(w.Scope, m, &r, ciphertext)
					if err != nil {
						t.Fatal(err)
					}
					byVault, again, err := w.Opener.ByVault(w.Scope, m, sharetest.Times(w.VaultSecret, m.R), ciphertext)
					if err != nil || !again.Equal(&r) {
						t.Fatalf("by the vault: %v", err)
					}
					for _, got := range []*share.Trade{bySecret, byVault} {
						if !bytes.Equal(got.Body, d.Body) || got.Author != w.Author.Address().Sign || got.To != w.Counterparty.Address() {
							t.Error("another trade came out")
						}
					}
				})
			}
		}
	})
}

// S3: the polynomial has full degree, so 21 shares miss r where 22 find it.
func TestOneShareTooFew(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 64, form)
		d := w.Splitter.Deal(w.Draft(t, 100))
		for count, want := range map[int]bool{21: false, 22: true} {
			r := share.Combine(quorum.Size(count).All(), d.KeyShares[:count])
			_, err := w.Opener.ByKeyShares(w.Scope, &d.Commitment, &r, d.Ciphertext)
			if (new(group.Point).BaseMul(&r).Encode() == d.Commitment.R) != want || errors.Is(err, code.BadShare) == want {
				t.Errorf("%d shares: %v", count, err)
			}
		}
	})
}

func TestSizes(t *testing.T) {
	for form, want := range map[share.Form]int{share.FirstForm: 104, share.KeyedForm: 112} {
		if got := form.PieceSize(share.ClassOf(2048), 64); got != want {
			t.Errorf("a piece of a 2 KB trade of the %v form has %d bytes", form, got)
		}
	}
	w := sharetest.New(t, 4)
	for size, want := range map[int]code.Code{0: code.Malformed, share.MaxBody + 1: code.TooLarge} {
		_, err := share.NewDraft(w.Author, w.Scope.Ledger, w.Author.Address(), make([]byte, size), w.Now, rand.Reader)
		if !errors.Is(err, want) {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestBadKeys(t *testing.T) {
	w := sharetest.New(t, 4)
	for _, key := range []group.Encoded{{}, {1}} {
		_, draft := share.NewDraft(w.Author, w.Scope.Ledger, share.Address{Read: key}, []byte("x"), w.Now, rand.Reader)
		_, splitter := share.NewSplitter(w.Scope, key, w.Audit, w.Delivery)
		_, opener := share.NewOpener(key, w.Audit)
		if draft == nil || splitter == nil || opener == nil {
			t.Errorf("%v was taken for a key", key)
		}
	}
	for _, delivery := range [][]group.Encoded{w.Delivery[:3], {{}, {}, {}, {1}}} {
		if _, err := share.NewSplitter(w.Scope, w.Vault, w.Audit, delivery); err == nil {
			t.Errorf("%v were taken for delivery keys", delivery)
		}
	}
}

// S5.
func TestReaders(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 4, form)
		first, second := w.Splitter.Split(w.Draft(t, 9)).Commitment, w.Splitter.Split(w.Draft(t, 9)).Commitment
		for _, keys := range []*share.Keys{w.Author, w.Counterparty} {
			p, ok := keys.ReaderKey(&first)
			_, grant := keys.GrantKey()
			if !ok || !first.Admits(sharetest.Public(p)) {
				t.Error("a reader is not admitted")
			}
			if second.Admits(sharetest.Public(p)) || first.Admits(keys.Address().Read) || first.Admits(grant) {
				t.Error("a key that could link two trades is admitted")
			}
		}
		if _, ok := share.NewKeys([32]byte{3}).ReaderKey(&first); ok {
			t.Error("a stranger has a reader's key")
		}
	})
}

// S3, S5: nothing of a trade or its members is in a split, or recurs in the next.
func TestSplitsShareNothing(t *testing.T) {
	w := sharetest.New(t, 7)
	body := bytes.Repeat([]byte("40 kWh at 0.21; "), 8)
	from, to := w.Author.Address(), w.Counterparty.Address()
	seen := bytes.Join([][]byte{body, wire.Marshal(&from), wire.Marshal(&to)}, nil)
	for range 2 {
		d, err := share.NewDraft(w.Author, w.Scope.Ledger, to, body, w.Now, w.Rand)
		if err != nil {
			t.Fatal(err)
		}
		const public = 1 + 8 + 8 + 4 + 1 // version, epoch, roster, birth, class
		data := wire.Marshal(w.Splitter.Split(d))[public:]
		for i := range len(data) - 12 {
			if bytes.Contains(seen, data[i:i+12]) {
				t.Fatalf("byte %d starts something seen before", i)
			}
		}
		seen = append(seen, data...)
	}
}

func TestDraftOutlivesACrashAndAnEpoch(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 7, form)
		d, restored := w.Draft(t, 500), new(share.Draft)
		if err := wire.Unmarshal(wire.Marshal(d), restored); err != nil {
			t.Fatal(err)
		}
		split := w.Splitter.Split(d)
		if !bytes.Equal(wire.Marshal(split), wire.Marshal(w.Splitter.Split(restored))) {
			t.Error("one draft gave two splits")
		}
		next := w.Scope
		next.Epoch++
		if _, _, err := split.Expand(next); !errors.Is(err, code.StaleEpoch) {
			t.Errorf("in the next epoch: %v", err)
		}
		if id := splitter(t, w, next).Split(restored).Commitment.ID(); id != d.ID() || id.Birth() != share.BirthAt(w.Now) {
			t.Errorf("the ID became %v", id)
		}
	})
}

func splitter(t testing.TB, w *sharetest.World, scope share.Scope) *share.Splitter {
	sp, err := share.NewSplitter(scope, w.Vault, w.Audit, w.Delivery[:scope.Size])
	if err != nil {
		t.Fatal(err)
	}
	return sp
}

func TestExpandRefuses(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 7, form)
		for name, spoil := range map[string]func(*share.Split){
			"a digest short":   func(s *share.Split) { s.Digests = s.Digests[1:] },
			"a seal short":     func(s *share.Split) { s.Sealed = s.Sealed[1:] },
			"a longer proof":   func(s *share.Split) { s.Proof = append(s.Proof, group.Scalar{}) },
			"no proof":         func(s *share.Split) { s.Proof = nil },
			"no ciphertext":    func(s *share.Split) { s.Ciphertext = nil },
			"no such class":    func(s *share.Split) { s.Commitment.Class = 200 },
			"other ciphertext": func(s *share.Split) { s.Ciphertext[9]++ },
			"another digest":   func(s *share.Split) { s.Digests[6][0]++ },
			"another T":        func(s *share.Split) { s.T = w.Vault },
		} {
			s := w.Splitter.Split(w.Draft(t, 10))
			spoil(s)
			if _, _, err := s.Expand(w.Scope); !errors.Is(err, code.BadShare) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// S1.
func TestEveryByteOfAShareCounts(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 7, form)
		data := wire.Marshal(&w.Splitter.Shares(w.Draft(t, 10))[2])
		for i := range data {
			data[i] ^= 4
			if s := new(share.Share); wire.Unmarshal(data, s) == nil && s.Check() == nil {
				t.Errorf("byte %d can change", i)
			}
			data[i] ^= 4
		}
	})
}

func FuzzShare(f *testing.F) {
	w := sharetest.New(f, 4)
	wiretest.Fuzz(f, func(_ *testing.T, s *share.Share) { s.Check() }, &w.Splitter.Shares(w.Draft(f, 10))[1], &w.Splitter.Shares(firstForm(f, 4).Draft(f, 10))[1])
}

func FuzzSplit(f *testing.F) {
	w := sharetest.New(f, 4)
	wiretest.Fuzz(f, func(_ *testing.T, s *share.Split) { s.Expand(w.Scope) }, w.Splitter.Split(w.Draft(f, 10)), w.Splitter.Split(firstForm(f, 4).Draft(f, 10)))
}

func FuzzDraft(f *testing.F) {
	w := sharetest.New(f, 4)
	wiretest.Fuzz(f, func(_ *testing.T, d *share.Draft) { w.Splitter.Split(d) }, w.Draft(f, 10), firstForm(f, 4).Draft(f, 10))
}

// FuzzPlaintext plays an author who encrypts anything at all.
func FuzzPlaintext(f *testing.F) {
	w := firstForm(f, 4)
	d := w.Draft(f, 10)
	m := w.Splitter.Split(d).Commitment
	f.Add(padded(w, d))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		verdict(t, w, &m, d.Secret, encrypt(sharetest.Times(d.Secret, w.Vault), d.ID(), plaintext))
	})
}

func BenchmarkTrade(b *testing.B) {
	for _, form := range []share.Form{share.FirstForm, share.KeyedForm} {
		b.Run(form.String(), func(b *testing.B) { benchmarkTrade(b, sharetest.NewIn(b, 64, form)) })
	}
}

func benchmarkTrade(b *testing.B, w *sharetest.World) {
	d := w.Draft(b, 2048)
	split, shares, seats := w.Splitter.Split(d), w.Splitter.Shares(d), w.Seats(22)
	m := &split.Commitment
	run := func(name string, step func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
	run("draft", func() { w.Draft(b, 2048) })
	run("split", func() { w.Splitter.Split(d) })
	run("scan", func() { w.Counterparty.ReaderKey(m) })
	run("gather", func() { gather(b, shares, seats) })
	run("redo", func() { share.Redo(w.Scope, m, &d.Trade, split.Ciphertext) })
	run("open", func() { w.Opener.BySecret(w.Scope, m, &d.Secret, split.Ciphertext) })
	shared := sharetest.Times(w.VaultSecret, m.R)
	attempts := []share.Attempt{{Commitment: m, Ciphertext: split.Ciphertext, Shared: shared}}
	w.Opener.OpenEach(w.Scope, attempts)
	advice := attempts[0].Advice()
	run("pushed", func() {
		attempts := w.Counterparty.TakeAdvice([]share.Commitment{*m}, []share.Advice{advice})
		attempts[0].Ciphertext = split.Ciphertext
		w.Opener.OpenEach(w.Scope, attempts)
		if attempts[0].Err != nil {
			b.Fatal(attempts[0].Err)
		}
	})
	run("first open", func() {
		opener, _ := share.NewOpener(w.Vault, w.Audit)
		opener.BySecret(w.Scope, m, &d.Secret, split.Ciphertext)
	})
	run("tables", func() { share.NewSplitter(w.Scope, w.Vault, w.Audit, w.Delivery) })
	run("open256", func() {
		w.Opener.OpenEach(w.Scope, slices.Repeat([]share.Attempt{{Commitment: m, Ciphertext: split.Ciphertext, Shared: shared}}, 256))
	})
	run("scan256", func() { w.Counterparty.MarkReadable(slices.Repeat([]share.Commitment{*m}, 256), make([]bool, 256)) })
}
