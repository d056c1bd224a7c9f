package member

import (
	"time"

	"tidewater.example/sealed/internal/protocol/ledger"
)

const (
	// AnchorAge is how old a roster's pin may be for its holder to go on from it one seal at a time.
	AnchorAge = 7 * 24 * time.Hour

	// AnchorEpochs is how far it goes in that way: as many rounds of 15 minutes as AnchorAge has. The age alone
	// would not bound what a newcomer fetches, since liars can add epochs, and its clock may be behind.
	AnchorEpochs = 672
)

// PinAge returns how far the time of the roster's pin is from now. One that
// lies ahead shows a clock that has not been set, and says nothing of the pin.
func (r *Roster) PinAge() time.Duration { return time.Since(time.UnixMilli(int64(r.PinTimeMs))).Abs() }

// PinVerifier gives v the roster's pin, unless it has a later one, and anchors it for AnchorEpochs if the roster's is recent.
// The authority has signed that time, so a thief of old keys cannot choose it. The roster may be nil.
func (r *Roster) PinVerifier(v *ledger.Verifier) {
	if r == nil || r.Pin == nil {
		return
	}
	v.PinTo(r.Pin)
	if r.PinAge() < AnchorAge {
		v.AnchorUntil(r.Pin.Epoch + AnchorEpochs)
	}
}
