package main

import (
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A run that was overloaded, under a fault that never ended.
const overloaded = `{"dealers": 64, "machines": [{"cpu": "Abacus", "cores": 2}], "due": 5000, "saved": 3000, "violations": ["fork"],
	"p50_ms": 300, "worst_window_p99_ms": null, "cpu_us_per_trade": {"dealers": 3199.9}, "wire_bytes_per_share": 546.4,
	"handovers": [{"at_ms": 1500}], "faults": [{"kind": "kill", "who": "dealers", "victims": [{}, {}], "began_ms": 1000, "ended_ms": null}],
	"seconds": [{"due": 2500, "saved": 2000, "p50_ms": 200, "p99_ms": 400}, {"due": 2500, "saved": 1000, "p50_ms": 900, "p99_ms": null},
		{"due": 0, "saved": 0, "p50_ms": null, "p99_ms": null}]}`

func drawn(t *testing.T, fields string) (string, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{"run.json": overloaded, "plots.json": fmt.Sprintf(`[{"name": "f", "title": "a < b", %s}]`, fields)} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if err := run(filepath.Join(dir, "plots.json"), dir); err != nil {
		return "", err
	}
	svg, err := os.ReadFile(filepath.Join(dir, "f.svg"))
	return string(svg), err
}

func TestFiguresHideNoFailure(t *testing.T) {
	for kind, own := range map[string]string{"throughput": ">1,500<", "timeline": "kill: 2 dealers", "cost": ">3,200<", "committee": ">30,000<"} {
		svg, err := drawn(t, fmt.Sprintf(`"kind": %q, "limit_ms": 1000, "series": [{"name": "s", "reports": ["r*.json"]}]`, kind))
		if err == nil {
			err = xml.Unmarshal([]byte(svg), new(struct{}))
		}
		if err != nil || strings.Contains(svg, "Inf") || strings.Contains(svg, "NaN") {
			t.Fatalf("%s: %v\n%s", kind, err, svg)
		}
		for _, want := range []string{own, "1 × Abacus, 2 cores", "left trades unsaved", "broke a promise"} {
			if !strings.Contains(svg, want) {
				t.Errorf("%s lacks %q", kind, want)
			}
		}
	}
}

func TestWrongManifests(t *testing.T) {
	for fields, want := range map[string]string{
		`"kind": "pie"`:              "kind:",
		`"kind": "cost", "limit": 1`: "unknown field",
		`"kind": "cost", "series": [{"reports": ["gone.json"]}]`:                         "gone.json",
		`"kind": "cost", "floors": {"dealer": 1}, "series": [{"reports": ["run.json"]}]`: "floors:",
		`"kind": "timeline", "series": [{"reports": ["run.json", "run.json"]}]`:          "takes one",
		`"kind": "timeline", "series": [{"reports": ["plots.json"]}]`:                    "is not a report",
	} {
		if _, err := drawn(t, fields); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", fields, err, want)
		}
	}
}
