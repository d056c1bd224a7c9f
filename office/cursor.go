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

// checkWithin refuses a position that the ledger has yet to give out. From there a member would hear nothing until the ledger had passed it.
func checkWithin(position, end uint64) error {
	if position >= end {
		return client.ErrMalformed.Errorf("the cursor is at position %d, but the ledger ends at %d; check that it is of this ledger", position, end-1)
	}
	return nil
}

// Epoch returns that of the cursor's committee, or zero if it has none.
func (c Cursor) Epoch() uint64 { return c.trusted.Epoch }

// Before returns the member's cursor from which the trade at an earlier position comes again.
func (c Cursor) Before(position uint64) Cursor {
	return Cursor{Position: max(position, 1) - 1, owner: c.owner}
}

// IsBare reports whether the cursor is only a position, which nothing ties to a member or a ledger. A watch gives no such cursor.
func (c Cursor) IsBare() bool { return c == Cursor{Position: c.Position} }

// MarshalText returns the position. Unless the cursor is bare, the owner and any committee's summary follow, each after a
// full stop, and then a hyphen and a checksum. One wrong digit in the position would otherwise skip trades in silence.
func (c Cursor) MarshalText() ([]byte, error) {
	text := strconv.AppendUint(nil, c.Position, 10)
	if c.IsBare() {
		return text, nil
	}
	text = hex.AppendEncode(append(text, '.'), c.owner[:])
	if c.trusted.Epoch > 0 {
		summary, err := c.trusted.MarshalText()
		if err != nil {
			return nil, err
		}
		text = append(append(text, '.'), summary...)
	}
	checksum := checksumOf(text)
	return append(append(text, '-'), checksum...), nil
}

func checksumOf(text []byte) string {
	sum := digest.Sum(digest.CursorChecksum, text)
	return hex.EncodeToString(sum[:4])
}

// UnmarshalText reverses MarshalText. It ignores white space around the text, and takes the cursors of 0.4.0, which have no checksum.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	var read Cursor
	text, checksum, hasChecksum := bytes.Cut(bytes.TrimSpace(text), []byte("-"))
	parts := bytes.SplitN(text, []byte("."), 3)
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
	if hasChecksum && string(checksum) != checksumOf(text) {
		return code.Malformed.Errorf("the cursor fails its checksum, so its position may be wrong; go on from the position of the last trade that you have")
	}
	*c = read
	return nil
}
