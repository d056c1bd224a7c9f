package secrecy

import (
	"crypto/subtle"

	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
)

const openedUnaudited = "P10: the dealers' secrets opened a trade without its audit key"

// An auditor opens the trades of one audit key as a grant's holder does. Every attack on the
// dealers has one, so that it tests their threshold alone, as if all audit keys were stolen.
type auditor struct {
	*share.Opener
	recipient share.Recipient
	secret    group.Scalar // zero where there is no audit key
}

func (r *Run) auditKey(epoch uint64) group.Encoded { return r.Order.Committees[epoch].AuditKey() }

// appointAuditors makes one for each epoch's audit key. One whose secret is missing opens nothing, and so fails the controls.
func (r *Run) appointAuditors() error {
	r.auditors = make(map[group.Encoded]*auditor)
	for _, c := range r.Order.Committees[1:] {
		key := c.AuditKey()
		if r.auditors[key] != nil {
			continue
		}
		opener, err := share.NewOpener(c.Vault[0], key)
		if err != nil {
			return err
		}
		a := &auditor{Opener: opener}
		for _, secret := range r.AuditKeys {
			if secret.Public() == key {
				a.recipient, a.secret = secret.Recipient(), secret.Scalar()
			}
		}
		r.auditors[key] = a
	}
	return nil
}

// open opens a trade of an epoch with the audit key's help.
func (r *Run) open(epoch uint64, attempt share.Attempt) *share.Attempt {
	a := r.auditors[r.auditKey(epoch)]
	attempt.Recipient = a.recipient
	one := []share.Attempt{attempt}
	a.OpenEach(r.Order.Scope(epoch), one)
	return &one[0]
}

// badCommittee gives the thief the vault key x, each trade's r, which is all that its key shares hold, and all
// ciphertext. It must open every trade that has no audit key, and no other until it is given that key too.
func (r *Run) badCommittee(x *group.Scalar) {
	if x == nil {
		return // the control has failed already, or there is no trade
	}
	for _, t := range r.targets {
		epoch := t.sightings[0].Manifest.Epoch
		a := r.auditors[r.auditKey(epoch)]
		truth := r.open(epoch, share.Attempt{Commitment: &t.commitment, Ciphertext: t.ciphertext, Shared: times(x, t.commitment.R)})
		if truth.Trade == nil {
			r.Add(controlFailed, "the vault key and the audit key do not open trade %v", t.commitment.ID())
			return
		}
		opens := func(key group.Scalar) bool { return r.burgle(a.Opener, t, x, &key) }
		stolen := opens(group.Scalar{}) || opens(*x) || opens(*truth.Secret)
		switch guarded := r.auditKey(epoch) != (group.Encoded{}); {
		case guarded && stolen:
			r.Add(openedUnaudited, "trade %v, of epoch %d", t.commitment.ID(), epoch)
			return
		case guarded && opens(a.secret):
			r.Checked("bad_committee_kept_out", 1)
		case stolen:
			r.Checked("bad_committee_opened_without_audit_key", 1)
		default:
			r.Add(controlFailed, "the thief of all the dealers' secrets and audit keys did not open trade %v", t.commitment.ID())
			return
		}
	}
}

// burgle tries one key as the trade's secret, and as the reader's key of each of its wraps. It takes the wraps
// apart as the specification says, because an Opener does not even try with a key that is not a reader's.
func (r *Run) burgle(opener *share.Opener, t *target, x, key *group.Scalar) bool {
	const nonceSize, wraps = 12, 3
	guesses := []group.Scalar{*key}
	if t.commitment.Form == share.KeyedForm {
		point := group.Encoded(t.ciphertext[nonceSize:])
		vaulted, shared := times(x, t.commitment.R), times(key, point)
		for reader := range wraps {
			u := digest.Sum(digest.TradeWrap, []byte{byte(reader)}, vaulted[:], shared[:], point[:], t.ID[:])
			subtle.XORBytes(u[:], u[:], t.ciphertext[nonceSize+32*(1+reader):])
			var guess group.Scalar
			if guess.SetBytes(u) == nil {
				guesses = append(guesses, guess)
			}
		}
	}
	scope := r.Order.Scope(t.sightings[0].Manifest.Epoch)
	for _, guess := range guesses {
		if trade, _ := opener.BySecret(scope, &t.commitment, &guess, t.ciphertext); r.isBody(t, trade) {
			return true
		}
	}
	return false
}
