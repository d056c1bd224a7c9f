// Package market has only the tests of the example's programs that need no ledger. `make test-market` runs them all against one.
package market

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// python runs a program of this folder, or some code beside them.
func python(t *testing.T, args ...string) (string, error) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	out, err := exec.Command("python3", append([]string{"-B"}, args...)...).CombinedOutput()
	return string(out), err
}

func TestInvoices(t *testing.T) {
	dir := t.TempDir()
	const lines, items = "member,start,bought_wh,sold_wh,sold_value,bought_value\n", "member,start,side,wh,value,trade,delivery_start,signed_wh,amount_wh\n"
	const elm, ofElm = "elm,June,0,5,1,0\n", "elm,June,sold,5,1,a,noon,5,5\n"
	for _, step := range []struct{ name, lines, items, says, files string }{
		{"items that do not add up", elm + "ash,June,0,5,1,0\n", ofElm, "no invoice for ash", "elm.txt"},
		{"a deal that was lowered to nothing", elm, ofElm + "oak,June,sold,0,0,b,noon,5,0\n", "", "elm.txt oak.txt"},
		{"a deal that was cancelled since", elm, ofElm, "oak.txt is from an earlier run", "elm.txt oak.txt"},
	} {
		for name, text := range map[string]string{"lines": lines + step.lines, "items": items + step.items} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		out, err := python(t, "invoice.py", filepath.Join(dir, "lines"), filepath.Join(dir, "items"), filepath.Join(dir, "out"))
		paths, _ := filepath.Glob(filepath.Join(dir, "out", "*"))
		isWritten := slices.EqualFunc(paths, strings.Fields(step.files), func(path, name string) bool { return filepath.Base(path) == name })
		if (err == nil) != (step.says == "") || !strings.Contains(out, step.says) || !isWritten {
			t.Errorf("%s: %v, %s, and the files %v", step.name, err, out, paths)
		}
	}
}

func TestADayIsNotClosedBeforeItsKeysAreDue(t *testing.T) {
	if out, err := python(t, "market.py", filepath.Join(t.TempDir(), "db"), "close", "2999-06-02"); err == nil || !strings.Contains(out, "opens at 2999-06-01T00:00:00Z") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestANewKeyGetsAWelcomeAndATokenOfItsOwn(t *testing.T) {
	const joinTwice = `
import sys, market
sent = {}
class Agent:
    def letters(self, after):
        return [{"author_name": "elm", "author": f"key{i}", "id": f"id{i}", "position": i} for i in (1, 2)]
    def call(self, path, body, key):
        sent.setdefault(key, body["token"])
book = market.Book(sys.argv[1])
market.welcome(book, Agent(), "url")
print([token == book.token("elm") for token in sent.values()])
`
	if out, err := python(t, "-c", joinTwice, filepath.Join(t.TempDir(), "db")); err != nil || out != "[False, True]\n" {
		t.Errorf("%v: %s", err, out)
	}
}
