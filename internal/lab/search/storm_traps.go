package search

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/sealed/internal/base/random"
	"tidewater.example/sealed/internal/lab/sim"
)

// A trap cuts the power when something has happened so many times.
type trap struct {
	after  atomic.Pointer[string] // a message that arms it, or nil once it is armed
	effect string                 // a trouble of the plan, in place of a loss of power
	what   string                 // a part of the name of a write or a message
	left   atomic.Int64
	reach  int // the chance, in percent, that each other node loses its power too
}

// happens springs the traps that are set for a write or a message.
func (t *stormTrial) happens(h *host, what string) {
	binding := strings.HasPrefix(what, "sending") && !strings.HasSuffix(what, "status") || what == "answering deliver"
	if binding && h.lastWords.Add(-1) == 0 && t.storming() {
		time.AfterFunc(time.Nanosecond, func() { t.cut(h, someOutage(), "soon after a kill, at "+what) })
	}
	for i := range t.traps {
		trap := t.traps[i].Load()
		if trap == nil || !t.storming() {
			continue
		}
		if after := trap.after.Load(); after != nil {
			if *after == what {
				trap.after.Store(nil)
			}
			continue
		}
		if !strings.Contains(what, trap.what) || trap.left.Add(-1) != 0 {
			continue
		}
		spring := func() {
			switch r := random.Shared; trap.effect {
			case "partitions":
				t.outages.Add(1)
				go t.partition(r, ms(oneOf(r, 300, 2000, 8000, 20000, 60000)))
				return
			case "fog":
				go t.befog(r)
				return
			case "weather":
				go t.changeWeather(r)
				return
			case "wipes", "rollbacks":
				go t.loseDisk(h, trap.effect == "rollbacks")
				return
			}
			t.cut(h, someOutage(), "at "+what)
			for _, other := range t.nodes() {
				if chance(trap.reach) {
					t.cut(other, someOutage(), "with "+h.Name)
				}
			}
		}
		if strings.HasPrefix(what, "sending") || strings.HasPrefix(what, "answering") {
			time.AfterFunc(time.Nanosecond, spring) // once it has left
		} else {
			spring()
		}
	}
}

// writing is called before each change to a disk.
func (t *stormTrial) writing(p *sim.Process, op, path string) {
	h := t.host(p.Key)
	file := strings.Replace(strings.Replace(path, t.DataDir(p.Process), "data", 1), filepath.Dir(t.KeyPath(p.Process)), "keys", 1)
	what := "writing " + strings.TrimPrefix(file, "data/") + " (" + op + ")"
	if longest := h.slowness.Load(); longest > 0 && (op == "sync" || chance(10)) && t.storming() {
		t.nap(ms(random.Shared.IntN(1 + random.Shared.IntN(int(longest)))))
	}
	if h.relapse.Add(-1) == 0 && t.storming() {
		t.cut(h, someOutage(), "in its recovery, at "+what)
	}
	t.happens(h, what)
}

// A trap is set for one of these parts of the name of a write or a message.
var (
	writes = []string{"writing", "secrets", "secrets-", "writing key", ".mark", "record-", "locked-", "keyshares", "history", "(rename)", "(remove)", "(create)", "(sync)",
		"data (sync)", "data (sync)", "keys (sync)", "keys (sync)", "engine (sync)"}
	messages = []string{
		"vote/proposal", "vote/prepare", "vote/commit", "vote/report", "vote/seal", "post/partial", "post/rekey", "post/rekey", "post/resharing",
		"post/accept", "post/accept", "post/complaint", "post/enough", "post/ask", "post/decree", "whisper", "deliver", "certify", "blocks", "columns",
	}
)

// setTraps returns a trouble that keeps a trap set for the write or message that choose names.
func (t *stormTrial) setTraps(slot int, choose func(*rand.Rand) string) func(*rand.Rand) {
	return func(r *rand.Rand) {
		trap := &trap{what: choose(r)}
		trap.left.Store(1 + r.Int64N(oneOf[int64](r, 1, 4, 16, 60)))
		if r.IntN(2) == 0 { // most of a handover is over in a moment
			trap.after.Store(new("sending post/" + oneOf(r, "partial", "rekey", "resharing", "accept", "accept", "accept")))
		}
		if effect := oneOf(r, "", "", "partitions", "partitions", "fog", "fog", "weather", "wipes", "rollbacks"); t.plan.has(effect) {
			trap.effect = effect
		}
		if t.plan.has("blackouts") {
			trap.reach = oneOf(r, 0, 0, 50, 100)
		}
		t.traps[slot].Store(trap)
		t.nap(ms(oneOf(r, 500, 3000, 8000)))
	}
}
