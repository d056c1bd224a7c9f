// Package markettest makes members, and their trades as a reader gets them, with no ledger beneath.
package markettest

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// Now is the time of every trade that a Market makes.
var Now = time.Date(2027, time.June, 1, 12, 0, 0, 0, time.UTC)

var authority = sign.KeyFromSeed([32]byte{1})

// A Market is the same in every run. All but Remove and Admit are safe for concurrent use.
type Market struct {
	Roster *client.Roster // in force
	Keys   map[string]*client.Keys

	t       testing.TB
	genesis *client.Genesis
	inForce client.RosterRef
}

// New returns a market of these members and the office.
func New(t testing.TB, names ...string) *Market {
	g := &client.Genesis{Version: 1, Name: "market", Authority: genesis.Authority{Threshold: 1, Keys: []sign.PublicKey{authority.Public()}}}
	m := &Market{Roster: &client.Roster{Ledger: g.ID()}, Keys: make(map[string]*client.Keys), t: t, genesis: g}
	m.Admit(append([]string{deal.Office}, names...)...)
	return m
}

func (m *Market) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *Market) amend(change func(*client.Roster)) {
	r := &client.Roster{Ledger: m.Roster.Ledger, Number: m.Roster.Number + 1, Cards: slices.Clone(m.Roster.Cards)}
	if r.Number > 1 {
		r.Earlier = append(slices.Clone(m.Roster.Earlier), m.inForce.Digest)
	}
	change(r)
	r.Endorsements = []genesis.Endorsement{genesis.Endorse(authority, r.Digest())}
	m.must(r.Verify(m.genesis))
	m.Roster, m.inForce = r, r.Ref()
}

// Admit gives each name a card with new keys.
func (m *Market) Admit(names ...string) {
	m.amend(func(r *client.Roster) {
		for _, name := range names {
			m.Keys[name] = client.NewKeys(digest.Sum(digest.DevnetSecret, digest.U64(r.Number), []byte(name)))
			r.Cards = append(r.Cards, client.Card{Name: name, Address: m.Keys[name].Address(), Since: r.Number})
		}
	})
}

// Remove retires a member's card.
func (m *Market) Remove(name string) {
	m.amend(func(r *client.Roster) {
		r.Cards[slices.IndexFunc(r.Cards, func(c client.Card) bool { return c.Name == name && !c.Retired() })].Until = r.Number
	})
}

// Terms returns those of a sale at 70,000 for the quarter of an hour from Now, which is open for a minute.
func Terms(seller, buyer string, wh uint64) deal.Terms {
	return deal.Terms{Seller: seller, Buyer: buyer, Price: 70_000, AmountWh: wh, Start: Now, End: Now.Add(15 * time.Minute), Expires: Now.Add(time.Minute)}
}

// Offer returns a party's offer of a deal, or of its cancellation within an hour.
func (m *Market) Offer(kind energy.Kind, maker string, terms deal.Terms) *deal.Offer {
	o := &deal.Offer{Kind: kind, Ledger: m.Roster.Ledger, Terms: terms, Maker: maker}
	if kind == deal.KindCancel {
		o.CancelBy = Now.Add(time.Hour)
	}
	m.must(o.Sign(m.Keys[maker]))
	return o
}

// Trade returns one under the roster in force. It has no position yet: see Number.
func (m *Market) Trade(author, to string, body []byte) *client.Trade {
	return &client.Trade{Entry: client.Entry{Time: Now}, Author: m.Keys[author].Address().Sign, To: m.Keys[to].Address(), Body: body, Roster: m.inForce}
}

// Accept returns the trade that accepts an offer.
func (m *Market) Accept(o *deal.Offer) *client.Trade {
	body, err := o.Body()
	m.must(err)
	return m.Trade(o.Taker(), o.Maker, body)
}

// Deal returns the trade by which the buyer accepts the seller's offer.
func (m *Market) Deal(terms deal.Terms) *client.Trade {
	return m.Accept(m.Offer(deal.KindDeal, terms.Seller, terms))
}

// Cancel returns the trade by which the seller accepts the buyer's offer to cancel.
func (m *Market) Cancel(terms deal.Terms) *client.Trade {
	return m.Accept(m.Offer(deal.KindCancel, terms.Buyer, terms))
}

// Void returns the office's void to one member.
func (m *Market) Void(terms deal.Terms, to string) *client.Trade {
	body, err := deal.VoidBody(&terms, "stolen\x00key")
	m.must(err)
	return m.Trade(deal.Office, to, body)
}

// Adjust returns the office's adjustment to one member.
func (m *Market) Adjust(terms deal.Terms, to string, revision, wh uint64) *client.Trade {
	body, err := deal.AdjustBody(&terms, deal.Adjustment{Revision: revision, AmountWh: wh}, "short\x00delivery")
	m.must(err)
	return m.Trade(deal.Office, to, body)
}

// OneSided returns the energy trade that the seller alone has signed.
func (m *Market) OneSided(t deal.Terms) *client.Trade {
	sale := energy.Trade{Seller: m.Keys[t.Seller].Address().Sign, Buyer: m.Keys[t.Buyer].Address().Sign, Price: t.Price, AmountWh: t.AmountWh, Start: t.Start, End: t.End}
	body, err := sale.MarshalBinary()
	m.must(err)
	return m.Trade(t.Seller, t.Buyer, body)
}

// Number gives trades the positions from first on, and IDs to match.
func Number(first uint64, trades ...*client.Trade) []*client.Trade {
	for i, t := range trades {
		t.Position = first + uint64(i)
		binary.BigEndian.PutUint64(t.ID[:], t.Position)
	}
	return trades
}
