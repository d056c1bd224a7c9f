package deal_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/service/books/markettest"
)

var terms = markettest.Terms("ann", "bob", 5000)

// judge returns a trade's verdict, on which both judges must agree.
func judge(t *testing.T, m *markettest.Market, saved *client.Trade) deal.Verdict {
	t.Helper()
	v, err := deal.Judge(saved, m.Roster)
	batch, batchErr := new(deal.BatchJudge).Judge([]*client.Trade{saved}, m.Roster)
	if err != nil || batchErr != nil || !reflect.DeepEqual(v, batch[0]) {
		t.Fatalf("alone %+v, %v; in a batch %+v, %v", v, err, batch, batchErr)
	}
	return v
}

// outcome is a verdict in one word.
func outcome(v deal.Verdict) string {
	if v.Refusal != "" {
		return string(v.Refusal)
	}
	return string(v.Kind)
}

// withTerm returns a trade whose terms have another value for one key, or lack the key if that is nil.
func withTerm(saved *client.Trade, key uint64, value any) *client.Trade {
	var body map[uint64]any
	cbor.Unmarshal(saved.Body, &body)
	fields := body[1].(map[any]any)
	fields[key] = value
	if value == nil {
		delete(fields, key)
	}
	encoder, _ := cbor.CoreDetEncOptions().EncMode()
	saved.Body, _ = encoder.Marshal(body)
	return saved
}

func at(when time.Time, saved *client.Trade) *client.Trade {
	saved.Time = when
	return saved
}

