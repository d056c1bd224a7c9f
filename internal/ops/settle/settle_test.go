package settle_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/deal"
	"tidewater.example/sealed/energy"
	"tidewater.example/sealed/internal/ops/settle"
)

func trades(bodies ...string) (list []*client.Trade) {
	for i, body := range bodies {
		entry := client.Entry{Position: uint64(i + 1), ID: client.ID{byte(i)}}
		list = append(list, &client.Trade{Entry: entry, Body: []byte(body), Malformed: body == ""})
	}
	return list
}

// resume writes the trades that the file lacks, and returns all that it then holds.
func resume(t *testing.T, path string, format settle.Format, list []*client.Trade) []byte {
	f, err := settle.Open(path, format, settle.Origin{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, trade := range list[f.Last.Position:] {
		err = errors.Join(err, f.Write(trade, deal.Verdict{Verdict: energy.Verdict{Kind: energy.KindOther}}))
	}
	err = errors.Join(err, f.Close())
	text, _ := os.ReadFile(path)
	if err != nil || bytes.Count(text, []byte("\n")) < len(list) {
		t.Fatalf("%v: %s", err, text)
	}
	return text
}

func TestAFileCutAnywhereIsFinishedTheSame(t *testing.T) {
	largest := string(make([]byte, client.MaxBody))
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		for stride, list := range map[int][]*client.Trade{1: trades("a,\"b\"\n", ""), 9001: trades(largest, largest, largest, largest, largest)} {
			path := filepath.Join(t.TempDir(), "out")
			want := resume(t, path, format, list)
			for cut := len(want); cut >= 0; cut -= stride {
				if err := os.Truncate(path, int64(cut)); err != nil {
					t.Fatal(err)
				}
				if got := resume(t, path, format, list); !bytes.Equal(got, want) {
					t.Fatalf("%s cut at %d became %.300q", format, cut, got)
				}
			}
		}
	}
}

func TestOtherFilesAreLeftAlone(t *testing.T) {
	dir := t.TempDir()
	for format, other := range map[settle.Format]settle.Format{settle.JSON: settle.CSV, settle.CSV: settle.JSON} {
		path := filepath.Join(dir, string(other))
		for _, text := range []string{string(resume(t, path, other, trades("a"))), "a note", "a note\nand more", "{}\n", "\n"} {
			os.WriteFile(path, []byte(text), 0o600)
			_, err := settle.Open(path, format, settle.Origin{}, 1)
			if after, _ := os.ReadFile(path); !errors.Is(err, client.ErrBadConfig) || string(after) != text {
				t.Errorf("as %s, %q became %q: %v", format, text, after, err)
			}
		}
	}
}

func TestOneWriterAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	first, err := settle.Open(path, settle.JSON, settle.Origin{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if _, err := settle.Open(path, settle.JSON, settle.Origin{}, 1); !errors.Is(err, client.ErrBadConfig) {
		t.Error(err)
	}
}

func TestJunkHasEmptyData(t *testing.T) {
	var out bytes.Buffer
	w, _ := settle.NewWriter(&out, settle.JSON, settle.Origin{})
	if err := w.Write(&client.Trade{Malformed: true}, deal.Verdict{Verdict: energy.Verdict{Kind: energy.KindMalformed}}); err != nil || !bytes.Contains(out.Bytes(), []byte(`"data":"","malformed":true`)) {
		t.Errorf("%s, %v", &out, err)
	}
}

// A flipped bit is refused, unless it only makes the last line look cut short, and
// then that line is written again.
func TestNoFlippedBitSurvivesAResumption(t *testing.T) {
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		path, list := filepath.Join(t.TempDir(), "out"), trades("a", "", "c")
		good := resume(t, path, format, list)
		for bit := range 8 * len(good) {
			damaged := bytes.Clone(good)
			damaged[bit/8] ^= 1 << (bit % 8)
			os.WriteFile(path, damaged, 0o600)
			f, err := settle.Open(path, format, settle.Origin{}, 1)
			if err == nil {
				f.Close()
				if !bytes.Equal(resume(t, path, format, list), good) {
					t.Fatalf("%s: bit %d went unnoticed", format, bit)
				}
			} else if after, _ := os.ReadFile(path); !strings.Contains(err.Error(), path) || !bytes.Equal(after, damaged) {
				t.Fatalf("%s: bit %d: %v", format, bit, err)
			}
		}
	}
}

func TestEveryRunChecksEveryLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	good := resume(t, path, settle.JSON, trades(slices.Repeat([]string{"body"}, 40)...))
	for at := 0; at < len(good)-1; at += 97 {
		damaged := bytes.Clone(good)
		damaged[at] ^= 1
		os.WriteFile(path, damaged, 0o600)
		for run := range 2 {
			if _, err := settle.Open(path, settle.JSON, settle.Origin{}, 1); err == nil {
				t.Fatalf("run %d missed byte %d", run+1, at)
			}
		}
	}
}

