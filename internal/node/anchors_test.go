package node

import (
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestADealerTakesOnlyAnAnchorOfItsOwnHistory(t *testing.T) {
	l := ledgertest.New(t, 4)
	l.Handover()
	l.Add(ledger.Proposal{Notes: []ledger.Note{l.Anchor(1)}})
	l.Handover()
	voter := bareDealer(t, l)
	voter.node.ctx = t.Context()
	for _, b := range l.Blocks {
		if err := voter.node.store.Append(b); err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range map[string]struct {
		change func(*ledger.Anchor)
		want   code.Code
	}{
		"the true anchor":   {func(*ledger.Anchor) {}, ""},
		"another committee": {func(a *ledger.Anchor) { a.Committee = l.Forge(3).Summary() }, code.BadNote},
		"another lineage":   {func(a *ledger.Anchor) { a.Lineage[0]++ }, code.BadNote},
		"another time":      {func(a *ledger.Anchor) { a.TimeMs++ }, code.BadNote},
	} {
		anchor := l.Anchor(3).Decree.Anchor
		c.change(&anchor)
		note := l.Decree(ledger.Decree{Act: ledger.SetAnchor, Anchor: anchor, ExpiresMs: max(nowMs(), l.State.Tip.TimeMs) + 3_600_000})
		posted := voter.node.dealer.tryNote(l.State, &note)
		for ; code.Of(posted) == code.Unavailable; time.Sleep(time.Millisecond) {
			posted = voter.node.dealer.tryNote(l.State, &note)
		}
		b := composed(t, voter, l.State.Tip.TimeMs, note)
		voted := voter.Check(t.Context(), b.Header.Height, 1, wire.Marshal(&b.Header), wire.Marshal(&b.Body))
		if code.Of(posted) != c.want || code.Of(voted) != c.want {
			t.Errorf("%s: posting it gives %v, and a block with it %v", name, posted, voted)
		}
	}
}
