package ledger_test

import (
	"testing"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func TestANewLedgerIsFoundedAtVersionTwo(t *testing.T) {
	if l := ledgertest.New(t, 4); l.Genesis.Founders().Version != 2 || l.State.Committee.Version != 2 {
		t.Errorf("its first committee is of version %d", l.State.Committee.Version)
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
