package read_test

import (
	"errors"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/share"
	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/read"
	"tidewater.example/sealed/internal/protocol/read/readtest"
)

var everyParty = []*share.Keys{readtest.Author, readtest.Counterparty, readtest.Settlement}

// wrapOffset is where a reader's wrap begins in a keyed ciphertext.
func wrapOffset(reader int) int { return 12 + 32 + 32*reader }

func TestTradesOfBothFormsAreReadAfterTheVersionRises(t *testing.T) {
	w := readtest.AtSecondVersion(t, 7)
	before, early := w.Trade(3, 300)
	w.Protocol = committee.KeyedVersion
	w.Handover()
	after, late := w.Trade(3, 300)
	if before[0].Form != share.FirstForm || after[0].Form != share.KeyedForm {
		t.Fatalf("the trades have the forms %v and %v", before[0].Form, after[0].Form)
	}
	for _, f := range []readtest.Faults{{}, {Liars: seats(0, 2), Lie: readtest.Medley}} {
		w.Break(f)
		for b, drafts := range map[*readtest.Block][]*share.Draft{early: before, late: after} {
			for _, road := range roads {
				for _, who := range everyParty {
					wantTrades(t, drafts[1:2], readOne(t, w, newReader(w), drafts[1].ID(), who, road))
				}
				wantTrades(t, drafts, readBlock(t, w, newReader(w), b, readtest.Settlement, road)...)
			}
		}
	}
}

// A reader whose own wrap is spoilt cannot redo the split, so it may blame the author only by whole columns.
// The other two can, and refuse the trade at once.
func TestASpoiltWrapIsMalformedForEveryReader(t *testing.T) {
	for spoilt := range everyParty {
		w := readtest.New(t, 7)
		draft := w.Draft(100)
		honest := w.Splitter().Deal(draft)
		honest.Ciphertext[wrapOffset(spoilt)] ^= 1
		split := w.Splitter().Seal(share.Deal(w.Splitter().Scope(), honest.Commitment, &draft.Trade, honest.Ciphertext))
		if _, err := w.Save(0, split); err != nil {
			t.Fatal(err)
		}
		for reader, who := range everyParty {
			for road, asked := range map[read.Road][]string{
				read.AnyRoad:   {"keys+pieces", "-+runs", "-+columns"},
				read.VaultRoad: {"vault+pieces", "proven+runs", "-+columns"},
			} {
				if r := readOne(t, w, newReader(w), draft.ID(), who, road); !errors.Is(r.Err, code.MalformedTrade) || r.Trade != nil {
					t.Errorf("wrap %d, reader %d, road %d: %v", spoilt, reader, road, r.Err)
				}
				if reader != spoilt {
					asked = asked[:1]
				}
				wantAsked(t, w, asked...)
			}
		}
	}
}

// Liars spoil the pieces that hold the wraps of an honest trade.
func TestLiarsCannotFrameAnAuthorByItsWraps(t *testing.T) {
	w := readtest.New(t, 7)
	drafts, _ := w.Trade(1, 100)
	for reader, who := range everyParty {
		lied := false
		w.Break(readtest.Faults{Liars: seats(0, 2), Lie: func(_ *read.Query, _ *read.Holding, d *read.Disclosure) {
			for _, p := range d.Pieces {
				if p.Seat == 0 && p.Bare != nil {
					p.Bare[wrapOffset(reader)] ^= 1
					lied = true
				}
			}
		}})
		for _, road := range roads {
			wantTrades(t, drafts, readOne(t, w, newReader(w), drafts[0].ID(), who, road))
		}
		if !lied {
			t.Fatal("the attack is not mounted")
		}
	}
}

// Only an author, or a reader of its trade, can use one secret under two IDs. Each is then a trade of its own.
func TestOneRUnderTwoIDs(t *testing.T) {
	w := readtest.New(t, 4)
	first, second := w.Draft(100), w.Draft(100)
	second.Secret, second.R = first.Secret, first.R
	second.Readers[0] = sharetest.Tag(second, 0, sharetest.PartyKey(second, 0, second.AuthorRead))
	second.Readers[1] = sharetest.Tag(second, 1, sharetest.CounterpartyKey(second))
	second.Sign(readtest.Author, w.Verifier.Ledger())
	drafts := []*share.Draft{first, second}
	b, err := w.Save(0, w.Splitter().Split(first), w.Splitter().Split(second))
	if err != nil {
		t.Fatal(err)
	}
	for _, road := range roads {
		wantTrades(t, drafts, readBlock(t, w, newReader(w), b, readtest.Settlement, road)...)
		for i, d := range drafts {
			wantTrades(t, drafts[i:i+1], readOne(t, w, newReader(w), d.ID(), readtest.Counterparty, road))
		}
	}
	if key := sharetest.CounterpartyKey(first); b.Manifest.At(1).Admits(sharetest.Public(key)) {
		t.Error("the one-time key of one trade is admitted to the other")
	}
}
