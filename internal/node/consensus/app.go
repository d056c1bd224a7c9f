package consensus

import (
	"context"
	"errors"

	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/protocol/turn"
	"tidewater.example/sealed/internal/storage/evidence"
)

// An App is the ledger that blocks are ordered for. Propose, Check and Commit are called one at a time, and Locking
// beside them. The other methods are called at any time and must not block. No method may call [Engine.Stop].
type App interface {
	// Propose returns the block to follow height-1, which may be empty if the
	// work is at other dealers. Its header must hold t. An error gives up the turn.
	Propose(ctx context.Context, height uint64, t turn.Turn) (header, body []byte, err error)
	// Check judges the block that a seat has proposed. It may block until ctx ends,
	// which is when the height is decided or a later round needs the App.
	Check(ctx context.Context, height uint64, proposer int, header, body []byte) error
	// Locking is given each block before the dealer locks on it. From then on the block
	// may be sealed with no further word to this dealer. An error is fatal.
	Locking(height uint64, body []byte) error
	// Commit stores a decided block, durably once it returns. The block may not
	// have been through Check, and the ledger may have it already. An error is fatal.
	// The proposer is that of the round which sealed the block.
	Commit(block Decided, proposer int) error

	// Turn returns the turn that a header holds. It may return anything for a malformed
	// header, which Check must then refuse.
	Turn(header []byte) turn.Turn
	// Closes reports whether a sealed header is the last of its epoch.
	Closes(header []byte) bool
	// HasWork reports whether there is reason to make a block.
	HasWork() bool
	// Behind says that seat claims to be at a later height. It may be lying.
	Behind(seat int)
	// DoubleVote is given the first proof against each seat that signs twice at one position.
	DoubleVote(*evidence.DoubleVote)
}

// A Network reaches the other seats, and must tell Receive truly who sent what.
type Network interface {
	// Send never blocks and may drop. The message is shared and must not change.
	Send(seat int, msg []byte)
	// Up reports whether there is a link. It must not block or call the engine.
	Up(seat int) bool
}

// Decided is a block and the proof that it was chosen.
type Decided struct {
	Height       uint64
	Header, Body []byte
	Seal         seal.Seal
}

// ErrMovedOn is an App's answer when its ledger has passed the height in question, as
// when the block has come from a peer. It says nothing against the proposer.
var ErrMovedOn = errors.New("the ledger is not at that height")

// ErrAhead is wrapped in an App's refusal of a block that is dated ahead of its clock, or otherwise at odds
// with it. That clock may be the wrong one, so the dealer prepares the block with a doubt, and most seats
// can overrule it. The block must have passed every other check.
var ErrAhead = errors.New("this dealer's clock may be wrong")
