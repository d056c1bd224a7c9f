package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
)

func TestBindsGoesByTheKeysThatATradeNames(t *testing.T) {
	t.Parallel()
	for _, replaced := range []string{"ann", "bob"} {
		g, ctx := newGrid(t), within(t, ample)
		profile := g.install(1)
		m, _ := g.start(profile)
		inTime, err := m.Prepare(counterparty, body)
		g.must(err)
		late, err := m.Prepare(counterparty, body)
		g.must(err)
		_, err = m.Save(ctx, inTime)
		g.must(err)
		g.replaceKeysOf(replaced, profile)
		forced := new(share.Draft) // only a thief's own client saves it now
		g.must(wire.Unmarshal(client.MarshalDraft(late), forced))
		g.save(forced)

		m, _ = g.start(profile)
		to, err := m.Resolve(ctx, "bob")
		g.must(err)
		for draft, want := range map[*client.Draft]client.Code{inTime: "", late: client.ErrUnknownMember} {
			saved, err := m.Save(ctx, draft)
			g.must(err)
			found, err := m.Lookup(ctx, draft.ID())
			g.must(err)
			for _, receipt := range []*client.Receipt{saved, found} {
				if err := m.Binds(ctx, receipt, to); client.CodeOf(err) != want {
					t.Errorf("after %s's keys were replaced, trade %d gets %v, and not %q", replaced, receipt.Position, err, want)
				}
			}
		}
	}
}

func TestASaleThatCanNeverSettleIsNotSent(t *testing.T) {
	t.Parallel()
	g, ctx := newGrid(t), within(t, ample)
	m, o := g.start(g.install(1))
	sale := energy.Trade{Seller: m.Address().Sign, Buyer: counterparty.Sign, AmountWh: 1, Start: time.Unix(0, 0), End: time.Unix(900, 0)}
	stale, err := sale.MarshalBinary()
	g.must(err)
	g.replaceKeys("bob", newBob)
	sale.Buyer = addressOf(newBob).Sign
	good, err := sale.MarshalBinary()
	g.must(err)

	for name, body := range map[string][]byte{"names a former key": stale, "is cut short": good[:len(good)-1]} {
		_, plain := m.Submit(ctx, addressOf(newBob), body)
		_, kept := o.SubmitTo(ctx, "order", "bob", func(_, _ client.Address) ([]byte, error) { return body, nil })
		if !errors.Is(plain, client.ErrMalformed) || !errors.Is(kept, client.ErrMalformed) {
			t.Errorf("a sale that %s gives %v, and through an outbox %v", name, plain, kept)
		}
	}
	if r, err := o.Submit(ctx, "order", addressOf(newBob), good); err != nil || r.Position != 1 {
		t.Errorf("the corrected sale is not the first trade: %v", err)
	}
	if _, err := m.Submit(ctx, addressOf(newBob), []byte("ENRG report")); err != nil {
		t.Errorf("a text is taken for a sale: %v", err)
	}
}
