package sharetest

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"time"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
)

// This file makes drafts of the first form, byte for byte as builds before version 4 of the protocol did.

// FirstDraft returns a draft of the first form with a random secret.
func FirstDraft(keys *share.Keys, ledger digest.Hash, to share.Address, body []byte, now time.Time) *share.Draft {
	var nonce [32]byte
	rand.Read(nonce[:])
	return FirstDraftFrom(nonce, keys, ledger, to, body, now)
}

// FirstDraftFrom is FirstDraft with its randomness given.
func FirstDraftFrom(nonce [32]byte, keys *share.Keys, ledger digest.Hash, to share.Address, body []byte, now time.Time) *share.Draft {
	seed, birth := share.SeedOf(keys), share.BirthAt(now)
	r := group.HashToScalar(digest.TradeSecret, seed[:], nonce[:], ledger[:], digest.U64(uint64(birth)), to.Sign[:], to.Read[:], body)
	return firstDraft(keys, ledger, to, body, birth, r)
}

// An Origin is what an outbox derived a marked trade's secret from, and so its ID.
type Origin struct {
	Mark  share.Mark
	Order digest.Hash // of all that set two trades apart
}

// MarkedDraft returns the undated draft of the first form that an outbox made from an origin.
func MarkedDraft(keys *share.Keys, ledger digest.Hash, to share.Address, body []byte, o Origin) *share.Draft {
	seed := share.SeedOf(keys)
	r := digest.Sum(digest.TradeSecret, seed[:], o.Order[:], ledger[:], digest.U64(share.Undated), o.Mark[:])
	clear(r[16:])
	copy(r[16:], o.Mark[:])
	pad := digest.Sum(digest.TradeMark, seed[:], r[:16])
	subtle.XORBytes(r[16:], r[16:], pad[:16])
	return firstDraft(keys, ledger, to, body, share.Undated, group.ScalarFromDigest(r))
}

func firstDraft(keys *share.Keys, ledger digest.Hash, to share.Address, body []byte, birth uint32, r group.Scalar) *share.Draft {
	d := &share.Draft{Birth: birth, R: Public(r)}
	d.Trade = share.Trade{Author: keys.Address().Sign, To: to, Body: bytes.Clone(body), Secret: r}
	seed := share.SeedOf(keys)
	d.Readers[0] = Tag(d, 0, group.HashToScalar(digest.AuthorKey, seed[:], d.R[:]))
	d.Readers[1] = Tag(d, 1, CounterpartyKey(d))
	d.Sign(keys, ledger)
	return d
}

// Tag returns the tag that admits a one-time key as the author (0) or the counterparty (1) of a draft.
func Tag(d *share.Draft, party byte, key group.Scalar) share.Tag {
	public := Public(key)
	h := digest.Sum(digest.ReaderTag, d.R[:], []byte{party}, public[:])
	return share.Tag(h[:])
}

// CounterpartyKey returns the secret with which a trade's counterparty asks for it.
// It takes only r and the address, which the author and every grant holder know.
func CounterpartyKey(d *share.Draft) group.Scalar {
	if d.Form == share.KeyedForm {
		return PartyKey(d, 1, d.To.Read)
	}
	shared := Times(d.Secret, d.To.Read)
	return group.HashToScalar(digest.CounterpartyKey, shared[:], d.R[:])
}

// PartyKey returns the one-time key that the holder of a read key would have as a party to a keyed draft.
func PartyKey(d *share.Draft, party byte, readKey group.Encoded) group.Scalar {
	shared, id := Times(d.PointSecret(), readKey), d.ID()
	return group.HashToScalar(digest.PartyKey, []byte{party}, shared[:], d.R[:], id[:])
}

// NewDraft returns a draft with no key, in the form that an epoch takes.
func NewDraft(form share.Form, keys *share.Keys, ledger digest.Hash, to share.Address, body []byte, now time.Time) (*share.Draft, error) {
	if form == share.FirstForm {
		return FirstDraft(keys, ledger, to, body, now), nil
	}
	return share.NewDraft(keys, ledger, to, body, now, rand.Reader)
}
