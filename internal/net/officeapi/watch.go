package officeapi

// A watch is a member's inbox, kept open. The member sends one Watch, and then a Ping from time to time.
// The office sends the member's trades in the order of their positions, and goes on as new ones are committed.

import (
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// WatchProtocol is the name by which both ends choose a watch in the TLS handshake, on the port of the office's calls.
const WatchProtocol = "sealed-watch/1"

// WatchPath is where a page opens a WebSocket on that port, to carry the same TLS.
const WatchPath = "/v1/watch"

const (
	// PingEvery is how often an idle member sends a Ping.
	PingEvery = 30 * time.Second
	// PongTimeout is how long a member waits for any frame after a Watch or a Ping, before it takes the office for dead.
	PongTimeout = 10 * time.Second
	// MemberSilence is how long an office keeps a watch on which the member neither sends nor takes a byte.
	MemberSilence = 4 * PingEvery
	// AdvancingFor is how long an office counts as advancing after it has taken in a trade.
	AdvancingFor = 10 * time.Second
	// MaxMemberWatches is how many watches of one member a process of the office serves. A further one ends the oldest.
	MaxMemberWatches = 8
)

// MaxProofPart bounds each part of a proof. The largest is the ciphertext of a trade of 64 KiB, with its path.
const MaxProofPart = 96 << 10

// A Watch opens the stream. The office answers with a Pong or a Refusal before it sends any trade.
type Watch struct {
	Ledger digest.Hash
	// After is the cursor. The member has had all its trades up to this position, which may lie ahead of this office.
	After uint64
	// Epoch is that of the latest committee that the member trusts. If it is zero, the first Committee takes that place.
	Epoch uint64
	// Unproved asks for a Record with no proof, in place of code.ExpiredCursor, where the office keeps that proof no longer.
	Unproved bool
	// Through is a position that the member knows the ledger to have reached. The office sends no Record until it has reached
	// that too, or one that is behind would show as live a deal that ended long ago.
	Through uint64
}

// A Ping asks for a Pong at once. If that falls short of Position or of TimeMs, another follows as soon as
// the stream has reached both, and an idle ledger is asked for a block of that time. Each Ping replaces the last one's wish.
type Ping struct {
	Position uint64
	TimeMs   uint64
}

// A Pong says how far the stream has come. It is the office's word, as is the absence of a trade.
type Pong struct {
	// Position says that each trade of the member's after the cursor, and up to here, was sent before this frame.
	Position uint64
	// TimeMs says that no trade after Position is or will be in a block dated earlier. It is zero while that is unknown.
	TimeMs uint64
	// Epoch is that of the block of that time, or zero. The stream has led the member to its committee.
	Epoch uint64
	// Roster is the newest that the office has seen in force.
	Roster ledger.RosterRef
	// StaleMs is how long ago the office last knew, by a quorum's word, that it held the whole ledger. A healthy
	// office stays under ten seconds. One that refills, or is cut off from the ledger, does not.
	StaleMs uint64
	// Advancing says that the office has taken in trades within the last AdvancingFor. If it is stale, it is then slow and has not stopped.
	Advancing bool
}

// A Record is one trade that names the member as its author or its counterparty.
type Record struct {
	Position uint64
	ID       share.ID
	TimeMs   uint64
	Repeats  uint64 // the position that accepted this deal first, if that is another
	EndedBy  uint64 // the position that had ended the deal that this trade accepts, voids or adjusts, when the office made the record

	// Returned marks a trade that was written off when the stream passed it, and has been recovered. It is the only
	// kind that comes out of order, it does not move the cursor, and it may be sent again on a later watch.
	Returned bool

	// Proof is the trade's own part of its proof. The rest is in the last Committee, Block and Batch.
	// It is empty only if the office keeps the proof no longer, and the Watch has set Unproved or the trade is Returned.
	Proof []byte
}

// An Amended is a trade of the member's, again, now that a trade which is not the member's has ended or adjusted its deal. It comes
// in that trade's place, and its Proof may have expired. Without StandingProtocol it is always a void, and that place is EndedBy.
type Amended struct{ Record }

// A Block is the part of a proof that all trades of one block share. It holds until the next Block.
type Block struct{ Shared []byte }

// A Batch is the part of a proof that all trades of one batch share. It holds until the next Batch.
type Batch struct{ Shared []byte }

// A Step is the handover to the epoch after the latest that the member trusts. Steps come
// before a Pong of a later epoch, and before a Committee that is more than one epoch ahead.
type Step struct{ Encoded []byte }

// A Committee is an encoded ledger.ProvenCommittee. It comes before the first proof of its epoch, and holds until the next Committee.
// It is older than the latest that the member trusts only for a Returned trade, or if the Watch's Epoch was ahead of its cursor.
type Committee struct{ Proven []byte }

// A Refusal ends the stream.
type Refusal struct {
	Reason       code.Code
	Message      string
	RetryAfterMs uint64
}

// Err returns the refusal as an error that is safe to show.
func (r *Refusal) Err() error {
	wait := time.Duration(min(r.RetryAfterMs, uint64(time.Hour.Milliseconds()))) * time.Millisecond
	return code.Received(string(r.Reason), r.Message, wait)
}

// Code implements wire.Value.
func (w *Watch) Code(c *wire.Codec) {
	w.Ledger.Code(c)
	c.U64(&w.After)
	c.U64(&w.Epoch)
	c.Bool(&w.Unproved)
	c.U64(&w.Through)
}

// Code implements wire.Value.
func (p *Ping) Code(c *wire.Codec) {
	c.U64(&p.Position)
	c.U64(&p.TimeMs)
}

// Code implements wire.Value.
func (p *Pong) Code(c *wire.Codec) {
	c.U64(&p.Position)
	c.U64(&p.TimeMs)
	c.U64(&p.Epoch)
	p.Roster.Code(c)
	c.U64(&p.StaleMs)
	c.Bool(&p.Advancing)
}

// Code implements wire.Value.
func (r *Record) Code(c *wire.Codec) {
	c.U64(&r.Position)
	c.Fixed(r.ID[:])
	c.U64(&r.TimeMs)
	c.U64(&r.Repeats)
	c.U64(&r.EndedBy)
	c.Bool(&r.Returned)
	c.Bytes(&r.Proof, MaxProofPart)
}

// Code implements wire.Value.
func (b *Block) Code(c *wire.Codec) { c.Bytes(&b.Shared, MaxProofPart) }

// Code implements wire.Value.
func (b *Batch) Code(c *wire.Codec) { c.Bytes(&b.Shared, MaxProofPart) }

// Code implements wire.Value.
func (s *Step) Code(c *wire.Codec) { c.Bytes(&s.Encoded, MaxProofPart) }

// Code implements wire.Value.
func (p *Committee) Code(c *wire.Codec) { c.Bytes(&p.Proven, ledger.MaxProvenCommittee) }

// Code implements wire.Value.
func (r *Refusal) Code(c *wire.Codec) {
	const maxText = 1 << 10
	c.String((*string)(&r.Reason), maxText)
	c.String(&r.Message, maxText)
	c.U64(&r.RetryAfterMs)
}
