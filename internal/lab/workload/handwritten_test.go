package workload

import (
	"strings"
	"testing"
)

func TestAWorkloadLosesNoLimitInSilence(t *testing.T) {
	const start = "\ufeff" + `{"name": "w", "controllers": 4, "sizes": [{"bytes": 1, "weight": 1}], "phases": [{"seconds": 2.0, "rate": 1e1}], "expect": `
	if w, err := parse([]byte(start + `{"p99_ms": 1}}`)); err != nil || *w.Expect.P99Ms != 1 {
		t.Errorf("got %+v, %v", w, err)
	}
	for _, expect := range []string{`{"p99_ms": 1, "p99_ms": 9}`, `{"p99_ms": 1, "P99_MS": 9}`, `{"p99_ms": null}`, `null`} {
		if _, err := parse([]byte(start + expect + "}")); err == nil || !strings.Contains(err.Error(), "/expect") {
			t.Errorf("%s: %v", expect, err)
		}
	}
}
