package member_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/group"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/member"
)

// A documentVector is the text of a file, and the name of the rule that refuses it,
// if any. The TypeScript client is held to the same vectors. The first of each list is
// the plain good document.
type documentVector struct {
	Name      string `json:"name"`
	Rejection string `json:"rejection"`
	Text      string `json:"text"`
}

func vectorGenesis() *genesis.Genesis {
	key := func(i int) sign.PublicKey { return sign.KeyFromSeed([32]byte{0, byte(i)}).Public() }
	_, grant := share.NewKeys([32]byte{9}).GrantKey()
	g := &genesis.Genesis{Version: 3, Name: "test", RoundSeconds: 900, Authority: genesis.Authority{Threshold: 2}}
	for _, holder := range holders {
		g.Authority.Keys = append(g.Authority.Keys, holder.Public())
	}
	for i := range 4 {
		name := fmt.Sprint("n", i)
		g.Pools = append(g.Pools, []committee.Node{{Name: name, Operator: name, Address: name + ":1", Key: key(i), OperatorKey: key(30 + i)}})
		g.FoundingKeys = append(g.FoundingKeys, []sign.PublicKey{key(10 + i)})
	}
	g.Gateways = []genesis.Gateway{{Name: "g", Address: "[::1]:1", Key: key(20)}}
	g.Grants = []genesis.Grant{{Key: grant, From: 1}}
	draw(g)
	return g
}

// draw is Genesis.DrawAlone without its randomness.
func draw(g *genesis.Genesis) {
	key, value := sign.KeyFromSeed([32]byte{8}), digest.Hash{8}
	g.Contributors = []genesis.Contributor{{Operator: "n0", Key: key.Public(), Commitment: genesis.Commit(key.Public(), value)}}
	g.Reveals = []genesis.Reveal{{Value: value, Signature: key.Sign(g.TermsID())}}
}

// vectorRoster is roster 4. Ann's first keys were retired by roster 2, and roster 3
// gave her new ones. Roster 4 admitted cy.
func vectorRoster() *member.Roster {
	r := &member.Roster{Flat: true, Ledger: vectorGenesis().ID(), Number: 4, Cards: []member.Card{card("ann", 1), card("bob", 2), card("ann", 3), card("cy", 4)}}
	r.Cards[0].Until, r.Cards[2].Since, r.Cards[3].Since = 2, 3, 4
	r.Earlier = []digest.Hash{{1}, {2}, {3}}
	endorse(r)
	return r
}

func compact(document []byte) string {
	text, _ := json.Marshal(json.RawMessage(document))
	return string(text)
}

// formVectors returns a good document, and the ways to misspell it that every document shares.
func formVectors(good, name, number, key string) []documentVector {
	edit := func(old, new string) string { return strings.Replace(good, old, new, 1) }
	var fields map[string]json.RawMessage
	json.Unmarshal([]byte(good), &fields)
	sorted, _ := json.Marshal(fields)
	return []documentVector{
		{"good", "", good},
		{"with its fields in another order, and spaces", "", " " + string(sorted) + "\r\n"},
		{"with an escaped field name", "", edit(`"name"`, `"\u006eame"`)},
		{"a field twice", "form", edit(name, `"name":"mallory",`+name)},
		{"a field twice, once escaped", "form", edit(name, `"\u006eame":"mallory",`+name)},
		{"a field twice, once in another case", "form", edit(name, `"name":"mallory",`+strings.Replace(name, "n", "N", 1))},
		{"a field in another case", "form", edit(`"name"`, `"Name"`)},
		{"an unknown field", "form", edit(name, `"note":"",`+name)},
		{"a missing field", "form", edit(name+",", "")},
		{"null for a text", "form", edit(name, `"name":null`)},
		{"half a surrogate pair", "form", edit(name, `"name":"\ud800"`)},
		{"a key in capitals", "form", edit(key, strings.ToUpper(key))},
		{"a number with a fraction", "form", edit(number, number+".0")},
		{"a number with an exponent", "form", edit(number, number+"e0")},
		{"a negative number", "form", edit(`"version":`, `"version":-`)},
		{"a number over 2^53", "form", edit(number, number+"0000000000000000")},
		{"a byte order mark", "", "\ufeff" + good},
		{"two byte order marks", "form", "\ufeff\ufeff" + good},
		{"followed by more", "form", good + "{}"},
	}
}

