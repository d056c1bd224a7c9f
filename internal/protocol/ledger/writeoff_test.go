package ledger_test

import (
	"math"
	"slices"
	"testing"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/protocol/ledger/ledgertest"
)

func span(first, last uint64) ledger.Span { return ledger.Span{First: first, Last: last} }

func TestSpansAreASet(t *testing.T) {
	s := ledger.Spans{}.With(span(9, 9), span(2, 4), span(3, 3), span(5, 6), span(20, math.MaxUint64), span(30, 31))
	if want := (ledger.Spans{span(2, 6), span(9, 9), span(20, math.MaxUint64)}); !slices.Equal(s, want) {
		t.Fatalf("the union is %v", s)
	}
	for first := uint64(1); first < 25; first++ {
		for last := first; last < 25; last++ {
			want := first >= 2 && last <= 6 || first == 9 && last == 9 || first >= 20
			if s.Covers(span(first, last)) != want {
				t.Errorf("Covers(%d-%d) should be %v", first, last, want)
			}
		}
	}
}

func TestWriteOffsAreBoundedButNeverImpossible(t *testing.T) {
	var full ledger.Spans
	for i := range uint64(ledger.MaxSpans) {
		full = append(full, span(2*i+1, 2*i+1))
	}
	if _, err := full.WriteOff(ledger.Spans{span(5000, 5000)}, 6000); code.Of(err) != code.BadNote {
		t.Errorf("one span too many: %v", err)
	}
	if _, err := full.WriteOff(ledger.Spans{span(5000, 5000), span(2, 2)}, 6000); err != nil {
		t.Errorf("with another that joins two: %v", err)
	}
}

func TestAWriteOffCoversOnlySavedTradesAndChangesNoOrder(t *testing.T) {
	l := ledgertest.New(t, 4)
	start := l.State
	l.Add(ledger.Proposal{Offers: []ledger.Offer{l.Offer(nil, l.Draft(), l.Draft(), l.Draft())}})
	writeOff := func(lost ...ledger.Span) ledger.Note {
		return l.Decree(ledger.Decree{Act: ledger.WriteOff, Lost: lost})
	}
	for _, lost := range []ledger.Spans{nil, {span(0, 1)}, {span(3, 2)}, {span(1, 1), span(3, 4)}} {
		note := writeOff(lost...)
		if err := l.State.Try(&note, l.State.Tip.TimeMs); code.Of(err) != code.BadNote {
			t.Errorf("writing off %v: %v", lost, err)
		}
	}
	b := l.Add(ledger.Proposal{Notes: []ledger.Note{writeOff(span(2, 3))}})
	record := l.State.RegistryRecord()
	if record.WrittenOff.String() != "2-3" || record.Verify(&b.Header) != nil || b.Header.End() != 4 {
		t.Fatalf("%v is written off, and the next position is %d", record.WrittenOff, b.Header.End())
	}
	record.WrittenOff = ledger.Spans{span(1, 3)}
	if record.Verify(&b.Header) == nil {
		t.Error("the header proves a write-off that no decree made")
	}
	// A start applies only the blocks with notes, and so skips the one with the trades.
	replayed, err := start.Apply(b)
	var restored ledger.State
	if err != nil || wire.Unmarshal(wire.Marshal(replayed), &restored) != nil || restored.WrittenOff.String() != "2-3" {
		t.Errorf("after a restart %v is written off (%v)", restored.WrittenOff, err)
	}
}

func TestSpansAreJoinedWhereTheyAreClosest(t *testing.T) {
	spans := ledger.Spans{{First: 1, Last: 2}, {First: 10, Last: 10}, {First: 12, Last: 13}, {First: 17, Last: 17}}
	for limit, want := range map[int]string{4: "1-2 10 12-13 17", 3: "1-2 10-13 17", 2: "1-2 10-17", 1: "1-17"} {
		if got := spans.Joined(limit).String(); got != want {
			t.Errorf("in %d spans: got %s, want %s", limit, got, want)
		}
	}
}
