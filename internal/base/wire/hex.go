package wire

import (
	"encoding/hex"
	"fmt"
)

// FromHex fills dst from exactly its length in hexadecimal, the form that keys,
// hashes and IDs take in files and on command lines.
func FromHex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}
