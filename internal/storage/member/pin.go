package member

import (
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// PinVerifier gives v the roster's pin and succession, unless it has later ones. The roster may be nil.
func (r *Roster) PinVerifier(v *ledger.Verifier) {
	if r != nil {
		v.PinTo(r.Pin)
		v.Heed(r.Succession)
	}
}

// Mandate returns that of the keys which signed the roster.
func (r *Roster) Mandate() committee.Mandate { return r.Succession.Mandate(r.Ledger) }

// Disowned reports whether v knows that the roster's signers were retired before the ledger could order it.
// The roster may be nil.
func (r *Roster) Disowned(v *ledger.Verifier) bool {
	if r == nil {
		return false
	}
	last, retired := v.Retirement(r.Succession)
	return retired && (r.Number > last.Rosters || r.Number == last.Rosters && r.Number > 0 && r.digest != last.Roster)
}

// Speaks reports whether r covers a roster that a block names, and v has no reason to doubt its word on that one.
// Retired keys can still sign any cards under an old number. So a roster of theirs
// speaks only if something else vouches for it: the block, or the transfer that retired them.
// The heirs of a transfer that v does not know to be ordered do not speak at all: whoever kept even
// the true roster under their signatures would trust them at its next start.
func (r *Roster) Speaks(v *ledger.Verifier, named ledger.RosterRef) bool {
	return r.Covers(named) && r.vouchedFor(v, named)
}

func (r *Roster) vouchedFor(v *ledger.Verifier, named ledger.RosterRef) bool {
	last, retired := v.Retirement(r.Succession)
	if !retired {
		return v.Confirms(r.Succession)
	}
	return !r.Disowned(v) && (r.Number == last.Rosters || r.Number == named.Number || named.Number == 0)
}

// Disowned is that of the head's roster.
func (h *Head) Disowned(v *ledger.Verifier) bool { return h.roster.Disowned(v) }

// Unconfirmed reports whether the head's signers are heirs of whose transfer v has not heard. A later committee may confirm it.
func (h *Head) Unconfirmed(v *ledger.Verifier) bool {
	_, retired := v.Retirement(h.roster.Succession)
	return !retired && !v.Confirms(h.roster.Succession)
}

// MaySpeak reports whether the head's roster may turn out to speak for a named one.
func (h *Head) MaySpeak(v *ledger.Verifier, named ledger.RosterRef) bool {
	return (h.Ref() == named || h.roster.Number > named.Number) && h.roster.vouchedFor(v, named)
}
