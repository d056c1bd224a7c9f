package remote

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/attest"
	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Bounds on one reply.
const (
	MaxBlocks = 256
	MaxWaitMs = 5000
)

// A BlocksRequest asks for blocks in order. With neither Height nor Position it
// asks for the node's newest block.
type BlocksRequest struct {
	Height   uint64 // start here,
	Position uint64 // or else at the block that holds this position, or at the next to come
	Budget   uint64 // with Height: the reply may end after so many bytes, and not only after ReplyBudget
	Limit    int    // the most blocks to send, or zero for MaxBlocks
	WaitMs   int    // how long to wait if there is none yet

	// Version is the highest version of the protocol that the asker supports, which Node fills in.
	// A reply ends with the block that brings in a higher one, since the next may not decode.
	Version uint32

	Manifests bool // attach the batches' manifests,
	Columns   bool // and the columns of the asker's seat, as far as the node has them
}

// A BlocksReply holds consecutive blocks, maybe none. Attachments stop when the
// reply is full: the rest is fetched batch by batch.
type BlocksReply struct {
	Tip      uint64 // the node's height
	CaughtUp bool
	Blocks   []ledger.Block
	Batches  []Attachment
}

// CheckHeights refuses a reply whose blocks are not consecutive from the height asked for.
func (r *BlocksReply) CheckHeights(asked uint64) error {
	for i := range r.Blocks {
		if got, want := r.Blocks[i].Header.Height, asked+uint64(i); got != want {
			return code.BadBlock.Errorf("block %d came in place of block %d", got, want)
		}
	}
	return nil
}

// Attached returns the attachment for a batch, or nil.
func (r *BlocksReply) Attached(id batch.ID) *Attachment {
	for i := range r.Batches {
		if r.Batches[i].Batch == id {
			return &r.Batches[i]
		}
	}
	return nil
}

// An Attachment is what a node holds of a batch.
type Attachment struct {
	Batch    batch.ID
	Manifest batch.Manifest
	Columns  ColumnList
}

// A ColumnList is a node's own column, or the ones that it keeps in its stead.
type ColumnList []batch.Column

// An Epoch is a request for its committee.
type Epoch uint64

// LatestEpoch asks for the latest committee. The founders, whose number it takes, are in genesis.
const LatestEpoch = 0

// A RegistryRequest asks for a node's latest registry.
type RegistryRequest struct {
	Pools bool // without them the reply proves the rest, such as the grants, and is small
}

// A TipRequest asks a node for its tip, and a dealer to sign that it is the last.
type TipRequest struct {
	Epoch     uint64 // the latest that the asker knows
	Challenge digest.Hash
}

// A TipReply has either Later or the other two.
type TipReply struct {
	Later []byte               // the node's latest ledger.ProvenCommittee, if the request's epoch is over
	Tip   *ledger.SealedHeader // nil if the node has no block
	Claim *attest.TipClaim     // nil unless the node votes in the request's epoch
}

// A DenyRequest asks a dealer of an epoch to sign that a trade is not saved.
type DenyRequest struct {
	Epoch     uint64
	ID        share.ID
	Challenge digest.Hash
}

// A Height is a request for one block.
type Height uint64

// A StatusRequest asks a node how it is.
type StatusRequest struct {
	Progress bool
	Brief    bool // leave out the list of stuck batches
}

// A StatusReply is a node's account of itself.
type StatusReply struct {
	Ledger   digest.Hash `json:"ledger"`
	Epoch    uint64      `json:"epoch"`
	Round    uint64      `json:"round"`
	Height   uint64      `json:"height"`
	TipEpoch uint64      `json:"tip_epoch"` // below Epoch until the new committee has sealed a block
	Trades   uint64      `json:"trades"`
	Decrees  uint64      `json:"decrees"`

	Protocol uint32 `json:"protocol"` // the version in force
	Supports uint32 `json:"supports"` // the highest version that the node's build supports

	Seat     int    `json:"seat"`
	Dealer   bool   `json:"dealer"`
	CaughtUp bool   `json:"caught_up"`
	Behind   bool   `json:"behind,omitempty"` // Height is not to be counted: the node may have held later blocks, or is too old for them
	Voting   bool   `json:"voting"`
	Dealing  bool   `json:"dealing"`           // takes deliveries
	Vault    bool   `json:"vault"`             // holds a vault share
	Escrow   bool   `json:"escrow,omitempty"`  // it missed its handover, and its peers have yet to release its shares
	Owes     bool   `json:"owes,omitempty"`    // it has a seat's columns to keep, and has not shown that it holds them
	Joining  bool   `json:"joining,omitempty"` // a decree has added it, and it is in no draw until it holds its columns
	Missing  int    `json:"missing"`           // columns still to fetch, up to a cap
	Handover string `json:"handover"`          // its phase, and what it waits for

	LockedOut bool `json:"locked_out"`     // its key is not the one that the ledger lists
	Full      bool `json:"full,omitempty"` // its disk is so full that it takes no trades

	Damaged int   `json:"damaged"` // blocks and batches that the disk has damaged and that are yet to be mended, up to a cap
	Stuck   Stuck `json:"stuck,omitzero"`

	Progress *Progress `json:"-"`

	// Unproven is set by the asker, and never sent: whoever answered has not shown that it holds the node's key.
	Unproven bool `json:"unproven,omitempty"`
	// Refusals is set by an asker that has also called [Node.Refusals], and is not sent here.
	Refusals []string `json:"refusals,omitempty"`
}

