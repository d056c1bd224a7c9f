package peer

import (
	"encoding/binary"
	"errors"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
)

type kind uint8

const (
	// From the side that dialled.
	kindMessage kind = iota + 1
	kindCall
	kindCancel
	kindPing
	// From the side that accepted.
	kindReply
	kindRefusal
	kindPong
	// From either side.
	kindIntroduction
)

// A header precedes size bytes of payload. The format's version is agreed in
// the TLS handshake.
type header struct {
	kind   kind
	method uint8
	call   uint32
	size   uint32
}

const headerSize = 10

func (h header) append(b []byte) []byte {
	b = append(b, byte(h.kind), h.method)
	b = binary.BigEndian.AppendUint32(b, h.call)
	return binary.BigEndian.AppendUint32(b, h.size)
}

func parseHeader(b *[headerSize]byte) header {
	return header{kind(b[0]), b[1], binary.BigEndian.Uint32(b[2:]), binary.BigEndian.Uint32(b[6:])}
}

// A frame waits to be written.
type frame struct {
	kind    kind
	method  uint8
	call    uint32
	payload []byte
	meter   *meter          // nil for the link's own frames
	unless  <-chan struct{} // closed if the frame is no longer worth sending
	linger  time.Duration   // how long it may wait for company

	holds  sign.PublicKey // the frame goes only to a peer that holds this key, unless it is zero
	goesBy sign.PublicKey // likewise, only to one that states this ID
	refuse func()         // if not nil, is called when the peer does not
}

// weight is the memory that a queued frame holds.
func (f *frame) weight() int { return 64 + len(f.payload) }

func (f *frame) withdrawn() bool {
	select {
	case <-f.unless:
		return true
	default:
		return false
	}
}

// A refusal is a code.Error on the wire.
type refusal struct {
	code, message string
	retryAfterMs  uint32
}

const (
	maxCode    = 32
	maxMessage = 512
	maxRefusal = 12 + maxCode + maxMessage
)

func (r *refusal) Code(c *wire.Codec) {
	c.String(&r.code, maxCode)
	c.String(&r.message, maxMessage)
	c.U32(&r.retryAfterMs)
}

func refusalOf(err error) *refusal {
	r := &refusal{code: string(code.Of(err)), message: err.Error()}
	if e, ok := errors.AsType[*code.Error](err); ok {
		r.message, r.retryAfterMs = e.Message, uint32((e.RetryAfter + time.Millisecond - 1).Milliseconds())
	} else if code.Of(err) == code.Internal {
		r.message = "the peer failed; its log says why"
	}
	r.code = r.code[:min(len(r.code), maxCode)]
	r.message = r.message[:min(len(r.message), maxMessage)]
	return r
}

// err returns the refusal as an error that is safe to show on a terminal.
func (r *refusal) err() error {
	if r.code == "" {
		return code.Malformed.Errorf("the peer refused without a code")
	}
	return code.Received(r.code, r.message, time.Duration(r.retryAfterMs)*time.Millisecond)
}
