// Package frames carries calls over one connection, many at a time, as length-prefixed
// frames. It does the job of HTTP/2 for a gateway's calls at a fraction of the cost, because
// it has no header tables, no flow control of its own and no goroutine that waits to write.
//
// A frame is a header of 11 bytes and then what the header announces:
//
//	kind (1), procedure's length (1), token's length (1), call (4), size (4)
//
// A request is one frame, so the server can refuse it before it reads the body. An answer
// comes in parts, between which other calls' answers may pass. An idle connection carries
// nothing, and holds one goroutine and no buffer of this package's.
package frames

import (
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/code"
)

// Protocol is the name by which both ends choose frames in the TLS handshake.
const Protocol = "sealed-frames/1"

// A kind is the type of a frame. Clients send the first three, and servers the rest.
type kind uint8

const (
	kindRequest kind = iota + 1 // procedure, token and body
	kindCancel
	kindPing
	kindPart    // of an answer, with more to follow
	kindAnswer  // the last part
	kindRefusal // ends a call, and voids any parts before it
	kindPong
)

const (
	headerSize = 11
	maxPart    = 32 << 10
	maxRefusal = 1 << 10
)

var errProtocol = errors.New("the other end broke the protocol of frames")

type header struct {
	kind             kind
	procedure, token uint8 // their lengths
	call, size       uint32
}

func (h header) append(b []byte) []byte {
	b = append(b, byte(h.kind), h.procedure, h.token)
	b = binary.BigEndian.AppendUint32(b, h.call)
	return binary.BigEndian.AppendUint32(b, h.size)
}

func parseHeader(b *[headerSize]byte) header {
	return header{kind(b[0]), b[1], b[2], binary.BigEndian.Uint32(b[3:]), binary.BigEndian.Uint32(b[7:])}
}

// encodeRefusal gives the milliseconds to wait (4), the code's length (1), the code and the message.
func encodeRefusal(e *code.Error) []byte {
	wait := (e.RetryAfter + time.Millisecond - 1).Milliseconds()
	name := e.Code[:min(len(e.Code), math.MaxUint8)]
	b := binary.BigEndian.AppendUint32(make([]byte, 0, 5+len(name)+len(e.Message)), uint32(wait))
	b = append(b, byte(len(name)))
	b = append(append(b, name...), e.Message...)
	return b[:min(len(b), maxRefusal)]
}

func decodeRefusal(b []byte) error {
	if len(b) < 5 || b[4] == 0 || len(b) < 5+int(b[4]) {
		return errProtocol
	}
	wait, end := time.Duration(binary.BigEndian.Uint32(b))*time.Millisecond, 5+int(b[4])
	return code.Received(string(b[5:end]), string(b[end:]), wait)
}

// A scratch is room for a message of the usual size: a split, or a receipt.
type scratch [16 << 10]byte

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// An Encoder appends a message to a buffer.
type Encoder func(buffer []byte) ([]byte, error)

// A Decoder reads a message. It must copy whatever it keeps, because the buffer is used again.
type Decoder func(message []byte) error