func checkVectors(t *testing.T, file string, vectors []documentVector, load func(path string) error) {
	path := filepath.Join(t.TempDir(), "document")
	for _, v := range sharetest.Golden(t, file, vectors) {
		os.WriteFile(path, []byte(v.Text), 0o600)
		err := load(path)
		named := errors.Is(err, code.BadConfig) && strings.Contains(err.Error(), path+": "+v.Rejection+":")
		if v.Rejection == "" && err != nil || v.Rejection != "" && !named {
			t.Errorf("%s: got %v, want %q", v.Name, err, v.Rejection)
		}
	}
}

func TestRosterVectors(t *testing.T) {
	good := compact(vectorRoster().JSON())
	vectors := append(formVectors(good, `"name":"ann"`, `"number":4`, holders[0].Public().String()),
		documentVector{"an empty list that is not null", "", strings.Replace(good, `"gateways":null`, `"gateways":[]`, 1)},
		documentVector{"a missing list", "form", strings.Replace(good, `"gateways":null,`, "", 1)},
		documentVector{"a zero that is not left out", "form", strings.Replace(good, `"until":2`, `"since":0,"until":2`, 1)},
		documentVector{"another version", "version", strings.Replace(good, `"version":4`, `"version":3`, 1)},
		documentVector{"an empty list of earlier rosters", "form", regexp.MustCompile(`"earlier":\[.*?]`).ReplaceAllString(good, `"earlier":[]`)},
		documentVector{"another earlier roster", "endorsements", strings.Replace(good, `"earlier":["01`, `"earlier":["09`, 1)},
		documentVector{"a retirement taken out", "endorsements", strings.Replace(good, `,"until":2`, "", 1)},
	)
	type roster = member.Roster
	signed := func(name, rejection string, change func(*roster)) {
		r := vectorRoster()
		change(r)
		endorse(r)
		vectors = append(vectors, documentVector{name, rejection, compact(r.JSON())})
	}
	signed("a pin", "", func(r *roster) {
		r.Pin = &committee.Summary{Version: 1, Epoch: 175_000, First: 1 << 30, ChainKey: group.Encoded{0xab}}
		r.PinTimeMs = 1_800_000_000_000
	})
	withPin := vectors[len(vectors)-1].Text
	vectors = append(vectors,
		documentVector{"another pin", "endorsements", strings.Replace(withPin, `"pin":"00000001`, `"pin":"00000002`, 1)},
		documentVector{"a pin taken out", "endorsements", regexp.MustCompile(`"pin":".*?","pin_time_ms":\d+,`).ReplaceAllString(withPin, "")},
		documentVector{"a pin's time and no pin", "form", regexp.MustCompile(`"pin":".*?",`).ReplaceAllString(withPin, "")},
		documentVector{"another time for the pin", "endorsements", strings.Replace(withPin, `"pin_time_ms":18`, `"pin_time_ms":17`, 1)},
		documentVector{"a pin that is cut short", "form", strings.Replace(withPin, `"pin":"00`, `"pin":"`, 1)},
	)
	signed("a removed gateway", "", func(r *roster) {
		r.SetGateways(vectorGenesis(), []genesis.Gateway{{Name: "heir", Address: "heir:1", Key: holders[0].Public()}})
	})
	withRemoved := vectors[len(vectors)-1].Text
	removed := regexp.MustCompile(`"removed_gateways":\[.*?}],`)
	vectors = append(vectors,
		documentVector{"a removed gateway taken out", "endorsements", removed.ReplaceAllString(withRemoved, "")},
		documentVector{"an empty list of removed gateways", "form", removed.ReplaceAllString(withRemoved, `"removed_gateways":[],`)},
		documentVector{"an earlier removal", "endorsements", strings.Replace(withRemoved, `"until":4`, `"until":3`, 1)},
	)
	signed("a removed gateway with too long a name", "size", func(r *roster) {
		r.Removed = []member.RemovedGateway{{Gateway: genesis.Gateway{Name: strings.Repeat("é", 128)}, Until: 4}}
	})
	signed("version 5", "", func(r *roster) {
		r.Flat, r.Pin, r.PinTimeMs = false, &committee.Summary{Version: 2, Epoch: 7}, 1_800_000_000_000
		r.SetGateways(vectorGenesis(), []genesis.Gateway{{Name: "heir", Address: "heir:1", Key: holders[0].Public()}})
	})
	inPieces := vectors[len(vectors)-1].Text
	vectors = append(vectors,
		documentVector{"version 5 called 4", "endorsements", strings.Replace(inPieces, `"version":5`, `"version":4`, 1)},
		documentVector{"version 4 called 5", "endorsements", strings.Replace(good, `"version":4`, `"version":5`, 1)},
		documentVector{"a retirement taken out of version 5", "endorsements", strings.Replace(inPieces, `,"until":2`, "", 1)},
		documentVector{"another earlier roster in version 5", "endorsements", strings.Replace(inPieces, `"earlier":["01`, `"earlier":["09`, 1)},
		documentVector{"a later version", "version", strings.Replace(inPieces, `"version":5`, `"version":6`, 1)},
	)
	signed("cards out of order in version 5", "", func(r *roster) { r.Flat, r.Cards[3].Since, r.Cards[3].Until = false, 0, 2 })
	signed("no cards in version 5", "", func(r *roster) { r.Flat, r.Cards, r.Earlier = false, nil, nil })
	signed("another ledger", "ledger", func(r *roster) { r.Ledger[0]++ })
	signed("a gateway with too long a name", "size", func(r *roster) { r.Gateways = []genesis.Gateway{{Name: strings.Repeat("é", 128)}} })
	signed("a name twice", "name", func(r *roster) { r.Cards[3].Name = "bob" })
	signed("a name on two cards for a while", "name", func(r *roster) { r.Cards[0].Until = 4 })
	signed("a name that is not plain", "name", func(r *roster) { r.Cards[3].Name = "=1+1" })
	signed("a name with a line break", "name", func(r *roster) { r.Cards[3].Name = "cy\n" })
	signed("an empty name", "name", func(r *roster) { r.Cards[3].Name = "" })
	signed("a signing key twice", "key", func(r *roster) { r.Cards[3].Sign = r.Cards[1].Sign })
	signed("a read key twice", "key", func(r *roster) { r.Cards[3].Read = r.Cards[1].Read })
	signed("a retired key under another name", "key", func(r *roster) { r.Cards[3].Address = r.Cards[0].Address })
	signed("a card from the future", "period", func(r *roster) { r.Cards[3].Since = 5 })
	signed("a retirement in the future", "period", func(r *roster) { r.Cards[1].Until = 5 })
	signed("a card that never held", "period", func(r *roster) { r.Cards[3].Until = 4 })

	r := vectorRoster()
	two, third := r.Endorsements, genesis.Endorse(holders[1], r.Digest())
	endorsed := func(name, rejection string, list ...genesis.Endorsement) {
		r.Endorsements = list
		vectors = append(vectors, documentVector{name, rejection, compact(r.JSON())})
	}
	endorsed("more endorsements than it needs", "", two[0], two[1], third)
	endorsed("too few endorsements", "endorsements", two[0])
	endorsed("an endorsement twice", "endorsements", two[0], two[1], two[0])
	endorsed("a wrong extra endorsement", "endorsements", two[0], two[1], genesis.Endorsement{Key: third.Key, Signature: two[0].Signature})
	endorsed("a foreign extra endorsement", "endorsements", two[0], two[1], genesis.Endorse(sign.KeyFromSeed([32]byte{7}), r.Digest()))

	checkVectors(t, "rosters.json", vectors, func(path string) error {
		_, err := member.LoadRoster(path, vectorGenesis())
		return err
	})
}

