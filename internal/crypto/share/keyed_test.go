package share_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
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

// An audited world has an audit key, which is the identity if its secret is zero.
type audited struct {
	*sharetest.World
	secret group.Scalar
}

func withAuditKey(t testing.TB, n quorum.Size, secret uint64) audited {
	w := audited{sharetest.New(t, n), group.ScalarOf(secret)}
	w.Audit = sharetest.Public(w.secret)
	w.Splitter = splitter(t, w.World, w.Scope).Under(5)
	opener, err := share.NewOpener(w.Vault, w.Audit)
	if err != nil {
		t.Fatal(err)
	}
	w.Opener = opener
	return w
}

// A cheat changes what an author has computed, before the next step uses it.
type cheat struct {
	name       string
	draft      func(*share.Draft) // before it is signed
	keys       func(vault *group.Encoded, readers *[3]group.Encoded)
	plaintext  func([]byte)
	ciphertext func([]byte)
	dealing    func(*share.Dealing)
}

func apply[T any](change func(T), to T) {
	if change != nil {
		change(to)
	}
}

// A saved trade is what nodes keep, with the r that its key shares give and the point that its wraps are under.
type saved struct {
	share.Commitment
	ciphertext []byte
	u, r       group.Scalar
	vaulted    group.Encoded
}

const keyedHead = 12 + 32 + 3*32

func h4(name string, parts ...[]byte) digest.Hash {
	return digest.Sum(digest.Label("sealed/4/"+name), parts...)
}

// keyedTag returns a party's tag, given r times its read key.
func keyedTag(d *share.Draft, party byte, shared group.Encoded) share.Tag {
	id := d.ID()
	return sharetest.Tag(d, party, group.ScalarFromDigest(h4("party-key", []byte{party}, shared[:], d.R[:], id[:])))
}

// save is a cheating author's own way to encrypt a draft, written from the spec.
func (w audited) save(honest *share.Draft, by cheat) *saved {
	d := *honest
	apply(by.draft, &d)
	d.Sign(w.Author, w.Scope.Ledger)
	m, id, u, point := d.Commitment(), d.ID(), d.Secret.Bytes(), sharetest.Public(d.Secret)
	m.Roster = 5

	padded := make([]byte, m.CiphertextSize(w.Scope.Size)-keyedHead-16)
	copy(padded, slices.Concat(d.Order[:], d.Author[:], d.AuthorRead[:], d.To.Sign[:], d.To.Read[:], d.Signature[:],
		binary.BigEndian.AppendUint32(nil, uint32(len(d.Body))), d.Body))
	apply(by.plaintext, padded)

	vault, readers := w.Vault, [3]group.Encoded{d.AuthorRead, d.To.Read, w.Audit}
	if by.keys != nil {
		by.keys(&vault, &readers)
	}
	r := group.ScalarFromDigest(h4("trade-point", u[:]))
	vaulted, nonce := sharetest.Times(r, vault), digest.Sum(digest.TradeNonce, make([]byte, 32), padded)
	ciphertext := slices.Concat(nonce[:12], point[:])
	for reader, key := range readers {
		shared := sharetest.Times(d.Secret, key)
		wrap := h4("trade-wrap", []byte{byte(reader)}, vaulted[:], shared[:], point[:], id[:])
		subtle.XORBytes(wrap[:], wrap[:], u[:])
		ciphertext = append(ciphertext, wrap[:]...)
	}
	key := h4("trade-key", u[:], id[:])
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(block)
	ciphertext = aead.Seal(ciphertext, nonce[:12], padded, nil)
	apply(by.ciphertext, ciphertext)

	dealing := share.Deal(w.Scope, m, &d.Trade, ciphertext)
	apply(by.dealing, dealing)
	return &saved{dealing.Shares(w.Scope)[0].Commitment, ciphertext, d.Secret, r, vaulted}
}

// attempts returns those of each reader that the trade admits, on both roads and at the point to which liars could steer it.
func (w audited) attempts(s *saved) (attempts []share.Attempt) {
	recipients := []share.Recipient{share.AuditSecretOf(w.secret).Recipient()}
	for _, party := range []*share.Keys{w.Author, w.Counterparty} {
		if key, ok := party.ReaderKey(&s.Commitment); ok {
			recipients = append(recipients, party.Recipient(&s.Commitment, &key))
		}
	}
	for _, recipient := range recipients {
		a := share.Attempt{Commitment: &s.Commitment, Ciphertext: s.ciphertext, Recipient: recipient}
		byKeyShares, byVault, steered := a, a, a
		byKeyShares.Secret, byVault.Shared, steered.Shared = &s.r, sharetest.Times(w.VaultSecret, s.R), s.vaulted
		attempts = append(attempts, byKeyShares, byVault, steered)
	}
	return attempts
}

