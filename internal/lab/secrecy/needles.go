package secrecy

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
)

const (
	needleSize = 16
	filterBits = 26
)

// needles finds any of millions of byte strings in one pass, as they are or
// written in hexadecimal or base64. It goes by their first 16 bytes, so they must
// look random.
type needles[T any] struct {
	filter []uint64 // a bit for the first eight bytes of each
	labels map[[needleSize]byte]T
}

func newNeedles[T any]() *needles[T] {
	return &needles[T]{filter: make([]uint64, 1<<filterBits/64), labels: make(map[[needleSize]byte]T)}
}

func slot(b []byte) uint64 {
	return binary.LittleEndian.Uint64(b) * 0x9e3779b97f4a7c15 >> (64 - filterBits)
}

// add ignores what is too short to be told from chance, and zeros, which stand for a key
// that a late winner lacks and are found everywhere.
func (n *needles[T]) add(secret []byte, label T) {
	if len(secret) < needleSize || [needleSize]byte(secret) == [needleSize]byte{} {
		return
	}
	secret = secret[:needleSize]
	var text [2][2 * needleSize]byte
	for _, form := range [][]byte{secret, hex.AppendEncode(text[0][:0], secret), base64.StdEncoding.AppendEncode(text[1][:0], secret)} {
		i := slot(form)
		n.filter[i/64] |= 1 << (i % 64)
		n.labels[[needleSize]byte(form)] = label
	}
}

// find calls found for each needle in haystack.
func (n *needles[T]) find(haystack []byte, found func(T)) {
	for ; len(haystack) >= needleSize; haystack = haystack[1:] {
		if i := slot(haystack); n.filter[i/64]>>(i%64)&1 == 1 {
			if label, ok := n.labels[[needleSize]byte(haystack)]; ok {
				found(label)
			}
		}
	}
}