// The vectors of genesis lie here because the rosters' vectors are of its ledger.
func TestGenesisVectors(t *testing.T) {
	good := compact(vectorGenesis().JSON())
	vectors := append(formVectors(good, `"name":"test"`, `"round_seconds":900`, holders[0].Public().String()),
		documentVector{"minus zero", "form", strings.Replace(good, `"to":0`, `"to":-0`, 1)},
		documentVector{"a flipped bit", "id", strings.Replace(good, `"round_seconds":900`, `"round_seconds":901`, 1)},
	)
	type document = genesis.Genesis
	changed := func(name, rejection string, change func(*document)) {
		g := vectorGenesis()
		change(g)
		vectors = append(vectors, documentVector{name, rejection, compact(g.JSON())})
	}
	changed("a name that JSON escapes", "", func(g *document) { g.Name = "<é\u2028\"{1.0}😀>"; draw(g) })
	changed("a key whose encoding is not canonical", "", func(g *document) {
		g.Gateways[0].Key.UnmarshalText([]byte("f0" + strings.Repeat("ff", 30) + "7f"))
		draw(g)
	})
	changed("a ledger founded at version 2", "", func(g *document) { g.Version = 4; draw(g) })
	changed("another version", "version", func(g *document) { g.Version = genesis.Version + 1 })
	changed("no name", "name", func(g *document) { g.Name = "" })
	changed("rounds of no length", "round_seconds", func(g *document) { g.RoundSeconds = 0 })
	changed("a threshold of zero", "authority", func(g *document) { g.Authority.Threshold = 0 })
	changed("an authority key twice", "authority.keys[1]", func(g *document) { g.Authority.Keys[1] = g.Authority.Keys[0] })
	changed("an authority key of small order", "authority.keys[0]", func(g *document) { g.Authority.Keys[0] = sign.PublicKey{} })
	changed("three pools", "pools", func(g *document) { g.Pools = g.Pools[:3] })
	changed("an empty pool", "pools[2]", func(g *document) { g.Pools[2] = nil })
	changed("a node's name twice", "pools[1][0].name", func(g *document) { g.Pools[1][0].Name = "n0" })
	changed("a node's key twice", "pools[1][0].key", func(g *document) { g.Pools[1][0].Key = g.Pools[0][0].Key })
	changed("an operator's key that anyone can sign for", "pools[1][0].operator_key", func(g *document) { g.Pools[1][0].OperatorKey = sign.PublicKey{} })
	changed("a node with no operator", "pools[1][0].operator", func(g *document) { g.Pools[1][0].Operator = "" })
	changed("an operator in too many pools", "pools", func(g *document) { g.Pools[1][0].Operator = "n0" })
	changed("an address with two colons", "gateways[0].address", func(g *document) { g.Gateways[0].Address = "::1:1" })
	changed("a grant to the identity", "grants[0].key", func(g *document) { g.Grants[0] = genesis.Grant{} })
	changed("a grant that ends before it begins", "grants[0].to", func(g *document) { g.Grants[0].From, g.Grants[0].To = 2, 1 })
	audited := func(name, rejection string, change func(*document)) {
		changed(name, rejection, func(g *document) {
			g.Version, g.Grants = 5, append(g.Grants, g.Grants[0])
			g.SetAuditKey(share.AuditSecretOf(group.ScalarOf(17)))
			change(g)
			draw(g)
		})
	}
	audited("an audit key", "", func(*document) {})
	audited("an audit key before the keyed form", "audit_keys", func(g *document) { g.Version = 4 })
	audited("the identity as the audit key", "audit_keys[0]", func(g *document) { g.AuditKeys[0] = group.Encoded{} })
	audited("a grant with no box", "boxes", func(g *document) { g.Boxes = nil })
	audited("a box with no grant", "boxes", func(g *document) { g.Grants = []genesis.Grant{} })
	audited("a box with no audit key", "boxes", func(g *document) { g.AuditKeys = nil })
	changed("too few founding keys", "founding_keys", func(g *document) { g.FoundingKeys = g.FoundingKeys[:3] })
	changed("an identity as a founding key", "founding_keys[0][0]", func(g *document) { g.FoundingKeys[0][0] = g.Pools[0][0].Key })
	changed("no contributor", "contributors", func(g *document) { g.Contributors = nil })
	changed("a contributor twice", "contributors[1]", func(g *document) { g.Contributors = append(g.Contributors, g.Contributors[0]) })
	changed("no reveals", "reveals", func(g *document) { g.Reveals = nil })
	changed("another value than was committed to", "reveals[0]", func(g *document) { g.Reveals[0].Value[0]++ })
	changed("terms that changed after the reveal", "reveals[0]", func(g *document) { g.RoundSeconds++ })
	sited := func(name, rejection string, change func(*document)) {
		changed(name, rejection, func(g *document) {
			g.Version, g.Sites = 5, g.Sites.With(genesis.Siting{Key: g.Pools[0][0].Key, Site: "oslo"}, genesis.Siting{Key: g.Gateways[0].Key, Site: "bergen-2"})
			change(g)
			draw(g)
		})
	}
	sited("sites", "", func(*document) {})
	withSites := vectors[len(vectors)-1].Text
	vectors = append(vectors,
		documentVector{"another site", "id", strings.Replace(withSites, "oslo", "moss", 1)},
		documentVector{"an empty list of sites", "form", strings.Replace(good, `"founding_keys"`, `"sites":[],"founding_keys"`, 1)},
	)
	sited("sites in an earlier format", "sites", func(g *document) { g.Version = 4 })
	sited("sites out of order", "sites[1].key", func(g *document) { g.Sites[0], g.Sites[1] = g.Sites[1], g.Sites[0] })
	sited("a site for a key that is not listed", "sites[0].key", func(g *document) { g.Sites[0].Key = g.FoundingKeys[0][0] })
	sited("a site in capitals", "sites[0].site", func(g *document) { g.Sites[0].Site = "Oslo" })
	sited("a site that ends in a new line", "sites[0].site", func(g *document) { g.Sites[0].Site = "oslo\n" })
	sited("a site with no name", "sites[0].site", func(g *document) { g.Sites[0].Site = "" })

	checkVectors(t, "genesis.json", vectors, func(path string) error {
		_, err := genesis.Load(path)
		return err
	})
}

