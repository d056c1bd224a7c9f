package genesis_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestAWrongGenesisNamesItsField(t *testing.T) {
	good := ledgertest.New(t, 4).Genesis
	for field, spoil := range map[string]func(*genesis.Genesis){
		"version:":             func(g *genesis.Genesis) { g.Version++ },
		"round_seconds:":       func(g *genesis.Genesis) { g.RoundSeconds = 0 },
		"authority:":           func(g *genesis.Genesis) { g.Authority.Threshold = 4 },
		"authority.keys[1]:":   func(g *genesis.Genesis) { g.Authority.Keys[1] = g.Authority.Keys[0] },
		"pools: there are":     func(g *genesis.Genesis) { g.Pools = g.Pools[:3] },
		"pools[2]:":            func(g *genesis.Genesis) { g.Pools[2] = nil },
		"pools[1][0].key:":     func(g *genesis.Genesis) { g.Pools[1][0].Key = sign.PublicKey{} },
		"pools[1][1].address:": func(g *genesis.Genesis) { g.Pools[1][1].Address = g.Pools[0][0].Address },
		"pools: ":              func(g *genesis.Genesis) { g.Pools[1][0].Operator = g.Pools[0][0].Operator },
		"gateways[0].key:":     func(g *genesis.Genesis) { g.Gateways[0].Key = g.Pools[0][0].Key },
		"founding_keys: give":  func(g *genesis.Genesis) { g.FoundingKeys[3] = g.FoundingKeys[3][:1] },
		"version: is 2":        func(g *genesis.Genesis) { g.Version = 2 },
		"contributors:":        func(g *genesis.Genesis) { g.Contributors, g.Reveals = nil, nil },
		"contributors[1]:":     func(g *genesis.Genesis) { g.Contributors = append(g.Contributors, g.Contributors[0]) },
		"reveals:":             func(g *genesis.Genesis) { g.Reveals = nil },
		"reveals[0]:":          func(g *genesis.Genesis) { g.Reveals[0].Value[0]++ },
		"founding_keys[0][1]:": func(g *genesis.Genesis) { g.FoundingKeys[0][1] = g.Pools[0][1].Key },
		"founding_keys[1][0]:": func(g *genesis.Genesis) { g.FoundingKeys[1][0] = sign.PublicKey{} },
		"founding_keys[2][0]:": func(g *genesis.Genesis) { g.FoundingKeys[2][0] = g.FoundingKeys[0][0] },
		"grants[0].key:":       func(g *genesis.Genesis) { g.Grants = []genesis.Grant{{}} },
	} {
		g, err := genesis.Parse(good.JSON())
		if err != nil || g.ID() != good.ID() {
			t.Fatalf("the good one: %v", err)
		}
		spoil(g)
		if _, err = genesis.Parse(g.JSON()); !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), field) || g.ID() == good.ID() {
			t.Errorf("%s %v", field, err)
		}
	}
}

// A person would read what follows, and might take it for a part of the terms.
func TestNothingMayFollowGenesis(t *testing.T) {
	good := ledgertest.New(t, 4).Genesis.JSON()
	for _, more := range []string{"x", "}", `{"name": "other"}`} {
		if _, err := genesis.Parse([]byte(string(good) + more)); !errors.Is(err, code.BadConfig) {
			t.Errorf("followed by %s: %v", more, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(ledgertest.New(f, 4).Genesis.JSON())
	f.Fuzz(func(_ *testing.T, data []byte) {
		if g, err := genesis.Parse(data); err == nil {
			g.Founders()
		}
	})
}
