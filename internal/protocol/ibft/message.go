package ibft

import (
	"encoding/binary"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// Size limits, in bytes. Links must carry messages of MaxMessage.
const (
	MaxHeader  = 4 << 10
	MaxBody    = 2 << 20
	MaxMessage = MaxHeader + MaxBody + 10<<10
)

// A Message concerns the height that its sender is at, or that it was asked about.
type Message struct {
	Epoch, Height uint64
	Payload       Payload
}

// EpochOf returns the epoch whose machine an encoded message is for, or 0 if it is cut short.
func EpochOf(message []byte) uint64 {
	if len(message) < 9 {
		return 0
	}
	return binary.BigEndian.Uint64(message[1:])
}

// Parse decodes a message, for tools that watch or disturb traffic. A malformed one comes back with no payload.
func Parse(data []byte) *Message {
	m := new(Message)
	if wire.Unmarshal(data, m) != nil {
		return new(Message)
	}
	return m
}

// Name says what a message holds: "status", "proposal", "prepare", "commit", "report",
// "prepares", "seal", "request", "block" or "relayed". With no payload it is "junk".
func (m *Message) Name() string {
	switch p := m.Payload.(type) {
	case nil:
		return "junk"
	case *Vote:
		return [kinds]string{Prepare: "prepare", Commit: "commit", Report: "report"}[p.Own.Kind]
	case *Votes:
		return [kinds]string{Prepare: "prepares", Commit: "seal"}[p.Kind]
	}
	return [...]string{statusTag: "status", proposalTag: "proposal", requestTag: "request", blockTag: "block", relayedTag: "relayed"}[m.Payload.tag()]
}

// A Payload is a *Status, *Proposal, *Vote, *Votes, *Request, *Block or *Relayed.
type Payload interface {
	wire.Value
	tag() uint8
}

const (
	statusTag uint8 = iota + 1
	proposalTag
	voteTag
	quorumTag
	requestTag
	blockTag
	relayedTag
)

func (*Status) tag() uint8   { return statusTag }
func (*Proposal) tag() uint8 { return proposalTag }
func (*Vote) tag() uint8     { return voteTag }
func (*Votes) tag() uint8    { return quorumTag }
func (*Request) tag() uint8  { return requestTag }
func (*Block) tag() uint8    { return blockTag }
func (*Relayed) tag() uint8  { return relayedTag }

func newPayload(tag uint8) Payload {
	switch tag {
	case statusTag:
		return new(Status)
	case proposalTag:
		return new(Proposal)
	case voteTag:
		return new(Vote)
	case quorumTag:
		return new(Votes)
	case requestTag:
		return new(Request)
	case blockTag:
		return new(Block)
	case relayedTag:
		return new(Relayed)
	}
	return nil
}

func (m *Message) Code(c *wire.Codec) {
	c.Version(2)
	c.U64(&m.Epoch)
	c.U64(&m.Height)
	codePayload(c, &m.Payload, relayedTag)
}

func codePayload(c *wire.Codec, p *Payload, lastTag uint8) {
	var tag uint8
	if !c.Decoding() {
		tag = (*p).tag()
	}
	c.U8(&tag)
	if c.Decoding() {
		*p = newPayload(tag)
	}
	if *p == nil || c.Decoding() && tag > lastTag {
		c.Fail("unknown message %d", tag)
		return
	}
	(*p).Code(c)
	if v, ok := (*p).(*Votes); ok && v.Kind == Report {
		c.Fail("reports without a proposal")
	}
}

// A Stage is how far a proposer has come in its round.
type Stage uint8

const (
	Waiting  Stage = iota // it has sent nothing, or the sender is not the proposer
	Proposed              // it has sent its proposal
	Prepared              // it has sent a quorum of prepares too
	Passed                // it gives up its turn
)

// A Status says where its sender is. It is unsigned, and binds nobody.
type Status struct {
	Round  int
	Wish   int  // the round that the sender would like to be in
	Active bool // the sender wants a block
	Stage  Stage
}

func (s *Status) Code(c *wire.Codec) {
	c.Int(&s.Round, maxRound)
	c.Int(&s.Wish, maxRound)
	c.Bool(&s.Active)
	c.U8((*uint8)(&s.Stage))
	if s.Wish < s.Round || s.Stage > Passed {
		c.Fail("a status of round %d wishes for round %d at stage %d", s.Round, s.Wish, s.Stage)
	}
}

// A Proposal carries all that is needed to judge it.
type Proposal struct {
	Round     int
	Signature sign.Signature
	Block     *Block
	Reports   *Votes // nil in round 0
	Prepares  *Votes // nil for a new block
}

func (p *Proposal) Code(c *wire.Codec) {
	c.Int(&p.Round, maxRound)
	p.Signature.Code(c)
	if c.Decoding() {
		p.Block = new(Block)
	}
	p.Block.Code(c)
	wire.Optional(c, &p.Reports)
	wire.Optional(c, &p.Prepares)
	if (p.Round == 0) != (p.Reports == nil) || p.Prepares.mark() > p.Round {
		c.Fail("the votes of a proposal do not fit round %d", p.Round)
	}
}

// Statement returns what the proposer's signature covers.
func (p *Proposal) Statement(height uint64) Statement {
	return Statement{Propose, height, p.Round, p.Block.ID(), p.Prepares.mark()}
}

// vote returns the proposer's signature in the form that a Signer checks.
func (p *Proposal) vote(proposer int) *Votes {
	return &Votes{Propose, p.Round, p.Block.ID(), only(proposer), []Signed{{p.Prepares.mark(), p.Signature}}}
}

// A Vote is its sender's own. A report goes to the round's proposer, and a prepare or a commit may go to all.
type Vote struct {
	Own Votes
	// Lock holds the prepares of the lock that a report names, unless the dealer has lost them.
	Lock *Votes
}

func (v *Vote) Code(c *wire.Codec) {
	v.Own.Code(c)
	wire.Optional(c, &v.Lock)
	switch {
	case len(v.Own.Signed) != 1:
		c.Fail("a vote has %d signatures", len(v.Own.Signed))
	case v.Lock != nil && (v.Own.Kind != Report || v.Lock.mark() != v.Own.highestMark()):
		c.Fail("a vote comes with a lock that it does not name")
	}
}

// An Item is something that a dealer may lack.
type Item uint8

const (
	TheProposal Item = iota
	ThePrepares
	TheSeal
	ABlock
	items
)

// A Request asks one seat for one item.
type Request struct {
	Item  Item
	Block seal.BlockID // only for ABlock
}

func (r *Request) Code(c *wire.Codec) {
	c.U8((*uint8)(&r.Item))
	if r.Item == ABlock {
		r.Block.Code(c)
	}
	if r.Item >= items {
		c.Fail("unknown request %d", r.Item)
	}
}
