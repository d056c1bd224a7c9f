package pipeline

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"tidewater.example/sealed/internal/gateway/admission"
)

// After a change of the controller, the test shows where it first decides otherwise. Record again once that is what was meant.
var record = flag.String("record", "testdata/overload.jsonl.gz", "the gzipped log of one run of a gateway with log_level = \"debug\"")

// recordedSteps returns the steps in a gateway's log.
func recordedSteps(t *testing.T, path string) (steps []Step) {
	packed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}

	log, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(log)
	for lines.Scan() {
		var line struct{ Step *Step }
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			t.Fatal(err)
		}
		if line.Step != nil {
			steps = append(steps, *line.Step)
		}
	}
	if err := lines.Err(); err != nil {
		t.Fatal(err)
	}
	return steps
}

// The record is of a real gateway on a narrow link, through a calm, a change of roster and twice the capacity.
func TestARecordedOverloadReplays(t *testing.T) {
	var c admission.Controller
	refusing := 0
	for i, s := range recordedSteps(t, *record) {
		var got admission.Decision
		c, got = c.Step(s.Facts)
		want := s.Decision
		if got.Cut != want.Cut || got.Limit != want.Limit || got.Room != want.Room || got.LongestWait != want.LongestWait {
			t.Fatalf("at step %d, given %+v,\nit decides %+v,\nand had decided %+v", i, s.Facts, got, want)
		}
		if got.Full {
			refusing++
		}
	}
	if refusing == 0 {
		t.Error("the record has no overload")
	}
}
