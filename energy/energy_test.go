package energy_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/protocol/genesis"
)

type vector struct {
	Name, Note, Hex   string
	Seller, Buyer     client.PublicKey
	Price, Start, End int64
	AmountWh          uint64 `json:"amount_wh"`
	Value             int64  `json:",string"`
}

func (v *vector) body() []byte {
	body, _ := hex.DecodeString(v.Hex)
	return body
}

// The vectors were packed from the documented layout, not by this package.
func vectors(t testing.TB) (valid, invalid []vector) {
	var file struct{ Valid, Invalid []vector }
	data, err := os.ReadFile("testdata/trades.json")
	if err := errors.Join(err, json.Unmarshal(data, &file)); err != nil || len(file.Valid) == 0 || len(file.Invalid) == 0 {
		t.Fatal("no vectors:", err)
	}
	return file.Valid, file.Invalid
}

func TestVectors(t *testing.T) {
	valid, invalid := vectors(t)
	for _, v := range valid {
		want := energy.Trade{
			Seller: v.Seller, Buyer: v.Buyer, Price: v.Price, AmountWh: v.AmountWh,
			Start: time.Unix(v.Start, 0).UTC(), End: time.Unix(v.End, 0).UTC(), Note: v.Note,
		}
		var got energy.Trade
		if err := got.UnmarshalBinary(v.body()); err != nil || got != want || got.Value() != v.Value {
			t.Errorf("%s: decoded %+v, %v", v.Name, got, err)
		}
		if body, err := want.MarshalBinary(); err != nil || !bytes.Equal(body, v.body()) {
			t.Errorf("%s: encoded %x, %v", v.Name, body, err)
		}
	}
	for _, v := range invalid {
		if err := new(energy.Trade).UnmarshalBinary(v.body()); !errors.Is(err, client.ErrMalformed) {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}

func TestMarshalLosesNothing(t *testing.T) {
	for _, trade := range []energy.Trade{
		{Seller: client.PublicKey{1}, AmountWh: 1, Start: time.Unix(1, 5), End: time.Unix(9, 0)},
		{Seller: client.PublicKey{1}, AmountWh: 1, Start: time.Unix(1, 0), End: time.Unix(9, 0), Note: strings.Repeat("x", energy.MaxNote+1)},
	} {
		if _, err := trade.MarshalBinary(); !errors.Is(err, client.ErrMalformed) {
			t.Error(err)
		}
	}
}

func TestOpenRefusesHiddenDebts(t *testing.T) {
	holder := sign.NewKey()
	g := &client.Genesis{Authority: genesis.Authority{Threshold: 1, Keys: []sign.PublicKey{holder.Public()}}}
	roster := &client.Roster{Ledger: g.ID(), Number: 1}
	var who [4]client.Address // the last is no member
	for i := range who {
		who[i] = client.NewKeys([32]byte{byte(i)}).Address()
		roster.Cards = append(roster.Cards, client.Card{Name: fmt.Sprint(i), Address: who[i]})
	}
	roster.Cards = roster.Cards[:3]
	roster.Endorsements = append(roster.Endorsements, genesis.Endorse(holder, roster.Digest()))
	if err := roster.Verify(g); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name                  string
		seller, buyer, author int
		to                    client.Address
		want                  client.Code
	}{
		{"by the seller", 0, 1, 0, who[1], ""},
		{"by the buyer", 0, 1, 1, who[0], ""},
		{"by a third party", 0, 1, 2, who[1], client.ErrMalformed},
		{"to a third party", 0, 1, 0, who[2], client.ErrMalformed},
		{"to the buyer's name, under the seller's read key", 0, 1, 0, client.Address{Sign: who[1].Sign, Read: who[0].Read}, client.ErrUnknownMember},
		{"by a stranger", 3, 1, 3, who[1], client.ErrUnknownMember},
	} {
		trade := energy.Trade{Seller: who[c.seller].Sign, Buyer: who[c.buyer].Sign, AmountWh: 1, Start: time.Unix(0, 0), End: time.Unix(1, 0)}
		body, _ := trade.MarshalBinary()
		if _, err := energy.Open(&client.Trade{Author: who[c.author].Sign, To: c.to, Body: body, Roster: roster.Ref()}, roster); client.CodeOf(err) != c.want {
			t.Errorf("%s: %v", c.name, err)
		}
		if _, err := energy.Open(&client.Trade{Author: who[c.author].Sign, To: c.to, Body: body}, nil); err == nil {
			t.Errorf("%s: opened with no roster", c.name)
		}
	}
}

func FuzzOneEncoding(f *testing.F) {
	valid, invalid := vectors(f)
	for _, v := range append(valid, invalid...) {
		f.Add(v.body())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var trade energy.Trade
		if trade.UnmarshalBinary(body) != nil {
			return
		}
		if again, err := trade.MarshalBinary(); err != nil || !bytes.Equal(again, body) {
			t.Fatalf("became %x, %v", again, err)
		}
	})
}

func ExampleTrade() {
	noon := time.Date(2027, time.June, 1, 12, 0, 0, 0, time.UTC)
	sale := energy.Trade{
		Seller: client.NewKeys([32]byte{1}).Address().Sign,
		Buyer:  client.NewKeys([32]byte{2}).Address().Sign,
		Price:  72_500, AmountWh: 42_000, // 42 kWh at 7.25 cents
		Start: noon, End: noon.Add(15 * time.Minute),
	}
	body, err := sale.MarshalBinary()
	fmt.Printf("%d bytes, worth %.3f, error %v\n", len(body), float64(sale.Value())/1e9, err)
	// Output: 105 bytes, worth 3.045, error <nil>
}
