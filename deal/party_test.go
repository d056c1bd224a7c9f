package deal_test

import (
	"bytes"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/service/books/markettest"
)

func TestAMakerTakesNoOtherSignatureForTheOneThatItMade(t *testing.T) {
	m := markettest.New(t, "ann", "bob", "eve")
	offer := &deal.Offer{Kind: deal.KindDeal, Ledger: m.Roster.Ledger, Terms: terms, Maker: "ann"}
	if err := offer.Sign(m.Keys["ann"]); err != nil {
		t.Fatal(err)
	}
	good, err := offer.Body()
	if err != nil {
		t.Fatal(err)
	}
	forged := offer.Signature
	forged[40] ^= 1
	trades := []*client.Trade{
		m.Trade("bob", "ann", good),
		m.Trade("bob", "ann", bytes.Replace(good, offer.Signature[:], forged[:], 1)),
		withTerm(m.Trade("bob", "ann", good), 30, "a term that the maker never saw"),
		m.Trade("ann", "bob", good), // as if bob had signed it
	}
	for i, want := range []string{"deal", "bad_signature", "bad_signature", "bad_signature"} {
		j := deal.BatchJudge{Party: m.Keys["ann"]}
		if verdicts, err := j.Judge(trades[i:i+1], m.Roster); err != nil || outcome(verdicts[0]) != want {
			t.Errorf("trade %d: %+v, %v", i, verdicts, err)
		}
	}
}
