package custody

import (
	"testing"

	"tidewater.example/sealed/internal/crypto/sign"
)

// A cheated dealer has ten seconds in which to hear from its peers.
func TestNobodyCanCrowdOutALateOpening(t *testing.T) {
	k := &Keeper{whispers: make(chan whisper, 256)}
	for seat := range 2 {
		for range 1000 {
			k.Whisper(seat, sign.PublicKey{byte(seat)}, nil)
		}
	}
	close(k.whispers)
	var heard [2]int
	for w := range k.whispers {
		heard[w.seat]++
	}
	if heard != [2]int{whispersPerSeat, whispersPerSeat} {
		t.Errorf("heard %v of the two dealers' messages", heard)
	}
}
