package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/office"
)

const traderCount = 6

// billedDay is the period of every statement. Deliveries begin up to two hours outside it.
var billedDay = time.Date(2031, time.June, 1, 0, 0, 0, 0, time.UTC)

// A market is the part of the load that makes deals, follows inboxes, and asks the office for statements.
type market struct {
	*load
	traders      []member
	watchers     []*watcher
	stopWatchers func()
}

// newMarket admits the traders and starts the office. Each has a roster of its own, and so must fetch every change.
func newMarket(l *load) *market {
	var all []string
	for i := range traderCount {
		all = append(all, fmt.Sprint(namePrefix, "trader-", i))
	}
	l.cluster.admit(l.record, all)
	m := &market{load: l}
	for _, name := range all {
		m.traders = append(m.traders, l.named(name))
	}
	l.nameOf.Store(l.settlement.Address().Sign, settlement)
	l.cluster.start(l.cluster.office)
	return m
}

func (m *market) start(ctx context.Context) {
	m.loop(ctx, 500*time.Millisecond, func() {
		if !m.resting.Load() && float64(m.unsaved.Load()) < 20**rate {
			m.running.Go(m.trade)
		}
	})
	m.loop(ctx, 3*time.Second, m.askAny)
	m.stopWatchers = m.startWatchers()
}

// trade makes one deal between two traders, and then does one of the things that must, or must not, change what is owed.
func (m *market) trade() {
	order := rand.Perm(traderCount)
	maker, taker, third := m.traders[order[0]], m.traders[order[1]], m.traders[order[2]]
	terms := newTerms(maker, taker)
	if rand.N(10) == 0 { // the block's time decides whether this one counts
		terms.Expires = time.Now().Add(2 * time.Second).Truncate(time.Second)
		if offer, err := deal.Propose(context.Background(), maker.Member, terms); err == nil {
			time.Sleep(rand.N(3 * time.Second))
			m.saveBody(taker, maker, must(offer.Body()), claimOf(offer))
		}
		return
	}
	offer := m.agree(maker, taker, terms)
	if offer == nil {
		return
	}
	if rand.N(4) == 0 {
		m.running.Go(func() { m.adjust(offer, maker, taker) })
	}
	void := claimOf(offer)
	void.Kind = string(deal.KindVoid)
	switch body, voiding := must(offer.Body()), must(deal.VoidBody(&offer.Terms, marker)); rand.N(12) {
	case 0: // a second trade for the same deal
		m.saveBody(taker, maker, body, claimOf(offer))
	case 1: // by someone who is no party
		m.saveBody(third, maker, body, claimOf(offer))
	case 2, 3:
		m.accept(taker, maker, func(ctx context.Context) (*deal.Offer, error) {
			return deal.ProposeCancel(ctx, taker.Member, &offer.Terms, time.Time{})
		})
	case 4:
		m.void(offer, voiding, void)
	case 5: // a void that only one party is told of
		m.saveBody(m.settlement, maker, voiding, void)
	case 6: // a party plays the office
		m.saveBody(taker, maker, voiding, void)
		m.saveBody(taker, taker, voiding, void)
	case 7:
		m.saveBody(pick(m.honest), taker, append([]byte(marker), body...), nil)
	case 8:
		m.statement(event{To: taker.name}, taker)
	case 9:
		m.inbox(event{From: m.recent(500)}, maker)
	}
}

// newTerms draws terms of any size up to the limits, with either member as the seller.
func newTerms(a, b member) deal.Terms {
	if rand.N(2) == 0 {
		a, b = b, a
	}
	start := billedDay.Add(rand.N(28*time.Hour) - 2*time.Hour).Truncate(time.Second)
	return deal.Terms{
		Seller: a.name, Buyer: b.name, Price: (rand.Int64N(2e9+1) - 1e9) >> rand.N(20), AmountWh: 1 + rand.Uint64N(1e9)>>rand.N(30),
		Start: start, End: start.Add(time.Second + rand.N(3*time.Hour)).Truncate(time.Second), Note: marker,
	}
}

