// Package text reads the files that people save with an editor or a shell.
package text

import (
	"bytes"
	"fmt"
	"io"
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

// The limits of the files that the commands read whole. docs/limits.md states them.
const (
	MaxSettings = 1 << 20   // a config, a profile's settings, a key, a token or a certificate
	MaxDocument = 256 << 20 // genesis, a descriptor, a reveal or an anchor file
	MaxRoster   = 1 << 30   // a roster, or a proposal or a file of cards, which may hold one
)

// ReadFile reads a file of at most limit bytes, and decodes it.
func ReadFile(path string, limit int64) ([]byte, error) {
	data, err := ReadBytes(path, limit)
	defer clear(data) // it may be a key
	return Decode(data), err
}

// ReadBytes reads a file of at most limit bytes. It refuses a larger one unread, and an endless one once it is past the limit.
func ReadBytes(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var data bytes.Buffer
	if info.Size() <= limit {
		data.Grow(int(info.Size()) + bytes.MinRead) // so that a key is never copied
		_, err = data.ReadFrom(io.LimitReader(file, limit+1))
	}
	if err == nil && max(info.Size(), int64(data.Len())) > limit {
		return nil, fmt.Errorf("%s is over the limit of %d bytes", path, limit)
	}
	return data.Bytes(), err
}
