// Package digest is SHA-256 under a label, and the list of all labels.
package digest

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"tidewater.example/sealed/internal/base/wire"
)

// A Hash is a SHA-256 digest.
type Hash [32]byte

// Sum hashes the label's length in one byte, the label, and the parts. Parts are
// only joined, so all but one must have a length that the label fixes.
func Sum(label Label, parts ...[]byte) Hash {
	var short [320]byte
	size := 1 + len(label)
	for _, p := range parts {
		size += len(p)
	}
	buf := append(append(short[:0], byte(len(label))), label...)
	if size <= len(short) {
		for _, p := range parts {
			buf = append(buf, p...)
		}
		return sha256.Sum256(buf)
	}
	h := sha256.New()
	h.Write(buf)
	for _, p := range parts {
		h.Write(p)
	}
	return Hash(h.Sum(buf[:0]))
}

// Of hashes the encoding of v.
func Of(label Label, v wire.Value) Hash {
	return wire.With(v, func(encoding []byte) Hash { return Sum(label, encoding) })
}

// U64 is a number as a part for Sum.
func U64(v uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 8), v) }

func (h *Hash) Code(c *wire.Codec)              { c.Fixed(h[:]) }
func (h Hash) String() string                   { return hex.EncodeToString(h[:]) }
func (h Hash) MarshalText() ([]byte, error)     { return []byte(h.String()), nil }
func (h *Hash) UnmarshalText(text []byte) error { return wire.FromHex(h[:], text) }
