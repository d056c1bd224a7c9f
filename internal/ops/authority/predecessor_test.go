package authority

import (
	"strings"
	"testing"

	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
	"tidewater.example/sealed/internal/storage/member"
)

func TestRetiredKeysAndNamesCarryOverToANewLedger(t *testing.T) {
	old := ledgertest.New(t, 4)
	named := func(l *ledgertest.Ledger, name string, key int) member.SignedCard {
		return member.SignCard(l.Genesis.ID(), name, keys(key))
	}
	last := enact(t, old, proposal(old, AdmitMembers, 1, named(old, "stays", 0), named(old, "leaves", 1), named(old, "retired-1", 2)), nil)
	last = enact(t, old, proposal(old, ReplaceKeys, 2, named(old, "stays", 3), named(old, "leaves", 4)), last)
	last = enact(t, old, proposal(old, ReplaceKeys, 3, named(old, "stays", 5)), last)
	removal := proposal(old, RemoveMembers, 4)
	removal.Names = []string{"leaves"}
	last = enact(t, old, removal, last)

	for _, inPieces := range []bool{false, true} {
		l := ledgertest.New(t, 4)
		g := *l.Genesis
		g.Predecessor = &genesis.Predecessor{Ledger: old.Genesis.ID(), Roster: last.Digest(), EndedMs: 1}
		l.Genesis = &g
		p := proposal(l, AdmitMembers, 1)
		p.OldRoster, p.InPieces = last.JSON(), inPieces
		first := enact(t, l, p, nil)
		stays, _ := first.ByName("stays")
		if first.Members() != 2 || stays != (member.Card{Name: "stays", Address: keys(5).Address()}) {
			t.Fatalf("the first roster has %+v", first.Cards)
		}
		for number := range uint64(2) {
			if _, holds := first.Holder("leaves", number); holds {
				t.Errorf("a retired card holds under roster %d", number)
			}
		}
		for _, retired := range []int{0, 1, 3, 4} {
			if _, err := proposal(l, AdmitMembers, 2, named(l, "anybody", retired)).Plan(l.Genesis, first); err == nil {
				t.Errorf("retired key %d is admitted again", retired)
			}
		}
		plan, err := proposal(l, AdmitMembers, 2, named(l, "leaves", 6)).Plan(l.Genesis, first)
		if err != nil || !strings.Contains(plan.String(), "An earlier card had this name") {
			t.Fatalf("a former name gives %v: %v", err, plan)
		}
		if earlier := plan.Roster.CardsBefore(plan.Roster.Cards[len(plan.Roster.Cards)-1]); len(earlier) > 0 {
			t.Errorf("a member that returns must answer for cards that never held here: %+v", earlier)
		}
	}
}
