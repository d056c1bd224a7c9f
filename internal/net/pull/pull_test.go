package pull_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/share/sharetest"
	"tidewater.example/sealed/internal/net/pull"
)

// A manner says how a source ends its n-th request, and after how many milliseconds.
type manner func(n int) (pull.Outcome, int)

func always(outcome pull.Outcome, ms int) manner {
	return func(int) (pull.Outcome, int) { return outcome, ms }
}

var (
	honest = always(pull.Verified, 50)
	silent = always(pull.Failed, 1e9)
)

// A purse has three tokens, and allows a stalled transfer one source in 4 s.
type purse struct {
	spent     int
	trickleAt time.Time
}

func (p *purse) Pay(stalled bool, now time.Time) pull.Payment {
	switch {
	case p.spent < 3:
		p.spent++
		return pull.Token
	case stalled && !now.Before(p.trickleAt):
		p.trickleAt = now.Add(4 * time.Second)
		return pull.Free
	}
	return pull.Denied
}

func (p *purse) Refund(time.Time) { p.spent-- }

// A run is what came of one transfer. Its steps are "MS ask SOURCE PIECE", "MS end REQUEST OUTCOME",
// "MS sources ..." and, when the tokens have changed, "MS spent N".
type run struct {
	Pieces int    `json:"pieces"`
	Steps  string `json:"steps"`

	ms, left, mostOpen int
	asked              []int // by source
}

const (
	tickMs = 50
	waitMs = 1500
)

// simulate runs a transfer for up to limitMs. After 3 s the first source is taken off the list, if relist is set.
func simulate(pieces, limitMs int, relist bool, manners ...manner) run {
	type request struct {
		*pull.Request[int, int]
		number, endMs int
		outcome       pull.Outcome
	}
	r, have, tokens := run{Pieces: pieces, left: pieces, asked: make([]int, len(manners))}, make([]bool, pieces), new(purse)
	missing := func(int) iter.Seq[int] {
		return func(yield func(int) bool) {
			for i := 0; i < pieces && (have[i] || yield(i)); i++ {
			}
		}
	}
	var steps []string
	var sources []int
	var open []request
	step := func(words ...any) {
		steps = append(steps, strings.TrimSpace(fmt.Sprintln(append([]any{r.ms}, words...)...)))
	}
	for i := range manners {
		sources = append(sources, i)
	}
	t := pull.New(time.Second, tokens, missing, time.UnixMilli(0))
	for count, spent := 0, 0; r.left > 0 && r.ms < limitMs; r.ms += tickMs {
		now := time.UnixMilli(int64(r.ms))
		if r.ms == 0 || relist && r.ms == 3000 {
			t.SetSources(sources[min(r.ms, 1):])
			step("sources", strings.Trim(fmt.Sprint(sources[min(r.ms, 1):]), "[]"))
		}
		for _, o := range open {
			if o.endMs > r.ms {
				continue
			}
			if o.outcome == pull.Verified && !have[o.Piece] {
				have[o.Piece] = true
				r.left--
			}
			t.Done(o.Request, o.outcome, waitMs*time.Millisecond, now)
			step("end", o.number, o.outcome)
		}
		open = slices.DeleteFunc(open, func(o request) bool { return o.endMs <= r.ms })
		for next := t.Next(now); next != nil; next = t.Next(now) {
			outcome, ms := manners[next.Source](r.asked[next.Source])
			open = append(open, request{next, count, r.ms + ms, outcome})
			count++
			r.asked[next.Source]++
			step("ask", next.Source, next.Piece)
		}
		r.mostOpen = max(r.mostOpen, len(open))
		if tokens.spent != spent {
			spent = tokens.spent
			step("spent", spent)
		}
	}
	r.Steps = strings.Join(steps, ",")
	return r
}

func (r run) requests() (sum int) {
	for _, n := range r.asked {
		sum += n
	}
	return sum
}

func TestAnHonestSourceIsAskedForEachPieceOnce(t *testing.T) {
	if r := simulate(220, 1000, false, honest, honest); r.left > 0 || !slices.Equal(r.asked, []int{220, 0}) {
		t.Errorf("after %v requests %d pieces are left", r.asked, r.left)
	}
}

func TestEachLiarCostsAboutAnInterval(t *testing.T) {
	turncoat := func(n int) (pull.Outcome, int) { // it earns a full window, and sits on that
		if n < 20 {
			return honest(n)
		}
		return silent(n)
	}
	for name, liar := range map[string]manner{
		"silent": silent, "dripping": always(pull.Verified, 3900), "turncoat": turncoat, "false": always(pull.False, 900),
		"busy": always(pull.Busy, 50), "evasive": always(pull.Answered, 900),
	} {
		if r := simulate(220, 4500, false, liar, liar, liar, honest); r.left > 0 || r.requests() > 220+3*pull.MaxWindow {
			t.Errorf("%s: after %v requests %d pieces are left", name, r.asked, r.left)
		}
	}
}

func TestAnEmptyBudgetStillFindsTheOneHonestSource(t *testing.T) {
	if r := simulate(220, 40_000, false, append(slices.Repeat([]manner{silent}, 11), honest)...); r.left > 0 {
		t.Errorf("after %v requests %d pieces are left", r.asked, r.left)
	}
}

func TestSlowSourcesGetNoMoreThanTheBudgetPaysFor(t *testing.T) {
	for name, slow := range map[string]manner{"slow": always(pull.Verified, 2000), "busy": always(pull.Busy, 2000)} {
		r := simulate(100, 120_000, false, slices.Repeat([]manner{slow}, 12)...)
		if r.asked[4] > 0 || name == "busy" && r.mostOpen > 4 || name == "slow" && (r.left > 0 || r.requests() > 103) {
			t.Errorf("%s: %v requests, %d at once, and %d pieces are left", name, r.asked, r.mostOpen, r.left)
		}
	}
}

func TestALostRequestIsSentAgainEverLessOften(t *testing.T) {
	loser := func(n int) (pull.Outcome, int) {
		if n == 0 {
			return silent(n)
		}
		return honest(n)
	}
	if r := simulate(5, 16_000, false, loser); r.left > 0 {
		t.Errorf("%d pieces are left", r.left)
	}
	if r := simulate(5, 600_000, false, silent); r.requests() > 6 {
		t.Errorf("a silent source got %d requests in ten minutes", r.requests())
	}
}

// The TypeScript client replays these runs, and must make the same requests at the same times.
func TestTraces(t *testing.T) {
	var runs []run
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		erratic := func(int) (pull.Outcome, int) { return pull.Outcome(max(random.IntN(9)-4, 0)), 50 << random.IntN(10) }
		kinds := []manner{erratic, erratic, erratic, silent, always(pull.Verified, 300), always(pull.Verified, 2500), always(pull.Busy, 4000)}
		manners := make([]manner, 1+seed%6)
		for i := range manners {
			manners[i] = kinds[random.IntN(len(kinds))]
		}
		runs = append(runs, simulate(30, 60_000, seed%5 == 4, manners...))
	}
	for i, stored := range sharetest.Golden(t, "traces.json", runs) {
		if stored.Steps != runs[i].Steps {
			t.Errorf("trace %d differs", i)
		}
	}
}
