package fate

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
)

// DealID returns the ID of a deal's encoded terms.
func DealID(ledger digest.Hash, expires time.Time, terms []byte) (id digest.Hash) {
	sum := digest.Sum(digest.DealID, ledger[:], terms)
	binary.BigEndian.PutUint32(id[:], uint32(expires.Unix()))
	copy(id[4:], sum[:])
	return id
}

// An Offer is what a maker signs. It stays the same when the maker signs it again with a new key.
type Offer struct {
	Deal     digest.Hash
	Cancels  bool
	Deadline time.Time
}

// Digest returns what the signature is of.
func (o Offer) Digest() digest.Hash {
	if o.Cancels {
		return digest.Sum(digest.DealCancel, o.Deal[:], digest.U64(uint64(o.Deadline.Unix())))
	}
	return digest.Sum(digest.DealOffer, o.Deal[:])
}

// An Acceptance is the body of a trade that accepts an offer.
type Acceptance struct {
	Offer
	Signature sign.Signature
}

// Parse reads a body that begins as an acceptance does. Whether its terms are valid is for package deal to judge.
func Parse(ledger digest.Hash, data []byte) (_ Acceptance, ok bool) {
	cancels := bytes.HasPrefix(data, []byte("\xa4\x00\x66cancel"))
	if !cancels && !bytes.HasPrefix(data, []byte("\xa3\x00\x64deal")) {
		return Acceptance{}, false
	}
	var body struct {
		Terms     cbor.RawMessage `cbor:"1,keyasint"`
		Signature sign.Signature  `cbor:"2,keyasint"`
		CancelBy  int64           `cbor:"3,keyasint"`
	}
	var terms struct {
		Expires int64 `cbor:"7,keyasint"`
	}
	if cbor.Unmarshal(data, &body) != nil || cbor.Unmarshal(body.Terms, &terms) != nil {
		return Acceptance{}, false
	}
	expires := time.Unix(terms.Expires, 0).UTC()
	offer := Offer{Deal: DealID(ledger, expires, body.Terms), Cancels: cancels, Deadline: expires}
	if cancels {
		offer.Deadline = time.Unix(body.CancelBy, 0).UTC()
	}
	return Acceptance{offer, body.Signature}, true
}

// Counts reports whether the acceptance takes effect in a block of some time, and in a trade with the holder of a key.
func (a Acceptance) Counts(saved time.Time, maker sign.PublicKey) bool {
	return saved.Before(a.Deadline) && maker.Verify(a.Digest(), a.Signature)
}