// refusedByAll judges a trade in one batch with an honest one, and as a disclosure.
func (w audited) refusedByAll(t *testing.T, name string, s, honest *saved) {
	t.Helper()
	attempts := w.attempts(s)
	cheated := len(attempts)
	attempts = append(attempts, w.attempts(honest)[0])
	w.Opener.OpenEach(w.Scope, attempts)
	for i, a := range attempts {
		if i < cheated && (a.Trade != nil || !errors.Is(a.Err, code.MalformedTrade)) || i >= cheated && a.Trade == nil {
			t.Errorf("%s: attempt %d of %d: %v", name, i, cheated, a.Err)
		}
	}
	if _, err := w.Opener.BySecret(w.Scope, &s.Commitment, &s.u, s.ciphertext); !errors.Is(err, code.MalformedTrade) {
		t.Errorf("%s: as a disclosure: %v", name, err)
	}
}

// S2, S6.
func TestAllThreeReadersOpenAKeyedTrade(t *testing.T) {
	for _, n := range []quorum.Size{4, 7, 64} {
		for _, secret := range []uint64{0, 17} {
			for _, size := range []int{1, 256, 257, 2048, share.MaxBody} {
				w := withAuditKey(t, n, secret)
				d := w.Draft(t, size)
				s, split := w.save(d, cheat{}), w.Splitter.Split(d)
				if split.Commitment != s.Commitment || !bytes.Equal(split.Ciphertext, s.ciphertext) {
					t.Fatal("the cheater's tools do not match ours")
				}
				attempts := w.attempts(s)
				w.Opener.OpenEach(w.Scope, attempts)
				opened := 0
				for _, a := range attempts {
					if got := a.Trade; got != nil && bytes.Equal(got.Body, d.Body) && got.From() == w.Author.Address() && got.Secret.Equal(&d.Secret) {
						opened++
					}
				}
				if _, err := w.Opener.BySecret(w.Scope, &s.Commitment, &d.Secret, s.ciphertext); err != nil || opened != 9 {
					t.Errorf("%d seats, audit key %d, %d bytes: %d of 9 attempts open it, and a disclosure gives %v", n, secret, size, opened, err)
				}
			}
		}
	}
}

func flip(i int) func([]byte) { return func(b []byte) { b[i] ^= 1 } }

// keyedCheats has one cheat for each step of the verdict. Dealers accept them all.
func keyedCheats(w audited) []cheat {
	stranger := share.NewKeys([32]byte{3}).Address().Read
	wrapFor := func(reader int, key group.Encoded) func(*group.Encoded, *[3]group.Encoded) {
		return func(_ *group.Encoded, readers *[3]group.Encoded) { readers[reader] = key }
	}
	named := func(party byte, key group.Encoded) func(*share.Draft) {
		return func(d *share.Draft) {
			*[]*group.Encoded{&d.AuthorRead, &d.To.Read}[party] = key
			d.Readers[party] = keyedTag(d, party, group.Encoded{})
		}
	}
	tagged := func(party byte) func(*share.Draft) {
		return func(d *share.Draft) {
			d.Readers[party] = keyedTag(d, party, sharetest.Times(d.PointSecret(), stranger))
		}
	}
	return []cheat{
		{name: "another U", ciphertext: func(c []byte) { copy(c[12:], stranger[:]) }},
		{name: "the author's wrap is for a stranger", keys: wrapFor(0, stranger)},
		{name: "the counterparty's wrap is for a stranger", keys: wrapFor(1, stranger)},
		{name: "the third wrap is for another audit key", keys: wrapFor(2, stranger)},
		{name: "wraps under another vault key, to which liars steer the vault road", keys: func(vault *group.Encoded, _ *[3]group.Encoded) { *vault = stranger }},
		{name: "it does not decrypt", ciphertext: flip(keyedHead)},
		{name: "wrong order secret", plaintext: flip(0)},
		{name: "wrong signature", plaintext: flip(150)},
		{name: "wrong length", plaintext: func(p []byte) { copy(p[208:], "\xff\xff\xff\xff") }},
		{name: "wrong padding", plaintext: func(p []byte) { p[len(p)-1] = 1 }},
		{name: "an empty body", draft: func(d *share.Draft) { d.Body = nil }},
		{name: "the tag of a stranger for the author", draft: tagged(0)},
		{name: "the tag of a stranger for the counterparty", draft: tagged(1)},
		{name: "the tags in each other's place", draft: func(d *share.Draft) { slices.Reverse(d.Readers[:]) }},
		{name: "the identity for the author's read key", draft: named(0, group.Encoded{})},
		{name: "the identity for the counterparty's read key", draft: named(1, group.Encoded{})},
		{name: "no point for the author's read key", draft: named(0, group.Encoded{1})},
		{name: "no point for the counterparty's read key", draft: named(1, group.Encoded{1})},
		{name: "zero for u", draft: func(d *share.Draft) {
			d.Secret = group.Scalar{}
			d.R = sharetest.Public(d.PointSecret())
			for party, key := range []group.Encoded{d.AuthorRead, d.To.Read} {
				d.Readers[party] = keyedTag(d, byte(party), sharetest.Times(d.PointSecret(), key))
			}
		}},
		{name: "a polynomial of the author's own", dealing: func(d *share.Dealing) {
			d.F[1] = group.ScalarOf(9)
			d.F.AtSeats(d.KeyShares)
		}},
		{name: "a reader moves the trade to an ID of its own", dealing: func(d *share.Dealing) { w.Rekey(d, group.ScalarOf(9)) }},
	}
}