func TestVerdicts(t *testing.T) {
	m := markettest.New(t, "ann", "bob", "eve")
	good := m.Deal(terms).Body
	respelt := func(old, new string) *client.Trade {
		return m.Trade("bob", "ann", bytes.Replace(good, []byte(old), []byte(new), 1))
	}
	foreign := &deal.Offer{Kind: deal.KindDeal, Terms: terms, Maker: "ann"}
	foreign.Sign(m.Keys["ann"])
	extended, noted := terms, terms
	extended.Extensions, noted.Note = []byte("\xa1\x0a\x64wind"), "a\x00b"
	passedOff := append(bytes.Replace(good, []byte("\xa3\x00\x64deal"), []byte("\xa4\x00\x66cancel"), 1), "\x03\x1a\x7f\x00\x00\x00"...)

	type vector struct {
		Name, Ledger, Author, To, ToKey string
		Time                            time.Time
		Body, Verdict                   string
		Deal                            deal.ID `json:",omitzero"`
	}
	var vectors []vector
	for _, c := range []struct {
		name, want string
		saved      *client.Trade
	}{
		{"accepted", "deal", m.Deal(terms)},
		{"offered by the buyer", "deal", m.Accept(m.Offer(deal.KindDeal, "bob", terms))},
		{"with a later field", "deal", m.Deal(extended)},
		{"with a NUL in its note", "deal", m.Deal(noted)},
		{"at the last moment", "deal", at(terms.Expires.Add(-time.Millisecond), m.Deal(terms))},
		{"too late", "expired", at(terms.Expires, m.Deal(terms))},
		{"saved by its maker", "bad_signature", m.Trade("ann", "bob", good)},
		{"saved by its maker to itself", "wrong_parties", m.Trade("ann", "ann", good)},
		{"saved by a stranger", "wrong_parties", m.Trade("eve", "ann", good)},
		{"hidden from its maker", "wrong_parties", m.Trade("bob", "eve", good)},
		{"for another ledger", "bad_signature", m.Accept(foreign)},
		{"altered", "bad_signature", withTerm(m.Deal(terms), 4, 5001)},
		{"a NUL in a name", "bad_terms", withTerm(m.Deal(terms), 1, "ann\x00")},
		{"an overflowing amount", "bad_terms", withTerm(m.Deal(terms), 4, uint64(1<<63))},
		{"an overflowing price", "bad_terms", withTerm(m.Deal(terms), 3, int64(-1<<63))},
		{"the year 300,000", "bad_terms", withTerm(m.Deal(terms), 7, int64(9_404_918_000_000))},
		{"the last second of all", "bad_terms", withTerm(m.Deal(terms), 6, int64(1<<63-1))},
		{"a million intervals", "bad_terms", withTerm(m.Deal(terms), 6, terms.Start.Unix()+900_000_000)},
		{"no price", "bad_terms", withTerm(m.Deal(terms), 3, nil)},
		{"an empty note", "bad_terms", withTerm(m.Deal(terms), 9, "")},
		{"a nested field", "bad_terms", withTerm(m.Deal(terms), 10, []int{1})},
		{"a longer integer", "bad_terms", respelt("\x04\x19\x13\x88", "\x04\x1a\x00\x00\x13\x88")},
		{"a field twice", "bad_terms", respelt("\xa8\x01\x63ann", "\xa9\x01\x63ann\x01\x63ann")},
		{"a trailing byte", "bad_terms", m.Trade("bob", "ann", append(bytes.Clone(good), 0))},
		{"cancelled after the deal's expiry", "cancel", at(terms.Expires, m.Cancel(terms))},
		{"cancelled too late", "expired", at(markettest.Now.Add(time.Hour), m.Cancel(terms))},
		{"cancelled by one party", "bad_signature", m.Trade("bob", "ann", m.Cancel(terms).Body)},
		{"cancelled with the deal's signature", "bad_signature", m.Trade("bob", "ann", passedOff)},
		{"voided", "void", m.Void(terms, "bob")},
		{"voided by a party", "not_office", m.Trade("ann", "bob", m.Void(terms, "bob").Body)},
		{"voided unseen", "wrong_parties", m.Void(terms, "eve")},
		{"adjusted", "adjust", m.Adjust(terms, "bob", 1, 600)},
		{"adjusted to nothing", "adjust", m.Adjust(terms, "ann", 2, 0)},
		{"adjusted back to the signed amount", "adjust", m.Adjust(terms, "ann", 3, 5000)},
		{"adjusted upwards", "bad_terms", withTerm(m.Adjust(terms, "ann", 1, 5000), 4, 4999)},
		{"adjusted with no revision", "bad_terms", m.Trade(deal.Office, "bob", bytes.Replace(m.Void(terms, "bob").Body, []byte("\x64void"), []byte("\x66adjust"), 1))},
		{"voided with a revision", "bad_terms", m.Trade(deal.Office, "bob", bytes.Replace(m.Adjust(terms, "bob", 1, 0).Body, []byte("\x66adjust"), []byte("\x64void"), 1))},
		{"adjusted by a party", "not_office", m.Trade("ann", "bob", m.Adjust(terms, "bob", 1, 600).Body)},
		{"adjusted unseen", "wrong_parties", m.Adjust(terms, "eve", 1, 600)},
		{"no deal", "other", m.Trade("bob", "ann", []byte("a letter"))},
	} {
		v := judge(t, m, c.saved)
		if outcome(v) != c.want {
			t.Errorf("%s: the verdict is %s, not %s", c.name, outcome(v), c.want)
		}
		vectors = append(vectors, vector{c.name, m.Roster.Ledger.String(), v.Author, v.To, c.saved.To.Sign.String(), c.saved.Time, hex.EncodeToString(c.saved.Body), c.want, v.Deal})
	}
	sharetest.Golden(t, "verdicts.json", vectors)
}

