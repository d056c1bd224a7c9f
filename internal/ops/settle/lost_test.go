package settle_test

import (
	"bytes"
	"iter"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/internal/ops/settle"
)

// beforeAndAfter returns two files of one shard: one that has its second trade as written off, and one that has it.
func beforeAndAfter(t *testing.T, format settle.Format) (short, whole string) {
	list := trades("a", "b", "c")
	whole = settleShard(t, t.TempDir(), format, "1/2", list)
	list[1] = &client.Trade{Entry: list[1].Entry, WrittenOff: true}
	return settleShard(t, t.TempDir(), format, "1/2", list), whole
}

func TestAMergeKeepsNoRecoveredTradeAsWrittenOff(t *testing.T) {
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		short, whole := beforeAndAfter(t, format)
		if _, text, err := merge(t, filepath.Join(t.TempDir(), "new"), format, 1, short, whole); err != nil || bytes.Contains(text, []byte("written_off")) {
			t.Errorf("both files merge into %s: %v", text, err)
		}
		old := filepath.Join(t.TempDir(), "old")
		for _, input := range []string{short, short, whole} {
			if _, _, err := merge(t, old, format, 1, input); (err != nil) != (input == whole) {
				t.Errorf("%s: merging %s ends with %v", format, input, err)
			}
		}
	}
}

func TestAFileGoesOnWhileItsWrittenOffTradesAreOutOfReach(t *testing.T) {
	short, _ := beforeAndAfter(t, settle.JSON)
	out := filepath.Join(t.TempDir(), "out")
	merge(t, out, settle.JSON, 1, short)
	f, err := settle.Open(out, settle.JSON, settle.Origin{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	unknown, err := f.CheckLost(func(client.Span) iter.Seq2[*client.Trade, error] {
		return func(yield func(*client.Trade, error) bool) { yield(nil, client.ErrUnavailable) }
	})
	if err != nil || len(f.Lost) != 1 {
		t.Errorf("the check of %v ends with %v", f.Lost, err)
	}
	if !slices.Equal(unknown, f.Lost) {
		t.Errorf("no answer came about %v, and only %v is unknown", f.Lost, unknown)
	}
}

func TestAShardsFileIsNotContinuedAsAWholeSettlement(t *testing.T) {
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		_, path := beforeAndAfter(t, format)
		f, err := settle.Open(path, format, settle.Origin{}, 1)
		if err != nil {
			t.Fatal(err)
		}
		if f.Write(trades("a", "b", "c", "d")[3], deal.Verdict{}) == nil {
			t.Errorf("%s: it takes a line that names no shard", format)
		}
		f.Close()
	}
}