// S2, S6: whatever the author spoils, no reader accepts the trade on any road.
func TestNoCheatSplitsTheReaders(t *testing.T) {
	for _, secret := range []uint64{0, 17} {
		w := withAuditKey(t, 4, secret)
		d := w.Draft(t, 6)
		honest, cheats := w.save(d, cheat{}), keyedCheats(w)
		if secret != 0 {
			cheats = append(cheats, cheat{name: "the third wrap is for no audit key", keys: func(_ *group.Encoded, readers *[3]group.Encoded) { readers[2] = group.Encoded{} }})
			for i := range honest.ciphertext {
				cheats = append(cheats, cheat{name: "a byte of the ciphertext", ciphertext: flip(i)})
			}
			for i := range len(honest.ciphertext) - keyedHead - 16 {
				cheats = append(cheats, cheat{name: "a byte of the plaintext", plaintext: flip(i)})
			}
			for i := range 32 {
				cheats = append(cheats, cheat{name: "a byte of a tag", draft: func(d *share.Draft) { d.Readers[i/16][i%16] ^= 1 }})
			}
		}
		for _, by := range cheats {
			w.refusedByAll(t, by.name, w.save(d, by), honest)
		}
	}
}

// S2: the author makes a second ciphertext under the same secret, for liars to serve.
func TestAKeyedCommitmentVouchesForOneCiphertext(t *testing.T) {
	w := withAuditKey(t, 7, 17)
	d := w.Draft(t, 10)
	honest, second := w.save(d, cheat{}), w.save(d, cheat{draft: func(d *share.Draft) { d.Body = []byte("never saved") }})
	second.Commitment = honest.Commitment
	w.refusedByAll(t, "a second body", second, honest)
	attempts := w.attempts(second)
	w.Opener.OpenEach(w.Scope, attempts)
	if slices.ContainsFunc(attempts, func(a share.Attempt) bool { return a.Vouched }) {
		t.Error("a ciphertext that was never saved is vouched for, and so would blame the author")
	}
}

// S3: under an audit key, a body takes the dealers and one of three keys.
func TestABodyTakesTheDealersAndAReader(t *testing.T) {
	w := withAuditKey(t, 7, 17)
	s := w.save(w.Draft(t, 10), cheat{})
	if _, err := w.Opener.ByKeyShares(w.Scope, &s.Commitment, &s.r, s.ciphertext); !errors.Is(err, code.NoAuditKey) {
		t.Errorf("with r alone: %v", err)
	}
	for _, known := range []group.Scalar{{}, s.r, w.VaultSecret} { // to a bad committee
		opener, _ := share.NewOpener(w.Vault, sharetest.Public(known))
		attempts := []share.Attempt{{Commitment: &s.Commitment, Ciphertext: s.ciphertext, Secret: &s.r, Recipient: share.AuditSecretOf(known).Recipient()}}
		if opener.OpenEach(w.Scope, attempts); attempts[0].Trade != nil || attempts[0].Vouched {
			t.Error("the dealers alone decrypt it")
		}
	}
	attempts := w.attempts(s)
	for i := range attempts {
		attempts[i].Secret, attempts[i].Shared = nil, []group.Encoded{{}, s.R, w.Vault}[i%3]
	}
	w.Opener.OpenEach(w.Scope, attempts)
	if slices.ContainsFunc(attempts, func(a share.Attempt) bool { return a.Trade != nil || a.Secret != nil }) {
		t.Error("a reader opens it without the dealers")
	}
}

