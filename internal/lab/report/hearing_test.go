package report

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/workload"
)

// heardAt is a steady run at two sites, whose trades go to controllers 2 and 3 in turn. Each is heard when done says, or never if that is zero.
func heardAt(done func(history.Trade) time.Duration) Run {
	run := steady()
	run.Workload.Hearing, run.Workload.Sites, run.Workload.Expect.HeardP99Ms = true, &workload.Sites{Count: 2}, new(2000.0)
	run.Offices = []string{"office", "office1"}
	h := run.History
	h.Watches, h.Calls = []history.Watch{{Member: 2}, {Member: 3}}, 6120
	for i := range h.Trades {
		t := &h.Trades[i]
		t.ID, t.To = history.ID{byte(i), byte(i >> 8)}, int32(2+i%2)
		parties := history.Content{From: t.From, To: t.To}
		h.Heard = append(h.Heard, history.Heard{Member: t.From, ID: t.ID, Got: parties, Done: t.Done}) // its author's does not count
		if at := done(*t); at > 0 {
			h.Heard = append(h.Heard, history.Heard{Member: t.To, ID: t.ID, Got: parties, Done: at, Dated: at - 70*ms})
		}
	}
	return run
}

// deaf has controller 3 hear nothing for a while from second 20 on. All else takes 500 ms.
func deaf(length time.Duration) func(history.Trade) time.Duration {
	return func(t history.Trade) time.Duration {
		if t.To == 3 && t.Due+500*ms > 20*time.Second {
			return max(t.Due+500*ms, 20*time.Second+length)
		}
		return t.Due + 500*ms
	}
}

func strike(run Run, office string) Run {
	run.History.Faults = []history.Fault{{
		Fault: workload.Fault{Kind: workload.Kill, Who: workload.Site}, Began: 20 * time.Second, Victims: []history.Victim{{Name: office}},
	}}
	return run
}

func TestHearing(t *testing.T) {
	movedAway := strike(heardAt(deaf(30*time.Second)), "office1")
	movedAway.History.Outages = []history.Outage{{Member: 3, Next: 0, Done: time.Second, Outcome: 1}}
	for name, c := range map[string]struct {
		run        Run
		heard      int
		p99, again Figure
		unmet      string
	}{
		"calm":                          {heardAt(deaf(0)), 6000, 500, 0, ""},
		"deaf with no fault":            {heardAt(deaf(30 * time.Second)), 6000, 30290, 0, "heard_p99_ms"},
		"its office is struck":          {strike(heardAt(deaf(30*time.Second)), "office1"), 6000, 500, 30000, ""},
		"another office is struck":      {strike(heardAt(deaf(30*time.Second)), "office"), 6000, 30390, 500, "heard_p99_ms"},
		"it had left the struck office": {movedAway, 6000, 30290, 0, "heard_p99_ms"},
		"it hears again too late":       {strike(heardAt(deaf(76*time.Second)), "office1"), 6000, 500, 76000, "heard_again_ms"},
		"one trade is never heard": {heardAt(func(t history.Trade) time.Duration {
			return min(time.Duration(t.Index), 1) * (t.Due + 500*ms)
		}), 5999, 500, 0, "heard: "},
	} {
		r := New(c.run)
		unmet := strings.Join(r.Unmet, "\n")
		if r.Heard != c.heard || r.HeardP99Ms != c.p99 || r.HeardAgainMs != c.again || r.CallsPerTrade != 1.02 || r.PushP99Ms != 70 {
			t.Errorf("%s: got %+v and %v calls", name, *r.Hearing, r.CallsPerTrade)
		}
		if !strings.HasPrefix(unmet, c.unmet) || len(r.Unmet) != min(1, len(c.unmet)) {
			t.Errorf("%s: unmet are %q, want %q", name, unmet, c.unmet)
		}
	}
}
