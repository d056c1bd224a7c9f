package settle_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/crypto/digest"
	"tidewater.example/sealed/internal/ops/settle"
)

// settleShard adds a shard's trades to a file, and returns its path.
func settleShard(t testing.TB, dir string, format settle.Format, name string, list []*client.Trade) string {
	return settleShardOf(t, digest.Hash{1}, dir, format, name, list)
}

func settleShardOf(t testing.TB, ledger digest.Hash, dir string, format settle.Format, name string, list []*client.Trade) string {
	var shard client.Shard
	path := filepath.Join(dir, strings.ReplaceAll(name, "/", "of"))
	err := shard.UnmarshalText([]byte(name))
	f, openErr := settle.Open(path, format, settle.Origin{Shard: shard, Ledger: ledger}, 1)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	if len(f.Skipped) > 0 {
		t.Fatalf("shard %s seems to have skipped %v", name, f.Skipped)
	}
	for _, trade := range list {
		if trade.Position > f.Last.Position && shard.Has(trade.Position) {
			kind := map[bool]energy.Kind{false: energy.KindOther, true: energy.KindWrittenOff}[trade.WrittenOff]
			err = errors.Join(err, f.Write(trade, deal.Verdict{Verdict: energy.Verdict{Kind: kind}}))
		}
	}
	if err := errors.Join(err, f.Close()); err != nil {
		t.Fatal(err)
	}
	return path
}

func merge(t testing.TB, out string, format settle.Format, from uint64, paths ...string) (next uint64, text []byte, err error) {
	f, err := settle.Open(out, format, settle.Origin{}, from)
	if err != nil {
		t.Fatal(err)
	}
	next, err = f.Merge(t.Context(), paths)
	err = errors.Join(err, f.Close())
	text, _ = os.ReadFile(out)
	return next, text, err
}

func unevenTrades(count int) []*client.Trade {
	var bodies []string
	for i := range count {
		bodies = append(bodies, strings.Repeat("7", []int{1, 2000, client.MaxBody, 0, 300}[i*i%11%5]))
	}
	return trades(bodies...)
}

func TestMergedShardsAreTheSingleFileHoweverTheyGrow(t *testing.T) {
	list := unevenTrades(240)
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		dir := t.TempDir()
		want, _ := os.ReadFile(settleShard(t, dir, format, "1/1", list))
		out := filepath.Join(dir, "merged")
		for _, step := range [][3]int{{0, 50, 50}, {100, 50, 200}, {240, 240, 200}, {240, 240, 240}} {
			var paths []string
			for i, reached := range step {
				paths = append(paths, settleShard(t, dir, format, fmt.Sprintf("%d/3:7", i+1), list[:reached]))
			}
			wantNext := uint64(1)
			for wantNext <= uint64(step[(wantNext-1)/7%3]) {
				wantNext++
			}
			// One shard is in the middle of a line, and so was the last merge when it was killed.
			growing, _ := os.OpenFile(paths[0], os.O_WRONLY|os.O_APPEND, 0)
			growing.WriteString(map[settle.Format]string{settle.JSON: `{"posi`, settle.CSV: "24"}[format])
			growing.Close()
			if info, err := os.Stat(out); err == nil {
				os.Truncate(out, info.Size()*3/4)
			}
			next, got, err := merge(t, out, format, 1, paths...)
			if err != nil || next != wantNext || !bytes.HasPrefix(want, got) || next == 241 && len(got) != len(want) {
				t.Fatalf("%s, with shards at %v: stopped before %d and not %d, with %d bytes: %v", format, step, next, wantNext, len(got), err)
			}
		}
	}
}

func TestMergeLeavesNothingOutAndMixesNothingIn(t *testing.T) {
	dir, list := t.TempDir(), unevenTrades(30)
	first, second, third := settleShard(t, dir, settle.CSV, "1/3:4", list), settleShard(t, dir, settle.CSV, "2/3:4", list), settleShard(t, dir, settle.CSV, "3/3:4", list)
	changed := func(path string, change func([]byte) []byte) string {
		text, _ := os.ReadFile(path)
		copied := filepath.Join(t.TempDir(), "copy")
		os.WriteFile(copied, change(text), 0o600)
		return copied
	}
	damaged := changed(second, func(text []byte) []byte { return bytes.Replace(text, []byte("\n6,"), []byte("\n7,"), 1) })
	lacking := changed(second, func(text []byte) []byte {
		return bytes.Join(slices.Delete(bytes.SplitAfter(text, []byte("\n")), 2, 3), nil)
	})
	foreign := settleShard(t, t.TempDir(), settle.CSV, "1/1", []*client.Trade{{Entry: client.Entry{Position: 1, ID: client.ID{9}}}})
	for want, paths := range map[string][]string{
		"no file holds positions 5 to 8": {first, third},
		"is damaged":                     {first, damaged, third},
		"missing or out of order":        {first, lacking, third},
		"different trades at position 1": {first, foreign},
		"is not a settled trade as csv":  {first, settleShard(t, t.TempDir(), settle.JSON, "2/3:4", list)},
		"no such file":                   {first, second + "x"},
		"no plain file":                  {first, dir},
	} {
		next, _, err := merge(t, filepath.Join(t.TempDir(), "out"), settle.CSV, 1, paths...)
		if err == nil || !strings.Contains(err.Error(), want) || next > 6 {
			t.Errorf("want %q, and stopped before %d with %v", want, next, err)
		}
	}
	if _, _, err := merge(t, first, settle.CSV, 1, first); err == nil {
		t.Error("a file was merged into itself")
	}
	if next, text, err := merge(t, filepath.Join(dir, "late"), settle.CSV, 9, third, first, first, second); err != nil || next != 31 || bytes.Count(text, []byte("\n")) != 23 {
		t.Errorf("from position 9, with a file given twice, it stopped before %d with %v", next, err)
	}
}

