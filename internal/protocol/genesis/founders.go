package genesis

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// The founders make the vault key, so a third of them would know it for ever. No
// shared key exists yet to draw them with, so the operators draw them by commit and
// reveal. The terms, which are all of genesis but its reveals, hold each operator's
// commitment to a random value. Each operator then reveals its value, and signs the
// terms for which it did so. One honest operator makes the result unpredictable to
// whoever wrote the terms, and its signature keeps them from being changed afterwards.

const maxContributors = quorum.MaxSeats * MaxPool

// A Contributor is an operator that has a part in the draw of the founders.
type Contributor struct {
	Operator   string         `json:"operator"`
	Key        sign.PublicKey `json:"key"`
	Commitment digest.Hash    `json:"commitment"` // from Commit
}

// A Reveal is a contributor's random value, and its signature on the terms.
type Reveal struct {
	Value     digest.Hash    `json:"value"`
	Signature sign.Signature `json:"signature"`
}

// Commit returns the commitment of the operator with this key to a random value.
func Commit(key sign.PublicKey, value digest.Hash) digest.Hash {
	return digest.Sum(digest.FoundingCommitment, key[:], value[:])
}

// Opens reports whether r is the reveal of c for the terms with this ID.
func (r Reveal) Opens(c Contributor, terms digest.Hash) bool {
	return Commit(c.Key, r.Value) == c.Commitment && c.Key.Verify(terms, r.Signature)
}

// TermsID names all of genesis but its reveals.
func (g Genesis) TermsID() digest.Hash {
	g.Reveals = nil
	return digest.Of(digest.GenesisTerms, &g)
}

// DrawAlone draws the founders from one random value. It is for a ledger whose
// nodes all belong to the caller, as in development and tests.
func (g *Genesis) DrawAlone(operator string) {
	key := sign.NewKey()
	var value digest.Hash
	rand.Read(value[:])
	g.Contributors = []Contributor{{operator, key.Public(), Commit(key.Public(), value)}}
	g.Reveals = []Reveal{{value, key.Sign(g.TermsID())}}
}

// Founders returns the committee of epoch 0, which makes the vault key and then
// sits for round 1. The reveals' signatures have no part in the draw, because a
// signer can make any number of valid ones.
func (g *Genesis) Founders() *committee.Committee {
	terms := g.TermsID()
	parts := [][]byte{terms[:]}
	for i := range g.Reveals {
		parts = append(parts, g.Reveals[i].Value[:])
	}
	c := &committee.Committee{Version: foundingProtocol[g.Version], First: 1, Seed: digest.Sum(digest.FoundingSeed, parts...)}
	for seat, pool := range g.Pools {
		ticket := digest.Sum(digest.FoundingTicket, c.Seed[:], digest.U64(uint64(seat)))
		i := binary.BigEndian.Uint64(ticket[:]) % uint64(len(pool))
		c.Seats = append(c.Seats, committee.Seat{Node: pool[i], Signing: g.FoundingKeys[seat][i]})
	}
	return c
}

func (g *Genesis) checkContributors() error {
	if len(g.Contributors) == 0 || len(g.Contributors) > maxContributors {
		return fmt.Errorf("contributors: there are %d; list each operator once", len(g.Contributors))
	}
	for i, c := range g.Contributors {
		repeated := slices.ContainsFunc(g.Contributors[:i], func(other Contributor) bool { return other.Operator == c.Operator })
		if repeated || c.Operator == "" || len(c.Operator) > committee.MaxText || !c.Key.Sound() {
			return fmt.Errorf("contributors[%d]: its name is empty, too long or repeated, or its key is unusable; assemble the terms again", i)
		}
	}
	return nil
}

func (g *Genesis) checkReveals() error {
	if len(g.Reveals) != len(g.Contributors) {
		return fmt.Errorf("reveals: there are %d for %d contributors; make genesis from the terms with `sealed genesis draw`", len(g.Reveals), len(g.Contributors))
	}
	terms := g.TermsID()
	for i, c := range g.Contributors {
		if !g.Reveals[i].Opens(c, terms) {
			return fmt.Errorf("reveals[%d]: %s did not reveal this value for these terms, so the file is damaged or was altered; get a fresh copy", i, committee.Printable(c.Operator))
		}
	}
	return nil
}

func (c *Contributor) Code(codec *wire.Codec) {
	codec.String(&c.Operator, committee.MaxText)
	c.Key.Code(codec)
	c.Commitment.Code(codec)
}

func (r *Reveal) Code(c *wire.Codec) {
	r.Value.Code(c)
	r.Signature.Code(c)
}
