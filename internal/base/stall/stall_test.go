package stall

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestOnlyAWaitForOneItemThatLastsIsLogged(t *testing.T) {
	var log strings.Builder
	w, now := NewWatch(slog.New(slog.NewTextHandler(&log, nil)), nil), time.Unix(0, 0)
	observe := func(seconds int, waits func(second int) []Wait) string {
		log.Reset()
		for second := range seconds {
			now = now.Add(time.Second)
			w.Observe(now, waits(second))
		}
		return log.String()
	}
	if got := observe(60, func(second int) []Wait { return []Wait{{For: "block", Item: second / 5}} }); got != "" {
		t.Errorf("a busy ledger logged %s", got)
	}
	got := observe(60, func(int) []Wait { return []Wait{{For: "block", From: []string{"n1", "n2"}, Item: "stuck"}} })
	if strings.Count(got, `msg=waiting for=block from="[n1 n2]"`) != 2 || !strings.Contains(got, "seconds=10") {
		t.Errorf("a stall of a minute logged %s", got)
	}
	if got := observe(60, func(int) []Wait { return nil }); strings.Count(got, "no longer waiting") != 1 {
		t.Errorf("its end logged %s", got)
	}
}