func claimOf(o *deal.Offer) *claim {
	return &claim{
		Kind: string(o.Kind), Deal: o.Deal.String(), Seller: o.Seller, Buyer: o.Buyer,
		Price: o.Price, Wh: int64(o.AmountWh), Start: o.Start.Unix(), End: o.End.Unix(), Deadline: o.Deadline().Unix(),
	}
}

// saveBody saves a body as it is, without the checks of package deal.
func (m *market) saveBody(author, to member, body []byte, c *claim) {
	d := must(author.Prepare(to.Address(), body))
	m.record.end(m.record.begin(event{Op: "draft", Who: author.name, To: to.name, ID: d.ID(), Content: content(author.name, to.name, body), Claim: c}), nil)
	m.saveAtLast(trade{id: d.ID(), author: author, to: to}, sendingDraft(d))
}

// persist repeats a call until it succeeds, and records each failure. It gives up on a refusal, or once the run is abandoned.
func (m *market) persist(e event, do func(context.Context) error) bool {
	m.unsaved.Add(1)
	defer m.unsaved.Add(-1)
	for ; !m.abandoned.Load(); time.Sleep(time.Second) {
		ended := m.record.call(e, callTimeout, func(ctx context.Context, _ *event) error { return do(ctx) })
		if !noAnswer(&ended) {
			return ended.Code == ""
		}
	}
	m.record.saw("deal in the end", "B15 P45", fmt.Errorf("%s by %s never succeeded", e.Op, e.Who))
	return false
}

// agree makes a deal, and returns its offer once that is saved.
func (m *market) agree(maker, taker member, terms deal.Terms) *deal.Offer {
	key := maker.NewKey()
	return m.accept(maker, taker, func(ctx context.Context) (*deal.Offer, error) { return deal.ProposeOnce(ctx, maker.Member, key, terms) })
}

// accept has one party make an offer, and the other accept it. One time in five, the command is first killed while it accepts.
// Most acceptances have a dated key, and the rest go by the offer alone.
func (m *market) accept(maker, taker member, propose func(context.Context) (*deal.Offer, error)) (offer *deal.Offer) {
	proposed := m.persist(event{Op: "deal", Who: maker.name}, func(ctx context.Context) (err error) {
		offer, err = propose(ctx)
		return err
	})
	if !proposed {
		return nil
	}
	draft := m.record.begin(event{Op: "draft", Who: taker.name, To: maker.name, Content: content(taker.name, maker.name, must(offer.Body())), Claim: claimOf(offer)})
	key, accepting := "", []any{"deal", "accept", "--profile", m.cluster.path("members", taker.name)}
	if rand.N(5) > 0 {
		key = taker.NewKey()
		accepting = append(accepting, "--ref", key)
	}
	if rand.N(5) == 0 {
		m.killAfter(context.Background(), rand.N(500*time.Millisecond), must(json.Marshal(offer)), append(accepting, "-")...)
	}
	var receipt *client.Receipt
	accepted := m.persist(event{Op: "deal", Who: taker.name}, func(ctx context.Context) (err error) {
		receipt, _, err = deal.AcceptUnder(ctx, m.outbox(taker), offer, cmp.Or(key, offer.Reference()))
		return err
	})
	if receipt != nil {
		m.received(draft, receipt)
	}
	if !accepted {
		return nil
	}
	return offer
}

func (m *market) void(offer *deal.Offer, body []byte, c *claim) {
	draft := m.record.begin(event{Op: "draft", Who: settlement, Claim: c})
	var receipts []*client.Receipt
	m.persist(event{Op: "deal", Who: settlement}, func(ctx context.Context) (err error) {
		receipts, err = deal.Void(ctx, m.outbox(m.settlement), &offer.Terms, marker)
		return err
	})
	for i, receipt := range receipts {
		draft.To = []string{offer.Seller, offer.Buyer}[i]
		draft.Content = content(settlement, draft.To, body)
		m.received(draft, receipt)
	}
}

func (m *market) outbox(owner member) *client.Outbox {
	return must(owner.Outbox(m.cluster.path("members", owner.name, "outbox")))
}

// received records a trade whose ID was not known before its receipt.
func (l *load) received(draft event, receipt *client.Receipt) {
	draft.ID = receipt.ID
	l.record.end(draft, nil)
	e := event{Op: "outbox", Scene: draft.Scene, Start: draft.Start, Who: draft.Who, ID: receipt.ID}
	l.take(&e, receipt, nil)
	l.advance(l.record.end(e, nil))
}

