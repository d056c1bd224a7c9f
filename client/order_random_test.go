package client_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

var orderLives = flag.Uint64("order-lives", 12, "how many seeds TestAKeyHasOneTrade runs")

// An intention is an order as a business means it. It gets a new key only after an answer that ends the last one.
type intention struct {
	keys     []string
	forsworn bool // the owner has set first_card since, and so sends its keys with no time no more

	oldDrafts map[string]*share.Draft // of the earlier build, by key
	latestOld time.Time               // of those keys
}

func (o *intention) key() string { return o.keys[len(o.keys)-1] }

// An answerGiven is one that came with a receipt.
type answerGiven struct {
	key  string
	wish wish
	id   client.ID
	code client.Code // ErrEnded also for a withdrawal that succeeded
}

// TestAKeyHasOneTrade runs copies of one profile against each other, with the real SDK and cryptography. Calls crash, splits
// are held across changes of roster, cards are lost and stolen, trades are written off, and every second ledger is upgraded with
// orders in flight. All answers are then held against settlement. internal/lab/planted shows that the test can fail.
func TestAKeyHasOneTrade(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	told, ran := map[string]int{}, 0
	t.Cleanup(func() { t.Logf("%d seeds ran: %v", ran, told) })
	someFailed := t.Failed
	for seed := range *orderLives {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if someFailed() { // one seed is enough to go by
				return
			}
			bubble.Test(t, func(t *testing.T) {
				l := newLife(t, seed)
				for range 30 {
					l.scene()
				}
				l.finish()
				l.audit()
				mu.Lock()
				defer mu.Unlock()
				ran++
				for what, n := range l.told {
					told[what] += n
				}
			})
		})
	}
}

// scene sends an order, lets a few things happen, and sends it again. The rule's faults need
// several events near one order, which steps that are drawn one by one would seldom bring together.
func (l *life) scene() {
	if len(l.orders) == 0 || l.oneIn(2) {
		l.orders = append(l.orders, &intention{keys: []string{l.newKey()}, oldDrafts: map[string]*share.Draft{}})
	}
	o := l.orders[max(0, len(l.orders)-1-l.random.IntN(5)/3)]
	if l.oneIn(5) {
		l.meanwhile.Store(new(func() {
			l.event(o)
			l.send(o)
		}))
	}
	l.send(o)
	l.meanwhile.Store(nil)
	for range l.random.IntN(4) {
		l.event(o)
	}
	l.send(o)
}

// event is one thing that befalls the ledger or the member, with an eye on an order.
func (l *life) event(o *intention) {
	inCall := l.depth > 0
	switch n := l.random.IntN(100); {
	case n < 14:
		l.replace("ann", l.losesCards && l.oneIn(3))
	case n < 21:
		l.replace("bob", false)
	case n < 25:
		l.toggleCarl()
	case n < 33:
		l.propose(pick(l, "ann", "bob"))
	case n < 36 && l.proposal != nil:
		l.order(false)
	case n < 48:
		l.deliver()
	case n < 58 && !inCall:
		l.pass(pick(l, time.Minute, 5*time.Minute, 20*time.Minute, 70*time.Minute))
	case n < 64:
		l.handOver(l.oneIn(2))
	case n < 78:
		l.steal(max(0, l.present()-l.random.IntN(2)), o.key())
	case n < 84:
		l.writeOff()
	case n < 87 && !inCall:
		l.giveWord()
	case !inCall:
		l.upgrade()
	}
}

// giveWord sets first_card. The owner keeps its word about keys with no time, and no more than that.
func (l *life) giveWord() {
	if !l.switched {
		return
	}
	l.word = l.present()
	for _, o := range l.orders {
		o.forsworn = o.forsworn || slices.ContainsFunc(o.keys, func(key string) bool { return !strings.HasPrefix(key, "at:") })
	}
}

