package oldrefs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/plain"
)

// File is the name of the list in a profile.
const File = "old-references"

const (
	listVersion = 1
	maxItems    = math.MaxInt32
	maxName     = 1024
)

// MarkOf returns the mark by which earlier builds named a reference, in its trade and in its slip's file name.
func MarkOf(reference string) share.Mark {
	name := digest.Sum(digest.OutboxName, []byte(reference))
	return share.Mark(name[:])
}

// A List names the trade of each reference that one member used before version 4.
type List struct {
	Ledger digest.Hash
	Member string // its name on the roster
	From   uint64 // the position at which the search began

	// Unsearched are the member's cards from before version 4 whose secret keys the search lacked.
	Unsearched []sign.PublicKey
	// Unsent are the IDs of the drafts that earlier builds had kept, and that were never saved.
	Unsent []share.ID
	// Entries are in the order of their marks, and no two have the same.
	Entries []Entry
}

// An Entry is the trade of one reference.
type Entry struct {
	Mark  share.Mark
	ID    share.ID
	Void  bool  // the trade is known to bind nobody
	Doubt Doubt // of a trade that may bind
}

// Find returns the entry of the first of a reference's spellings that has one. A trade that may bind goes before any that does not.
func (l *List) Find(spellings []string) (first Entry, found bool) {
	if len(l.Entries) == 0 {
		return first, false
	}
	for _, spelling := range spellings {
		e, listed := l.Entry(MarkOf(spelling))
		switch {
		case listed && !e.Void:
			return e, true
		case listed && !found:
			first, found = e, true
		}
	}
	return first, found
}

// Entry returns that of a mark.
func (l *List) Entry(mark share.Mark) (_ Entry, listed bool) {
	i, listed := slices.BinarySearchFunc(l.Entries, mark, func(e Entry, mark share.Mark) int { return bytes.Compare(e.Mark[:], mark[:]) })
	if !listed {
		return Entry{}, false
	}
	return l.Entries[i], true
}

// Code implements wire.Value.
func (e *Entry) Code(c *wire.Codec) {
	c.Fixed(e.Mark[:])
	c.Fixed(e.ID[:])
	var state uint8 // a build that knows only 0 and 1 calls the list damaged, and so ignores no doubt
	if e.Void {
		state = 1
	} else if e.Doubt != NoDoubt {
		state = 1 + uint8(e.Doubt)
	}
	c.U8(&state)
	if state > 1+uint8(Unread) {
		c.Fail("an entry is of no known kind")
	}
	if c.Decoding() {
		e.Void, e.Doubt = state == 1, Doubt(max(state, 1)-1)
	}
}

// Code implements wire.Value.
func (l *List) Code(c *wire.Codec) {
	c.Version(listVersion)
	l.Ledger.Code(c)
	c.String(&l.Member, maxName)
	c.U64(&l.From)
	wire.List(c, &l.Unsearched, maxItems)
	wire.List(c, &l.Unsent, maxItems)
	wire.List(c, &l.Entries, maxItems)
}

// ErrDamaged means that a file fails its checksum, or is not of the expected format.
var ErrDamaged = errors.New("it is damaged")

// Read loads a list. The error is fs.ErrNotExist if there is none.
func Read(path string) (*List, error) {
	l := new(List)
	if err := readChecked(path, l); err != nil {
		return nil, err
	}
	return l, nil
}

// Create stores a member's first list durably. The file appears whole or not at all, and the error is fs.ErrExist if there is one.
func (l *List) Create(path string) error {
	return plain.AsFolderOwner(path, func() error { return plain.Create(path, checked(l)) })
}

// Replace is Create for a list that takes the place of another.
func (l *List) Replace(path string) error {
	return plain.AsFolderOwner(path, func() error { return plain.Replace(path, checked(l)) })
}

// readChecked decodes a file that ends in a CRC-32 of the rest.
func readChecked(path string, v wire.Value) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return ErrDamaged
	}
	if wire.Unmarshal(data[:end], v) != nil {
		return ErrDamaged
	}
	return nil
}

// checked encodes a value for readChecked.
func checked(v wire.Value) []byte {
	data := wire.Marshal(v)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}