func TestADealHasOneIDWhoeverSavesOrEndsIt(t *testing.T) {
	m := markettest.New(t, "ann", "bob")
	extended := terms
	extended.Extensions = []byte("\xa2\x0a\x64wind\x18\x63\x20")
	first := judge(t, m, m.Deal(extended))
	for _, saved := range []*client.Trade{m.Accept(m.Offer(deal.KindDeal, "bob", *first.Terms)), m.Cancel(*first.Terms), m.Void(*first.Terms, "ann")} {
		if v := judge(t, m, saved); v.Deal != first.Deal {
			t.Errorf("a trade of kind %s has the ID %v, not %v", v.Kind, v.Deal, first.Deal)
		}
	}
	if judge(t, m, m.Deal(terms)).Deal == first.Deal {
		t.Error("the ID leaves out the extensions")
	}
}

func TestAReplacedKeyEndsItsOffersButNotItsDeals(t *testing.T) {
	m := markettest.New(t, "ann", "bob")
	before, oldRoster := m.Deal(terms), m.Roster
	m.Remove("ann")
	m.Admit("ann")
	toNewKey, toOldKey := m.Trade("bob", "ann", before.Body), m.Trade("bob", "ann", before.Body)
	toOldKey.To = before.To
	for want, saved := range map[string]*client.Trade{"deal": before, "bad_signature": toNewKey, "retired_counterparty": toOldKey, "cancel": m.Cancel(terms)} {
		if got := outcome(judge(t, m, saved)); got != want {
			t.Errorf("the verdict is %s, not %s", got, want)
		}
	}
	if _, err := deal.Judge(toOldKey, oldRoster); !errors.Is(err, client.ErrStaleRoster) {
		t.Errorf("an old roster gives %v", err)
	}
}

func TestAVoidIsOwedOnlyToMembers(t *testing.T) {
	m := markettest.New(t, "ann", "bob")
	bothThere := m.Void(terms, "bob")
	m.Remove("ann")
	oneLeft, unseen := m.Void(terms, "bob"), m.Void(terms, deal.Office)
	m.Remove("bob")
	bothLeft := m.Void(terms, deal.Office)
	m.Admit("ann", "bob") // a later roster changes no verdict
	for saved, want := range map[*client.Trade]bool{bothThere: false, oneLeft: true, unseen: false, bothLeft: true, m.Void(terms, "bob"): false} {
		if v := judge(t, m, saved); v.Ends != want {
			t.Errorf("under roster %d, the void to %s gives %+v", saved.Roster.Number, v.To, v)
		}
	}
}

func TestAnAdjustmentIsOwedOnlyToMembersAndEndsNothing(t *testing.T) {
	m := markettest.New(t, "ann", "bob")
	bothThere := m.Adjust(terms, "bob", 7, 600)
	m.Remove("ann")
	for saved, alone := range map[*client.Trade]bool{bothThere: false, m.Adjust(terms, "bob", 7, 600): true} {
		if v := judge(t, m, saved); v.Ends || *v.Adjustment != (deal.Adjustment{Revision: 7, AmountWh: 600, Alone: alone}) {
			t.Errorf("under roster %d the verdict is %+v, with %+v", saved.Roster.Number, v, v.Adjustment)
		}
	}
}

func TestNodesCannotTellDealsApartByTheirNames(t *testing.T) {
	long := markettest.Terms(strings.Repeat("a", 64), strings.Repeat("b", 64), energy.MaxAmountWh)
	long.Price = -energy.MaxPrice
	if size := len(markettest.New(t, long.Seller, long.Buyer).Deal(long).Body); share.ClassOf(size) != 0 {
		t.Errorf("the longest deal without a note has %d bytes", size)
	}
}

func TestNoChangeToAnOfferPasses(t *testing.T) {
	m := markettest.New(t, "ann", "bob")
	for _, kind := range []energy.Kind{deal.KindDeal, deal.KindCancel} {
		offer := m.Offer(kind, "ann", terms)
		text, _ := json.Marshal(offer)
		if parsed, err := deal.ParseOffer(append([]byte("\ufeff"), text...)); err != nil || !reflect.DeepEqual(parsed, offer) {
			t.Fatalf("%s parses as %+v, %v", text, parsed, err)
		}
		for i := range text {
			changed := bytes.Clone(text)
			changed[i] ^= 1
			if _, err := deal.ParseOffer(changed); !errors.Is(err, deal.ErrBadOffer) {
				t.Errorf("%s gives %v", changed, err)
			}
		}
	}
}

