package ledger

import (
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/wire"
)

// A RosterRef names one roster of members without telling anything of its content.
//
// Every roster but the first takes effect by a decree, and each header names the
// one in force. So a reader can prove which keys held when a trade was saved, and
// knows when it lacks a roster. The zero value stands for the first roster.
type RosterRef struct {
	Number uint64      `json:"number"`
	Digest digest.Hash `json:"digest"`
}

// Code implements wire.Value.
func (r *RosterRef) Code(c *wire.Codec) {
	c.U64(&r.Number)
	r.Digest.Code(c)
}

// rosterAfter returns the roster that is in force once the decree is ordered.
func (d *Decree) rosterAfter(before RosterRef) (RosterRef, error) {
	if d.Roster == (RosterRef{}) && d.Act != ChangeMembers {
		return before, nil
	}
	if d.Roster.Number <= before.Number {
		return before, code.BadNote.Errorf("decree %d names roster %d, but the ledger has roster %d; propose again with that roster", d.Number, d.Roster.Number, before.Number)
	}
	return d.Roster, nil
}
