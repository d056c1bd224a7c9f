// Package wire is the one canonical encoding of everything that is hashed,
// signed, sent between nodes or kept on disk.
//
// A type lists its fields once, in a Code method that serves both directions.
// Integers are big-endian, lists and byte strings carry a 32-bit count, and
// each value has exactly one encoding. Decoding never panics, and allocates in
// proportion to its input.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// A Value lists its fields to a Codec.
type Value interface{ Code(*Codec) }

// A Func is a Value whose fields are listed by a function.
type Func func(*Codec)

func (f Func) Code(c *Codec) { f(c) }

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed message")

// A Codec either appends fields to a buffer or fills them from one. After the
// first failure it leaves the remaining fields alone.
type Codec struct {
	buf      []byte
	decoding bool
	err      error
}

// Marshal returns the encoding of v.
func Marshal(v Value) []byte { return Append(nil, v) }

// Append appends the encoding of v to buf.
func Append(buf []byte, v Value) []byte {
	c := Codec{buf: buf}
	v.Code(&c)
	return c.buf
}

// maxScratch is the largest buffer that With keeps for its next call.
const maxScratch = 1 << 20

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// With lends the encoding of v to use, and then erases it. A value of many small
// fields would outgrow one buffer after another in Marshal, and leave them all as garbage.
func With[T any](v Value, use func(encoding []byte) T) T {
	scratch := scratches.Get().(*[]byte)
	*scratch = Append((*scratch)[:0], v)
	result := use(*scratch)
	clear(*scratch)
	if cap(*scratch) <= maxScratch {
		scratches.Put(scratch)
	}
	return result
}

// Unmarshal fills v from the whole of data. Byte strings in v alias data.
func Unmarshal(data []byte, v Value) error {
	c := Codec{buf: data, decoding: true}
	v.Code(&c)
	if len(c.buf) > 0 {
		c.Fail("%d trailing bytes", len(c.buf))
	}
	return c.err
}

// Clone returns a copy of a decoded value that shares no memory with it. A part of a
// message keeps the whole message alive, and its sender chooses how large that is,
// so whatever outlives a message must be a clone.
func Clone[T any, P Pointer[T]](v P) P {
	clone := P(new(T))
	if err := Unmarshal(With(v, bytes.Clone), clone); err != nil {
		panic(fmt.Sprintf("wire: a %T does not survive its own encoding: %v", v, err))
	}
	return clone
}

// Decoding reports whether c fills fields.
func (c *Codec) Decoding() bool { return c.decoding }

// Failed reports whether decoding has failed.
func (c *Codec) Failed() bool { return c.err != nil }

// More reports whether decoding has input left, and has not failed.
func (c *Codec) More() bool { return len(c.buf) > 0 && c.err == nil }

// Fail rejects the input that is being decoded.
func (c *Codec) Fail(format string, args ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
}

func (c *Codec) take(n int) ([]byte, bool) {
	if n < 0 || n > len(c.buf) {
		c.Fail("cut short")
	}
	if c.err != nil {
		return nil, false
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b, true
}

// Fixed codes len(b) bytes with no count.
func (c *Codec) Fixed(b []byte) {
	if !c.decoding {
		c.buf = append(c.buf, b...)
	} else if in, ok := c.take(len(b)); ok {
		copy(b, in)
	}
}

// U8 codes one byte.
func (c *Codec) U8(v *uint8) {
	if !c.decoding {
		c.buf = append(c.buf, *v)
	} else if in, ok := c.take(1); ok {
		*v = in[0]
	}
}

// U32 codes four bytes.
func (c *Codec) U32(v *uint32) {
	if !c.decoding {
		c.buf = binary.BigEndian.AppendUint32(c.buf, *v)
	} else if in, ok := c.take(4); ok {
		*v = binary.BigEndian.Uint32(in)
	}
}

// U64 codes eight bytes.
func (c *Codec) U64(v *uint64) {
	if !c.decoding {
		c.buf = binary.BigEndian.AppendUint64(c.buf, *v)
	} else if in, ok := c.take(8); ok {
		*v = binary.BigEndian.Uint64(in)
	}
}

// Int codes a number from 0 to limit in four bytes.
func (c *Codec) Int(v *int, limit int) {
	n := uint32(*v)
	c.U32(&n)
	if int64(n) > int64(limit) {
		c.Fail("%d is over the limit of %d", n, limit)
	} else if c.decoding {
		*v = int(n)
	}
}

// Bool codes one byte, 0 or 1.
func (c *Codec) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	c.U8(&b)
	if b > 1 {
		c.Fail("flag of %d", b)
	} else if c.decoding {
		*v = b == 1
	}
}

// Version codes a format's version, and rejects every other.
func (c *Codec) Version(want uint8) {
	got := want
	if c.U8(&got); got != want {
		c.Fail("format version %d, but this build reads version %d", got, want)
	}
}

// extensionTag is no list's count.
const extensionTag = "\xff\xff\xff\xff"

// Extension codes whether fields that an older format lacks come next, and returns that. It must
// stand just before a list. A value without those fields then keeps its encoding, and so its digest.
func (c *Codec) Extension(present bool) bool {
	if c.decoding {
		present = c.err == nil && bytes.HasPrefix(c.buf, []byte(extensionTag))
	}
	if present {
		c.Fixed([]byte(extensionTag))
	}
	return present
}

// Bytes codes a string of at most limit bytes.
func (c *Codec) Bytes(v *[]byte, limit int) {
	n := len(*v)
	c.Int(&n, limit)
	if !c.decoding {
		c.buf = append(c.buf, *v...)
	} else if in, ok := c.take(n); ok {
		*v = in
	}
}

// Gap encodes a string of size bytes, as Bytes would, but leaves its contents to the caller.
// It returns their offset in the finished buffer. Gap is not for decoding.
func (c *Codec) Gap(size int) (offset int) {
	c.Int(&size, size)
	offset = len(c.buf)
	c.buf = slices.Grow(c.buf, size)[:offset+size]
	return offset
}

// String codes text of at most limit bytes.
func (c *Codec) String(v *string, limit int) {
	b := []byte(*v)
	if c.Bytes(&b, limit); c.decoding {
		*v = string(b)
	}
}

// Pointer is satisfied by *T where that is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// List codes at most limit values.
func List[T any, P Pointer[T]](c *Codec, v *[]T, limit int) {
	Each(c, v, limit, func(item *T) { P(item).Code(c) })
}

// Each codes at most limit items, of a byte or more each, with the given function.
func Each[T any](c *Codec, v *[]T, limit int, code func(*T)) {
	n := len(*v)
	c.Int(&n, limit)
	if !c.decoding {
		for i := range *v {
			code(&(*v)[i])
		}
		return
	}
	// The count is the sender's claim: let the input pay for the memory.
	*v = nil
	if n > 0 && c.err == nil {
		*v = make([]T, 0, min(n, 1+len(c.buf)/32))
	}
	for i := 0; i < n && c.err == nil; i++ {
		var zero T
		*v = append(*v, zero)
		code(&(*v)[i])
	}
}

// Optional codes a value that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, v **T) {
	present := *v != nil
	c.Bool(&present)
	if c.decoding {
		if *v = nil; present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Code(c)
	}
}
