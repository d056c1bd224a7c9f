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
		{"internal/ledger/chain.go", "return b.Verify(c.Ledger, c.Committee)", "return nil"},
	}, []string{"fork"}},

	{"a lost trade", []edit{ // a new committee votes before it holds the last one's batches
		{"internal/node/columns.go", "v.committeeHasSigned() || !n.store.MissingUpTo(v.Committee.First-1)", "true"},
	}, []string{"settlement", "columns", "read"}},
}

func TestEveryQuarryHasItsPlace(t *testing.T) {
	for _, b := range quarry {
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
		t.Run(b.name, func(t *testing.T) {
			buggy := buildSearch(t, b.edits)
			out, _ := exec.CommandContext(t.Context(), buggy, "-seeds", *searchSeeds, "-until", strings.Join(b.want, ",")).CombinedOutput()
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
		})
	}
}

func buildSearch(t *testing.T, edits []edit) (program string) {
	program = filepath.Join(t.TempDir(), "search.test")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay(t, edits), "-o", program, root+"/internal/lab/search").CombinedOutput(); err != nil {
		t.Fatalf("building: %v\n%s", err, out)
	}
	return program
}