func TestAForgerSpoilsOnlyOneCallsBatches(t *testing.T) {
	m := markettest.New(t, "ann", "bob", "eve")
	own := markettest.Terms("ann", "eve", 1)
	trades := []*client.Trade{m.Deal(terms), withTerm(m.Deal(own), 4, 2), m.Deal(own), m.Deal(terms)}
	var j deal.BatchJudge
	for range 2 {
		verdicts, err := j.Judge(trades, m.Roster)
		for i, want := range []string{"deal", "bad_signature", "deal", "deal"} {
			if err != nil || outcome(verdicts[i]) != want {
				t.Fatalf("trade %d: %+v, %v", i, verdicts, err)
			}
		}
		if !j.IsForger("eve") || j.IsForger("ann") || j.IsForger("bob") {
			t.Error("not only the forger is kept out of the batches")
		}
	}
}

func FuzzJudge(f *testing.F) {
	m := markettest.New(f, "ann", "bob")
	good := m.Deal(terms).Body
	f.Add(good)
	f.Add(m.Void(terms, "ann").Body)
	f.Add(m.Adjust(terms, "ann", 1, 600).Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if v := judge(t, m, m.Trade("bob", "ann", body)); v.Terms != nil && !bytes.Equal(body, good) {
			t.Errorf("%x passes as %s", body, v.Kind)
		}
		if v := judge(t, m, m.Trade(deal.Office, "ann", body)); v.Terms != nil {
			again, _ := deal.VoidBody(v.Terms, v.Reason)
			if v.Adjustment != nil {
				again, _ = deal.AdjustBody(v.Terms, *v.Adjustment, v.Reason)
			}
			if !bytes.Equal(again, body) {
				t.Errorf("%x is a second spelling of %x", body, again)
			}
		}
	})
}

// BenchmarkJudge has one member forge every 64th signature, unless all are honest.
func BenchmarkJudge(b *testing.B) {
	m := markettest.New(b, "ann", "bob", "eve")
	for _, name := range []string{"honest", "forger unknown", "forger known"} {
		trades := make([]*client.Trade, 1024)
		for i := range trades {
			trades[i] = m.Deal(markettest.Terms("ann", "bob", uint64(i+1)))
			if name != "honest" && i%64 == 0 {
				trades[i] = withTerm(m.Deal(markettest.Terms("ann", "eve", 1)), 4, 2)
			}
		}
		b.Run(name, func(b *testing.B) {
			j := new(deal.BatchJudge)
			for b.Loop() {
				if name == "forger unknown" {
					j = new(deal.BatchJudge)
				}
				j.Judge(trades, m.Roster)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(trades)), "µs/deal")
		})
	}
}

// The taker would be told that such a deal had taken effect, and every reader would call it bad_terms.
func TestNoOfferHasAnExtensionThatReadersRefuse(t *testing.T) {
	m, extended := markettest.New(t, "ann", "bob"), terms
	extended.Extensions = []byte("\xa1\x1b\x7f\xff\xff\xff\xff\xff\xff\xff\x00")
	if got := outcome(judge(t, m, m.Deal(extended))); got != "deal" {
		t.Errorf("with the highest key the verdict is %s", got)
	}
	extended.Extensions = []byte("\xa1\x1b\x80\x00\x00\x00\x00\x00\x00\x00\x00")
	offer := &deal.Offer{Kind: deal.KindDeal, Ledger: m.Roster.Ledger, Terms: extended, Maker: "ann"}
	if offer.Sign(m.Keys["ann"]) == nil {
		t.Errorf("an offer with the key 2^63 is valid, and its verdict is %s", outcome(judge(t, m, m.Accept(offer))))
	}
}
