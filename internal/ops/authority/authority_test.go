package authority

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/strictjson"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/member"
)

// What each act does to a running ledger is tested in cmd/sealed/testdata.

func keys(i int) *share.Keys { return share.NewKeys([32]byte{byte(i), byte(i >> 8)}) }

func card(l *ledgertest.Ledger, i int) member.SignedCard {
	return member.SignCard(l.State.Ledger, fmt.Sprint("m", i), keys(i))
}

func proposal(l *ledgertest.Ledger, act Act, roster uint64, cards ...member.SignedCard) *Proposal {
	p := New(l.Genesis, act)
	p.Decree, p.Roster, p.Cards = 1, roster, cards
	return p
}

// newcomers returns the descriptor of a new operator, and the node and the gateway that it lists.
func newcomers(t testing.TB, name string) (*setup.Descriptor, committee.Node, genesis.Gateway) {
	folder := setup.Folder(t.TempDir())
	_, initErr := folder.Init("n0") // the name of an operator of genesis, with another key
	_, nodeErr := folder.Add(setup.Node, setup.Settings{Name: name + "-node", Address: name + ":1"})
	_, gatewayErr := folder.Add(setup.Gateway, setup.Settings{Name: name, Address: name + ":2"})
	d, err := setup.LoadDescriptor(folder.DescriptorPath())
	if err := errors.Join(initErr, nodeErr, gatewayErr, err); err != nil {
		t.Fatal(err)
	}
	node, _ := d.Node(name + "-node")
	gateway, _ := d.Gateway(name)
	return d, node, gateway
}

func enact(t testing.TB, l *ledgertest.Ledger, p *Proposal, before *member.Roster) *member.Roster {
	plan, err := p.Plan(l.Genesis, before)
	if err == nil {
		err = errors.Join(plan.Sign(l.Authority[0]), plan.Sign(l.Authority[2]), plan.Verify(), plan.Roster.Verify(l.Genesis))
	}
	if err != nil {
		t.Fatal(err)
	}
	return plan.Roster
}

func TestSignaturesHoldForOneRosterOnly(t *testing.T) {
	l := ledgertest.New(t, 4)
	first := enact(t, l, proposal(l, AdmitMembers, 1, card(l, 0)), nil)
	rival := enact(t, l, proposal(l, AdmitMembers, 1, card(l, 0), card(l, 9)), nil)
	p := proposal(l, AdmitMembers, 2, card(l, 1))
	if second := enact(t, l, p, first); len(second.Cards) != 2 || len(first.Cards) != 1 {
		t.Errorf("the rosters have %d and %d cards", len(first.Cards), len(second.Cards))
	}
	if plan, _ := p.Plan(l.Genesis, rival); !errors.Is(plan.Verify(), code.Unauthenticated) {
		t.Error("the signatures carried over to a roster that the holders never saw")
	}
}

