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

// -planted shows that the lab's checks can fail: at 491786b they caught all 18 bugs. It is off because that took
// 244 s. `make test` turns it on for the lab, and docs/testing.md says when to for the rest. See
// journal/checking.md.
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
	Unmet      []string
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
	t.Log(strings.Join(append(r.Unmet, r.Violations...), "\n"))
	return r, err == nil
}

func TestEveryBugHasItsPlace(t *testing.T) {
	for _, b := range append(bugs, unsyncedColumn, longGrace, keysInGrace, idleStandbys, noRatchet, earlyErasure, openThirdWrap, anyoneReads) {
		t.Run(b.name, func(t *testing.T) { overlay(t, b.edits) })
	}
}

func TestEveryBugIsCaught(t *testing.T) {
	if !*long {
		t.Skip("run `make test-planted`")
	}
	passes(t, "theft", `
		thief_alarms thief_old_copies_refused thief_seats_copied thief_seats_dealt thief_committees_at_the_limit thief_trades_attacked`)
	noRatchet.isCaught(t, "theft")
	passes(t, "trial", `
		receipts_verified_offline seals_verified certificates_verified acks_on_disk_at_a_restart stored_shares_valid
		logs logs_on_disk trades_in_real_time_order resends cheats_saved lookups_after_a_receipt reads strangers_refused settled settled_again
		reread_by_vault reread_by_key_shares trades_attacked key_shares_unsealed control_opened_by_key_shares control_opened_by_vault bad_committee_kept_out
		disk_bytes_searched log_bytes_searched traffic_bytes_searched trades_compared_with_their_members_others
		retired_dealers_disks erasures_timed absences_proven ends_proven node_keys_current replaced_node_keys_searched_for`)
	for _, b := range bugs {
		b.isCaught(t, "trial")
	}
	passes(t, "audit_keys", "bad_committee_opened_without_audit_key reads settled settled_again")
	openThirdWrap.isCaught(t, "calm")
	anyoneReads.isCaught(t, "strangers")
	passes(t, "stalled", "acks_on_disk_at_a_restart")
	unsyncedColumn.isCaught(t, "stalled")
	longGrace.isCaught(t, "calm")
	keysInGrace.isCaught(t, "calm")
	idleStandbys.isCaught(t, "calm")
	earlyErasure.isCaught(t, "still")
}

// passes requires a trial to pass with no bug planted, and each of the checks to have looked at something.
func passes(t *testing.T, trial, checks string) {
	t.Run("none in "+trial, func(t *testing.T) {
		r, passed := run(t, trial, nil)
		if !passed {
			t.Error("the run failed with no bug planted")
		}
		for _, check := range strings.Fields(checks) {
			if r.Checked[check] == 0 {
				t.Errorf("the run passed with no %s", check)
			}
		}
	})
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