// S7.
func TestASlotDependsOnTheCardTheLedgerAndTheKeyAlone(t *testing.T) {
	w := withAuditKey(t, 7, 0)
	ledger := w.Scope.Ledger
	slot := w.Author.Slot(ledger, 9, "order-17")
	ids := map[share.ID]bool{slot.ID(): true}
	for _, other := range []share.Slot{
		w.Counterparty.Slot(ledger, 9, "order-17"), w.Author.Slot(digest.Hash{}, 9, "order-17"),
		w.Author.Slot(ledger, 10, "order-17"), w.Author.Slot(ledger, 9, "order-18"),
	} {
		id := other.ID()
		copy(id[:4], "\x00\x00\x00\x09")
		if ids[id] {
			t.Errorf("two slots have the serial of %v", id)
		}
		ids[id] = true
	}

	draft := func(to *share.Keys, body string) *share.Draft {
		d, err := share.NewDraftIn(slot, w.Author, ledger, to.Address(), []byte(body), w.Rand)
		if err != nil || d.ID() != slot.ID() || d.ID().Birth() != 9 {
			t.Fatalf("a draft does not have its slot's ID: %v", err)
		}
		return d
	}
	winner := w.save(draft(w.Counterparty, "42 kWh"), cheat{})
	for _, d := range []*share.Draft{draft(w.Counterparty, "42 kWh"), draft(w.Counterparty, "43 kWh"), draft(w.Author, "42 kWh")} {
		loser := w.save(d, cheat{})
		if loser.R == winner.R || loser.Readers[0] == winner.Readers[0] || loser.Readers[1] == winner.Readers[1] {
			t.Error("two drafts in one slot share a secret")
		}
		_, bySecret := w.Opener.BySecret(w.Scope, &loser.Commitment, &winner.u, loser.ciphertext)
		_, _, byVault := w.Opener.ByVault(w.Scope, &loser.Commitment, winner.vaulted, loser.ciphertext)
		if bySecret == nil || byVault == nil {
			t.Error("the winner's reader opens a loser")
		}
	}
}

// S5: a tag that is copied, with its R, to a trade under another ID matches nobody.
func TestCopiedTagsMatchNobody(t *testing.T) {
	w := withAuditKey(t, 4, 0)
	copied := w.save(w.Draft(t, 10), cheat{dealing: func(d *share.Dealing) { w.Rekey(d, w.Scalar()) }})
	for _, party := range []*share.Keys{w.Author, w.Counterparty} {
		marks := []bool{false}
		party.MarkReadable([]share.Commitment{copied.Commitment}, marks)
		if _, ok := party.ReaderKey(&copied.Commitment); ok || marks[0] {
			t.Error("a party finds the copy")
		}
	}
}

func TestEveryByteOfADraftCounts(t *testing.T) {
	sharetest.InBothForms(t, func(t *testing.T, form share.Form) {
		w := sharetest.NewIn(t, 4, form)
		data := wire.Marshal(w.Draft(t, 10))
		sound := func() bool {
			d := new(share.Draft)
			return wire.Unmarshal(data, d) == nil && d.Form == form && d.Sound(w.Scope.Ledger)
		}
		if !sound() {
			t.Fatal("the draft is not sound")
		}
		for i := range data {
			data[i] ^= 1
			if sound() {
				t.Errorf("byte %d can change", i)
			}
			data[i] ^= 1
		}
	})
}

// FuzzKeyedPlaintext plays an author who encrypts anything at all. Its readers must agree.
func FuzzKeyedPlaintext(f *testing.F) {
	w := withAuditKey(f, 4, 17)
	d := w.Draft(f, 10)
	f.Add(wire.Marshal(&d.Plaintext))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		attempts := w.attempts(w.save(d, cheat{plaintext: func(p []byte) { copy(p, plaintext) }}))
		w.Opener.OpenEach(w.Scope, attempts)
		for _, a := range attempts {
			if code.Of(a.Err) != code.Of(attempts[0].Err) {
				t.Errorf("the readers part: %v and %v", a.Err, attempts[0].Err)
			}
		}
	})
}