func (m *market) officeOf(e event, asker member) *office.Client {
	c := office.New(asker.Member, office.Contact{Address: cmp.Or(e.Via, m.cluster.office[0].Address)})
	c.Wait = officeTimeout(e)
	return c
}

// officeTimeout leaves a required call time for an office that must first read the whole ledger.
func officeTimeout(e event) time.Duration {
	if e.Must != "" {
		return longTimeout
	}
	return callTimeout
}

// askAny asks the office one question, which is now and then one that it must refuse.
func (m *market) askAny() {
	trader, itemized := pick(m.traders), rand.N(3) == 0
	switch rand.N(6) {
	case 0:
		m.statement(event{Interval: 3600}, m.settlement)
	case 1:
		m.statement(event{Last: 1 + rand.N(m.recent(0)), Itemized: itemized}, m.settlement)
	case 2:
		m.statement(event{To: trader.name, Interval: 900, Itemized: itemized}, trader)
	case 3:
		m.statement(event{To: pick([]string{"", m.traders[0].name}), Itemized: itemized}, m.traders[1])
	default:
		m.inbox(event{From: m.recent(2000)}, trader)
	}
}

// statement asks for the billed day. To names the one member that it is for, and Last the position that it is to be as of.
func (m *market) statement(e event, asker member) {
	e.Op, e.Who = "statement", asker.name
	e.From, _ = m.reached()
	period := office.Period{From: billedDay, To: billedDay.Add(24 * time.Hour), Interval: time.Duration(e.Interval) * time.Second, AsOf: e.Last, Member: e.To}
	m.record.call(e, officeTimeout(e), func(ctx context.Context, e *event) error {
		ask := e.askForLines
		if e.Itemized {
			ask = e.askForItems
		}
		summary, err := ask(ctx, m.officeOf(*e, asker), period)
		if err == nil {
			e.Position = summary.AsOf
		}
		return err
	})
}

func (e *event) askForLines(ctx context.Context, c *office.Client, period office.Period) (*office.Summary, error) {
	return c.Statement(ctx, period, func(l *office.Line) error {
		e.Lines = append(e.Lines, line{l.Member, l.Start.Unix(), l.BoughtWh.Big().Int64(), l.SoldWh.Big().Int64(), l.Due.Billionths.Big(), l.SoldValue.Billionths.Big()})
		return nil
	})
}

// askForItems adds the items up into lines, and keeps each trade that they name.
func (e *event) askForItems(ctx context.Context, c *office.Client, period office.Period) (*office.Summary, error) {
	sums, named := lines{}, map[item]bool{}
	summary, err := c.Items(ctx, period, func(s *office.Share) error {
		sums.add(s.Member, s.Start.Unix(), s.Side == office.Sold, s.Wh, s.Value.Billionths.Big())
		named[item{Position: s.Position, ID: s.Trade, Content: s.Deal.String()}] = true
		return nil
	})
	e.Lines, e.Items = sums.sorted(), slices.Collect(maps.Keys(named))
	return summary, err
}

func (m *market) inbox(e event, asker member) {
	e.Op, e.Who = "inbox", asker.name
	m.record.call(e, longTimeout, func(ctx context.Context, e *event) error {
		for it, err := range m.officeOf(*e, asker).Inbox(ctx, office.Query{After: e.From - 1}) {
			if err != nil {
				return err
			}
			if it.Amended {
				e.Again = append(e.Again, inboxItem(it))
			} else {
				e.Items = append(e.Items, inboxItem(it))
			}
		}
		return nil
	})
}

// requireBills has the office give the whole statement and its items, and some traders their inboxes from a position on.
func (m *market) requireBills(from uint64, traders ...member) {
	var asking sync.WaitGroup
	asking.Go(func() { m.statement(event{Interval: 3600, Must: "B15 P46"}, m.settlement) })
	asking.Go(func() { m.statement(event{Itemized: true, Must: "B15 P73"}, m.settlement) })
	for _, trader := range traders {
		asking.Go(func() { m.inbox(event{From: from, Must: "B15 P47"}, trader) })
	}
	asking.Wait()
}