func TestBadProposals(t *testing.T) {
	l := ledgertest.New(t, 4)
	roster := enact(t, l, proposal(l, AdmitMembers, 1, card(l, 0)), nil)
	for says, spoil := range map[string]func(*Proposal){
		"version:":                      func(p *Proposal) { p.Version++ },
		"ledger:":                       func(p *Proposal) { p.Ledger[0] ^= 1 },
		"act:":                          func(p *Proposal) { p.Act = "crown" },
		"roster: it makes number 3":     func(p *Proposal) { p.Roster = 3 },
		"decree:":                       func(p *Proposal) { p.Act, p.Decree = CallRound, 0 },
		"cards[0].name:":                func(p *Proposal) { p.Cards[0].Name = "=1+1" },
		"cards[0].proof:":               func(p *Proposal) { p.Cards[0].Sign = sign.PublicKey{} },
		"key: a key of m1":              func(p *Proposal) { p.Cards[0] = member.SignCard(p.Ledger, "m1", keys(0)) },
		"name: m1 would have two cards": func(p *Proposal) { p.Cards = append(p.Cards, p.Cards[0]) },
		"names[1]:":                     func(p *Proposal) { p.Act, p.Names = RemoveMembers, []string{"m0", "m7"} },
		"gateway: its name or key":      func(p *Proposal) { p.Act, p.Gateway = AdmitGateway, l.Genesis.Gateways[0] },
		"old: no gateway":               func(p *Proposal) { p.Act = RemoveGateway },
		"old: this is the last gateway": func(p *Proposal) { p.Act, p.Old = RemoveGateway, l.Gateway.Public() },
	} {
		p := proposal(l, AdmitMembers, 2, card(l, 1))
		spoil(p)
		if _, err := p.Plan(l.Genesis, roster); !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

// The school replaces its keys. Mallory then asks for the old ones under her own name.
func TestACardNeedsItsKeysAndARetiredKeyStaysBound(t *testing.T) {
	l := ledgertest.New(t, 4)
	id, old, mallory, bystander := l.State.Ledger, keys(1), keys(2), keys(4).Address()
	roster := enact(t, l, proposal(l, AdmitMembers, 1, member.SignCard(id, "school", old)), nil)
	removal := proposal(l, RemoveMembers, 2)
	removal.Names = []string{"school"}
	roster = enact(t, l, removal, roster)
	replacement := proposal(l, AdmitMembers, 3, member.SignCard(id, "school", keys(3)))
	if plan, _ := replacement.Plan(l.Genesis, roster); !strings.Contains(plan.String(), "An earlier card had this name") || plan.Decree.Roster != plan.Roster.Ref() {
		t.Errorf("the holders are shown %s", plan)
	}
	roster = enact(t, l, replacement, roster)

	own := member.SignCard(id, "mallory", mallory)
	with := func(a share.Address) member.SignedCard {
		return member.SignedCard{Name: "mallory", Address: a, Proof: own.Proof}
	}
	renamed := card(l, 4)
	renamed.Name = "mallory"
	for name, c := range map[string]member.SignedCard{
		"the school's old public keys":            with(old.Address()),
		"the school's old secrets":                member.SignCard(id, "mallory", old),
		"the school's old card, replayed":         member.SignCard(id, "school", old),
		"public keys that are yet to be admitted": with(bystander),
		"another's signing key with her read key": with(share.Address{Sign: bystander.Sign, Read: own.Read}),
		"her signing key with another's read key": with(share.Address{Sign: own.Sign, Read: bystander.Read}),
		"another's card under her name":           renamed,
		"a card that was made for another ledger": member.SignCard(l.State.Tip.Hash(), "mallory", mallory),
	} {
		if _, err := proposal(l, AdmitMembers, 4, c).Plan(l.Genesis, roster); !errors.Is(err, code.BadConfig) {
			t.Errorf("%s: %v", name, err)
		}
	}
	roster = enact(t, l, proposal(l, AdmitMembers, 4, own), roster)
	if c, _ := roster.ByKey(old.Address().Sign); c.Name != "school" || c.Until != 2 {
		t.Errorf("the old key is on the card %+v", c)
	}
}

// FuzzProposal holds that nothing in a proposal can write to a holder's terminal.
func FuzzProposal(f *testing.F) {
	l := ledgertest.New(f, 4)
	for _, act := range []Act{AdmitMembers, AdmitGateway, ReplaceNode, IssueGrant, RevokeGrant, CallRound} {
		p := proposal(l, act, 1, card(l, 0))
		p.Gateway, p.Node.Operator = genesis.Gateway{Name: "g\r", Address: "\x1b[1A"}, "\u202e"
		f.Add(config.JSON(p))
		p.Descriptor, p.Node, p.Gateway = newcomers(f, "heir")
		f.Add(config.JSON(p))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p := new(Proposal)
		if strictjson.Unmarshal(data, p) != nil {
			return
		}
		p.Ledger = l.Genesis.ID()
		if plan, err := p.Plan(l.Genesis, nil); err == nil {
			plan.Verify()
			if text := plan.String(); strings.ContainsFunc(text, func(r rune) bool { return r != '\n' && (r < ' ' || r > '~') }) {
				t.Errorf("%q", text)
			}
		}
	})
}

// BenchmarkAdmitOneMore is one holder's work for a cooperative of 40,000.
func BenchmarkAdmitOneMore(b *testing.B) {
	l := ledgertest.New(b, 4)
	p := proposal(l, AdmitMembers, 1)
	for i := range 40_000 {
		p.Cards = append(p.Cards, card(l, i))
	}
	roster := enact(b, l, p, nil)
	p = proposal(l, AdmitMembers, 2, card(l, 40_000))
	for b.Loop() {
		plan, _ := p.Plan(l.Genesis, roster)
		plan.Sign(l.Authority[0])
	}
	b.ReportMetric(float64(len(config.JSON(p))), "proposal-bytes")
	b.ReportMetric(float64(len(roster.JSON())), "roster-bytes")
}

// The holders sign a change of members that is never ordered, and then the removal of a
// stolen key, which is. A coordinator hands them the abandoned roster for the next change.
func TestARosterFromAnAbandonedOneChangesNoVerdict(t *testing.T) {
	l := ledgertest.New(t, 4)
	stolen, victim := keys(0).Address(), keys(1).Address()
	first := enact(t, l, proposal(l, AdmitMembers, 1, card(l, 0), card(l, 1)), nil)
	try := func(p *Proposal, before *member.Roster) (ledger.Note, error) {
		plan, _ := p.Plan(l.Genesis, before)
		plan.Decree.Endorsements = nil // the test ledger numbers the decree, and signs it again
		note := l.Decree(*plan.Decree)
		return note, l.State.Try(&note, l.State.Tip.TimeMs)
	}
	founding, _ := try(proposal(l, AdmitMembers, 1, card(l, 0), card(l, 1)), nil)
	l.Add(ledger.Proposal{Notes: []ledger.Note{founding}})

	abandoned := enact(t, l, proposal(l, AdmitMembers, 2, card(l, 2)), first)
	next := proposal(l, AdmitMembers, 3, card(l, 3))
	forked := enact(t, l, next, abandoned)
	if _, err := try(next, abandoned); !errors.Is(err, code.BadNote) {
		t.Errorf("the ledger goes from the first roster to the third: %v", err)
	}

	removal := proposal(l, RemoveMembers, 2)
	removal.Names = []string{"m0"}
	second := enact(t, l, removal, first)
	note, _ := try(removal, first)
	inForce := l.Add(ledger.Proposal{Notes: []ledger.Note{note}}).Header.Roster
	if p, err := forked.Verdict(stolen, victim, inForce); !errors.Is(err, code.StaleRoster) {
		t.Errorf("the forked roster judges the thief's trade: %+v, %v", p, err)
	}
	if _, err := try(next, abandoned); !errors.Is(err, code.BadNote) {
		t.Errorf("the ledger takes the forked roster: %v", err)
	}

	next = proposal(l, AdmitMembers, 3, card(l, 3))
	third := enact(t, l, next, second)
	if p, err := third.Verdict(stolen, victim, inForce); err != nil || p.Refusal != member.RetiredAuthor {
		t.Errorf("by the true third roster: %+v, %v", p, err)
	}
	if _, err := try(next, second); err != nil {
		t.Errorf("the true third roster: %v", err)
	}
}

// A false pin would stop every member from trading, and an old one would let retired keys fool them.
func TestHoldersSignOnlyAProvenPinThatMovesForward(t *testing.T) {
	l := ledgertest.Old(t, 4, 9)
	first := enact(t, l, proposal(l, AdmitMembers, 1, card(l, 0)), nil)
	p := proposal(l, AdmitMembers, 2, card(l, 1))
	p.Pin, p.Handovers = l.Proven(5).Encode(), [][]byte{wire.Marshal(l.Page(0, 5))}
	second := enact(t, l, p, first)
	if first.Pin != nil || second.Pin == nil || *second.Pin != l.Proven(5).Summary() {
		t.Fatalf("the rosters are pinned to %v and %v", first.Pin, second.Pin)
	}
	if want := l.Closing(4).Header.TimeMs; second.PinTimeMs != want {
		t.Errorf("the pin is dated %d, and its committee took its seats at %d", second.PinTimeMs, want)
	}
	p.Pin = l.Proven(6).Encode()
	if plan, _ := p.Plan(l.Genesis, first); !errors.Is(plan.Verify(), code.Unauthenticated) {
		t.Error("the signatures carried over to another pin")
	}

	p = proposal(l, AdmitMembers, 3, card(l, 2))
	if third := enact(t, l, p, second); *third.Pin != *second.Pin || third.PinTimeMs != second.PinTimeMs {
		t.Error("a proposal with no pin lost the one before")
	}
	redated := *second
	redated.PinTimeMs++
	p.Pin = l.Proven(5).Encode()
	if plan, err := p.Plan(l.Genesis, &redated); err != nil || plan.Roster.PinTimeMs != redated.PinTimeMs {
		t.Errorf("another proof of the same pin changed its time, or gave the error %v", err)
	}
	for name, pin := range map[string][]byte{
		"an earlier committee":      l.Proven(4).Encode(),
		"a thief's later committee": l.Forge(8).Encode(),
		"a rival of the pin":        l.Forge(5).Encode(),
		"a proof cut short":         l.Proven(6).Encode()[:2000],
		"another ledger's":          ledgertest.Old(t, 4, 9).Proven(9).Encode(),
	} {
		p.Pin = pin
		if _, err := p.Plan(l.Genesis, second); !errors.Is(err, code.BadConfig) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// leaves calls visit with each number, text and array of bytes that v holds.
func leaves(v reflect.Value, path string, visit func(path string, leaf reflect.Value)) {
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		visit(path, v)
	case v.Kind() == reflect.Pointer:
		if !v.IsNil() {
			leaves(v.Elem(), path, visit)
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				leaves(v.Field(i), path+"."+field.Name, visit)
			}
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			leaves(v.Index(i), fmt.Sprintf("%s[%d]", path, i), visit)
		}
	default:
		visit(path, v)
	}
}

// alter changes a leaf as little as it can.
func alter(leaf reflect.Value) {
	switch {
	case leaf.Type() == reflect.TypeFor[time.Time]():
		leaf.Set(reflect.ValueOf(leaf.Interface().(time.Time).Add(time.Millisecond)))
	case leaf.CanUint():
		leaf.SetUint(leaf.Uint() + 1)
	case leaf.CanInt():
		leaf.SetInt(leaf.Int() + 1)
	case leaf.Kind() == reflect.String:
		leaf.SetString(leaf.String() + "x")
	case leaf.Kind() == reflect.Bool:
		leaf.SetBool(!leaf.Bool())
	case leaf.Len() == 0:
		leaf.SetBytes([]byte{1})
	default:
		last := leaf.Index(leaf.Len() - 1)
		last.SetUint(last.Uint() ^ 1)
	}
}

// Anyone may write a proposal. So no change to one may alter what the holders sign and leave what they are shown.
func TestHoldersAreShownEveryFieldThatTheySign(t *testing.T) {
	l := ledgertest.New(t, 4)
	roster := enact(t, l, proposal(l, AdmitMembers, 1, card(l, 0), card(l, 1)), nil)
	admission := proposal(l, AdmitGateway, 2)
	admission.Descriptor, _, admission.Gateway = newcomers(t, "spare")
	spare := admission.Gateway
	roster = enact(t, l, admission, roster)
	_, grantKey := keys(0).GrantKey()
	listing, heir, newGateway := newcomers(t, "new")

	review := func(p *Proposal) (signed, shown string, err error) {
		plan, err := p.Plan(l.Genesis, roster)
		if err != nil {
			return "", "", err
		}
		signed = plan.Decree.Digest(p.Ledger).String()
		if plan.Roster != nil {
			signed += plan.Roster.Digest().String()
		}
		return signed, plan.String(), nil
	}
	for act, fill := range map[Act]func(*Proposal){
		ReplaceKeys: func(p *Proposal) {
			p.Roster, p.Cards = 3, []member.SignedCard{member.SignCard(p.Ledger, "m0", keys(5))}
		},
		AdmitMembers:  func(p *Proposal) { p.Roster, p.Cards = 3, []member.SignedCard{card(l, 2)} },
		RemoveMembers: func(p *Proposal) { p.Roster, p.Names = 3, []string{"m0"} },
		AdmitGateway:  func(p *Proposal) { p.Roster, p.Gateway, p.Descriptor = 3, newGateway, listing },
		RemoveGateway: func(p *Proposal) { p.Roster, p.Old = 3, spare.Key },
		ReplaceNode:   func(p *Proposal) { p.Old, p.Node, p.Descriptor = l.Genesis.Pools[0][0].Key, heir, listing },
		IssueGrant:    func(p *Proposal) { p.Grant = genesis.Grant{Key: grantKey, From: 1} },
		RevokeGrant:   func(p *Proposal) { p.Grant.Key = grantKey },
		CallRound:     func(*Proposal) {},
		WriteOff:      func(p *Proposal) { p.Lost = ledger.Spans{{First: 3, Last: 5}} },
		AllowVersion:  func(p *Proposal) { p.Protocol = 2 },
	} {
		for _, number := range []uint64{1, 7} {
			honest := proposal(l, act, 0)
			honest.Decree, honest.Expires = number, time.Unix(1_800_000_000, 0)
			fill(honest)
			signed, shown, err := review(honest)
			if err != nil {
				t.Fatalf("%s: %v", act, err)
			}
			compare := func(field string) {
				if forgedSigned, forgedShown, err := review(honest); err == nil && forgedSigned != signed && forgedShown == shown {
					t.Errorf("decree %d, %s: the holders sign %s without seeing it", number, act, field)
				}
			}
			leaves(reflect.ValueOf(honest).Elem(), "Proposal", func(path string, leaf reflect.Value) {
				before := reflect.ValueOf(leaf.Interface())
				alter(leaf)
				compare(path)
				leaf.Set(before)
			})
			honest.Lost = append(honest.Lost, ledger.Span{First: 8, Last: 9})
			compare("another span of Proposal.Lost")
		}
	}
}

func TestHoldersAreToldThatVersion3TakesEffectAtOnce(t *testing.T) {
	l := ledgertest.New(t, 4)
	p := proposal(l, AllowVersion, 0)
	p.Protocol = committee.UrgentVersion
	plan, err := p.Plan(l.Genesis, nil)
	if err != nil {
		t.Fatal(err)
	}
	if shown := plan.String(); !strings.Contains(shown, "at once") || strings.Contains(shown, "Every node, gateway and member") {
		t.Errorf("the holders are told:\n%s", shown)
	}
	p.Protocol--
	if plan, err = p.Plan(l.Genesis, nil); err != nil || !strings.Contains(plan.String(), "withdraws") {
		t.Errorf("the holders are not told that a lower version withdraws it (%v)", err)
	}
}

func TestHoldersAreToldWhatVersion4AsksOfMembers(t *testing.T) {
	l := ledgertest.New(t, 4)
	shown := func(version uint32) string {
		p := proposal(l, AllowVersion, 0)
		p.Protocol = version
		plan, err := p.Plan(l.Genesis, nil)
		if err != nil {
			t.Fatal(err)
		}
		return plan.String()
	}
	for _, want := range []string{"`sealed member upgrade`", "allows version 3 at once", "all the incoming dealers"} {
		if !strings.Contains(shown(committee.KeyedVersion), want) {
			t.Errorf("the holders are not told %q:\n%s", want, shown(committee.KeyedVersion))
		}
	}
	if warning := "Do not sign"; strings.Contains(shown(committee.Version), warning) || !strings.Contains(shown(committee.Version+1), warning) {
		t.Error("the holders must be warned exactly of a version that this build lacks")
	}
	if !strings.Contains(shown(committee.UrgentVersion), "members need only version 2") {
		t.Errorf("of version 3 the holders are told:\n%s", shown(committee.UrgentVersion))
	}
}

// A holder cannot tell a newcomer's key or address from the writer's own, so the operator must have signed them.
func TestHoldersSignOnlyANewcomerThatItsOperatorListed(t *testing.T) {
	l := ledgertest.New(t, 4)
	others, _, _ := newcomers(t, "heir")
	for _, act := range []Act{ReplaceNode, AdmitGateway} {
		p := proposal(l, act, 1)
		p.Descriptor, p.Node, p.Gateway = newcomers(t, "heir")
		plan, err := p.Plan(l.Genesis, nil)
		if err != nil {
			t.Fatalf("%s: %v", act, err)
		}
		if shown := plan.String(); !strings.Contains(shown, fmt.Sprint(p.Descriptor.Key)) || !strings.Contains(shown, "Genesis does not give this operator that key") {
			t.Errorf("%s: the holders are not warned of an unknown operator:\n%s", act, shown)
		}
		refused := func(forgery string) {
			if _, err := p.Plan(l.Genesis, nil); !errors.Is(err, code.BadConfig) {
				t.Errorf("%s: the holders would sign with %s: %v", act, forgery, err)
			}
		}
		newcomer := map[Act]any{ReplaceNode: &p.Node, AdmitGateway: &p.Gateway}[act]
		for _, part := range []any{newcomer, p.Descriptor} {
			leaves(reflect.ValueOf(part).Elem(), fmt.Sprintf("%T", part), func(path string, leaf reflect.Value) {
				before := reflect.ValueOf(leaf.Interface())
				alter(leaf)
				refused("another " + path)
				leaf.Set(before)
			})
		}
		p.Descriptor = others
		refused("the descriptor of a namesake")
		p.Descriptor = nil
		refused("no descriptor")
	}
}

// A holder may be swayed by who has signed already, so the writer must not be able to make that up.
func TestHoldersAreToldOnlyOfTrueSignatures(t *testing.T) {
	l := ledgertest.New(t, 4)
	p := proposal(l, AdmitMembers, 1, card(l, 0))
	enact(t, l, p, nil)
	shows := func(want string) {
		t.Helper()
		if plan, _ := p.Plan(l.Genesis, nil); strings.Count(plan.String(), want) != 2 {
			t.Errorf("the decree and the roster are not shown %s:\n%s", want, plan)
		}
	}
	shows("with 2 of the 2 signatures")
	p.Cards = []member.SignedCard{card(l, 1)}
	shows("with 0 of the 2 signatures")
}

func TestARemovedGatewayStaysOnLaterRosters(t *testing.T) {
	l := ledgertest.New(t, 4)
	old := l.Genesis.Gateways[0]
	listing, _, heir := newcomers(t, "heir")
	admission, removal := proposal(l, AdmitGateway, 2), proposal(l, RemoveGateway, 3)
	admission.Descriptor, admission.Gateway, removal.Old = listing, heir, old.Key
	var roster *member.Roster
	for _, p := range []*Proposal{proposal(l, AdmitMembers, 1, card(l, 0)), admission, removal, proposal(l, AdmitMembers, 4, card(l, 1))} {
		roster = enact(t, l, p, roster)
	}
	for number, want := range map[uint64][]genesis.Gateway{2: {heir, old}, 3: {heir}} {
		if got := roster.GatewaysSince(l.Genesis, number); !slices.Equal(got, want) {
			t.Errorf("since roster %d the gateways are %v", number, got)
		}
	}
}
