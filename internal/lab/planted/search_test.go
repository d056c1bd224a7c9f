package planted

import (
	"bytes"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var searchSeeds = flag.String("search-seeds", "1-3000", "the seeds among which the search must find each bug")

// quarry holds the bugs that package search must find. Each wants the checks that may report it.
var quarry = []bug{
	{"a fork", []edit{ // a fetched block's seal is not checked
		{"internal/protocol/ledger/chain.go", "return b.Verify(c.Ledger, c.Committee)", "return nil"},
	}, []string{"fork"}},

	{"a lost trade", []edit{ // a new committee votes before it holds the last one's batches
		{"internal/node/holdings.go", "due == 0 || bf.holdsUpTo(due)", "true"},
	}, []string{"settlement", "columns", "read"}},

	// The next three are the halts of journal/stalls.md.
	{"a withheld manifest", []edit{
		searchInPublicOrder("Live", "40 * time.Millisecond", "time.Second"),
	}, []string{"trade", "decree", "handover", "lapse", "first block"}},

	{"a stalled repair", []edit{
		searchInPublicOrder("Columns", "250 * time.Millisecond", "10 * time.Second"),
	}, []string{"first block", "trade"}},

	{"a replaced dealer is never asked", []edit{
		{"internal/node/repair.go", "last := bf.outgoing(v); last != nil", "last := bf.outgoing(v); false"},
		{"internal/node/repair.go", "seat, found := v.Committee.SeatOf(key)", "seat, found := 0, false"},
		{"internal/node/repair.go", "LastResort: v.unlisted, ", ""},
		{"internal/node/spares.go", "if len(spares) == 0 {", "if true {"}, // or any other acknowledger supplies the column
	}, []string{"first block", "trade", "settlement"}},
}

// stormQuarry holds fixed bugs that storms must find again. Each has a plan with the troubles that it needs.
var stormQuarry = []struct {
	bug
	plan string
}{
	{bug{"a winner never learns that it sits", []edit{ // bug 4
		{"internal/node/lookout.go", "range look.Nodes {", "range look.Nodes[:0] {"},
		{"internal/node/lookout.go", "look.Seeds || !caughtUp", "!caughtUp"},
	}, []string{"trade", "decree", "handover", "first block"}},
		`{"Seats":4,"Pool":3,"HopMs":1,"Storms":4,"StormS":20,"Troubles":["calls","absences","deserted"]}`},

	{bug{"wipes in a row lose a trade", []edit{ // bug 5
		{"internal/node/holdings.go", "held < reached", "held < reached && false"},
	}, []string{"handover", "settlement", "read"}},
		`{"Seats":4,"Pool":1,"HopMs":1,"Storms":1,"StormS":40,"Troubles":["wipes","wipes in a row","no repairs"]}`},

	{bug{"an old folder signs twice", []edit{ // bug 6
		{"internal/storage/signing/signing.go", "own.Join(mirrored.Record)", "own.Record"},
		{"internal/node/watermark.go", "rolledBack(v *view) bool {", "rolledBack(v *view) bool {\nreturn false"},
	}, []string{"signed twice"}},
		`{"Seats":4,"Pool":1,"HopMs":1,"Storms":1,"StormS":40,"Troubles":["rollbacks","fog","cut at write","cut at message"]}`},
}

// searchInPublicOrder brings back an earlier way to fetch, for one priority. It asks the dealers in a
// ring that starts at a seat which anyone can work out. Each wait is half as long again as the last,
// and the search ends at a fixed time, so the next one begins from the top.
func searchInPublicOrder(priority, firstWait, limit string) edit {
	const place = "w, call = f.withCopies(w, call)"
	return edit{"internal/net/fetch/fetcher.go", place, place + `
		if w.Priority == ` + priority + ` {
			ctx, cancel := context.WithTimeout(ctx, ` + limit + `)
			defer cancel()
			var ring []committee.Node
			for _, tier := range w.Sources {
				if start := int(f.scheduler.self[1]) % len(tier); len(tier) > 1 {
					start -= start % max(f.copies, 1)
					ring = append(append(ring, tier[start:]...), tier[:start]...)
				}
			}
			sources := append(append(append([]committee.Node(nil), w.Preferred...), ring...), w.Fallback...)
			outcomes, open := make(chan Outcome, len(sources)), 0
			ask := func(count int) {
				for ; count > 0 && len(sources) > 0; count, sources, open = count-1, sources[1:], open+1 {
					from := sources[0]
					f.running.Go(func() {
						check, err := call(ctx, from, w.Bytes)
						switch {
						case errors.Is(err, ErrNeedless):
							outcomes <- Last
						case err != nil:
							outcomes <- Failed
						default:
							outcomes <- check()
						}
					})
				}
			}
			wanted, wait := max(w.Parts, 1), ` + firstWait + `
			hedge := time.NewTimer(wait)
			for ask(wanted); open > 0; {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-hedge.C:
					wait += wait / 2
					hedge.Reset(wait)
					ask(max(wanted, 1))
				case outcome := <-outcomes:
					open--
					switch outcome {
					case Whole, Last:
						return nil
					case Part:
						wanted--
					}
					if outcome != Part || open == 0 {
						ask(1)
					}
				}
			}
			return code.Unavailable
		}`}
}

func TestEveryQuarryHasItsPlace(t *testing.T) {
	for _, b := range quarry {
		t.Run(b.name, func(t *testing.T) { overlay(t, b.edits) })
	}
	for _, b := range stormQuarry {
		t.Run(b.name, func(t *testing.T) { overlay(t, b.edits) })
	}
}

// The search is given no hint: it tries seeds from the first on. The plan that it
// finds must then pass without the bug, or else it has found something else.
func TestTheSearchFindsEveryBug(t *testing.T) {
	if !*long {
		t.Skip("run `make test-search-planted`")
	}
	sound := buildSearch(t, nil)
	for _, b := range quarry {
		t.Run(b.name, func(t *testing.T) { b.isFound(t, sound) })
	}
}

// Storms are told which troubles to bring, but neither when nor to whom.
func TestTheSearchFindsEveryBugInAStorm(t *testing.T) {
	if !*long {
		t.Skip("run `make test-search-planted`")
	}
	sound := buildSearch(t, nil)
	for _, b := range stormQuarry {
		t.Run(b.name, func(t *testing.T) { b.isFound(t, sound, "-reseed", "-plan", b.plan) })
	}
}

// isFound requires the search to find the bug, with a plan that passes in the sound program.
func (b bug) isFound(t *testing.T, sound string, flags ...string) {
	buggy := buildSearch(t, b.edits)
	flags = append(flags, "-seeds", *searchSeeds, "-until", strings.Join(b.want, ","))
	out, _ := exec.CommandContext(t.Context(), buggy, flags...).CombinedOutput()
	found := regexp.MustCompile(`(?s)FAILED (?:` + strings.Join(b.want, "|") + `): .*?-plan '(.*?)'\n`).FindSubmatch(out)
	if found == nil {
		t.Fatalf("not found:\n%s", out)
	}
	t.Logf("%s", bytes.Join(regexp.MustCompile(`FAILED.*`).FindAll(out, -1), []byte("\n")))
	total := regexp.MustCompile(`TOTAL.*`)
	t.Logf("%s%s", found[0], total.Find(out))
	out, _ = exec.CommandContext(t.Context(), buggy, "-plan", string(found[1]), "-times", "10").CombinedOutput()
	t.Logf("replayed: %s", total.Find(out))
	if out, err := exec.CommandContext(t.Context(), sound, "-plan", string(found[1])).CombinedOutput(); err != nil {
		t.Errorf("that plan fails without the bug too:\n%s", out)
	}
}

func buildSearch(t *testing.T, edits []edit) (program string) {
	program = filepath.Join(t.TempDir(), "search.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay(t, edits), "-o", program, root+"/internal/lab/search").CombinedOutput(); err != nil {
		t.Fatalf("building: %v\n%s", err, out)
	}
	return program
}
