package member_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/member"
)

var holders = []*sign.PrivateKey{sign.KeyFromSeed([32]byte{1}), sign.KeyFromSeed([32]byte{2}), sign.KeyFromSeed([32]byte{3})}

func card(name string, seed byte) member.Card {
	return member.Card{Name: name, Address: share.NewKeys([32]byte{seed}).Address()}
}

func endorse(r *member.Roster) {
	r.Endorsements = []genesis.Endorsement{genesis.Endorse(holders[0], r.Digest()), genesis.Endorse(holders[2], r.Digest())}
}

func newRoster() (*genesis.Genesis, *member.Roster) {
	g := &genesis.Genesis{Name: "test", Authority: genesis.Authority{Threshold: 2}}
	for _, key := range holders {
		g.Authority.Keys = append(g.Authority.Keys, key.Public())
	}
	r := &member.Roster{Ledger: g.ID(), Number: 1, Cards: []member.Card{card("ann", 1), card("bob", 2)}}
	endorse(r)
	return g, r
}

func TestRosterRoundTrip(t *testing.T) {
	g, r := newRoster()
	path := filepath.Join(t.TempDir(), "roster.json")
	if err := r.Save(path); err != nil {
		t.Fatal(err)
	}
	r, err := member.LoadRoster(path, g)
	if err != nil {
		t.Fatal(err)
	}
	bob := card("bob", 2)
	byName, _ := r.ByName("bob")
	byKey, _ := r.ByKey(bob.Sign)
	if _, eve := r.ByName("eve"); eve || byName != bob || byKey != bob {
		t.Errorf("found %v, %v, and eve: %v", byName, byKey, eve)
	}
}

func TestRosterRefusals(t *testing.T) {
	for name, spoil := range map[string]func(*member.Roster){
		"added card":    func(r *member.Roster) { r.Cards = append(r.Cards, card("eve", 3)) },
		"swapped key":   func(r *member.Roster) { r.Cards[0].Read = card("eve", 3).Read },
		"added gateway": func(r *member.Roster) { r.Gateways = []genesis.Gateway{{Name: "g"}} },
		"raised number": func(r *member.Roster) { r.Number++ },
		"one endorser":  func(r *member.Roster) { r.Endorsements = r.Endorsements[:1] },
		"other ledger":  func(r *member.Roster) { r.Ledger[0]++; endorse(r) },
		"name twice":    func(r *member.Roster) { r.Cards[1].Name = "ann"; endorse(r) },
		"key twice":     func(r *member.Roster) { r.Cards[1].Sign = r.Cards[0].Sign; endorse(r) },
	} {
		g, r := newRoster()
		spoil(r)
		if err := r.Verify(g); !errors.Is(err, code.BadConfig) {
			t.Errorf("%s: %v", name, err)
		}
		if _, ok := r.ByName("ann"); ok {
			t.Errorf("%s: a refused roster finds members", name)
		}
	}
}

func TestNothingMayFollowARoster(t *testing.T) {
	g, r := newRoster()
	path := filepath.Join(t.TempDir(), "roster.json")
	os.WriteFile(path, append(r.JSON(), r.JSON()...), 0o600)
	if _, err := member.LoadRoster(path, g); !errors.Is(err, code.BadConfig) {
		t.Errorf("two rosters in one file: %v", err)
	}
}

func TestACardProvesEachKey(t *testing.T) {
	ledger := vectorGenesis().ID()
	sign := func(seed byte) member.SignedCard {
		return member.SignCard(ledger, "ann", share.NewKeys([32]byte{seed}))
	}
	var good member.SignedCard
	if err := errors.Join(strictjson.Unmarshal(config.JSON(sign(1)), &good), good.Verify(ledger)); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*member.SignedCard){
		"no proof of the signing key": func(c *member.SignedCard) { c.Proof.Sign = sign(2).Proof.Sign },
		"no proof of the read key":    func(c *member.SignedCard) { c.Proof.Read = sign(2).Proof.Read },
		"keys that anyone can use":    func(c *member.SignedCard) { *c = member.SignedCard{Name: "ann"} },
	} {
		bad := good
		spoil(&bad)
		if bad.Verify(ledger) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzRoster(f *testing.F) {
	g, r := newRoster()
	f.Add(r.JSON())
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "roster.json")
		os.WriteFile(path, data, 0o600)
		if got, err := member.LoadRoster(path, g); err == nil && got.Digest() != r.Digest() {
			t.Fatalf("accepted a roster that nobody signed: %s", data)
		}
	})
}

// BenchmarkLoadRoster is what a controller pays to start, among 40,000 members.
func BenchmarkLoadRoster(b *testing.B) {
	g, r := newRoster()
	for i := range 40_000 {
		r.Cards = append(r.Cards, member.Card{Name: fmt.Sprint("m", i), Address: share.NewKeys([32]byte{0, 1, byte(i), byte(i >> 8)}).Address()})
	}
	endorse(r)
	path := filepath.Join(b.TempDir(), "roster.json")
	r.Save(path)
	for b.Loop() {
		if _, err := member.LoadRoster(path, g); err != nil {
			b.Fatal(err)
		}
	}
}

// The authority signs a first roster, finds that bob's card is an impostor's, and signs it again.
// Both files verify, so only the header can keep two readers from giving two verdicts.
func TestTwoFirstRostersGiveOneVerdict(t *testing.T) {
	g, first := newRoster()
	corrected := &member.Roster{Ledger: g.ID(), Number: 1, Cards: []member.Card{card("ann", 1), card("bob", 3)}}
	endorse(corrected)
	for _, inForce := range []ledger.RosterRef{{}, first.Ref(), corrected.Ref()} {
		verdicts := make(map[member.Parties]bool)
		for _, r := range []*member.Roster{first, corrected} {
			if err := r.Verify(g); err != nil {
				t.Fatal(err)
			}
			if p, err := r.Verdict(card("bob", 2).Address, card("ann", 1).Address, inForce); err == nil {
				verdicts[p] = true
			}
		}
		if len(verdicts) != 1 {
			t.Errorf("under roster %d, the readers find %+v", inForce.Number, verdicts)
		}
	}
}
