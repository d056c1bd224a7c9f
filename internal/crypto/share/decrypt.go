package share

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/group"
)

var (
	errWrongShares = code.BadShare.Errorf("the key shares do not give the trade's secret")
	errNoAuditKey  = code.NoAuditKey.Errorf("it takes a party's key or the audit key of its epoch to open the trade")
)

// confirm reports of each candidate whether it is the r of its attempt, and sets vaulted where it is.
func (o *Opener) confirm(attempts []*Attempt, candidates []group.Scalar) []bool {
	own, vaulted := o.generator.MulEach(candidates), o.vault.MulEach(candidates)
	right := make([]bool, len(attempts))
	for i, a := range attempts {
		right[i] = own[i] == a.Commitment.R
		if right[i] {
			a.vaulted = vaulted[i]
		}
	}
	return right
}

// decryptFirst finds the plaintexts of trades of the first form. It returns the attempts whose
// r is now beyond doubt, including those that do not decrypt under it.
func (o *Opener) decryptFirst(attempts []*Attempt) (keyed []*Attempt) {
	var tried []*Attempt
	var candidates []group.Scalar
	for _, a := range attempts {
		r := a.Secret
		if r == nil {
			a.decrypt(firstCipher(a.Shared, a.Commitment.ID()))
			if a.Err != nil {
				continue
			}
			r = &a.plaintext.Secret
		}
		tried, candidates = append(tried, a), append(candidates, *r)
	}

	for i, right := range o.confirm(tried, candidates) {
		a := tried[i]
		byVault := a.Secret == nil
		switch {
		case byVault && (!right || a.vaulted != a.Shared):
			// An author could encrypt under some other point, for lying dealers to steer a reader to.
			a.Err = errWrongSecret
			continue
		case byVault:
			a.Secret = &a.plaintext.Secret
		case !right:
			a.Err = errWrongShares
			continue
		default:
			a.decrypt(firstCipher(a.vaulted, a.Commitment.ID()))
			if a.Err == nil && !a.plaintext.Secret.Equal(a.Secret) {
				a.Err = errWrongSecret
			}
		}
		keyed = append(keyed, a)
	}
	return keyed
}

// decryptKeyed finds the plaintexts of keyed trades, and returns the attempts that have one. The others
// cannot be split again, since that takes the κ inside.
func (o *Opener) decryptKeyed(n quorum.Size, attempts []*Attempt) []*Attempt {
	o.confirmKeyShares(attempts)
	o.unwrapEach(n, standing(attempts))
	attempts = standing(attempts)

	secrets := make([]group.Scalar, len(attempts))
	var byVault []*Attempt
	var candidates []group.Scalar
	for i, a := range attempts {
		secrets[i] = *a.u
		r := pointSecret(a.u)
		if a.Secret == nil {
			byVault, candidates = append(byVault, a), append(candidates, r)
		} else if !r.Equal(a.Secret) {
			a.Err = errWrongWrap
		}
	}
	// From here on the verdict goes by the true r·X. So a wrap under some other point, to which
	// lying dealers have steered this reader, fails in checkWraps as it does for every reader.
	for i, right := range o.confirm(byVault, candidates) {
		if right {
			byVault[i].Secret = &candidates[i]
		} else {
			byVault[i].Err = errWrongWrap
		}
	}

	for i, point := range o.generator.MulEach(secrets) {
		switch a := attempts[i]; {
		case a.Err != nil:
		case a.u.IsZero() || point != wrapPoint(a.Ciphertext):
			a.Err = errWrongWrap
		default:
			a.decrypt(keyedCipher(a.u, a.Commitment.ID()))
		}
	}
	attempts = standing(attempts)
	for _, a := range attempts {
		a.plaintext.Secret = *a.u
	}
	return attempts
}

// confirmKeyShares fails each attempt that was given an r which is not its trade's.
func (o *Opener) confirmKeyShares(attempts []*Attempt) {
	var given []*Attempt
	var candidates []group.Scalar
	for _, a := range attempts {
		if a.Secret != nil {
			given, candidates = append(given, a), append(candidates, *a.Secret)
		}
	}
	for i, right := range o.confirm(given, candidates) {
		if !right {
			given[i].Err = errWrongShares
		}
	}
}

// unwrapEach sets a candidate for each u, unless a disclosure has given one, or fails the attempt.
func (o *Opener) unwrapEach(n quorum.Size, attempts []*Attempt) {
	var wrapped []*Attempt
	for _, a := range attempts {
		switch {
		case !a.Commitment.fits(n, a.Ciphertext):
			a.Err = errWrongSplit
		case a.u != nil:
		case !a.Recipient.isParty && a.Recipient.public != o.auditKey:
			a.Err = errNoAuditKey // and the author is not to blame
		default:
			wrapped = append(wrapped, a)
		}
	}
	for i, shared := range recipientsPoints(wrapped) {
		a := wrapped[i]
		vaulted := a.Shared
		if a.Secret != nil {
			vaulted = a.vaulted
		}
		u, ok := a.Recipient.unwrap(a.Ciphertext, vaulted, shared, a.Commitment.ID())
		a.u = &u
		if !ok {
			a.Err = errWrongWrap
		}
	}
}

// recipientsPoints returns the secret of each attempt's recipient times the trade's U. If U is
// no point it counts as the identity, which no u matches.
func recipientsPoints(attempts []*Attempt) []group.Encoded {
	shared := make([]group.Encoded, len(attempts))
	if !slices.ContainsFunc(attempts, func(a *Attempt) bool { return a.Recipient.secret != nil }) {
		return shared
	}
	secrets, points := make([]group.Scalar, len(attempts)), make([]group.Encoded, len(attempts))
	for i, a := range attempts {
		points[i] = wrapPoint(a.Ciphertext)
		if a.Recipient.secret != nil {
			secrets[i] = *a.Recipient.secret
		}
	}
	group.MulPairs(secrets, decodeEach(points), shared)
	return shared
}

// decrypt sets the plaintext if the ciphertext decrypts and is padded as its class requires, and otherwise Err.
func (a *Attempt) decrypt(aead cipher.AEAD) {
	a.plaintext, a.Err = unpad(a.Commitment, aead, a.Ciphertext)
}

func unpad(m *Commitment, aead cipher.AEAD, ciphertext []byte) (*Plaintext, error) {
	head, envelope := m.Form.head(), m.Form.envelope()
	if len(ciphertext) < head+envelope+tagSize {
		return nil, code.MalformedTrade.Errorf("the trade is too short")
	}
	padded, err := aead.Open(nil, ciphertext[:nonceSize], ciphertext[head:], nil)
	if err != nil {
		return nil, code.MalformedTrade.Errorf("the trade does not decrypt")
	}
	size := int(min(binary.BigEndian.Uint32(padded[envelope-4:]), MaxBody+1))
	end := envelope + size
	if size == 0 || ClassOf(size) != m.Class || end > len(padded) || len(bytes.TrimLeft(padded[end:], "\x00")) > 0 {
		return nil, code.MalformedTrade.Errorf("the trade's length or padding is wrong")
	}
	p := &Plaintext{Trade: Trade{Form: m.Form}}
	if wire.Unmarshal(padded[:end], p) != nil {
		return nil, errWrongSecret
	}
	return p, nil
}
