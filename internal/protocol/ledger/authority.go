package ledger

import (
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// LegacyOf returns what a transfer must name, given the roster in force and the newest anchor, which may be nil.
func LegacyOf(roster RosterRef, anchor *Decree) committee.Legacy {
	l := committee.Legacy{Rosters: roster.Number, Roster: roster.Digest}
	if anchor != nil {
		l.Anchor = digest.Of(digest.Anchor, &anchor.Anchor)
	}
	return l
}

// SuccessionAfter returns the succession once d is ordered.
func (d *Decree) SuccessionAfter() genesis.Succession {
	if d.Act != ReplaceAuthority {
		return d.Succession
	}
	return append(slices.Clip(d.Succession), d.Transfer)
}

// CheckKeys reports whether d claims to be signed by the keys to which a ledger's succession leads. Its
// refusal is no fault of whoever relays d, who may not have heard yet that keys were retired.
func (d *Decree) CheckKeys(ledger digest.Hash, inForce genesis.Succession) error {
	if d.Succession.Digest(ledger) != inForce.Digest(ledger) {
		return code.ForeignDecree.Errorf("decree %d is not by the authority's present keys; propose it again, and have their holders sign", d.Number)
	}
	return nil
}

func (d *draft) checkSigners(decree *Decree) error {
	if err := decree.CheckKeys(d.Ledger, d.Succession); err != nil {
		return err
	}
	return decree.Succession.Verify(d.Ledger, d.founding, decree.Digest(d.Ledger), decree.Endorsements)
}

func (d *draft) replaceAuthority(decree *Decree) error {
	after := decree.SuccessionAfter()
	if decree.Transfer.Legacy != LegacyOf(d.roster, d.Anchor) {
		return code.BadNote.Errorf("decree %d does not name the ledger's roster and newest anchor; propose it again", decree.Number)
	}
	if len(wire.Marshal(&after)) > genesis.MaxSuccessionBytes {
		return code.BadNote.Errorf("decree %d would make the authority's succession longer than %d bytes", decree.Number, genesis.MaxSuccessionBytes)
	}
	if err := after.Check(d.Ledger, d.founding); err != nil {
		return code.BadNote.Errorf("decree %d: %v", decree.Number, err)
	}
	d.Succession = after
	return nil
}

// Heed tells v of a succession that its committees may not show yet: that of a roster which the caller trusts, or of a verified block.
func (v *Verifier) Heed(s genesis.Succession) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.heeded.Under(v.ledger, s.Mandate(v.ledger)) {
		v.heeded = s
	}
}

// Retirement reports whether v knows that the keys to which s leads are not the authority's, and returns what remains valid of their word.
func (v *Verifier) Retirement(s genesis.Succession) (_ committee.Legacy, retired bool) {
	m := v.mandate()
	return m.Legacy, !s.Under(v.ledger, m)
}

// Confirms reports whether v knows that the keys to which s leads are the authority's.
// Signatures do not show that, since a transfer may be signed and never ordered.
func (v *Verifier) Confirms(s genesis.Succession) bool { return s.Mandate(v.ledger) == v.mandate() }

func (v *Verifier) mandate() committee.Mandate {
	v.mu.RLock()
	m, heeded := v.known.latest.Mandate, v.heeded
	v.mu.RUnlock()
	// Retired keys can make up a succession of any length, so one counts only if it goes on from the committee's.
	if uint64(len(heeded)) > m.Transfers && heeded.Under(v.ledger, m) {
		return heeded.Mandate(v.ledger)
	}
	return m
}

// CheckDecree checks that the authority has signed d, by keys that v does not know to be retired.
func (v *Verifier) CheckDecree(d *Decree) error {
	if _, retired := v.Retirement(d.Succession); retired {
		return code.Unauthenticated.Errorf("decree %d is signed by keys that the authority has retired", d.Number)
	}
	return d.Succession.Verify(v.ledger, v.founding, d.Digest(v.ledger), d.Endorsements)
}
