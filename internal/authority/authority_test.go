package authority

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/config"
	"tidewater.example/sealed/internal/genesis"
	"tidewater.example/sealed/internal/ledger/ledgertest"
	"tidewater.example/sealed/internal/member"
	"tidewater.example/sealed/internal/share"
	"tidewater.example/sealed/internal/sign"
)

// What each act does to a running ledger is tested in cmd/sealed/testdata.

func card(i int) member.Card {
	return member.Card{Name: fmt.Sprint("m", i), Address: share.NewKeys([32]byte{byte(i), byte(i >> 8)}).Address()}
}

func proposal(l *ledgertest.Ledger, act Act, roster uint64, cards ...member.Card) *Proposal {
	p := New(l.Genesis, act)
	p.Decree, p.Roster, p.Cards = 1, roster, cards
	return p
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
	first := enact(t, l, proposal(l, AdmitMembers, 1, card(0)), nil)
	rival := enact(t, l, proposal(l, AdmitMembers, 1, card(0), card(9)), nil)
	p := proposal(l, AdmitMembers, 2, card(1))
	if second := enact(t, l, p, first); len(second.Cards) != 2 || len(first.Cards) != 1 {
		t.Errorf("the rosters have %d and %d cards", len(first.Cards), len(second.Cards))
	}
	if plan, _ := p.Plan(l.Genesis, rival); !errors.Is(plan.Verify(), code.Unauthenticated) {
		t.Error("the signatures carried over to a roster that the holders never saw")
	}
}

func TestBadProposals(t *testing.T) {
	l := ledgertest.New(t, 4)
	roster := enact(t, l, proposal(l, AdmitMembers, 1, card(0)), nil)
	for says, spoil := range map[string]func(*Proposal){
		"version:":                      func(p *Proposal) { p.Version++ },
		"ledger:":                       func(p *Proposal) { p.Ledger[0] ^= 1 },
		"act:":                          func(p *Proposal) { p.Act = "crown" },
		"roster: it makes number 3":     func(p *Proposal) { p.Roster = 3 },
		"decree:":                       func(p *Proposal) { p.Act, p.Decree = CallRound, 0 },
		"cards[0].name:":                func(p *Proposal) { p.Cards[0].Name = "=1+1" },
		"cards[0]: m1 has an unusable":  func(p *Proposal) { p.Cards[0].Sign = sign.PublicKey{} },
		"cards[0]: the name or key":     func(p *Proposal) { p.Cards[0].Address = card(0).Address },
		"cards[1]: the name or key":     func(p *Proposal) { p.Cards = append(p.Cards, p.Cards[0]) },
		"names[1]:":                     func(p *Proposal) { p.Act, p.Names = RemoveMembers, []string{"m0", "m7"} },
		"gateway: its name or key":      func(p *Proposal) { p.Act, p.Gateway = AdmitGateway, l.Genesis.Gateways[0] },
		"old: no gateway":               func(p *Proposal) { p.Act = RemoveGateway },
		"old: this is the last gateway": func(p *Proposal) { p.Act, p.Old = RemoveGateway, l.Gateway.Public() },
	} {
		p := proposal(l, AdmitMembers, 2, card(1))
		spoil(p)
		if _, err := p.Plan(l.Genesis, roster); !errors.Is(err, code.BadConfig) || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

// FuzzProposal holds that nothing in a proposal can write to a holder's terminal.
func FuzzProposal(f *testing.F) {
	l := ledgertest.New(f, 4)
	for _, act := range []Act{AdmitMembers, AdmitGateway, ReplaceNode, IssueGrant, RevokeGrant, CallRound} {
		p := proposal(l, act, 1, card(0))
		p.Gateway, p.Node.Operator = genesis.Gateway{Name: "g\r", Address: "\x1b[1A"}, "\u202e"
		f.Add(config.JSON(p))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p := new(Proposal)
		if config.ParseJSON(data, p) != nil {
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
		p.Cards = append(p.Cards, card(i))
	}
	roster := enact(b, l, p, nil)
	p = proposal(l, AdmitMembers, 2, card(40_000))
	for b.Loop() {
		plan, _ := p.Plan(l.Genesis, roster)
		plan.Sign(l.Authority[0])
	}
	b.ReportMetric(float64(len(config.JSON(p))), "proposal-bytes")
	b.ReportMetric(float64(len(roster.JSON())), "roster-bytes")
}
