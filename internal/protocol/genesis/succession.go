package genesis

import (
	"fmt"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/protocol/committee"
)

// MaxSuccessionBytes bounds an encoded Succession. That is 60 transfers among five holders, of whom three sign.
const MaxSuccessionBytes = 32 << 10

const maxTransfers = MaxSuccessionBytes / 200

// A Transfer is the word of the authority's outgoing keys on their successors.
type Transfer struct {
	To Authority `json:"to"`
	committee.Legacy
	Endorsements []Endorsement `json:"endorsements"`
}

// A Succession is every transfer since genesis, in order. Whatever later keys sign carries it, and so verifies from
// genesis alone. Retired keys can still sign what verifies in that way, and only a committee.Mandate exposes them.
type Succession []Transfer

// Authority returns the keys to which s leads from those of genesis. It checks nothing.
func (s Succession) Authority(founding Authority) *Authority {
	if len(s) == 0 {
		return &founding
	}
	return &s[len(s)-1].To
}

// Digest is what the outgoing keys of the last transfer endorse. It covers the earlier ones, and no endorsement.
func (s Succession) Digest(ledger digest.Hash) digest.Hash {
	h := ledger
	for i := range s {
		h = s[i].digestAfter(h)
	}
	return h
}

func (t Transfer) digestAfter(before digest.Hash) digest.Hash {
	t.Endorsements = nil
	return digest.Sum(digest.Succession, before[:], wire.Marshal(&t))
}

// Mandate returns what a committee holds of s.
func (s Succession) Mandate(ledger digest.Hash) committee.Mandate {
	if len(s) == 0 {
		return committee.Mandate{}
	}
	return committee.Mandate{Transfers: uint64(len(s)), Digest: s.Digest(ledger), Legacy: s[len(s)-1].Legacy}
}

// Under reports whether s leads to the keys of a mandate, or on from those.
func (s Succession) Under(ledger digest.Hash, m committee.Mandate) bool {
	return m.Transfers == 0 || m.Transfers <= uint64(len(s)) && s[:m.Transfers].Digest(ledger) == m.Digest
}

// Check verifies that each transfer was signed by the keys before it, and names usable ones.
func (s Succession) Check(ledger digest.Hash, founding Authority) error {
	signed := ledger
	for i := range s {
		if err := s[i].To.Check(); err != nil {
			return code.BadNote.Errorf("transfer %d: %v", i+1, err)
		}
		signed = s[i].digestAfter(signed)
		if err := s[:i].Authority(founding).Verify(signed, s[i].Endorsements); err != nil {
			return fmt.Errorf("transfer %d of the authority: %w", i+1, err)
		}
	}
	return nil
}

// Verify checks s, and that the keys to which it leads have signed h.
func (s Succession) Verify(ledger digest.Hash, founding Authority, h digest.Hash, endorsements []Endorsement) error {
	if err := s.Check(ledger, founding); err != nil {
		return err
	}
	return s.Authority(founding).Verify(h, endorsements)
}

func (t *Transfer) Code(c *wire.Codec) {
	t.To.Code(c)
	t.Legacy.Code(c)
	wire.List(c, &t.Endorsements, MaxAuthorityKeys)
}

func (s *Succession) Code(c *wire.Codec) { wire.List(c, (*[]Transfer)(s), maxTransfers) }

// CodeAsExtension codes s in front of a list. An empty one takes no bytes.
func (s *Succession) CodeAsExtension(c *wire.Codec) {
	if !c.Extension(len(*s) > 0) {
		return
	}
	s.Code(c)
	if len(*s) == 0 {
		c.Fail("a succession with no transfer")
	}
}
