package share

import (
	"crypto/subtle"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
)

// A keyed ciphertext holds U = u·G, and u wrapped for the author, the counterparty and the audit
// key. To open a wrap takes both r·X, which takes a threshold of dealers, and the reader's own key.
const (
	audit = counterparty + 1
	wraps = audit + 1
)

// pointSecret returns the r of a keyed trade. It is a hash of u, so that key shares do not give u.
func pointSecret(u *group.Scalar) group.Scalar {
	b := u.Bytes()
	return group.HashToScalar(digest.TradePoint, b[:])
}

// wrapPoint returns the U of a keyed ciphertext.
func wrapPoint(ciphertext []byte) group.Encoded { return group.Encoded(ciphertext[nonceSize:]) }

func wrapAt(ciphertext []byte, reader int) []byte { return ciphertext[nonceSize+32+32*reader:][:32] }

// mask wraps u, or unwraps it. vaulted is r·X, and shared is u times the reader's public key.
func mask(b [32]byte, reader int, vaulted, shared, point group.Encoded, id ID) [32]byte {
	pad := digest.Sum(digest.TradeWrap, []byte{byte(reader)}, vaulted[:], shared[:], point[:], id[:])
	subtle.XORBytes(b[:], b[:], pad[:])
	return b
}

// A Recipient is one of the three readers of a keyed trade, with the key that opens its wrap. The zero
// value is the holder of the audit key of a ledger that has set none, which anyone can be.
type Recipient struct {
	isParty bool
	party   int           // author or counterparty
	secret  *group.Scalar // nil for zero
	public  group.Encoded // of the audit key
}

// IsParty reports whether r opens the wrap of the author or the counterparty.
func (r *Recipient) IsParty() bool { return r.isParty }

// Recipient returns the member as a reader of a trade, given the one-time key that ReaderKey found for it.
// Only a key that the commitment admits may blame the author for a wrap that it cannot open.
func (k *Keys) Recipient(m *Commitment, readerKey *group.Scalar) Recipient {
	party, ok := m.partyOf(public(readerKey))
	if !ok {
		return Recipient{}
	}
	return Recipient{isParty: true, party: party, secret: &k.read}
}

// unwrap returns what the recipient's wrap holds, or false if that is no valid u. The caller must still check it.
// vaulted is r·X, and shared is the recipient's secret times U.
func (r *Recipient) unwrap(ciphertext []byte, vaulted, shared group.Encoded, id ID) (u group.Scalar, ok bool) {
	reader, point := audit, wrapPoint(ciphertext)
	if r.isParty {
		reader = r.party
	}
	err := u.SetBytes(mask([32]byte(wrapAt(ciphertext, reader)), reader, vaulted, shared, point, id))
	return u, err == nil
}
