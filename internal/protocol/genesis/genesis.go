// Package genesis is the one public document that everybody trusts: the nodes
// and their pools, the gateways, the first grants and the authority.
package genesis

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/base/text"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
)

// The formats of Genesis have one layout, and differ in the version of the protocol at which they found a ledger.
const (
	Version      = 5 // the format that this build writes
	firstVersion = 3 // the oldest that it reads
)

// foundingProtocol gives the founders' version of the protocol for each format. It does not
// depend on the build, so that all builds derive the same founders from one genesis.
var foundingProtocol = map[int]uint32{firstVersion: committee.FirstVersion, 4: 2, Version: committee.KeyedVersion}

// MaxRound is the longest that a committee may sit.
const MaxRound = 366 * 24 * time.Hour

// Genesis founds a ledger. It is kept as JSON and hashed in wire form.
type Genesis struct {
	Version      int       `json:"version"`
	Name         string    `json:"name"`
	RoundSeconds uint64    `json:"round_seconds"` // how long a committee sits
	Authority    Authority `json:"authority"`
	Registry

	Predecessor *Predecessor `json:"predecessor,omitempty"`

	// FoundingKeys has a key for each node of Pools, in the same place. Founders sign
	// epoch 0 with these and then destroy them, as dealers do in every later epoch.
	FoundingKeys [][]sign.PublicKey `json:"founding_keys"`

	// Contributors commit to the random values that draw the founders. Reveals holds
	// those values in the same order, and is empty in terms that are not yet a genesis.
	Contributors []Contributor `json:"contributors"`
	Reveals      []Reveal      `json:"reveals,omitempty"`
}

// Load reads and checks a genesis file.
func Load(path string) (*Genesis, error) {
	data, err := text.ReadBytes(path, text.MaxDocument)
	if err != nil {
		return nil, code.BadConfig.Errorf("genesis: %v; give the path of the ledger's genesis file", err)
	}
	return parse("genesis "+path, data)
}

// file is a genesis file. The ID serves as its checksum: with a flipped bit the
// rest could still be a valid genesis, of a ledger that does not exist.
type file struct {
	ID digest.Hash `json:"id"`
	*Genesis
}

// Parse decodes and checks genesis.
func Parse(data []byte) (*Genesis, error) { return parse("genesis", data) }

// parse begins each of its errors with what.
func parse(what string, data []byte) (*Genesis, error) {
	const advice = "get a fresh copy from another party, and change no key or data"
	f := file{Genesis: new(Genesis)}
	err := strictjson.Unmarshal(data, &f)
	if err == nil && !f.numbersFit() {
		err = errors.New("a number is negative, or not below 2^53")
	}
	if err != nil {
		return nil, code.BadConfig.Errorf("%s: form: it is damaged, or of another kind (%v); %s", what, err, advice)
	}
	if f.ID != f.Genesis.ID() {
		return nil, code.BadConfig.Errorf("%s: id: it is damaged, since its content does not give its ID; %s", what, advice)
	}
	err = f.check()
	if err == nil {
		err = f.checkReveals()
	}
	if err != nil {
		return nil, code.BadConfig.Errorf("%s: %v", what, err)
	}
	return f.Genesis, nil
}

// numbersFit reports whether JavaScript reads every number of g as Go does.
func (g *Genesis) numbersFit() bool {
	largest := max(uint64(g.Version), g.RoundSeconds, uint64(g.Authority.Threshold))
	for _, grant := range g.Grants {
		largest = max(largest, grant.From, grant.To)
	}
	if g.Predecessor != nil {
		largest = max(largest, g.Predecessor.EndedMs)
	}
	return largest <= strictjson.MaxNumber
}

// JSON returns the content of a genesis file.
func (g *Genesis) JSON() []byte {
	data, err := json.MarshalIndent(file{g.ID(), g}, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}

// Check returns the first thing wrong with g, naming its field.
func (g *Genesis) Check() error {
	if err := g.CheckTerms(); err != nil {
		return err
	}
	if err := g.checkReveals(); err != nil {
		return code.BadConfig.Errorf("genesis: %v", err)
	}
	return nil
}

// CheckTerms is Check for all but the reveals.
func (g *Genesis) CheckTerms() error {
	if err := g.check(); err != nil {
		return code.BadConfig.Errorf("genesis: %v", err)
	}
	return nil
}

func (g *Genesis) check() error {
	switch {
	case foundingProtocol[g.Version] == 0:
		return fmt.Errorf("version: is %d, but this build reads %d to %d; use a matching build", g.Version, firstVersion, Version)
	case len(g.Sites) > 0 && foundingProtocol[g.Version] < committee.KeyedVersion:
		return fmt.Errorf("sites: a genesis of version %d has none; assemble the terms again", g.Version)
	case g.Name == "" || len(g.Name) > committee.MaxText:
		return fmt.Errorf("name: give the ledger a name of 1 to %d bytes", committee.MaxText)
	case g.RoundSeconds < 1 || g.RoundSeconds > uint64(MaxRound/time.Second):
		return fmt.Errorf("round_seconds: is %d; choose from a second to a year, such as 900", g.RoundSeconds)
	case len(g.AuditKeys) > 0 && foundingProtocol[g.Version] < committee.KeyedVersion:
		return fmt.Errorf("audit_keys: a genesis of version %d has none; assemble it with this build", g.Version)
	case !g.numbersFit():
		return errors.New("authority, grants: a number is negative, or not below 2^53; give a smaller one, or 0 for a grant with no end")
	}
	if err := g.Authority.Check(); err != nil {
		return err
	}
	if err := g.Registry.Check(); err != nil {
		return err
	}
	if err := g.checkPredecessor(); err != nil {
		return err
	}
	if err := g.checkFoundingKeys(); err != nil {
		return err
	}
	return g.checkContributors()
}

func (g *Genesis) checkFoundingKeys() error {
	if !slices.EqualFunc(g.FoundingKeys, g.Pools, func(keys []sign.PublicKey, pool []committee.Node) bool { return len(keys) == len(pool) }) {
		return errors.New("founding_keys: give one for each node, laid out as the pools are")
	}
	taken := g.Listed()
	for seat, keys := range g.FoundingKeys {
		for i, key := range keys {
			if !key.Sound() || taken[key] {
				return fmt.Errorf("founding_keys[%d][%d]: %v is taken or unusable; make a new one", seat, i, key)
			}
			taken[key] = true
		}
	}
	return nil
}

// ID names the ledger. Every signature and commitment covers it.
func (g *Genesis) ID() digest.Hash { return digest.Of(digest.Genesis, g) }

func (g *Genesis) Code(c *wire.Codec) {
	c.Int(&g.Version, Version)
	c.String(&g.Name, committee.MaxText)
	c.U64(&g.RoundSeconds)
	g.Authority.Code(c)
	g.Registry.Code(c)
	g.codePredecessor(c)
	wire.Each(c, &g.FoundingKeys, quorum.MaxSeats, func(keys *[]sign.PublicKey) { wire.List(c, keys, MaxPool) })
	wire.List(c, &g.Contributors, maxContributors)
	wire.List(c, &g.Reveals, maxContributors)
}