// send makes one call for an order, from some copy of the profile, which may be old or ahead of the ledger.
func (l *life) send(o *intention) {
	if o.forsworn {
		return
	}
	if !l.switched {
		if l.saveAsEarlierBuild(o, o.key()) {
			o.keys = append(o.keys, l.newKey())
		}
		return
	}
	card, roster := l.present(), l.first
	switch {
	case l.proposal != nil && l.oneIn(2):
		roster = l.proposal
		if l.nextCard != nil && l.oneIn(2) {
			card++
		}
	case l.oneIn(8) && card > 0 && !l.cards[card-1].lost:
		card--
	}
	m := l.running[card]
	if m == nil || roster != l.first || l.oneIn(3) {
		m = l.open(card, roster)
		if roster == l.first && l.running[card] == nil {
			l.running[card] = m
		} else {
			defer m.Close()
		}
	}
	key := pick(l, o.key(), o.key(), pick(l, o.keys...))
	w := pick(l, plainOrder, plainOrder, plainOrder, wish{"bob", "b"}, wish{"carl", "a"}, withdrawal)
	l.call(l.equip(m, card, l.oneIn(5)), o, key, w, pick(l, arrives, arrives, arrives, dropped, unanswered, delayed))
}

// equip gives a process the list of old references and first_card. A careless copy lacks the list, or has the setting wrong.
// None lacks the setting once a thief has had a card, which is a stated limit.
func (l *life) equip(m *client.Member, card int, careless bool) *client.Member {
	if l.list != "" && !careless {
		m = m.WithOldReferences(l.list)
	}
	robbed := slices.ContainsFunc(l.cards, func(c *annsCard) bool { return c.stolen })
	switch {
	case l.nextCard != nil && card <= l.present() && l.oneIn(3):
		return m.WithFirstCard(l.nextCard.Address().Sign)
	case l.word == 0 || careless && !robbed:
		return m
	}
	return m.WithFirstCard(l.cards[l.word].keys.Address().Sign)
}

// call records the answer to one call, and gives the order a new key if the answer allows that.
func (l *life) call(m *client.Member, o *intention, key string, w wish, p passage) error {
	ctx, crash := context.WithTimeout(l.t.Context(), time.Minute)
	defer crash()
	defer l.post.expect(l.post.expect(p, crash))
	l.depth++
	defer func() { l.depth-- }()

	var receipt *client.Receipt
	var err error
	if w == withdrawal {
		receipt, err = m.Withdraw(ctx, key)
	} else {
		receipt, _, err = m.Place(ctx, w.of(key))
	}
	said := client.CodeOf(err)
	if w == withdrawal && err == nil {
		said = client.ErrEnded
	}
	l.told[fmt.Sprintf("%q", said)]++
	if (receipt != nil) != (err == nil || client.IsFinal(err)) {
		l.t.Errorf("%s: finality and the receipt disagree: %v, %v", key, receipt != nil, err)
	}
	if receipt != nil {
		l.answers = append(l.answers, answerGiven{key, w, receipt.ID, said})
	}
	if said == client.ErrEnded && key == o.key() {
		o.keys = append(o.keys, l.newKey())
	}
	return err
}

// finish brings calm. Every key must then have an answer, and new orders must be saved, whatever a thief of an old card does.
func (l *life) finish() {
	l.deliver()
	l.handOver(true)
	l.replace("ann", false)
	time.Sleep(2 * time.Hour)
	l.upgrade()
	m := l.open(l.present(), l.first)
	defer m.Close()
	for _, o := range l.orders {
		for i := 0; i < len(o.keys) && !o.forsworn; i++ { // an answer may add one
			key := o.keys[i]
			if at, _, _ := client.KeyTime(key); time.Until(at) > 0 {
				time.Sleep(time.Until(at))
			}
			if o.oldDrafts[key] != nil {
				l.call(l.equip(m, l.present(), true), o, key, plainOrder, arrives) // from a copy that has no list
			}
			err := l.call(l.equip(m, l.present(), false), o, key, plainOrder, arrives)
			if err != nil && !client.IsFinal(err) && !(errors.Is(err, client.ErrLostKey) && l.mayBeInALostCard(key)) {
				l.t.Errorf("%s has no way forward: %v", key, err)
			}
		}
	}
	l.giveWord()
	for _, key := range []string{m.NewKey(), "the last"} {
		for card := range l.present() {
			l.steal(card, key)
		}
		o := &intention{keys: []string{key}}
		l.orders = append(l.orders, o)
		if err := l.call(l.equip(m, l.present(), false), o, key, plainOrder, arrives); err != nil {
			l.t.Errorf("the new order %s is refused: %v", key, err)
		}
	}
}

