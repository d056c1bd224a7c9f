package member

import "tidewater.example/sealed/internal/protocol/ledger"

// PinVerifier gives v the roster's pin, unless it has a later one. The roster may be nil.
func (r *Roster) PinVerifier(v *ledger.Verifier) {
	if r != nil {
		v.PinTo(r.Pin)
	}
}
