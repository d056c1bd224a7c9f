package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"time"

	"tidewater.example/sealed/client"
)

// An order is a trade that its author submits under a reference, with the sealed command.
type order struct {
	author, to, reference string
	body                  []byte
	draft                 event // its ID is that of the first receipt
}

func (l *load) newOrder(author, to string) *order {
	b := body()
	return &order{author, to, newKey(), b, l.record.begin(event{Op: "draft", Who: author, To: to, Content: content(author, to, b)})}
}

func (l *load) submitting(o *order) []any {
	return []any{"submit", "--profile", l.cluster.path("members", o.author), "--to", o.to, "--ref", o.reference, "--timeout", mustTimeout, "-"}
}

// submit runs the command to its end. It must give a receipt, and always that of the same trade.
func (l *load) submit(o *order) {
	e := l.record.begin(event{Op: "outbox", Who: o.author, Must: "P25 P26"})
	text, err := command(context.Background(), o.body, filepath.Join(*work, "sealed"), l.submitting(o)...)
	var receipt *client.Receipt
	if err == nil {
		receipt, err = l.settlement.Ledger().VerifyReceipt(text)
	}
	if err == nil && o.draft.ID == (client.ID{}) {
		o.draft.ID = receipt.ID
		l.record.end(o.draft, nil)
	}
	e.ID = o.draft.ID
	err = l.take(&e, receipt, err)
	l.record.end(e, err)
}

// join returns a member that has just been admitted, once each gateway serves it.
func (l *load) join(name string) member {
	m := l.named(name)
	time.Sleep(3 * time.Second) // gateways look at the roster's file once a second
	ctx, cancel := context.WithTimeout(context.Background(), mustTimeout)
	defer cancel()
	address, err := m.Resolve(ctx, name)
	if err == nil && address != m.Address() {
		fatal("the roster does not give %s its new key", name)
	}
	l.record.saw("resolve", "P25", err)
	return m
}

// replacedKey replaces a member's key twice while f pools are down, as after a theft. Both parties then submit every reference again,
// among them some whose commands were killed. Each stays one trade, the member finds and reads them all, and the old key is shut out.
func (p *play) replacedKey() {
	const robbed, partner = namePrefix + "robbed", namePrefix + "partner"
	l := p.load
	p.admit(p.record, []string{robbed, partner})
	m, other := l.join(robbed), l.join(partner)
	defer other.Close()

	b := p.killing(p.pools(p.f()))
	e := p.aim(b, "", nil)
	var orders []*order
	for range 2 {
		for i := range 12 {
			o := l.newOrder(robbed, partner)
			if i%2 == 1 {
				o = l.newOrder(partner, robbed)
			}
			if i < 4 {
				l.submit(o)
			} else {
				l.killAfter(context.Background(), rand.N(300*time.Millisecond), o.body, l.submitting(o)...)
			}
			orders = append(orders, o)
		}

		thief := m
		p.replaceKey(robbed)
		m = l.join(robbed)
		each(4, orders, l.submit)
		for _, o := range orders {
			if o.draft.ID != (client.ID{}) {
				l.read(event{ID: o.draft.ID, Must: "B7 P7 P25"}, m)
				l.read(event{ID: o.draft.ID, Must: "B7 P7 P25"}, other)
			}
		}
		l.find(event{From: 1, Must: "P6 P25"}, m)
		l.shutOut(thief, other, orders[0].draft.ID)
		thief.Close()
	}
	m.Close()
	p.record.end(e, nil)
	b.undo()
}

// replaceKey does what docs/operators.md prescribes after a theft.
func (p *play) replaceKey(name string) {
	profile, card := p.path("members", name), p.path("members", name, "card")
	check(p.decree(p.record, "remove-member", name))
	must(sealed("member", "replace-key", "--profile", profile))
	writeFile(card, must(sealed("member", "card", "--profile", profile, "--name", name)))
	check(p.decree(p.record, "admit-member", card))
}

// shutOut has a retired key read one of its own trades and save others, as a draft and as an order, through each gateway. No draft is
// recorded, so the judge also notices if that trade reaches the ledger.
func (l *load) shutOut(thief, to member, id client.ID) {
	for _, g := range l.cluster.gateways {
		e := event{Op: "retired key", Who: thief.name, Via: g.Name, Must: "P25", Want: "unknown_member"}
		l.record.call(e, mustTimeout, func(ctx context.Context, _ *event) error {
			_, err := thief.Via(g.Name).Read(ctx, id)
			return err
		})
		l.record.call(e, mustTimeout, func(ctx context.Context, _ *event) error {
			_, err := thief.Via(g.Name).Save(ctx, must(thief.Prepare(to.Address(), body())))
			return err
		})
		l.record.call(e, mustTimeout, func(ctx context.Context, _ *event) error {
			_, err := sendingOrder(newKey(), to, body())(ctx, thief.Via(g.Name))
			return err
		})
	}
}