// A partiesVector is a trade's two sides, judged with the good roster.
type partiesVector struct {
	Name    string           `json:"name"`
	Author  sign.PublicKey   `json:"author"`
	To      share.Address    `json:"to"`
	InForce ledger.RosterRef `json:"in_force"`
	Verdict string           `json:"verdict"` // both names, a refusal, or stale_roster
}

func TestPartiesVectors(t *testing.T) {
	r := vectorRoster()
	if err := r.Verify(vectorGenesis()); err != nil {
		t.Fatal(err)
	}
	oldAnn, bob, ann, cy, eve := r.Cards[0].Address, r.Cards[1].Address, r.Cards[2].Address, r.Cards[3].Address, card("eve", 5).Address
	under := func(number uint64) ledger.RosterRef {
		return ledger.RosterRef{Number: number, Digest: digest.Hash{byte(number)}}
	}
	for _, v := range sharetest.Golden(t, "parties.json", []partiesVector{
		{"before the ledger has named a roster", oldAnn.Sign, bob, ledger.RosterRef{}, "unknown_author"},
		{"by a key before it was retired", oldAnn.Sign, bob, under(1), "ann bob"},
		{"to a key before it was retired", bob.Sign, oldAnn, under(1), "bob ann"},
		{"by a key once it is retired", oldAnn.Sign, bob, under(2), "retired_author"},
		{"to a key once it is retired", bob.Sign, oldAnn, under(2), "retired_counterparty"},
		{"by a key before it was admitted", ann.Sign, bob, under(2), "unknown_author"},
		{"by a key once it is admitted", ann.Sign, bob, under(3), "ann bob"},
		{"to a key before it was admitted", bob.Sign, cy, under(3), "unknown_counterparty"},
		{"under this very roster", bob.Sign, cy, r.Ref(), "bob cy"},
		{"by a stranger", eve.Sign, bob, r.Ref(), "unknown_author"},
		{"to a stranger", bob.Sign, eve, r.Ref(), "unknown_counterparty"},
		{"to half an address", bob.Sign, share.Address{Sign: cy.Sign, Read: bob.Read}, r.Ref(), "wrong_read_key"},
		{"to a member's new signing key and old read key", bob.Sign, share.Address{Sign: ann.Sign, Read: oldAnn.Read}, r.Ref(), "wrong_read_key"},
		{"under a rival of the same number", bob.Sign, cy, under(4), "stale_roster"},
		{"under a rival of an earlier roster", ann.Sign, bob, ledger.RosterRef{Number: 3, Digest: digest.Hash{2}}, "stale_roster"},
		{"under a later roster", bob.Sign, cy, under(5), "stale_roster"},
	}) {
		p, err := r.Verdict(share.Address{Sign: v.Author}, v.To, v.InForce)
		got := string(code.Of(err)) + string(p.Refusal)
		if got == "" {
			got = p.Author + " " + p.To
		}
		if got != v.Verdict {
			t.Errorf("%s: got %s, want %s", v.Name, got, v.Verdict)
		}
	}
}

