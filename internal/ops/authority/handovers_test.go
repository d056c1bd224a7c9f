package authority

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestAHolderSignsOnlyTheAnchorToWhichSealsLead(t *testing.T) {
	l := ledgertest.Old(t, 4, 9)
	plan := func(pages ...*ledger.Page) (*Plan, error) {
		p := proposal(l, SetAnchor, 0)
		for _, page := range pages {
			p.Handovers = append(p.Handovers, wire.Marshal(page))
		}
		return p.Plan(l.Genesis, nil)
	}
	last := &ledger.Page{Anchor: l.Anchor(4).Decree, Committee: l.Proven(4).Encode()}
	for _, first := range []*ledger.Page{last, l.Page(0, 4)} {
		if got, err := plan(first, l.Page(4, 9)); err != nil || got.Decree.Anchor != l.Anchor(9).Decree.Anchor {
			t.Errorf("the true handovers give another anchor, or the error %v", err)
		}
	}
	forged := l.Forge(9).Encode()
	for name, pages := range map[string][]*ledger.Page{
		"no handovers":              nil,
		"the last anchor again":     {last},
		"the chain key alone":       {last, {Committee: forged}},
		"seals that lead elsewhere": {last, {Steps: l.Page(4, 9).Steps, Committee: forged}},
		"a page left out":           {l.Page(4, 9)},
	} {
		if _, err := plan(pages...); !errors.Is(err, code.BadConfig) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Builds of version 1 wrote no handovers, and only the proposal can make its roster once the decree is ordered.
func TestASignedProposalIsAppliedWithoutItsHandovers(t *testing.T) {
	l := ledgertest.Old(t, 4, 5)
	p := proposal(l, AdmitMembers, 1, card(l, 0))
	p.Pin, p.Handovers = l.Proven(5).Encode(), [][]byte{wire.Marshal(l.Page(0, 5))}
	want := enact(t, l, p, nil)
	p.Handovers = nil
	if plan, err := p.PlanToApply(l.Genesis, nil); err != nil || plan.Roster.Ref() != want.Ref() {
		t.Errorf("it makes another roster, or gives the error %v", err)
	}
}
