package gateway

import (
	"encoding/json"
	"os"

	"tidewater.example/sealed/internal/crypto/digest"
)

// damagedSuffix ends the name under which a damaged roster is kept, since the next good one replaces it.
const damagedSuffix = ".damaged"

// keepDamaged reports whether a roster file that does not load is damaged, and copies it aside if so.
// Another ledger's roster is not, and shows a mistake in the config.
func (m *members) keepDamaged() bool {
	data, err := os.ReadFile(m.path)
	if err != nil || ofAnotherLedger(data, m.genesis.ID()) {
		return false
	}
	_ = os.WriteFile(m.path+damagedSuffix, data, 0o600) // a disk that takes no copy takes no roster in its place either
	return true
}

// ofAnotherLedger reports whether a file names a ledger that differs from ours in both halves of its ID, as a flipped bit does not make it.
func ofAnotherLedger(data []byte, ours digest.Hash) bool {
	var file struct{ Ledger *digest.Hash }
	if json.Unmarshal(data, &file) != nil || file.Ledger == nil {
		return false
	}
	return [16]byte(file.Ledger[:]) != [16]byte(ours[:]) && [16]byte(file.Ledger[16:]) != [16]byte(ours[16:])
}
