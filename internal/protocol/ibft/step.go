package ibft

import "tidewater.example/sealed/internal/base/quorum"

// An Event is an input to [Machine.Step]. A nil Event says that time has passed, or that the Env may have changed.
type Event interface{ event() }

// Received is a message that has been decoded from a link, which must tell truly who sent it. The machine keeps it.
type Received struct {
	From    int
	Message *Message
}

// Saved says that the record of the last Save is durable in both places.
type Saved struct{}

// Composed answers Compose. A nil block gives up the turn.
type Composed struct {
	Height uint64
	Round  int
	Block  *Block
}

// A Judgement is the ledger's opinion of a block.
type Judgement uint8

const (
	unjudged Judgement = iota
	Good
	Doubted // good, but at odds with this dealer's clock
	Bad
)

// Checked answers Check.
type Checked struct {
	Height    uint64
	Round     int
	Judgement Judgement
}

// Stored says that the ledger durably holds a sealed block, whether from Store or from anywhere else.
type Stored struct {
	Height uint64
	Sealed Proven
}

// Sounded answers Sound with the time in which over half of the seats answered, this one included, or 0 if they did not.
type Sounded struct{ RoundTrip Time }

func (Received) event() {}
func (Sounded) event()  {}
func (Saved) event()    {}
func (Composed) event() {}
func (Checked) event()  {}
func (Stored) event()   {}

// An Action is work for the driver. The machine asks for nothing before it is safe, so no action waits for another,
// but the messages to one seat should keep their order. Each Compose, Check or Store makes an unanswered
// Compose or Check needless.
type Action interface{ action() }

// Send sends a message, which may be lost.
type Send struct {
	To      quorum.Seats
	Message *Message
}

// Save makes a record durable. There is one at a time.
type Save struct{ Record Record }

// Compose makes a new block, whose header holds the turn.
type Compose struct {
	Height uint64
	Round  int
	Turn   uint64
}

// Check judges a new block. It need never be answered.
type Check struct {
	Height          uint64
	Round, Proposer int
	Block           *Block
}

// Store adds a sealed block to the ledger.
type Store struct {
	Height   uint64
	Proposer int // of the round that sealed it
	Sealed   Proven
}

// CatchUp has the ledger ask a seat for blocks that the machine cannot get by itself. The seat may have none.
type CatchUp struct{ Seat int }

// Accuse holds two genuine signatures of one seat, of one kind and round, for different blocks.
type Accuse struct {
	Height uint64
	Seat   int
	Votes  [2]*Votes
}

// Sound times a round trip to every seat, for at most SoundFor.
type Sound struct{}

func (Send) action()    {}
func (Sound) action()   {}
func (Save) action()    {}
func (Compose) action() {}
func (Check) action()   {}
func (Store) action()   {}
func (CatchUp) action() {}
func (Accuse) action()  {}
