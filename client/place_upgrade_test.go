package client_test

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/read/readtest"
	"tidewater.example/sealed/internal/storage/oldrefs"
)

// Another process writes the list after the call has looked for it, and before the call asks whether it needs one.
func TestAListThatArrivesDuringACallIsAskedForItsKey(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGridOn(t, readtest.AtSecondVersion(t, 4))
		old, _ := g.Trade(1, 100)
		g.rise()
		path := filepath.Join(t.TempDir(), "list")
		list := oldrefs.List{Ledger: g.Genesis.ID(), Member: "ann", From: 1, Entries: []oldrefs.Entry{{Mark: oldrefs.MarkOf("order"), ID: old[0].ID()}}}
		write := sync.OnceValue(func() error { return list.Create(path) })
		p.set(vice{gate: func(context.Context, string) error { return write() }})
		order := client.Order{Reference: "order", To: "bob", Body: always(old[0].Body)}
		g.places(p.member(g, readtest.Author).WithOldReferences(path), order, 1, "")
	})
}

func TestAnEarlierLedgerIsOnlyRead(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g, p := newSimulatedGridOn(t, readtest.AtSecondVersion(t, 4))
		ann := p.member(g, readtest.Author)
		saved, _ := g.Trade(1, 100)
		kept := func(d wire.Value) *client.Draft {
			draft, err := ann.Ledger().UnmarshalDraft(wire.Marshal(d))
			g.must(err)
			return draft
		}
		inTime, late := kept(saved[0]), kept(g.Draft(100))
		saves := func(d *client.Draft, want client.Code) {
			t.Helper()
			if _, err := ann.Save(t.Context(), d); client.CodeOf(err) != want || client.IsFinal(err) != (want == client.ErrExpiredDraft) {
				t.Errorf("a kept draft gives %v, in place of %q", err, want)
			}
		}
		g.places(ann, plainOrder.of("order"), 0, client.ErrOldLedger)
		if _, err := ann.Submit(t.Context(), counterparty, body); !errors.Is(err, client.ErrOldLedger) || p.count(submits) > 0 {
			t.Errorf("a trade is sent, or gives %v", err)
		}
		saves(inTime, "")
		saves(late, client.ErrOldLedger)

		g.replaceKeys("carl", 30)
		g.rise()
		g.replaceKeys("dora", 31)
		saves(inTime, "")
		saves(late, client.ErrExpiredDraft)
		g.places(ann, plainOrder.of(ann.NewKey()), 0, client.ErrNeedsUpgrade)
		g.places(p.member(g, client.NewKeys([32]byte{30})), plainOrder.of("order"), 0, client.ErrNeedsUpgrade)
		dora := p.member(g, client.NewKeys([32]byte{31}))
		g.places(dora, plainOrder.of("order"), 2, "")
		if got := p.callsDuring(func() { g.places(dora, plainOrder.of("next"), 3, "") }); got != "1 Submit" {
			t.Errorf("a member that joined after the switch makes %s", got)
		}
	})
}
