package history

import (
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Theft is what a moving attacker did, and all that it got.
type Theft struct {
	Rounds    int      // that it played to the end
	Copies    int      // of one node each
	TakenOver []string // a node's name for each time that the ledger took the thief's rekey
	Resets    int      // by operators, each in answer to an alarm
	OldRekeys []Rekey  // signed with copies from an earlier round
	Loot      []Loot
}

// A Rekey is one that the thief posted in a node's name.
type Rekey struct {
	Node string
	Note digest.Hash
}

// Loot is one set of a seat's secrets.
type Loot struct {
	Node    string
	Source  Source
	Epoch   uint64
	Seat    int
	Voting  sign.PublicKey
	Secrets []byte // an encoded handover.Secrets
}

// A Source is how the thief came by a seat's secrets.
type Source int

const (
	Copied         Source = iota // from the node's disk
	Dealt                        // by an offer of its own, with a fresh copy
	DealtByOldCopy               // likewise, with a copy that should have been worthless
)

// SitsIn reports whether the loot is behind the keys of a seat in c.
func (l *Loot) SitsIn(c *committee.Committee) bool {
	return l.Epoch == c.Epoch && c.Seats[l.Seat].Signing == l.Voting
}

// Theft returns the run's, which is empty if it had no thief.
func (h *History) Theft() *Theft {
	for _, f := range h.Faults {
		if f.Theft != nil {
			return f.Theft
		}
	}
	return new(Theft)
}
