package genesis

import (
	"bytes"
	"fmt"
	"hash/crc32"

	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
)

// A KeyUse is what a public key that people pass on is for. Such a key is typed with a checksum,
// because many mistyped keys are valid points, of which nobody has the secret. The checksum
// covers the use too, so a key for one use is refused for another.
type KeyUse struct{ label, name, source string }

var (
	// HolderKey is the use of a key of the authority.
	HolderKey = KeyUse{"authority", "a key of the authority", "sealed authority public-key --key FILE"}
	// GrantKey is the use of a key that a grant names.
	GrantKey = KeyUse{"grant", "a grant key", "sealed member grant-key --profile DIR"}
)

// Format returns a key as it is typed: its hexadecimal digits, a hyphen, and the checksum.
func (u KeyUse) Format(key [32]byte) string {
	return fmt.Sprintf("%x-%08x", key, crc32.ChecksumIEEE(append([]byte(u.label), key[:]...)))
}

// Parse reverses Format. It ignores case, and what an editor may have put around the key in a file.
func (u KeyUse) Parse(typed []byte) ([32]byte, error) {
	typed = bytes.ToLower(bytes.TrimSpace(text.Decode(typed)))
	digits, _, hasChecksum := bytes.Cut(typed, []byte("-"))
	var key [32]byte
	err := wire.FromHex(key[:], digits)
	var fault string
	switch {
	case err != nil:
		fault = fmt.Sprintf("it is not %s (%v)", u.name, err)
	case !hasChecksum:
		fault = "it has no checksum, so it may be mistyped, or not " + u.name
	case string(typed) != u.Format(key):
		fault = "it fails its checksum, so it is mistyped, or not " + u.name
	default:
		return key, nil
	}
	return [32]byte{}, fmt.Errorf("%s; give all that `%s` prints for its owner", fault, u.source)
}
