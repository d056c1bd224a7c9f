package planted

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var long = flag.Bool("planted", false, "build and run the lab once for each bug, which takes minutes")

const root = "../../.."

// overlay writes the edited sources, and returns the file that tells the compiler of them.
func overlay(t *testing.T, edits []edit) string {
	dir, replace := t.TempDir(), make(map[string]string)
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join(root, e.file))
		must(t, err)
		from, edited := replace[original]
		if !edited {
			from, replace[original] = original, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		}
		source, err := os.ReadFile(from)
		must(t, err)
		if count := bytes.Count(source, []byte(e.old)); count != 1 {
			t.Fatalf("%s has %q %d times: plant the bug where that code has gone", e.file, e.old, count)
		}
		must(t, os.WriteFile(replace[original], bytes.Replace(source, []byte(e.old), []byte(e.new), 1), 0o600))
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	path := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(path, index, 0o600))
	return path
}

type report struct {
	Violations []string
	Checked    map[string]int
}

func run(t *testing.T, trial string, edits []edit) (r report, passed bool) {
	t.Parallel()
	dir := t.TempDir()
	lab := filepath.Join(dir, "sealed-lab")
	if out, err := exec.Command("go", "build", "-overlay", overlay(t, edits), "-o", lab, root+"/cmd/sealed-lab").CombinedOutput(); err != nil {
		t.Fatalf("building: %v\n%s", err, out)
	}
	var log bytes.Buffer
	cmd := exec.CommandContext(t.Context(), lab, "run", "--workload", "testdata/"+trial+".json", "--dealers", "7", "--nodes", "10", "--dir", filepath.Join(dir, "cluster"), "--json")
	cmd.Stderr = &log
	out, err := cmd.Output()
	if json.Unmarshal(out, &r) != nil {
		t.Fatalf("no report: %v\n%s", err, &log)
	}
	t.Log(strings.Join(r.Violations, "\n"))
	return r, err == nil
}

func TestEveryBugHasItsPlace(t *testing.T) {
	for _, b := range append(bugs, longGrace, earlyErasure) {
		t.Run(b.name, func(t *testing.T) { overlay(t, b.edits) })
	}
}

func TestEveryBugIsCaught(t *testing.T) {
	if !*long {
		t.Skip("run `make test-planted`")
	}
	t.Run("none", func(t *testing.T) {
		r, passed := run(t, "trial", nil)
		if !passed {
			t.Error("the run failed with no bug planted")
		}
		for _, check := range strings.Fields(`
			receipts_verified_offline seals_verified certificates_verified acks_on_disk_at_a_restart stored_shares_valid
			logs logs_on_disk resends cheats_saved lookups_after_a_receipt reads strangers_refused settled settled_again
			reread_by_vault reread_by_key_shares trades_attacked control_opened_by_key_shares control_opened_by_vault
			disk_bytes_searched log_bytes_searched traffic_bytes_searched trades_compared_with_their_members_others
			retired_dealers_disks erasures_timed`) {
			if r.Checked[check] == 0 {
				t.Errorf("the run passed with no %s", check)
			}
		}
	})
	for _, b := range bugs {
		b.isCaught(t, "trial")
	}
	longGrace.isCaught(t, "calm")
	earlyErasure.isCaught(t, "still")
}

func (b bug) isCaught(t *testing.T, trial string) {
	t.Run(b.name, func(t *testing.T) {
		r, passed := run(t, trial, b.edits)
		for _, want := range b.want {
			if passed || !slices.ContainsFunc(r.Violations, func(v string) bool { return strings.HasPrefix(v, want) }) {
				t.Errorf("the run did not fail with %q", want)
			}
		}
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
