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
		s.sum(some)
	}
	clear(buf[:used]) // messages may be secret
	stages.Put(s)
}

// SumEqual is SumEach for messages of one size. It lays out their label and padding only once, and fill writes all of the i-th message in place.
func SumEqual(label Label, out []Hash, size int, fill func(message []byte, i int)) {
	s := stages.Get().(*stage)
	head := 1 + len(label)
	stride, buf := blocks(head+size)*sha256.BlockSize, s.buf[:0]
	for lane := range min(lanes, len(out)) {
		s.start[lane], s.size[lane] = uint32(len(buf)), uint32(head+size)
		buf = append(append(append(buf, byte(len(label))), label...), make([]byte, stride-head)...)
	}
	for first := 0; first < len(out); first += lanes {
		some := out[first:min(first+lanes, len(out))]
		for lane := range some {
			fill(buf[lane*stride+head:][:size:size], first+lane)
		}
		s.buf = buf[:len(some)*stride]
		s.sum(some)
	}
	clear(buf) // messages may be secret
	stages.Put(s)
}

// sum hashes the staged messages.
func (s *stage) sum(out []Hash) {
	if s.sumTogether(out) {
		return
	}
	for lane := range out {
		out[lane] = sha256.Sum256(s.buf[s.start[lane]:][:s.size[lane]])
	}
}

// blocks is the length of a message once SHA-256 has padded it.
func blocks(size int) int { return (size+8)/sha256.BlockSize + 1 }
