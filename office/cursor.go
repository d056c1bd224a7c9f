package office

import (
	"bytes"
	"encoding/hex"
	"strconv"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Cursor says how far a member has heard. Positions are the ledger's, so it is good at any office. The zero value is the beginning.
//
// One that a watch has given also names its member and ledger, and holds the committee from which later trades are proven. So keep all of its
// text, which has some 320 characters. With a bare Position, a watch may have to ask a gateway about the epoch of the first trade that it has missed.
type Cursor struct {
	Position uint64 // the member has had all its trades up to here

	owner   owner             // or zero
	trusted committee.Summary // or zero
}

// An owner is a short hash of a ledger and a member's name. Another's cursor would make a watch skip trades in silence.
type owner [8]byte

// ownerOf returns zero if the roster at hand lacks the member.
func ownerOf(m *client.Member) owner {
	card, listed := m.Ledger().Roster().ByKey(m.Address().Sign)
	if !listed {
		return owner{}
	}
	ledger := m.Ledger().ID()
	sum := digest.Sum(digest.CursorOwner, ledger[:], []byte(card.Name))
	return owner(sum[:])
}

// Epoch returns that of the cursor's committee, or zero if it has none.
func (c Cursor) Epoch() uint64 { return c.trusted.Epoch }

// Before returns the member's cursor from which the trade at an earlier position comes again.
func (c Cursor) Before(position uint64) Cursor {
	return Cursor{Position: max(position, 1) - 1, owner: c.owner}
}

// MarshalText returns the position. The owner and the committee's summary follow, if the cursor has them, each after a full stop.
func (c Cursor) MarshalText() ([]byte, error) {
	text := strconv.AppendUint(nil, c.Position, 10)
	if c.owner != (owner{}) || c.trusted.Epoch > 0 {
		text = hex.AppendEncode(append(text, '.'), c.owner[:])
	}
	if c.trusted.Epoch == 0 {
		return text, nil
	}
	summary, err := c.trusted.MarshalText()
	return append(append(text, '.'), summary...), err
}

// UnmarshalText reverses MarshalText. It ignores white space around the text.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	var read Cursor
	parts := bytes.SplitN(bytes.TrimSpace(text), []byte("."), 3)
	read.Position, err = strconv.ParseUint(string(parts[0]), 10, 64)
	if err == nil && len(parts) > 1 {
		err = wire.FromHex(read.owner[:], parts[1])
	}
	if err == nil && len(parts) > 2 {
		err = read.trusted.UnmarshalText(parts[2])
	}
	if err != nil {
		return code.Malformed.Errorf("not in the form of a cursor; give one that a watch has given, or the position of the last trade that you have")
	}
	*c = read
	return nil
}
