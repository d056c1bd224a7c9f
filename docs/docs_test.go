// Package docs has only these tests, which keep the documents connected to each
// other and to the code.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	tree = os.DirFS("..")

	link     = regexp.MustCompile(`\]\(([^):]+)\)`) // with no colon, so not a URL
	heading  = regexp.MustCompile(`(?m)^#+ (.*)`)
	unspoken = regexp.MustCompile(`[^\pL\pN _-]`)
	cited    = regexp.MustCompile(`\b((?:Test|Benchmark|Fuzz)[A-Z]\w*)(…?)`)
	declared = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w+)`)

	retiredTest = regexp.MustCompile(`(?m)^\| .(\w+). \| [0-9a-f]{7,40} \|`)

	bugFile   = regexp.MustCompile(`^journal/bugs/0*(\d+)-`)
	bugStatus = regexp.MustCompile(`(?m)^\*\*Status: (fixed|fixed in part|open|a limit)\.\*\*$`)
	bugFinder = regexp.MustCompile(`(?m)^\*\*Status: .*\n\n\*\*Found by\.\*\* \S`)
	bugTest   = regexp.MustCompile(`(?m)^\s*knownbug\.(?:Sometimes)?Fails\(t, (\d+),`)
)

// files returns the text of the project's files whose names end in suffix. It
// passes over what is built, fetched or left by a cluster.
func files(t *testing.T, suffix string) map[string]string {
	texts := make(map[string]string)
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist", "bin", "run"}, entry.Name()) {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(name, suffix) {
			var text []byte
			text, err = fs.ReadFile(tree, name)
			texts[name] = string(text)
		}
		return err
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("found %d files named *%s: %v", len(texts), suffix, err)
	}
	return texts
}

func TestLinksLeadSomewhere(t *testing.T) {
	documents := files(t, ".md")
	for name, text := range documents {
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			target, anchor, _ := strings.Cut(match[1], "#")
			if target == "" {
				target = path.Base(name)
			}
			target = path.Join(path.Dir(name), target)
			is := func(h []string) bool {
				return strings.ReplaceAll(unspoken.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, target)
			} else if anchor != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(documents[target], -1), is) {
				t.Errorf("%s links to %s, which has no heading #%s", name, target, anchor)
			}
		}
	}
}

// A name that ends in … stands for all that begin so. The journal is history, so it may cite a test that is gone:
// retired-tests.md then says which commit has it.
func TestCitedTestsExist(t *testing.T) {
	var tests []string
	for _, text := range files(t, "_test.go") {
		for _, match := range declared.FindAllStringSubmatch(text, -1) {
			tests = append(tests, match[1])
		}
	}
	documents := files(t, ".md")
	var retired []string
	for _, match := range retiredTest.FindAllStringSubmatch(documents["journal/retired-tests.md"], -1) {
		retired = append(retired, match[1])
	}
	for name, text := range documents {
		for _, match := range cited.FindAllStringSubmatch(text, -1) {
			is := func(test string) bool { return test == match[1] || match[2] != "" && strings.HasPrefix(test, match[1]) }
			isHistory := strings.HasPrefix(name, "journal/") && slices.ContainsFunc(retired, is)
			if !isHistory && !slices.ContainsFunc(tests, is) {
				t.Errorf("%s cites %s, which does not exist", name, match[0])
			}
		}
	}
}

func TestEveryBugSaysWhoFoundIt(t *testing.T) {
	for name, text := range files(t, ".md") {
		if isBug(name) && !bugFinder.MatchString(text) {
			t.Errorf("%s needs a paragraph that begins with **Found by.** right after its status", name)
		}
	}
}

// A bug has a test that is expected to fail exactly if its journal file says that it is not fixed.
// limits.md then lists it if no fix exists, and otherwise known-issues.md does. The README links to both.
func TestOpenBugsAreListedAndTested(t *testing.T) {
	documents := files(t, ".md")
	issues, limits := documents["docs/known-issues.md"], documents["docs/limits.md"]
	for _, page := range []string{"docs/known-issues.md", "docs/limits.md"} {
		if !strings.Contains(documents["README.md"], "("+page+")") {
			t.Errorf("the README does not link to %s", page)
		}
	}
	tested := make(map[string]bool)
	for _, text := range files(t, "_test.go") {
		for _, match := range bugTest.FindAllStringSubmatch(text, -1) {
			tested[match[1]] = true
		}
	}
	for name, text := range documents {
		if !isBug(name) {
			continue
		}
		number, status := bugFile.FindStringSubmatch(name), bugStatus.FindAllStringSubmatch(text, -1)
		if number == nil || len(status) != 1 {
			t.Errorf("%s needs a number in its name, and one status: fixed, fixed in part, open or a limit", name)
			continue
		}
		open, limit := status[0][1] != "fixed", status[0][1] == "a limit"
		if limit && !strings.Contains(limits, "(../"+name+")") {
			t.Errorf("%s is a limit, and docs/limits.md does not link to it", name)
		}
		if listed := strings.Contains(issues, "(../"+name+")"); listed != (open && !limit) {
			t.Errorf("%s is %s; linked from docs/known-issues.md: %t", name, status[0][1], listed)
		}
		if tested[number[1]] != open {
			t.Errorf("%s is %s; has a test that is expected to fail: %t", name, status[0][1], tested[number[1]])
		}
		delete(tested, number[1])
	}
	for number := range tested {
		t.Errorf("a test is expected to fail for bug %s, which has no file in journal/bugs", number)
	}
}

// An operator acts on these passages alone, and each once left out a case.
func TestTheGuidesGiveTheWholeRule(t *testing.T) {
	documents := files(t, ".md")
	for _, rule := range []struct{ document, says string }{
		{"docs/operators.md", "A node dials a gateway only to post a [reset]"},
		{"docs/operators.md", "no longer lists the old node"},
		{"docs/runbook.md", "no longer lists the old node"},
		{"docs/runbook.md", "- **Every audit key that the ledger has had.**"},
		{"docs/runbook.md", "- **The deposit,**"},
		{"docs/runbook.md", "only [salvage](salvage.md) can recover the trades"},
	} {
		if !strings.Contains(documents[rule.document], rule.says) {
			t.Errorf("%s does not say %q", rule.document, rule.says)
		}
	}
}
