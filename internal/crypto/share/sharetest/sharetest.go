// Package sharetest makes a committee whose every secret a test can see.
package sharetest

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
)

// A World is a committee and two members. It is the same in every run, and is not
// safe for concurrent use.
type World struct {
	Scope share.Scope
	Form  share.Form // of its drafts
	Rand  *rand.ChaCha8
	Now   time.Time

	VaultSecret     group.Scalar
	Vault           group.Encoded
	Audit           group.Encoded // the identity
	DeliverySecrets []group.Scalar
	Delivery        []group.Encoded
	Signers         []*sign.PrivateKey
	Signing         []sign.PublicKey

	Author, Counterparty *share.Keys
	Splitter             *share.Splitter
	Opener               *share.Opener
}

// New returns a World with n seats, whose drafts are keyed.
func New(t testing.TB, n quorum.Size) *World { return NewIn(t, n, share.KeyedForm) }

// NewIn is New for drafts of either form.
func NewIn(t testing.TB, n quorum.Size, form share.Form) *World {
	t.Helper()
	w := &World{
		Form:  form,
		Scope: share.Scope{Ledger: digest.Hash{0: 't', 31: 'w'}, Epoch: 3, Size: n},
		Rand:  rand.NewChaCha8([32]byte{byte(n)}), Now: time.Unix(1_800_000_000, 0),
		Author: share.NewKeys([32]byte{1}), Counterparty: share.NewKeys([32]byte{2}),
	}
	w.VaultSecret = w.Scalar()
	w.Vault = Public(w.VaultSecret)
	for range n {
		y, signer := w.Scalar(), sign.KeyFromSeed([32]byte(w.Bytes(32)))
		w.DeliverySecrets, w.Delivery = append(w.DeliverySecrets, y), append(w.Delivery, Public(y))
		w.Signers, w.Signing = append(w.Signers, signer), append(w.Signing, signer.Public())
	}
	var err error
	if w.Splitter, err = share.NewSplitter(w.Scope, w.Vault, w.Audit, w.Delivery); err != nil {
		t.Fatal(err)
	}
	w.Opener, err = share.NewOpener(w.Vault, w.Audit)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// Bytes returns random bytes.
func (w *World) Bytes(size int) []byte {
	b := make([]byte, size)
	w.Rand.Read(b)
	return b
}

// Scalar returns a random scalar.
func (w *World) Scalar() group.Scalar { return group.ScalarFromDigest(digest.Hash(w.Bytes(32))) }

// Seats returns a random set of this many seats.
func (w *World) Seats(count int) (seats quorum.Seats) {
	for _, seat := range rand.New(w.Rand).Perm(int(w.Scope.Size))[:count] {
		seats.Add(seat)
	}
	return seats
}

// Draft returns a trade of random bytes from Author to Counterparty.
func (w *World) Draft(t testing.TB, size int) *share.Draft {
	t.Helper()
	body := w.Bytes(size)
	if w.Form == share.FirstForm {
		return FirstDraftFrom([32]byte(w.Bytes(32)), w.Author, w.Scope.Ledger, w.Counterparty.Address(), body, w.Now)
	}
	d, err := share.NewDraft(w.Author, w.Scope.Ledger, w.Counterparty.Address(), body, w.Now, w.Rand)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// Public returns s·G.
func Public(s group.Scalar) group.Encoded { return new(group.Point).BaseMul(&s).Encode() }

// Times returns s·p, and takes a p that does not decode for the identity.
func Times(s group.Scalar, p group.Encoded) group.Encoded {
	point, _ := p.Decode()
	return point.Mul(&s, &point).Encode()
}

// InBothForms runs a test once for each form of a trade.
func InBothForms(t *testing.T, test func(t *testing.T, form share.Form)) {
	for _, form := range []share.Form{share.FirstForm, share.KeyedForm} {
		t.Run(form.String(), func(t *testing.T) { test(t, form) })
	}
}