// Stocked reports whether the node says that it holds its columns. Owes alone would do, but for nodes of
// earlier builds, which set that only after a loss that they had noticed.
func (s *StatusReply) Stocked() bool {
	return !s.Unproven && !s.Owes && s.CaughtUp && !s.Behind && s.Damaged == 0 && s.Stuck.Count == 0
}

// Progress is how far a handover has come, seat by seat.
type Progress struct {
	handover.Status
	Winners []string         // their names by seat, once they are drawn
	Overdue []sign.PublicKey // the nodes that have not rekeyed since the draw before last
	Reaches quorum.Seats     // the dealers to which a dealer has a link, itself among them
}

// An Accusation says that its sender holds the columns which prove a seat's root in a batch to be forged.
type Accusation struct {
	Gateway sign.PublicKey
	Batch   batch.ID
	Seat    int
}

func (a *Accusation) Code(c *wire.Codec) {
	c.Version(1)
	a.Gateway.Code(c)
	a.Batch.Code(c)
	c.Int(&a.Seat, quorum.MaxSeats-1)
}

// Whispered is a handover's message from one node to another.
type Whispered []byte

func (w *Whispered) Code(c *wire.Codec) { c.Bytes((*[]byte)(w), Whisper.MaxRequest) }

func (r *BlocksRequest) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Height)
	// A node that knows of no budget takes it for a position, which it ignores beside a height.
	if r.Height == 0 {
		c.U64(&r.Position)
	} else {
		c.U64(&r.Budget)
	}
	c.Int(&r.Limit, MaxBlocks)
	c.Int(&r.WaitMs, MaxWaitMs)
	c.U32(&r.Version)
	c.Bool(&r.Manifests)
	c.Bool(&r.Columns)
}

func (r *BlocksReply) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Tip)
	c.Bool(&r.CaughtUp)
	wire.List(c, &r.Blocks, MaxBlocks)
	wire.List(c, &r.Batches, MaxBlocks*ledger.MaxEntries)
}

func (a *Attachment) Code(c *wire.Codec) {
	a.Batch.Code(c)
	a.Manifest.Code(c)
	a.Columns.Code(c)
}

func (l *ColumnList) Code(c *wire.Codec) { wire.List(c, (*[]batch.Column)(l), quorum.MaxSeats) }

func (h *Height) Code(c *wire.Codec) { c.U64((*uint64)(h)) }

func (e *Epoch) Code(c *wire.Codec) { c.U64((*uint64)(e)) }

func (r *RegistryRequest) Code(c *wire.Codec) {
	c.Version(1)
	c.Bool(&r.Pools)
}

func (r *TipRequest) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Epoch)
	r.Challenge.Code(c)
}

func (r *TipReply) Code(c *wire.Codec) {
	c.Version(1)
	c.Bytes(&r.Later, ledger.MaxProvenCommittee)
	wire.Optional(c, &r.Tip)
	wire.Optional(c, &r.Claim)
}

func (r *DenyRequest) Code(c *wire.Codec) {
	c.Version(1)
	c.U64(&r.Epoch)
	r.ID.Code(c)
	r.Challenge.Code(c)
}

func (r *StatusRequest) Code(c *wire.Codec) {
	c.Version(1)
	c.Bool(&r.Progress)
	c.Bool(&r.Brief)
}

func (s *StatusReply) Code(c *wire.Codec) {
	c.Version(1)
	s.Ledger.Code(c)
	for _, n := range []*uint64{&s.Epoch, &s.Round, &s.Height, &s.TipEpoch, &s.Trades, &s.Decrees} {
		c.U64(n)
	}
	c.U32(&s.Protocol)
	c.U32(&s.Supports)
	c.Int(&s.Seat, quorum.MaxSeats)
	for _, flag := range []*bool{&s.Dealer, &s.CaughtUp, &s.Behind, &s.Voting, &s.Dealing, &s.Vault, &s.Escrow, &s.Owes, &s.Joining, &s.LockedOut, &s.Full} {
		c.Bool(flag)
	}
	c.Int(&s.Missing, 1<<20)
	c.Int(&s.Damaged, 1<<20)
	s.Stuck.Code(c)
	c.String(&s.Handover, 4<<10)
	wire.Optional(c, &s.Progress)
}

func (p *Progress) Code(c *wire.Codec) {
	p.Status.Code(c)
	wire.Each(c, &p.Winners, quorum.MaxSeats, func(name *string) { c.String(name, committee.MaxText) })
	wire.List(c, &p.Overdue, quorum.MaxSeats*(genesis.MaxPool+2))
	p.Reaches.Code(c)
}
