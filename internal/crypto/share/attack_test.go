package share_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"errors"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
)

func firstForm(t testing.TB, n quorum.Size) *sharetest.World {
	return sharetest.NewIn(t, n, share.FirstForm)
}

// padded and encrypt are a cheating author's own tools for the first form, written from the spec.
func padded(w *sharetest.World, d *share.Draft) []byte {
	plaintext := make([]byte, d.Commitment().CiphertextSize(w.Scope.Size)-12-16)
	copy(plaintext, wire.Marshal(&d.Plaintext))
	return plaintext
}

func encrypt(shared group.Encoded, id share.ID, plaintext []byte) []byte {
	key := digest.Sum(digest.TradeKey, shared[:], id[:])
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(block)
	nonce := digest.Sum(digest.TradeNonce, make([]byte, 32), plaintext)
	return aead.Seal(nonce[:12:12], nonce[:12], plaintext, nil)
}

// commitTo returns the commitment of a split that follows the recipe, for any ciphertext.
func commitTo(w *sharetest.World, d *share.Draft, ciphertext []byte) share.Commitment {
	return w.Splitter.Seal(share.Deal(w.Scope, w.Splitter.Deal(d).Commitment, &d.Trade, ciphertext)).Commitment
}

// verdict opens a ciphertext by both roads, and demands that they agree.
func verdict(t *testing.T, w *sharetest.World, m *share.Commitment, r group.Scalar, ciphertext []byte) error {
	t.Helper()
	a, bySecret := w.Opener.ByKeyShares(w.Scope, m, &r, ciphertext)
	b, _, byVault := w.Opener.ByVault(w.Scope, m, sharetest.Times(w.VaultSecret, m.R), ciphertext)
	if code.Of(bySecret) != code.Of(byVault) || bySecret == nil && !bytes.Equal(a.Body, b.Body) {
		t.Errorf("the roads part: %v and %v", bySecret, byVault)
	}
	return bySecret
}

// S3: a dealer copies an honest one's delivery key. It cannot unseal, but were the
// two pads equal, the gateway's XOR of the seals would relate their key shares.
// Knowing the copier's key share is more than such an attacker could hope for.
func TestCopiedDeliveryKey(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 7, form)
		const honest, copier = 1, 4
		w.Delivery[copier] = w.Delivery[honest]
		sp := splitter(t, w, w.Scope)
		d := sp.Deal(w.Draft(t, 10))
		s := sp.Seal(d)

		guess := d.KeyShares[copier].Bytes()
		subtle.XORBytes(guess[:], guess[:], s.Sealed[copier][:])
		subtle.XORBytes(guess[:], guess[:], s.Sealed[honest][:])
		if guess == d.KeyShares[honest].Bytes() {
			t.Error("equal keys gave equal pads")
		}
	})
}

// S3: a dealer posts the vault key or a member's read key as its delivery key, and
// learns its pad. That must be neither the trade's key nor a reader's.
func TestPadsServeNoOtherPurpose(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 4, form)
		w.Delivery[0], w.Delivery[1] = w.Vault, w.Counterparty.Address().Read
		sp := splitter(t, w, w.Scope)
		d := sp.Deal(w.Draft(t, 10))
		s := sp.Seal(d)
		for seat := range 2 {
			pad := d.KeyShares[seat].Bytes()
			subtle.XORBytes(pad[:], pad[:], s.Sealed[seat][:])
			block, _ := aes.NewCipher(pad[:])
			aead, _ := cipher.NewGCM(block)
			if _, err := aead.Open(nil, s.Ciphertext[:12], s.Ciphertext[12:], nil); err == nil ||
				s.Commitment.Admits(sharetest.Public(group.ScalarFromDigest(pad))) {
				t.Errorf("the pad of seat %d is a key", seat)
			}
		}
	})
}

// S3: two proofs with one g give r = (z − z′)/(d − d′). Whatever makes an author
// split a draft again under another challenge must also change g.
func TestOneBlindNeverMeetsTwoChallenges(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 8, form)
		draft := w.Draft(t, 10)
		first := w.Splitter.Split(draft)
		leaks := func(scope share.Scope, second *share.Split) bool {
			d1, d2 := share.Challenge(first.Commitment.Digest(w.Scope)), share.Challenge(second.Commitment.Digest(scope))
			var r group.Scalar
			r.Mul(r.Sub(&first.Proof[0], &second.Proof[0]), d1.Invert(d1.Sub(&d1, &d2)))
			return new(group.Point).BaseMul(&r).Encode() == first.Commitment.R
		}

		epoch, ledger, size := w.Scope, w.Scope, w.Scope
		epoch.Epoch++
		ledger.Ledger[0]++
		size.Size-- // the threshold, and so the ciphertext, stay the same
		for _, scope := range []share.Scope{epoch, ledger, size} {
			if leaks(scope, splitter(t, w, scope).Split(draft)) {
				t.Errorf("splitting again for %+v gives r away", scope)
			}
		}
		if leaks(w.Scope, w.Splitter.Under(1).Split(draft)) {
			t.Error("splitting again for another roster gives r away")
		}
		if !leaks(epoch, splitter(t, w, epoch).Seal(w.Splitter.Deal(draft))) {
			t.Error("the attack fails even when g is reused")
		}
		if w.Vault = w.Delivery[0]; leaks(w.Scope, splitter(t, w, w.Scope).Split(draft)) {
			t.Error("splitting again under another vault key gives r away")
		}
	})
}

