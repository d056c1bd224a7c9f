package order

import (
	"encoding/binary"
	"reflect"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/node/order/machine"
	"tidewater.example/sealed/internal/protocol/seal"
)

// Size limits, in bytes. A Network must carry messages of MaxMessage.
const (
	MaxHeader  = 4 << 10
	MaxBody    = 2 << 20
	MaxMessage = MaxHeader + MaxBody + 8<<10
)

// A message concerns the height that its sender is at, or that it was asked about.
type message struct {
	epoch, height uint64
	payload       payload
}

type payload interface {
	wire.Value
	tag() uint8
}

const (
	votesTag uint8 = iota + 1
	proposalTag
	statusTag
	contentTag
	verdictTag
	doubtTag
)

func (*votes) tag() uint8    { return votesTag }
func (*proposal) tag() uint8 { return proposalTag }
func (*status) tag() uint8   { return statusTag }
func (*content) tag() uint8  { return contentTag }
func (*verdict) tag() uint8  { return verdictTag }
func (*doubt) tag() uint8    { return doubtTag }

// EpochOf returns the epoch whose engine a message is for, or 0 if it is cut short.
func EpochOf(msg []byte) uint64 {
	if len(msg) < 9 {
		return 0
	}
	return binary.BigEndian.Uint64(msg[1:])
}

// KindOf names what a message holds, such as "prevote" or "proposal", for tools that watch or disturb traffic.
func KindOf(msg []byte) string {
	var m message
	if wire.Unmarshal(msg, &m) != nil {
		return "junk"
	}
	if v, ok := m.payload.(*votes); ok && v.kind == seal.Prevote {
		return "prevote"
	} else if ok {
		return "precommit"
	}
	return reflect.TypeOf(m.payload).Elem().Name()
}

func encode(epoch, height uint64, p payload) []byte { return wire.Marshal(&message{epoch, height, p}) }

func (m *message) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&m.epoch)
	c.U64(&m.height)
	var tag uint8
	if !c.Decoding() {
		tag = m.payload.tag()
	}
	if c.U8(&tag); c.Decoding() {
		switch tag {
		case votesTag:
			m.payload = new(votes)
		case proposalTag:
			m.payload = new(proposal)
		case statusTag:
			m.payload = new(status)
		case contentTag:
			m.payload = new(content)
		case verdictTag:
			m.payload = new(verdict)
		case doubtTag:
			m.payload = new(doubt)
		default:
			c.Fail("unknown message %d", tag)
			return
		}
	}
	m.payload.Code(c)
}

// votes are like votes by one or more seats: the sender's own, or relayed.
type votes struct {
	kind       seal.Kind
	round      int
	block      seal.BlockID
	seats      quorum.Seats
	signatures []sign.Signature // in the order of seats
}

func (v *votes) Code(c *wire.Codec) {
	c.U8((*uint8)(&v.kind))
	c.Int(&v.round, seal.MaxRound)
	codeBlockID(c, &v.block)
	v.seats.Code(c)
	wire.List(c, &v.signatures, quorum.MaxSeats)
	if v.kind != seal.Prevote && v.kind != seal.Precommit {
		c.Fail("unknown vote %d", v.kind)
	}
	if v.seats == 0 || v.seats.Len() != len(v.signatures) {
		c.Fail("%d signatures for %d seats", len(v.signatures), v.seats.Len())
	}
}

// codeBlockID spends one byte on no block. It rejects an ID without parts, which
// CometBFT would refuse when it reads its log.
func codeBlockID(c *wire.Codec, id *seal.BlockID) {
	present := !id.IsZero()
	if c.Bool(&present); present {
		if id.Code(c); id.Parts.Count == 0 || id.Parts.Count > maxParts {
			c.Fail("a block of %d parts", id.Parts.Count)
		}
	}
}

const maxParts = MaxMessage/machine.PartSize + 1

// codeRoundOrNone codes a round, or -1.
func codeRoundOrNone(c *wire.Codec, round *int) {
	shifted := *round + 1
	if c.Int(&shifted, seal.MaxRound); c.Decoding() {
		*round = shifted - 1
	}
}

// content is a block. Sent alone, it answers a request for one that has a quorum.
type content struct{ header, body []byte }

func (b *content) Code(c *wire.Codec) {
	c.Bytes(&b.header, MaxHeader)
	c.Bytes(&b.body, MaxBody)
}

// A proposal is signed, so that others can relay it.
type proposal struct {
	round     int
	polka     int // an earlier round in which a quorum prevoted the block, or -1
	signature sign.Signature
	content
}

func (p *proposal) Code(c *wire.Codec) {
	c.Int(&p.round, seal.MaxRound)
	codeRoundOrNone(c, &p.polka)
	p.signature.Code(c)
	p.content.Code(c)
	if p.polka >= p.round {
		c.Fail("a proposal of round %d cites round %d", p.round, p.polka)
	}
}

// A status says where its sender stands, and asks for whatever would help it on.
type status struct {
	active       bool // the sender wants a block at this height
	round        int
	have         [2]holding   // the round's prevotes and precommits
	polka        int          // the last round known to have a quorum of like prevotes, or -1
	wantProposal bool         // of the round
	wantBlock    seal.BlockID // one that has a quorum
}

// A holding sums up the votes of one kind that a dealer has.
type holding struct {
	seats  quorum.Seats
	agreed bool // a quorum of them are alike
}

func (s *status) Code(c *wire.Codec) {
	c.Bool(&s.active)
	c.Int(&s.round, seal.MaxRound)
	for i := range s.have {
		s.have[i].seats.Code(c)
		c.Bool(&s.have[i].agreed)
	}
	codeRoundOrNone(c, &s.polka)
	c.Bool(&s.wantProposal)
	codeBlockID(c, &s.wantBlock)
}

// A verdict is a decided block, for a dealer that is one behind.
type verdict struct {
	seal seal.Seal
	content
}

func (v *verdict) Code(c *wire.Codec) {
	v.seal.Code(c)
	v.content.Code(c)
}

// A doubt says that its sender withholds its prevote, because the round's block is dated ahead of its clock.
type doubt struct{ round int }

func (d *doubt) Code(c *wire.Codec) { c.Int(&d.round, seal.MaxRound) }
