package oldrefs

import (
	"slices"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/storage/plain"
)

// ProgressSuffix, after the name of a list, names the file of a search that has not made that list yet.
const ProgressSuffix = ".progress"

const progressVersion = 2

// Progress is how far a search of the ledger has come. Losing it only makes the search begin again.
type Progress struct {
	Ledger digest.Hash
	Keys   []sign.PublicKey // whose trades are sought
	From   uint64           // the position at which the search began
	Next   uint64           // the first position that it has not passed
	Trades []Trade          // with no ID twice
}

// Resume replaces a new search's Progress by the one in a file, if that is whole and of the same search.
func (p *Progress) Resume(path string) {
	var kept Progress
	if readChecked(path, &kept) == nil && kept.Ledger == p.Ledger && kept.From == p.From && slices.Equal(kept.Keys, p.Keys) {
		*p = kept
	}
}

// Write stores the progress. The file appears whole or not at all.
func (p *Progress) Write(path string) error {
	return plain.AsFolderOwner(path, func() error { return plain.Replace(path, checked(p)) })
}

// Code implements wire.Value.
func (p *Progress) Code(c *wire.Codec) {
	c.Version(progressVersion)
	p.Ledger.Code(c)
	wire.List(c, &p.Keys, maxItems)
	c.U64(&p.From)
	c.U64(&p.Next)
	wire.List(c, &p.Trades, maxItems)
}

// Code implements wire.Value.
func (t *Trade) Code(c *wire.Codec) {
	c.U64(&t.Position)
	t.ID.Code(c)
	c.U8((*uint8)(&t.Standing))
	c.Bool(&t.Marked)
	c.Fixed(t.Mark[:])
	c.Fixed(t.Order[:])
}
