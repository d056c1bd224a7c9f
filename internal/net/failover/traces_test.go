package failover

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/diff"

	"tidewater.example/sealed/api"
	"tidewater.example/sealed/internal/base/code"
)

var updateTraces = flag.Bool("update-traces", false, "rewrite testdata/traces.txt, to which the TypeScript client is held too")

// traceTick divides none of the rules' times, so that no decision hangs on how a language rounds.
const traceTick = 37

// A story is a member's calls, and how each gateway treats them. Every call prefers the gateways in their order.
type story struct {
	Name      string
	Calls     int
	EveryMs   int `json:"every_ms"`
	TimeoutMs int `json:"timeout_ms"`
	Gateways  [][]spell
}

// A spell is how a gateway treats the attempts that begin from some time on. With no code it serves them.
type spell struct {
	FromMs       int `json:"from_ms"`
	TakesMs      int `json:"takes_ms"`
	Code         code.Code
	RetryAfterMs int  `json:"retry_after_ms"`
	Declines     bool // fallbacks
}

type tracedCall struct {
	*race
	number, deadline int
	attempts         []tracedAttempt
}

type tracedAttempt struct {
	spell
	lane   *lane
	endsAt int
}

// step plays one tick of a call, and reports whether the call is over.
func (s *story) step(c *tracedCall, ms int, trace *strings.Builder) bool {
	now, ended := time.UnixMilli(int64(ms)), func(a tracedAttempt) bool { return a.endsAt <= ms }
	for _, a := range c.attempts {
		switch {
		case !ended(a):
		case a.Declines && a.lane.fallback:
			c.failed(a.lane, api.ErrDeclined, now)
		case a.Code == "":
			c.won(a.lane, now)
			c.end(now)
			return true
		default:
			c.failed(a.lane, a.Code.After(time.Duration(a.RetryAfterMs)*time.Millisecond, "no"), now)
		}
	}
	c.attempts = slices.DeleteFunc(c.attempts, ended)
	if ms >= c.deadline || c.verdict(now) != nil {
		c.end(now)
		return true
	}
	if l := c.start(now); l != nil {
		var present spell
		for _, next := range s.Gateways[l.rank] {
			if next.FromMs <= ms {
				present = next
			}
		}
		c.attempts = append(c.attempts, tracedAttempt{present, l, ms + present.TakesMs})
		as := map[bool]string{true: " as a fallback"}[l.fallback]
		fmt.Fprintf(trace, "%d ms: call %d to gateway %d%s, leaving %.2f\n", ms, c.number, l.rank, as, c.pool.Budget.Balance(now))
	}
	return false
}

func (s *story) play(trace *strings.Builder) {
	fmt.Fprintf(trace, "# %s\n", s.Name)
	l, m := bareMember()
	l.Budget.jittered = func(wait time.Duration) time.Duration { return wait }
	var lanes []lane
	for i := range s.Gateways {
		lanes = append(lanes, lane{Gateway: &Gateway{rank: uint64(i)}})
	}
	var calls []*tracedCall
	for ms, begun := 0, 0; begun < s.Calls || len(calls) > 0; ms += traceTick {
		for ; begun < s.Calls && begun*s.EveryMs <= ms; begun++ {
			r := m.raceOver(slices.Clone(lanes), Policy{Duty: Saving, Refusal: code.UnknownID}, time.UnixMilli(int64(ms)))
			calls = append(calls, &tracedCall{race: r, number: begun, deadline: ms + s.TimeoutMs})
		}
		var going []*tracedCall
		for _, c := range calls {
			over := s.step(c, ms, trace)
			if !over {
				going = append(going, c)
			}
		}
		calls = going
	}
}

func TestAMemberSendsWhatTheTracesSay(t *testing.T) {
	const path = "testdata/traces.txt"
	data, err := os.ReadFile("testdata/stories.json")
	if err != nil {
		t.Fatal(err)
	}
	var stories []story
	if err := json.Unmarshal(data, &stories); err != nil {
		t.Fatal(err)
	}
	var trace strings.Builder
	for _, s := range stories {
		s.play(&trace)
	}
	if *updateTraces {
		if err := os.WriteFile(path, []byte(trace.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if changes := diff.Diff(path, want, "sent", []byte(trace.String())); changes != nil {
		t.Errorf("%s", changes)
	}
}
