package digest

import (
	"crypto/sha256"
	"sync"
)

// lanes is how many messages a processor with AVX-512 hashes at once.
const lanes = 16

// A stage holds up to lanes messages, each with room to be padded in place.
type stage struct {
	buf         []byte
	start, size [lanes]uint32
}

var stages = sync.Pool{New: func() any { return new(stage) }}

// SumEach sets out[i] to Sum(label, message i), and is two to four times as fast
// where the processor can hash many short messages side by side.
//
// message appends the i-th message to buf. It is called in order, and before
// out[i] is written.
func SumEach(label Label, out []Hash, message func(buf []byte, i int) []byte) {
	s := stages.Get().(*stage)
	buf, used := s.buf, 0
	for first := 0; first < len(out); first += lanes {
		some := out[first:min(first+lanes, len(out))]
		buf = buf[:0]
		for lane := range some {
			start := len(buf)
			buf = message(append(append(buf, byte(len(label))), label...), first+lane)
			size := len(buf) - start
			s.start[lane], s.size[lane] = uint32(start), uint32(size)
			buf = append(buf, make([]byte, blocks(size)*sha256.BlockSize-size)...)
		}
		s.buf, used = buf, max(used, len(buf))
		if !s.sumTogether(some) {
			for lane := range some {
				some[lane] = sha256.Sum256(buf[s.start[lane]:][:s.size[lane]])
			}
		}
	}
	clear(buf[:used]) // messages may be secret
	stages.Put(s)
}

// blocks is the length of a message once SHA-256 has padded it.
func blocks(size int) int { return (size+8)/sha256.BlockSize + 1 }