// A keyedPartiesVector is a partiesVector for a trade of version 4, which names its author's read key too.
type keyedPartiesVector struct {
	Name    string           `json:"name"`
	From    share.Address    `json:"from"`
	To      share.Address    `json:"to"`
	InForce ledger.RosterRef `json:"in_force"`
	Verdict string           `json:"verdict"` // the author, the counterparty and the refusal, with a slash between each
}

func TestKeyedPartiesVectors(t *testing.T) {
	r := vectorRoster()
	if err := r.Verify(vectorGenesis()); err != nil {
		t.Fatal(err)
	}
	oldAnn, bob, ann, eve := r.Cards[0].Address, r.Cards[1].Address, r.Cards[2].Address, card("eve", 5).Address
	reading := func(signer, reader share.Address) share.Address {
		return share.Address{Sign: signer.Sign, Read: reader.Read}
	}
	for _, v := range sharetest.Golden(t, "keyed-parties.json", []keyedPartiesVector{
		{"by a whole address", ann, bob, r.Ref(), "ann/bob/"},
		{"hidden from its author", reading(ann, eve), bob, r.Ref(), "/bob/wrong_read_key"},
		{"with its author's old read key", reading(ann, oldAnn), bob, r.Ref(), "/bob/wrong_read_key"},
		{"with another member's tag as its author's", reading(bob, ann), bob, r.Ref(), "/bob/wrong_read_key"},
		{"hidden from its counterparty", ann, reading(bob, eve), r.Ref(), "ann//wrong_read_key"},
		{"hidden from a retired author", reading(oldAnn, eve), bob, r.Ref(), "/bob/retired_author"},
		{"hidden from its author, and to a stranger", reading(ann, eve), eve, r.Ref(), "//unknown_counterparty"},
	}) {
		p, err := r.Verdict(v.From, v.To, v.InForce)
		if got := p.Author + "/" + p.To + "/" + string(p.Refusal); got != v.Verdict || err != nil {
			t.Errorf("%s: got %s and %v, want %s", v.Name, got, err, v.Verdict)
		}
	}
}