func TestAMergeKeepsToOneLedger(t *testing.T) {
	own, other := unevenTrades(12), unevenTrades(12)
	for _, trade := range other {
		trade.ID[1] = 1
	}
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		file := func(ledger byte, shard string, list []*client.Trade) string {
			return settleShardOf(t, digest.Hash{ledger}, t.TempDir(), format, shard, list)
		}
		for how, paths := range map[string][]string{
			"another's output":             {file(2, "1/1", other[:5]), file(1, "1/2:4", own), file(1, "2/2:4", own)},
			"another's longer output":      {file(2, "1/1", other), file(1, "1/2:4", own[:6]), file(1, "2/2:4", own[:6])},
			"another's earlier period":     {file(2, "1/1", other[:5]), file(1, "1/2:4", own[5:]), file(1, "2/2:4", own[5:])},
			"another's shard":              {file(1, "1/1", nil), file(1, "1/2:4", own), file(2, "2/2:4", other)},
			"another's shard, on resuming": {file(1, "1/1", own[:2]), file(1, "1/2:4", own), file(2, "2/2:4", other)},
		} {
			before, _ := os.ReadFile(paths[0])
			_, after, err := merge(t, paths[0], format, 1, paths[1:]...)
			if err == nil || !strings.Contains(err.Error(), " ledger") || !bytes.Equal(before, after) {
				t.Errorf("%s, %s: the output grew by %d bytes: %v", format, how, len(after)-len(before), err)
			}
		}
	}
}

func TestAMergeThatCanNeverBeWholeFails(t *testing.T) {
	list := unevenTrades(12)
	file := func(shard string, list []*client.Trade) string {
		return settleShard(t, t.TempDir(), settle.JSON, shard, list)
	}
	for want, paths := range map[string][]string{
		"--from 3":                 {file("1/1", nil), file("1/2:4", list[2:4]), file("2/2:4", nil)},
		"--from 7":                 {file("1/1", nil), file("1/2:4", nil), file("2/2:4", list[6:8])},
		"--from 4":                 {file("1/1", nil), file("1/2:4", slices.Concat(list[:1], list[3:4])), file("2/2:4", nil)},
		"that takes position 5":    {file("1/1", nil), file("1/2:4", list[:8])},
		"holds position 1, which ": {file("1/1", list[4:]), file("1/2:4", list), file("2/2:4", list)},
	} {
		if _, _, err := merge(t, paths[0], settle.JSON, 1, paths[1:]...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
}

func TestAFileResumesOnlyAsItsOwnShard(t *testing.T) {
	path := settleShard(t, t.TempDir(), settle.JSON, "1/2:4", unevenTrades(30))
	other, _ := client.NewShard(2, 2, 4)
	if _, err := settle.Open(path, settle.JSON, settle.Origin{Shard: other}, 1); err == nil || !strings.Contains(err.Error(), "not of shard 2/2:4") {
		t.Errorf("as another shard: %v", err)
	}
	f, err := settle.Open(path, settle.JSON, settle.Origin{}, 1)
	if err != nil || len(f.Skipped) != 3 {
		t.Fatalf("as the whole ledger, it should show the gaps that stop a settlement: %v", err)
	}
	f.Close()
}

func BenchmarkMerge(b *testing.B) {
	const count = 100_000
	dir, list := b.TempDir(), trades(slices.Repeat([]string{strings.Repeat("x", 2048)}, count)...)
	var paths []string
	for _, shard := range []string{"1/4", "2/4", "3/4", "4/4"} {
		paths = append(paths, settleShard(b, dir, settle.JSON, shard, list))
	}
	for b.Loop() {
		out := filepath.Join(dir, "out")
		os.Remove(out)
		f, err := settle.Open(out, settle.JSON, settle.Origin{}, 1)
		if err != nil {
			b.Fatal(err)
		}
		if next, err := f.Merge(b.Context(), paths); errors.Join(err, f.Close()) != nil || next != count+1 {
			b.Fatal(next, err)
		}
	}
	b.ReportMetric(count*float64(b.N)/b.Elapsed().Seconds(), "trades/s")
}
