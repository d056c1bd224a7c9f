//go:build unix

package guide

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

const root = "../../../"

var (
	shownOutput = regexp.MustCompile("(?s)\n```text\n(.*?)```")

	// variable matches what differs from run to run: a trade's ID, a date with its time, and a block's number.
	variable = regexp.MustCompile(`\b[0-9a-f]{40}\b|\d{4}-\d\d-\d\dT[\d:]+|block \d+`)
)

// TestFirstPages runs the commands of each page that a newcomer starts from, alone in a new folder, and finds the
// output that the page shows. The pages take turns, so that only one cluster runs at a time.
func TestFirstPages(t *testing.T) {
	for _, program := range []string{"curl", "jq", "python3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the pages need %s, which .ci/run installs", program)
		}
	}
	bin := t.TempDir()
	build := exec.Command("go", "build", "-trimpath", "-o", bin, root+"cmd/sealed", root+"cmd/sealed-agent")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	_, example, _ := strings.Cut(read(t, root+"README.md"), "\n## Use it\n")
	example, _, _ = strings.Cut(example, "\n## ")
	t.Run("README", func(t *testing.T) { follow(t, example, bin) })
	for _, name := range []string{"tutorial", "start-vendor", "start-office", "start-operator"} {
		t.Run(name, func(t *testing.T) { follow(t, read(t, root+"docs/"+name+".md"), bin) })
	}
}

// follow runs a page's commands, which must print its blocks of text in their order.
func follow(t *testing.T, page, bin string) {
	dir := t.TempDir()
	// The cluster's processes outlive a script that fails.
	t.Cleanup(func() { exec.Command(filepath.Join(bin, "sealed"), "dev", "down", "--dir", dir+"/run").Run() })
	if err := os.WriteFile(dir+"/invoice.py", []byte(read(t, root+"examples/market/invoice.py")), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Run(t, "exec > printed\n"+Commands(page), dir, bin, 5*time.Minute); err != nil {
		t.Fatal(err)
	}

	printed := read(t, dir+"/printed")
	rest := variable.ReplaceAllString(printed, "…")
	blocks := shownOutput.FindAllStringSubmatch(page, -1)
	if len(blocks) == 0 {
		t.Fatal("the page shows no output")
	}
	for _, block := range blocks {
		var found bool
		_, rest, found = strings.Cut(rest, variable.ReplaceAllString(block[1], "…"))
		if !found {
			t.Fatalf("the page shows\n%s\nand its commands printed\n%s", block[1], printed)
		}
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
