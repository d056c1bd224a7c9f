// Package member is who may trade: the roster that the authority signs, and the
// profile in which one member keeps its key.
//
// The roster goes to gateways and members only. Nodes never see it, so nothing
// that they hold can be matched against a list of members.
package member

import (
	"encoding/json"
	"fmt"
	"os"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/config"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/disk"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// version is the format of rosters and profiles.
const version = 1

// MaxCards bounds a roster.
const MaxCards = 1 << 20

// A Card is what a member publishes to the others.
type Card struct {
	Name string `json:"name"`
	share.Address
}

// Check reports whether the card's keys are fit for use. The authority should
// call it before it admits a member; it is too slow for every load of a roster.
func (c *Card) Check() error {
	if read, err := c.Read.Decode(); err != nil || read.IsIdentity() || !c.Sign.Sound() {
		return code.BadConfig.Errorf("the card of %q holds an unusable key; have the member make a new one", c.Name)
	}
	return nil
}

func (c *Card) Code(w *wire.Codec) {
	w.String(&c.Name, committee.MaxText)
	c.Address.Code(w)
}

// A Roster lists the members of one ledger. One with a higher Number replaces it.
type Roster struct {
	Ledger       digest.Hash           `json:"ledger"`
	Number       uint64                `json:"number"`
	Cards        []Card                `json:"cards"`
	Gateways     []genesis.Gateway     `json:"gateways"` // if any, they replace those of genesis
	Endorsements []genesis.Endorsement `json:"endorsements"`

	byName map[string]int
	byKey  map[sign.PublicKey]int
}

type rosterFile struct {
	Version int `json:"version"`
	*Roster
}

// LoadRoster reads a roster and verifies it.
func LoadRoster(path string, g *genesis.Genesis) (*Roster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("roster: %v; give the path of the roster that the authority signed", err)
	}
	r, err := ParseRoster(data)
	if err != nil {
		return nil, err
	}
	if err := r.Verify(g); err != nil {
		return nil, err
	}
	return r, nil
}

// ParseRoster decodes a roster that may still lack endorsements.
func ParseRoster(data []byte) (*Roster, error) {
	file := rosterFile{Roster: new(Roster)}
	if err := config.ParseJSON(data, &file); err != nil {
		return nil, code.BadConfig.Errorf("the roster is not in the expected form (%v); get a fresh copy", err)
	}
	if file.Version != version {
		return nil, code.BadConfig.Errorf("roster: version: is %d, but this build reads %d; use a matching build", file.Version, version)
	}
	return file.Roster, nil
}

// JSON returns the content of a roster file.
func (r *Roster) JSON() []byte {
	data, err := json.MarshalIndent(rosterFile{version, r}, "", " ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}

// Save replaces the file in one step, since a gateway may be reading it.
func (r *Roster) Save(path string) error {
	if err := disk.ReplacePlain(path, r.JSON()); err != nil {
		return fmt.Errorf("saving the roster: %w", err)
	}
	return nil
}

// Digest returns what the authority endorses.
func (r *Roster) Digest() digest.Hash { return digest.Of(digest.Roster, (*content)(r)) }

// content is a roster without its endorsements.
type content Roster

func (r *content) Code(c *wire.Codec) {
	r.Ledger.Code(c)
	c.U64(&r.Number)
	wire.List(c, &r.Cards, MaxCards)
	wire.List(c, &r.Gateways, genesis.MaxGateways)
}

// Verify checks that the ledger's authority endorsed r. Until it has passed,
// ByName and ByKey find nobody; afterwards they are safe for concurrent use.
func (r *Roster) Verify(g *genesis.Genesis) error {
	if r.Ledger != g.ID() {
		return code.BadConfig.Errorf("roster: ledger: is not that of this genesis; get the roster of %q", g.Name)
	}
	if len(r.Cards) > MaxCards || len(r.Gateways) > genesis.MaxGateways {
		return code.BadConfig.Errorf("roster: list at most %d cards and %d gateways", MaxCards, genesis.MaxGateways)
	}
	byName, byKey := make(map[string]int, len(r.Cards)), make(map[sign.PublicKey]int, len(r.Cards))
	for i, c := range r.Cards {
		byName[c.Name], byKey[c.Sign] = i, i
		if c.Name == "" || len(c.Name) > committee.MaxText || len(byName) <= i {
			return code.BadConfig.Errorf("roster: cards[%d].name: %q is empty, too long or taken; choose another", i, c.Name)
		}
		if len(byKey) <= i {
			return code.BadConfig.Errorf("roster: cards[%d].sign: another member has this key; remove one of them", i)
		}
	}
	if err := g.Authority.Verify(r.Digest(), r.Endorsements); err != nil {
		return code.BadConfig.Errorf("roster: endorsements: %v; have the authority sign it", err)
	}
	r.byName, r.byKey = byName, byKey
	return nil
}

// GatewaysOf returns the gateways that members should use. The roster may be nil.
func (r *Roster) GatewaysOf(g *genesis.Genesis) []genesis.Gateway {
	if r == nil || len(r.Gateways) == 0 {
		return g.Gateways
	}
	return r.Gateways
}

// ByName finds a member. A nil roster has none.
func (r *Roster) ByName(name string) (Card, bool) {
	if r == nil {
		return Card{}, false
	}
	if i, ok := r.byName[name]; ok {
		return r.Cards[i], true
	}
	return Card{}, false
}

// ByKey finds a member by its signing key. A nil roster has none.
func (r *Roster) ByKey(key sign.PublicKey) (Card, bool) {
	if r == nil {
		return Card{}, false
	}
	if i, ok := r.byKey[key]; ok {
		return r.Cards[i], true
	}
	return Card{}, false
}
