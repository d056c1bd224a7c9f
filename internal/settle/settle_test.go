package settle_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/settle"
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
	f, err := settle.Open(path, format, new(client.Roster))
	if err != nil {
		t.Fatal(err)
	}
	for _, trade := range list[f.Last.Position:] {
		err = errors.Join(err, f.Write(trade))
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
			_, err := settle.Open(path, format, nil)
			if after, _ := os.ReadFile(path); !errors.Is(err, client.ErrBadConfig) || string(after) != text {
				t.Errorf("as %s, %q became %q: %v", format, text, after, err)
			}
		}
	}
}

func TestOneWriterAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	first, err := settle.Open(path, settle.JSON, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if _, err := settle.Open(path, settle.JSON, nil); !errors.Is(err, client.ErrBadConfig) {
		t.Error(err)
	}
}

func TestJunkHasEmptyData(t *testing.T) {
	var out bytes.Buffer
	w, _ := settle.NewWriter(&out, settle.JSON, nil)
	if err := w.Write(&client.Trade{Malformed: true}); err != nil || !bytes.Contains(out.Bytes(), []byte(`"data":"","malformed":true`)) {
		t.Errorf("%s, %v", &out, err)
	}
}
