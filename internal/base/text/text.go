// Package text reads the files that people save with an editor or a shell.
package text

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns a copy of data in UTF-8. A leading byte order mark names the encoding, UTF-8
// or UTF-16, and is dropped. Without one the bytes stay as they are, for the parser to judge.
func Decode(data []byte) []byte {
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // these transformers never fail
	return decoded
}

// ReadFile reads a file and decodes it.
func ReadFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	defer clear(data) // it may be a key
	return Decode(data), err
}