// S3: a program wipes its draft's body between two splits, and has no fresh salt.
// Under one key and nonce, the XOR of the ciphertexts would be the body.
func TestAChangedDraftReusesNoKeyStream(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 4, form)
		d := w.Draft(t, 20)
		body, first := bytes.Clone(d.Body), w.Splitter.Split(d)
		clear(d.Body)
		xor := w.Splitter.Split(d).Ciphertext
		subtle.XORBytes(xor, xor, first.Ciphertext)
		if bytes.Contains(xor, body) {
			t.Error("two ciphertexts give the trade away")
		}
	})
}

// S4: a reader knows r and the author's signature, and saves the trade again.
func TestReaderCannotSaveATradeAgain(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 4, form)
		for name, change := range map[string]func(*share.Draft){
			"a later birth": func(d *share.Draft) { d.Birth++ },
			"a new secret":  func(d *share.Draft) { d.Secret = w.Scalar(); d.R = sharetest.Public(d.PointSecret()) },
			"other readers": func(d *share.Draft) { d.Readers[1][0]++ },
			"another buyer": func(d *share.Draft) { d.To = w.Author.Address() },
			"another price": func(d *share.Draft) { d.Body[0]++ },
			"another ledger": func(d *share.Draft) {
				other, _ := sharetest.NewDraft(w.Form, w.Author, digest.Hash{}, d.To, d.Body, w.Now)
				*d = *other
			},
		} {
			d := w.Draft(t, 10)
			change(d)
			s := w.Splitter.Split(d)
			if err := verdict(t, w, &s.Commitment, d.PointSecret(), s.Ciphertext); !errors.Is(err, code.MalformedTrade) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// junk lists the ways in which an author can spoil a padded plaintext.
var junk = []struct {
	name  string
	spoil func(plaintext []byte)
}{
	{"secret", func(p []byte) { p[0]++ }},
	{"secret out of range", func(p []byte) { p[31] = 0xff }},
	{"signature", func(p []byte) { p[130]++ }},
	{"length", func(p []byte) { copy(p[192:], "\xff\xff\xff\xff") }},
	{"padding", func(p []byte) { p[len(p)-1] = 1 }},
}

// S2.
func TestJunkIsJunkOnBothRoads(t *testing.T) {
	w := firstForm(t, 7)
	d := w.Draft(t, 10)
	s, shared := w.Splitter.Split(d), sharetest.Times(d.Secret, w.Vault)
	if !bytes.Equal(encrypt(shared, d.ID(), padded(w, d)), s.Ciphertext) {
		t.Fatal("the cheater's tools do not match ours")
	}
	ciphertexts := map[string][]byte{"noise": w.Bytes(len(s.Ciphertext)), "nothing": nil, "short": encrypt(shared, d.ID(), []byte("x"))}
	for _, j := range junk {
		plaintext := padded(w, d)
		j.spoil(plaintext)
		ciphertexts[j.name] = encrypt(shared, d.ID(), plaintext)
	}
	for name, ciphertext := range ciphertexts {
		m := s.Commitment
		if len(ciphertext) == len(s.Ciphertext) {
			m = commitTo(w, d, ciphertext) // so that the split is not what fails
		}
		if err := verdict(t, w, &m, d.Secret, ciphertext); !errors.Is(err, code.MalformedTrade) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// S2: the author encrypts under a point of its choosing, and liars send vault
// shares that combine to it. Everyone else would find the trade malformed.
func TestLiarsCannotSteerAReaderToAnotherKey(t *testing.T) {
	w := firstForm(t, 4)
	d, chosen := w.Draft(t, 10), sharetest.Public(w.Scalar())
	ciphertext := encrypt(chosen, d.ID(), padded(w, d))
	m := commitTo(w, d, ciphertext)
	if _, _, err := w.Opener.ByVault(w.Scope, &m, chosen, ciphertext); err == nil {
		t.Error("the trade opened")
	}
}

// S2: the author makes a second ciphertext that opens just as well, for liars to serve.
func TestSecondCiphertextIsNotVouchedFor(t *testing.T) {
	w := firstForm(t, 7)
	d := w.Draft(t, 10)
	m, id := w.Splitter.Split(d).Commitment, d.ID()
	d.Body[0]++
	d.Signature = w.Author.Signer().Sign(digest.Sum(digest.TradeSignature, w.Scope.Ledger[:], id[:],
		d.Readers[0][:], d.Readers[1][:], wire.Marshal(&d.To), d.Body))
	second := w.Splitter.Split(d)
	if err := verdict(t, w, &second.Commitment, d.Secret, second.Ciphertext); err != nil {
		t.Fatalf("the attack is not mounted: %v", err)
	}
	if err := verdict(t, w, &m, d.Secret, second.Ciphertext); !errors.Is(err, code.MalformedTrade) {
		t.Errorf("one commitment stands for two bodies: %v", err)
	}
}

// hiddenDebts lists ways in which an author can name a counterparty that cannot
// read the trade. It signs the draft afterwards.
var hiddenDebts = []struct {
	name string
	hide func(*sharetest.World, *share.Draft)
}{
	{"junk for the counterparty's tag", func(_ *sharetest.World, d *share.Draft) { d.Readers[1][0]++ }},
	{"the tags in each other's place", func(_ *sharetest.World, d *share.Draft) { slices.Reverse(d.Readers[:]) }},
	{"the tag of another member", func(w *sharetest.World, d *share.Draft) {
		d.Readers[1] = tagFor(d, sharetest.Times(d.Secret, w.Author.Address().Read))
	}},
	{"the identity for a read key", func(_ *sharetest.World, d *share.Draft) {
		d.To.Read, d.Readers[1] = group.Encoded{}, tagFor(d, group.Encoded{})
	}},
	{"no point for a read key", func(_ *sharetest.World, d *share.Draft) {
		d.To.Read, d.Readers[1] = group.Encoded{1}, tagFor(d, group.Encoded{})
	}},
}

// tagFor returns the counterparty's tag, given r times its read key.
func tagFor(d *share.Draft, shared group.Encoded) share.Tag {
	reader := sharetest.Public(group.HashToScalar(digest.CounterpartyKey, shared[:], d.R[:]))
	tag := digest.Sum(digest.ReaderTag, d.R[:], []byte{1}, reader[:])
	return share.Tag(tag[:])
}

// S6. The trades are judged in one batch, each between two honest ones.
func TestATradeThatItsCounterpartyCannotReadIsMalformed(t *testing.T) {
	w := firstForm(t, 7)
	var attempts []share.Attempt
	add := func(d *share.Draft) {
		s := w.Splitter.Split(d)
		attempts = append(attempts,
			share.Attempt{Commitment: &s.Commitment, Ciphertext: s.Ciphertext, Secret: &d.Secret},
			share.Attempt{Commitment: &s.Commitment, Ciphertext: s.Ciphertext, Shared: sharetest.Times(d.Secret, w.Vault)})
	}
	for _, debt := range hiddenDebts {
		d := w.Draft(t, 10)
		if tagFor(d, sharetest.Times(d.Secret, d.To.Read)) != d.Readers[1] {
			t.Fatal("the cheater's tools do not match ours")
		}
		debt.hide(w, d)
		d.Sign(w.Author, w.Scope.Ledger)
		add(d)
		add(w.Draft(t, 10))
	}
	w.Opener.OpenEach(w.Scope, attempts)
	for i, a := range attempts {
		_, readable := w.Counterparty.ReaderKey(a.Commitment)
		if honest := i%4 >= 2; readable != honest || (a.Trade != nil) != honest || errors.Is(a.Err, code.MalformedTrade) == honest {
			t.Errorf("%s, honest %v: readable %v, %v", hiddenDebts[i/4].name, honest, readable, a.Err)
		}
	}
}

// S1: shares off the polynomial fail at their own seats, and the rest still agree.
func TestSharesOffThePolynomial(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 64, form)
		d, victims := w.Splitter.Deal(w.Draft(t, 10)), w.Seats(21)
		for seat := range victims.Each() {
			d.KeyShares[seat] = w.Scalar()
		}
		shares := d.Shares(w.Scope)
		var failed quorum.Seats
		for seat := range shares {
			if shares[seat].Check() != nil {
				failed.Add(seat)
			}
		}
		r, ciphertext := gather(t, shares, ^victims)
		if failed != victims || !r.Equal(&d.F[0]) || !bytes.Equal(ciphertext, d.Ciphertext) {
			t.Errorf("failed at %b, want %b", failed, victims)
		}
		if err := verdict(t, w, &shares[0].Commitment, r, ciphertext); !errors.Is(err, code.MalformedTrade) {
			t.Errorf("a split that cannot be redone: %v", err)
		}
	})
}

// A controller restored from an image may draw the same nonce again.
func TestRepeatedRandomness(t *testing.T) {
	w := sharetest.New(t, 4)
	seen := map[group.Encoded]bool{}
	for _, to := range []*share.Keys{w.Author, w.Counterparty} {
		for _, body := range []string{"buy", "sell"} {
			d, err := share.NewDraft(w.Author, w.Scope.Ledger, to.Address(), []byte(body), w.Now, bytes.NewReader(make([]byte, 32)))
			if err != nil || seen[d.R] {
				t.Fatalf("two trades have one secret: %v", err)
			}
			seen[d.R] = true
			for _, key := range []string{"order-1", "order-2"} {
				slot := w.Author.Slot(w.Scope.Ledger, share.Undated, key)
				d, err := share.NewDraftIn(slot, w.Author, w.Scope.Ledger, to.Address(), []byte(body), bytes.NewReader(make([]byte, 32)))
				if err != nil || seen[d.R] {
					t.Fatalf("two orders have one secret: %v", err)
				}
				seen[d.R] = true
			}
		}
	}
}
