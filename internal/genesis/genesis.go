// Package genesis is the one public document that everybody trusts: the nodes
// and their pools, the gateways, the first grants and the authority.
package genesis

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/committee"
	"tidewater.example/sealed/internal/digest"
	"tidewater.example/sealed/internal/quorum"
	"tidewater.example/sealed/internal/sign"
	"tidewater.example/sealed/internal/wire"
)

// Version is the format of Genesis that this build reads and writes.
const Version = 3

// MaxRound is the longest that a committee may sit.
const MaxRound = 366 * 24 * time.Hour

// Genesis founds a ledger. It is kept as JSON and hashed in wire form.
type Genesis struct {
	Version      int       `json:"version"`
	Name         string    `json:"name"`
	RoundSeconds uint64    `json:"round_seconds"` // how long a committee sits
	Authority    Authority `json:"authority"`
	Registry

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
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, code.BadConfig.Errorf("genesis: %v; give the path of the ledger's genesis file", err)
	}
	return Parse(data)
}

// Parse decodes and checks genesis.
func Parse(data []byte) (*Genesis, error) {
	g := new(Genesis)
	d := json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields()
	if err := d.Decode(g); err != nil {
		return nil, code.BadConfig.Errorf("genesis is not in the expected form (%v); get a fresh copy", err)
	}
	if _, err := d.Token(); err != io.EOF {
		return nil, code.BadConfig.Errorf("genesis is not in the expected form (more follows its end); get a fresh copy")
	}
	if err := g.Check(); err != nil {
		return nil, err
	}
	return g, nil
}

// JSON returns the content of a genesis file.
func (g *Genesis) JSON() []byte {
	data, err := json.MarshalIndent(g, "", "  ")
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
	case g.Version != Version:
		return fmt.Errorf("version: is %d, but this build reads %d; use a matching build", g.Version, Version)
	case g.Name == "" || len(g.Name) > committee.MaxText:
		return fmt.Errorf("name: give the ledger a name of 1 to %d bytes", committee.MaxText)
	case g.RoundSeconds < 1 || g.RoundSeconds > uint64(MaxRound/time.Second):
		return fmt.Errorf("round_seconds: is %d; choose from a second to a year, such as 900", g.RoundSeconds)
	}
	if err := g.Authority.check(); err != nil {
		return err
	}
	if err := g.Registry.Check(); err != nil {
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
	taken := make(map[sign.PublicKey]bool)
	for _, node := range slices.Concat(g.Pools...) {
		taken[node.Key] = true
	}
	for _, gateway := range g.Gateways {
		taken[gateway.Key] = true
	}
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
	wire.Each(c, &g.FoundingKeys, quorum.MaxSeats, func(keys *[]sign.PublicKey) { wire.List(c, keys, MaxPool) })
	wire.List(c, &g.Contributors, maxContributors)
	wire.List(c, &g.Reveals, maxContributors)
}
