package officeapi

import (
	"encoding/binary"
	"io"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
)

// A Message is what one frame of a watch holds. A member sends a *Watch and then *Ping.
// An office sends *Pong, *Record, *Amended, *Standing, *Losses, *Block, *Batch, *Step, *Committee and *Refusal.
type Message interface {
	wire.Value
	kind() kind
}

// A kind is the first byte of a frame. Four more give the length of the message that follows.
type kind uint8

const (
	kindWatch kind = iota + 1
	kindPing
	kindPong
	kindRecord
	kindBlock
	kindBatch
	kindStep
	kindCommittee
	kindRefusal
	kindAmended
	kindStanding
	kindLosses
)

func (*Watch) kind() kind     { return kindWatch }
func (*Ping) kind() kind      { return kindPing }
func (*Pong) kind() kind      { return kindPong }
func (*Record) kind() kind    { return kindRecord }
func (*Block) kind() kind     { return kindBlock }
func (*Batch) kind() kind     { return kindBatch }
func (*Step) kind() kind      { return kindStep }
func (*Committee) kind() kind { return kindCommittee }
func (*Amended) kind() kind   { return kindAmended }
func (*Standing) kind() kind  { return kindStanding }
func (*Losses) kind() kind    { return kindLosses }
func (*Refusal) kind() kind   { return kindRefusal }

const (
	headerBytes    = 5
	maxMemberBytes = 64
)

// MaxFrameBytes bounds the message of an office's frame.
const MaxFrameBytes = 128 << 10

// Bulk returns the bytes of a message's proof, beside which the rest of it is small.
func Bulk(m Message) int64 {
	var proof []byte
	switch m := m.(type) {
	case *Record:
		proof = m.Proof
	case *Amended:
		proof = m.Proof
	case *Block:
		proof = m.Shared
	case *Batch:
		proof = m.Shared
	case *Step:
		proof = m.Encoded
	case *Committee:
		proof = m.Proven
	}
	return int64(len(proof))
}

// AppendFrame appends the frame of a message.
func AppendFrame(buf []byte, m Message) []byte {
	start := len(buf)
	buf = wire.Append(append(buf, byte(m.kind()), 0, 0, 0, 0), m)
	binary.BigEndian.PutUint32(buf[start+1:], uint32(len(buf)-start-headerBytes))
	return buf
}

// ReadFromMember reads one frame that a member has sent, and no byte beyond it. It fails with code.Malformed, or as r does.
func ReadFromMember(r io.Reader) (Message, error) {
	return readFrame(r, maxMemberBytes, func(k kind) Message {
		switch k {
		case kindWatch:
			return new(Watch)
		case kindPing:
			return new(Ping)
		}
		return nil
	})
}

// ReadFromOffice is ReadFromMember for the other direction. The message shares no memory with any other.
func ReadFromOffice(r io.Reader) (Message, error) {
	return readFrame(r, MaxFrameBytes, func(k kind) Message {
		switch k {
		case kindPong:
			return new(Pong)
		case kindRecord:
			return new(Record)
		case kindBlock:
			return new(Block)
		case kindBatch:
			return new(Batch)
		case kindStep:
			return new(Step)
		case kindCommittee:
			return new(Committee)
		case kindAmended:
			return new(Amended)
		case kindStanding:
			return new(Standing)
		case kindLosses:
			return new(Losses)
		case kindRefusal:
			return new(Refusal)
		}
		return nil
	})
}

func readFrame(r io.Reader, limit uint32, blank func(kind) Message) (Message, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	m, size := blank(kind(header[0])), binary.BigEndian.Uint32(header[1:])
	if m == nil || size > limit {
		return nil, code.Malformed.Errorf("a watch has no frame of kind %d and %d bytes in this direction", header[0], size)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, err
	}
	if err := wire.Unmarshal(data, m); err != nil {
		return nil, code.Malformed.Errorf("a watch's frame of kind %d: %v", header[0], err)
	}
	return m, nil
}