func TestALaterPeriodDeletesNoLineOfAnEarlierOne(t *testing.T) {
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		path := filepath.Join(t.TempDir(), "out")
		good := string(resume(t, path, format, trades("a", "b", "c")))
		for saved, mends := range map[string]bool{good[:len(good)-1]: true, good[:len(good)-5]: false, strings.ReplaceAll(good, "\n", "\r"): false} {
			os.WriteFile(path, []byte(saved), 0o600)
			f, err := settle.Open(path, format, settle.Origin{}, 4)
			want := saved
			if err == nil {
				want = good
				f.Close()
			}
			if after, _ := os.ReadFile(path); (err == nil) != mends || string(after) != want {
				t.Errorf("%q became %q: %v", saved, after, err)
			}
		}
	}
}

func TestAFileIsNotWholeOnceATradeThatItLacksReturns(t *testing.T) {
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		var out bytes.Buffer
		w, err := settle.NewWriter(&out, format, settle.Origin{})
		list, path := trades("a", "b", "c"), filepath.Join(t.TempDir(), "out")
		for i, kind := range []energy.Kind{energy.KindOther, energy.KindWrittenOff, energy.KindOther} {
			err = errors.Join(err, w.Write(list[i], deal.Verdict{Verdict: energy.Verdict{Kind: kind}}))
		}
		if err := errors.Join(err, os.WriteFile(path, out.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
		for _, c := range []struct {
			from uint64
			lost bool
			want error
		}{{1, true, nil}, {1, false, client.ErrWrittenOff}, {3, false, nil}} {
			f, err := settle.Open(path, format, settle.Origin{}, c.from)
			if err != nil {
				t.Fatal(err)
			}
			_, err = f.CheckLost(func(span client.Span) iter.Seq2[*client.Trade, error] {
				return func(yield func(*client.Trade, error) bool) {
					yield(&client.Trade{WrittenOff: c.lost && span == client.Span{First: 2, Last: 2}}, nil)
				}
			})
			f.Close()
			if !errors.Is(err, c.want) {
				t.Errorf("%s, %+v: %v", format, c, err)
			}
		}
	}
}

func TestCSVHasNamesAsText(t *testing.T) {
	var out bytes.Buffer
	w, _ := settle.NewWriter(&out, settle.CSV, settle.Origin{})
	err := w.Write(trades("a")[0], deal.Verdict{Verdict: energy.Verdict{Kind: energy.KindOther, Parties: client.Parties{Author: "007", To: "school"}}})
	rows, badCSV := csv.NewReader(&out).ReadAll()
	if err := errors.Join(err, badCSV); err != nil || !slices.Equal(rows[1][3:5], []string{`="007"`, "school"}) {
		t.Errorf("%q: %v", rows, err)
	}
}

func TestNamesStayTextInASpreadsheet(t *testing.T) {
	for _, name := range []string{"007", "1e5", "1-2", "12.5", "true", "mar-1", "sept2", "okt.2027"} {
		if got := settle.AsText(name); got != `="`+name+`"` {
			t.Errorf("%s is written as %s", name, got)
		}
	}
	for _, name := range []string{"m0", "bakery", "market", "house-12"} {
		if got := settle.AsText(name); got != name {
			t.Errorf("%s is written as %s", name, got)
		}
	}
}

func TestAFileKnowsWhichPositionsItLacks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		format, path := []settle.Format{settle.JSON, settle.CSV}[round%2], filepath.Join(t.TempDir(), "out")
		var skipped []client.Span
		var position uint64
		for range 4 {
			f, err := settle.Open(path, format, settle.Origin{}, 1)
			if err != nil {
				t.Fatal(err)
			}
			if f.Last.Position != position || !slices.Equal(f.Skipped, skipped) {
				t.Fatalf("%s: up to %d it lacks %v, but says %v up to %d", format, position, skipped, f.Skipped, f.Last.Position)
			}
			for range random.IntN(30) {
				if random.IntN(8) == 0 {
					skipped = append(skipped, client.Span{First: position + 1, Last: position + 1 + random.Uint64N(3)})
					position = skipped[len(skipped)-1].Last
				}
				position++
				body := make([]byte, []int{0, 100, client.MaxBody}[random.IntN(3)])
				err = errors.Join(err, f.Write(&client.Trade{Entry: client.Entry{Position: position}, Body: body}, deal.Verdict{Verdict: energy.Verdict{Kind: energy.KindOther}}))
			}
			if err := errors.Join(err, f.Close()); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// Every run of lines is doubled, taken out, and swapped with the next line. The check must refuse the
// file and name a prefix that mends it.
func TestLinesThatAreDoubledMissingOrMovedAreRefused(t *testing.T) {
	for _, format := range []settle.Format{settle.JSON, settle.CSV} {
		path, list := filepath.Join(t.TempDir(), "out"), trades(slices.Repeat([]string{"body"}, 7)...)
		good := resume(t, path, format, list)
		lines := slices.Collect(bytes.Lines(good))
		for j := 1; j < len(lines); j++ {
			for i := max(j-2, 0); i < j; i++ {
				for how, edited := range map[string][][]byte{
					"doubled": slices.Concat(lines[:j], lines[i:]),
					"missing": slices.Concat(lines[:i], lines[j:]),
					"moved":   slices.Concat(lines[:i], lines[j:j+1], lines[i:j], lines[j+1:]),
				} {
					text := bytes.Join(edited, nil)
					os.WriteFile(path, text, 0o600)
					_, whole := settle.Open(path, format, settle.Origin{}, 1)
					after, _ := os.ReadFile(path)
					if whole == nil || !bytes.Equal(after, text) {
						t.Fatalf("%s, with lines %d to %d %s: the check says %v", format, i+1, j, how, whole)
					}
					var keep int64
					fmt.Sscan(whole.Error()[strings.Index(whole.Error(), "its first ")+len("its first "):], &keep)
					os.Truncate(path, keep)
					if !bytes.Equal(resume(t, path, format, list), good) {
						t.Fatalf("the advice does not mend the file: %v", whole)
					}
				}
			}
		}
	}
}

func TestAFileThatIsTouchedInUseStopsTheRun(t *testing.T) {
	for how, touch := range map[string]func(path string, text []byte) error{
		"removed":  func(path string, _ []byte) error { return os.Remove(path) },
		"moved":    func(path string, _ []byte) error { return os.Rename(path, path+".1") },
		"emptied":  func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"added to": func(path string, text []byte) error { return os.WriteFile(path, append(text, '\n'), 0o600) },
		"replaced": func(path string, text []byte) error {
			return errors.Join(os.WriteFile(path+".1", text, 0o600), os.Rename(path+".1", path))
		},
	} {
		for _, next := range []string{"a trade", "the end"} {
			path, list := filepath.Join(t.TempDir(), "out"), trades("a", "b")
			text := resume(t, path, settle.CSV, list[:1])
			f, err := settle.Open(path, settle.CSV, settle.Origin{}, 1)
			if err := errors.Join(err, touch(path, text)); err != nil {
				t.Fatal(err)
			}
			if next == "a trade" {
				err = f.Write(list[1], deal.Verdict{Verdict: energy.Verdict{Kind: energy.KindOther}})
				f.Close()
			} else {
				err = f.Close()
			}
			if !errors.Is(err, client.ErrBadConfig) || !strings.Contains(err.Error(), path) {
				t.Errorf("the file was %s, and %s gives %v", how, next, err)
			}
		}
	}
}
