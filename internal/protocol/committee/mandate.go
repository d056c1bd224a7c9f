package committee

import (
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
)

// A Mandate says which keys are the authority's, and what remains valid of the word of their predecessors.
// Each committee holds one, so whoever follows the committees learns that keys were retired.
// The zero value stands for the keys of genesis.
type Mandate struct {
	Transfers uint64      // how many times the keys have been replaced
	Digest    digest.Hash // of those transfers
	Legacy
}

// A Legacy is the roster and the anchor that were in force when keys were retired.
type Legacy struct {
	Rosters uint64      `json:"rosters"` // that roster's number
	Roster  digest.Hash `json:"roster"`  // its digest
	Anchor  digest.Hash `json:"anchor"`  // the anchor's hash, or zero if there was none
}

func (l *Legacy) Code(c *wire.Codec) {
	c.U64(&l.Rosters)
	l.Roster.Code(c)
	l.Anchor.Code(c)
}

// CodeAsExtension codes m in front of a list. The zero value takes no bytes.
func (m *Mandate) CodeAsExtension(c *wire.Codec) {
	if !c.Extension(m.Transfers > 0) {
		return
	}
	c.U64(&m.Transfers)
	m.Digest.Code(c)
	m.Legacy.Code(c)
	if m.Transfers == 0 {
		c.Fail("a mandate with no transfer")
	}
}
