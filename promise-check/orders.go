package main

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"

	"tidewater.example/sealed/client"
)

// A sender makes one attempt to save a trade, as its author.
type sender func(context.Context, *client.Member) (*client.Receipt, error)

func sendingDraft(d *client.Draft) sender {
	return func(ctx context.Context, m *client.Member) (*client.Receipt, error) { return m.Save(ctx, d) }
}

func sendingOrder(key string, to member, b []byte) sender {
	o := client.Order{Reference: key, To: to.name, Body: func(_, _ client.Address) ([]byte, error) { return b, nil }}
	return func(ctx context.Context, m *client.Member) (*client.Receipt, error) {
		receipt, _, err := m.Place(ctx, o)
		return receipt, err
	}
}

// newKey returns a dated key, or one time in five a key with no time.
func newKey() string {
	if rand.N(5) == 0 {
		return crand.Text()
	}
	return client.NewKey()
}

func (l *load) draft(author member) (sender, trade) { return l.draftOf(author, body()) }

// draftOf records an honest trade that is about to be sent. Three in four are orders under a key, and the rest are drafts.
func (l *load) draftOf(author member, b []byte) (send sender, t trade) {
	t = trade{author: author, to: l.besides(author)}
	if rand.N(4) == 0 {
		d := must(author.Prepare(t.to.Address(), b))
		t.id, send = d.ID(), sendingDraft(d)
	} else {
		t.key = newKey()
		t.id, send = must(author.OrderID(t.key)), sendingOrder(t.key, t.to, b)
	}
	l.recordDraft(t, b, 0)
	return send, t
}

func (l *load) recordDraft(t trade, b []byte, spoilt uint64) {
	e := event{Op: "draft", Who: t.author.name, To: t.to.name, ID: t.id, Spoilt: spoilt, Timed: spoilt == 0, Content: content(t.author.name, t.to.name, b)}
	l.record.end(l.record.begin(e), nil)
}

// contest sends another body under the key of a saved order, or withdraws that order. Either must give the saved trade's receipt.
func (l *load) contest(t trade) {
	withdrawing := func(ctx context.Context, m *client.Member) (*client.Receipt, error) { return m.Withdraw(ctx, t.key) }
	send := pick([]sender{sendingOrder(t.key, t.to, body()), withdrawing})
	l.record.call(event{Op: "contest", Who: t.author.name, ID: t.id, Via: l.otherGateway(t.author)}, callTimeout, func(ctx context.Context, e *event) error {
		receipt, err := send(ctx, t.author.via(e.Via))
		if receipt != nil && receipt.ID == t.id {
			e.Position = receipt.Position
		}
		return err
	})
}
