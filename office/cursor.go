package office

import (
	"bytes"
	"strconv"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/protocol/committee"
)

// A Cursor says how far a member has heard. Positions are the ledger's, so it is good at any office. The zero value is the beginning.
//
// One that a watch has given also holds the committee from which later trades are proven, so keep all of its text, which
// has some 300 characters. With a bare Position, a watch may have to ask a gateway about the epoch of the first trade that it has missed.
type Cursor struct {
	Position uint64 // the member has had all its trades up to here

	trusted committee.Summary // or zero
}

// Epoch returns that of the cursor's committee, or zero if it has none.
func (c Cursor) Epoch() uint64 { return c.trusted.Epoch }

// MarshalText returns the position, and after a full stop the committee's summary, if there is one.
func (c Cursor) MarshalText() ([]byte, error) {
	text := strconv.AppendUint(nil, c.Position, 10)
	if c.trusted.Epoch == 0 {
		return text, nil
	}
	summary, err := c.trusted.MarshalText()
	return append(append(text, '.'), summary...), err
}

// UnmarshalText reverses MarshalText. It ignores white space around the text.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	var read Cursor
	position, summary, whole := bytes.Cut(bytes.TrimSpace(text), []byte("."))
	read.Position, err = strconv.ParseUint(string(position), 10, 64)
	if err == nil && whole {
		err = read.trusted.UnmarshalText(summary)
	}
	if err != nil {
		return code.Malformed.Errorf("not in the form of a cursor; give one that a watch has given, or the position of the last trade that you have")
	}
	*c = read
	return nil
}