func (l *life) mayBeInALostCard(key string) bool {
	at, dated, _ := client.KeyTime(key)
	return slices.ContainsFunc(l.cards, func(c *annsCard) bool {
		return c.lost && (!dated || !at.After(c.retiredAt.Add(10*time.Minute)))
	})
}

// A settledTrade is one as settlement has it.
type settledTrade struct {
	*client.Trade
	client.Parties
}

func (s settledTrade) binds() bool {
	return s.Trade != nil && s.Parties.Author == "ann" && s.Refusal == ""
}

// is reports whether the trade binds, and is what a call wished for.
func (s settledTrade) is(key string, w wish) bool {
	if !s.binds() || s.Parties.To != w.to {
		return false
	}
	return bytes.HasPrefix(s.Body, fmt.Appendf(nil, "%s|%s|", key, w.terms))
}

// audit holds every answer against settlement, to which the trades that were written off have returned.
func (l *life) audit() {
	l.lostBlocks.Clear()
	settled, bound := map[client.ID]settledTrade{}, map[string][]client.ID{}
	settler := l.connect(l.t, client.Options{Roster: l.inForce, Dial: l.post.dial}).Member(readtest.Settlement)
	for t, err := range settler.Settle(within(l.t, time.Hour), 1, false) {
		l.must(err)
		parties, err := t.Parties(l.inForce)
		l.must(err)
		settled[t.ID] = settledTrade{t, parties}
		l.told["trades"]++
		key, _, isOrder := strings.Cut(string(t.Body), "|")
		isKeyed := t.From.Read != client.Address{}.Read
		switch {
		case isOrder && parties.Refusal == "":
			bound[key] = append(bound[key], t.ID)
		case isOrder && isKeyed:
			l.t.Errorf("%s was saved for a key that is not in force: %s", key, parties.Refusal)
		}
	}
	for _, o := range l.orders {
		var trades []client.ID
		for _, key := range o.keys {
			trades = append(trades, bound[key]...)
		}
		if len(trades) > 1 {
			l.t.Errorf("the order with the keys %q has %d trades that bind", o.keys, len(trades))
		}
	}
	named := map[string]client.ID{}
	for _, a := range l.answers {
		if first, again := named[a.key]; again && first != a.id {
			l.t.Errorf("%s has two answers", a.key)
		}
		named[a.key] = a.id
		if fault := a.fault(settled[a.id], bound[a.key]); fault != "" {
			l.t.Errorf("%s was told %q, but %s", a.key, a.code, fault)
		}
	}
}

// fault says how settlement contradicts an answer, given the trade of its receipt and the caller's trades under its key that bind.
func (a answerGiven) fault(t settledTrade, bound []client.ID) string {
	switch {
	case t.Trade == nil:
		return "its trade is not settled"
	case slices.ContainsFunc(bound, func(id client.ID) bool { return id != a.id }):
		return "another trade under it binds"
	case a.code == "" && !t.is(a.key, a.wish):
		return "its trade is not that order"
	case a.code == client.ErrReplayed && (!t.binds() || t.is(a.key, a.wish)):
		return "its trade is no other order that binds"
	case a.code == client.ErrEnded && t.binds():
		return "its trade binds"
	}
	return ""
}
