package ledger

import (
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// A RosterRef names one roster of members without telling anything of its content.
//
// Every roster takes effect by a decree, and each header names the one in force.
// So a reader can prove which keys held when a trade was saved, and knows when it
// lacks a roster. The zero value says that there is no roster yet, and so no member.
type RosterRef struct {
	Number uint64      `json:"number"`
	Digest digest.Hash `json:"digest"`
}

// Code implements wire.Value.
func (r *RosterRef) Code(c *wire.Codec) {
	c.U64(&r.Number)
	r.Digest.Code(c)
}

func (d *Decree) codeRosters(c *wire.Codec) {
	d.Roster.Code(c)
	d.Amends.Code(c)
}

// RosterAfter returns the roster that is in force once the decree is ordered.
//
// The decree's roster must have been made from the one in force. Holders sign offline, and
// could be handed a roster that was signed but never ordered. To build on that one would
// enact its change after all, and undo the change that the ledger made in its place.
func (d *Decree) RosterAfter(before RosterRef) (RosterRef, error) {
	if d.Roster == (RosterRef{}) && d.Act != ChangeMembers {
		return before, nil
	}
	if d.Roster.Number != before.Number+1 || d.Amends != before.Digest {
		return before, code.BadNote.Errorf("decree %d names a roster %d that was not made from the ledger's roster %d; propose again with that roster, and have the holders sign with it",
			d.Number, d.Roster.Number, before.Number)
	}
	return d.Roster, nil
}
