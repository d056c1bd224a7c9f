package seal_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/base/wire/wiretest"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/seal"
)

// A claim is a block that four running engines decided, with the steps of checking it.
type claim struct {
	Ledger        digest.Hash
	Epoch, Height uint64
	Keys          []sign.PublicKey
	Header, Body  hexBytes
	Seal          hexBytes
	ChainID       string
	BlockHash     digest.Hash
	VoteBytes     hexBytes

	seal seal.Seal
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

func load(t testing.TB) *claim {
	var c claim
	data, err := os.ReadFile("testdata/seal.json")
	if err = errors.Join(err, json.Unmarshal(data, &c), wire.Unmarshal(c.Seal, &c.seal)); err != nil {
		t.Fatal(err)
	}
	return &c
}

func (c *claim) chain() seal.Chain { return seal.Chain{Ledger: c.Ledger, Epoch: c.Epoch, Keys: c.Keys} }
func (c *claim) verify() error     { return c.seal.Verify(c.chain(), c.Height, c.Header) }

func TestVector(t *testing.T) {
	c := load(t)
	id := c.seal.BlockID(c.Header)
	if err := c.verify(); err != nil || !c.seal.Covers(c.Body) || c.seal.Covers(c.Body[1:]) {
		t.Errorf("the seal or its body is refused: %v", err)
	}
	if c.chain().ID() != c.ChainID || id.Hash != c.BlockHash ||
		!slices.Equal(c.chain().VoteBytes(seal.Precommit, c.Height, c.seal.Round, id), c.VoteBytes) {
		t.Error("the format has changed")
	}
}

func TestTampering(t *testing.T) {
	for name, tamper := range map[string]func(*claim){
		"header":        func(c *claim) { c.Header[0]++ },
		"height":        func(c *claim) { c.Height++ },
		"epoch":         func(c *claim) { c.Epoch++ },
		"ledger":        func(c *claim) { c.Ledger[31]++ },
		"order of keys": func(c *claim) { slices.Reverse(c.Keys) },
		"more seats":    func(c *claim) { c.Keys = append(c.Keys, c.Keys...) },
		"no seats":      func(c *claim) { c.Keys = nil },
		"one short": func(c *claim) {
			c.seal.Seats &= c.seal.Seats - 1
			c.seal.Signatures = c.seal.Signatures[1:]
		},
		"one signer twice":    func(c *claim) { c.seal.Signatures[1] = c.seal.Signatures[0] },
		"a missing signature": func(c *claim) { c.seal.Signatures = c.seal.Signatures[:2] },
		"a seat too high": func(c *claim) {
			c.seal.Seats.Add(4)
			c.seal.Signatures = append(c.seal.Signatures, sign.Signature{})
		},
		"prevotes": func(c *claim) {
			for i, seat := range slices.Collect(c.seal.Seats.Each()) {
				key := sign.KeyFromSeed([32]byte{byte(seat)})
				c.seal.Signatures[i] = c.chain().SignVote(key, seal.Prevote, c.Height, c.seal.Round, c.seal.BlockID(c.Header))
			}
		},
	} {
		c := load(t)
		if tamper(c); !errors.Is(c.verify(), code.BadBlock) {
			t.Errorf("%s: %v", name, c.verify())
		}
	}
}

func TestEveryByteCounts(t *testing.T) {
	c := load(t)
	for i := range c.Seal {
		bent := slices.Clone(c.Seal)
		bent[i] ^= 1
		if wire.Unmarshal(bent, &c.seal) == nil && c.verify() == nil {
			t.Errorf("byte %d can change", i)
		}
	}
}

func FuzzSeal(f *testing.F) {
	c := load(f)
	wiretest.Fuzz(f, func(t *testing.T, s *seal.Seal) {
		if s.Verify(c.chain(), c.Height, c.Header) == nil && s.BlockID(c.Header) != c.seal.BlockID(c.Header) {
			t.Error("a seal of another block holds")
		}
	}, &c.seal)
}
