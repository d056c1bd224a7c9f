package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/lab/guide"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/storage/config"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
)

func readFile(t *testing.T, parts ...string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(parts...))
	check(t, err)
	return string(data)
}

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// runScript runs a script in a new folder, with bin on its path.
func runScript(t *testing.T, script, bin string) (dir string) {
	dir = t.TempDir()
	check(t, guide.Run(t, script, dir, bin, 5*time.Minute))
	return dir
}

func TestRunbook(t *testing.T) {
	t.Parallel()
	founding, _, _ := strings.Cut(readFile(t, "../../docs/operators.md"), "\n## The authority's other acts")
	runScript(t, guide.Commands(founding)+readFile(t, "testdata/runbook.sh"), t.TempDir())
}

// TestGuides runs the commands of the three guides as they are written, in one shell.
func TestGuides(t *testing.T) {
	t.Parallel()
	guides := readFile(t, "../../docs/operators.md") + readFile(t, "../../docs/clients.md") + readFile(t, "../../docs/billing.md")
	bin := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", bin, "../../examples/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	dir := runScript(t, guide.Commands(guides), bin)

	if got := readFile(t, dir, "bakery/trade.txt"); got != "42 kWh at 7.25\n" {
		t.Errorf("the bakery rebuilt %q", got)
	}
	if got := readFile(t, dir, "office/statement.csv"); !strings.Contains(guides, "```\n"+got+"```") {
		t.Errorf("the guide does not show this statement:\n%s", got)
	}
	heard := readFile(t, dir, "school/heard.json") + readFile(t, dir, "bakery/heard.txt")
	if !strings.Contains(heard, `"kind":"deal"`) || !strings.Contains(heard, "stands: school sells bakery 42000 Wh") {
		t.Errorf("the parties heard %s", heard)
	}
	var rows string
	for line := range strings.Lines(readFile(t, dir, "office/trades.csv")) {
		row := strings.Split(line, ",")
		rows += row[0] + " " + row[5] + ", "
	}
	if want := "position kind, 1 other, 2 other, 3 energy, 4 energy, 5 energy, 6 other, "; rows != want {
		t.Errorf("settled %s", rows)
	}
	checkNoSharedSecret(t, dir)
}

// A reader's shell does not stop at a failure, as that of TestGuides does.
func TestTheGuidesFunctionKeepsAProposalThatFails(t *testing.T) {
	function := regexp.MustCompile(`(?s)\nenact\(\) \{.*?\n\}\n`).FindString(readFile(t, "../../docs/operators.md"))
	for step, fails := range map[string]bool{"propose": true, "sign": true, "apply": true, "nothing": false} {
		shell := exec.Command("bash", "-c", `mkdir coop; touch coop/proposal.json; sealed() { test "$2" != `+step+`; }`+function+"enact call-round")
		shell.Dir = t.TempDir()
		err := shell.Run()
		if _, gone := os.Stat(filepath.Join(shell.Dir, "coop/proposal.json")); (err != nil) != fails || (gone == nil) != fails {
			t.Errorf("when %s fails, enact ends with %v, and looking for the proposal with %v", step, err, gone)
		}
	}
}

// checkNoSharedSecret finds each secret key in one file only, and in each
// operator's folder just the keys that its descriptor lists. The audit key is in one file of each holder, and in no other.
func checkNoSharedSecret(t *testing.T, dir string) {
	files, secrets, ids := make(map[string]string), make(map[string]string), make(map[string]sign.PublicKey)
	check(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			text := strings.TrimSpace(readFile(t, dir, path))
			if files[path] = text; strings.HasSuffix(path, "key") {
				secrets[path] = text[len(text)-64:]
			}
			if key, err := config.LoadKey(filepath.Join(dir, path)); err == nil {
				ids[path] = key.Public()
			}
			if node, _, err := keyring.ReadKeyFile(disk.OS, filepath.Join(dir, path)); err == nil {
				secrets[path], ids[path] = string(node.Key[:32]), node.ID
			}
		}
		return err
	}))
	for _, shared := range []string{"ben/audit.key", "cho/audit.key"} {
		if files[shared] != files["ann/audit.key"] {
			t.Errorf("%s is not the audit key", shared)
		}
		delete(files, shared)
		delete(secrets, shared)
	}
	if len(secrets) != 24 { // 5 operators, 9 nodes, 2 gateways, 3 holders, 4 members and the audit key
		t.Errorf("found %d keys", len(secrets))
	}
	for home, secret := range secrets {
		for path, text := range files {
			if path != home && strings.Contains(text, secret) {
				t.Errorf("%s holds the secret of %s", path, home)
			}
		}
	}
	for _, operator := range []string{"north", "east", "south", "west"} {
		d, err := setup.LoadDescriptor(filepath.Join(dir, "public", operator+".json"))
		check(t, err)
		listed := map[sign.PublicKey]bool{d.Key: true}
		for _, p := range d.Processes {
			listed[p.Key] = true
		}
		for home := range secrets {
			if own := listed[ids[home]]; own != strings.HasPrefix(home, operator+"/") {
				t.Errorf("%s, of %s: %v", home, operator, own)
			}
		}
	}
}
