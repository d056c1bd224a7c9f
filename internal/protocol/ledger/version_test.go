package ledger_test

import (
	"testing"

	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/protocol/handover"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestAGenesisFoundsTheVersionOfItsFormat(t *testing.T) {
	for want, l := range map[uint32]*ledgertest.Ledger{1: ledgertest.AtFirstVersion(t, 4), 2: ledgertest.AtSecondVersion(t, 4), 4: ledgertest.New(t, 4)} {
		if l.Genesis.Founders().Version != want || l.State.Committee.Version != want {
			t.Errorf("the first committee is of version %d, not %d", l.State.Committee.Version, want)
		}
	}
}

func TestVersionFourTakesItsDecreeAndEveryOffer(t *testing.T) {
	l := ledgertest.AtSecondVersion(t, 4)
	step := func(what string, want uint32) {
		t.Helper()
		if got := l.State.Committee.Version; got != want {
			t.Fatalf("%s: the version is %d, not %d", what, got, want)
		}
	}
	l.Add(notes(l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: 4})))
	l.HandoverWithout(3)
	step("without one offer", 2)

	l = ledgertest.AtSecondVersion(t, 4)
	l.Handover()
	step("with no decree", 2)
	l.Add(notes(l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: 4})))
	step("before a handover", 2)
	l.Handover()
	step("with every offer", 4)
	l.Add(notes(l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: 2})))
	l.Handover()
	step("after a lower decree", 4)
	if err := l.State.Handover.CheckUrge(wire.Marshal(&handover.Note{Body: new(handover.Urge)})); err != nil {
		t.Errorf("version 4 includes urgent renewals, and yet: %v", err)
	}
}

// No honest dealer acknowledges such a batch, so these certificates take more liars than the model allows.
func TestAnEpochTakesOneFormAndKeepsTheReceiptsOfTheOther(t *testing.T) {
	l := ledgertest.AtSecondVersion(t, 4)
	old, keyed := l.Draft(), inSlot(t, l, "order-17", "42 kWh")
	early := l.Add(offers(l.Offer(nil, keyed), l.Offer(nil, old)))
	another := l.Draft()
	l.Rise()
	late := l.Add(offers(l.Offer(nil, another), l.Offer(nil, keyed)))
	for b, d := range map[*ledger.Block]*share.Draft{early: old, late: keyed} {
		if len(b.Body.Entries) != 1 {
			t.Fatalf("block %d has %d entries", b.Header.Height, len(b.Body.Entries))
		}
		r, err := verifier(t, l).Receipt(receipt(l, b, 0, 0))
		if err != nil || r.ID() != d.ID() || r.Commitment.Form != d.Form {
			t.Errorf("the receipt of the %v form: %v", d.Form, err)
		}
	}
}

// One winner makes no offer. A build of version 1 then kept that version, and its block must still replay.
func TestVersionTwoNeedsNoOfferAndReplayTakesEither(t *testing.T) {
	l := ledgertest.AtFirstVersion(t, 4)
	l.Handover()
	if got := l.State.Committee.Version; got != 1 {
		t.Fatalf("with no decree, the version became %d", got)
	}
	l.Add(notes(l.Decree(ledger.Decree{Act: ledger.AllowVersion, Protocol: 2})))
	before := l.HandoverWithout(3)
	if c := l.State.Committee; c.Version != 2 || !c.Seats[3].Keyless() {
		t.Fatalf("without the offer of seat 3, the version became %d", c.Version)
	}
	risen := l.Blocks[len(l.Blocks)-1]
	kept, _, err := before.Compose(ledger.Proposal{TimeMs: risen.Header.TimeMs, Notes: risen.Body.Notes, KeepsFirstVersion: true}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for want, closing := range map[uint32]*ledger.Block{1: kept, 2: risen} {
		if after, err := before.Apply(closing); err != nil || after.Committee.Version != want {
			t.Errorf("replaying the closing block that names version %d: %v", want, err)
		}
	}
}
