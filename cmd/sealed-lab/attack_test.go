package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"tidewater.example/sealed/internal/lab/liar"
	"tidewater.example/sealed/internal/lab/report"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/protocol/ratchet"
)

// clusters bounds how many run at once, each of up to ten processes. Under the race detector one needs about three cores.
var clusters = make(chan struct{}, min(10, max(1, runtime.NumCPU()/3)))

// attack plays ten seconds of trades, reads and settlement against four dealers,
// with these further fields in the workload. Every trade must be saved, every
// read answered and every fault take effect.
func attack(t *testing.T, nodes int, fields string) *report.Report {
	t.Parallel()
	clusters <- struct{}{}
	defer func() { <-clusters }()
	dir := t.TempDir()
	path := filepath.Join(dir, "workload.json")
	if err := os.WriteFile(path, fmt.Appendf(nil, `{"name": "attack", "controllers": 200, "sizes": [{"bytes": 2048, "weight": 1}],
		"phases": [{"seconds": 10, "rate": 30}], "resend_fraction": 0.05, "expect": {"saved_fraction": 1},
		"reads": {"per_trade": 0.5, "age": "uniform", "unauthorized_fraction": 0.1, "settlement": true}, %s}`, fields), 0o600); err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	run := exec.Command("sealed-lab", "run", "--workload", path, "--dealers=4", fmt.Sprint("--nodes=", nodes), "--dir", filepath.Join(dir, "run"), "--json")
	run.Stderr = &log
	out, err := run.Output()
	r := new(report.Report)
	if bad := json.Unmarshal(out, r); err != nil || bad != nil || r.FailedReads > 0 {
		t.Fatalf("%v %v\nviolations %q\nunmet %q\n%d failed reads\n%s", err, bad, r.Violations, r.Unmet, r.FailedReads, &log)
	}
	return r
}

const handOver = `{"at_s": 4, "kind": "handover"}`

func TestFaults(t *testing.T) {
	for name, c := range map[string]struct {
		faults  string
		victims int  // of the first
		stalls  bool // for about as long as the first lasts
	}{
		"kill a dealer":      {`{"at_s": 2, "kind": "kill", "who": "dealers", "count": 1}`, 1, false},
		"kill a gateway":     {`{"at_s": 2, "for_s": 3, "kind": "kill", "who": "gateways", "count": 1}`, 1, false},
		"kill the standbys":  {`{"at_s": 2, "for_s": 3, "kind": "kill", "who": "standbys"}`, 4, false},
		"kill an incoming":   {`{"at_s": 4, "for_s": 2, "kind": "kill", "who": "incoming", "count": 1},` + handOver, 1, false},
		"kill an outgoing":   {`{"at_s": 3, "kind": "kill", "who": "outgoing", "count": 1},` + handOver, 1, false},
		"pause the proposer": {`{"at_s": 2, "for_s": 5, "kind": "pause", "who": "proposer"}`, 1, false},
		"pause half":         {`{"at_s": 2, "for_s": 3, "kind": "pause", "who": "dealers", "count": 2}`, 2, true},
		"slow half":          {`{"at_s": 2, "for_s": 3, "kind": "slow", "who": "dealers", "count": 2, "delay_ms": 2500}`, 2, true},
		"cut off half":       {`{"at_s": 1, "for_s": 6, "kind": "partition", "who": "dealers", "count": 2}`, 2, true},
		"cut off a gateway":  {`{"at_s": 1, "for_s": 6, "kind": "partition", "who": "gateways", "count": 1}`, 1, false},
		"cut off everyone":   {`{"at_s": 1, "for_s": 6, "kind": "partition", "who": "all"}`, 10, true},
		"cut off most":       {`{"at_s": 2, "for_s": 1, "kind": "partition", "who": "all", "count": 7}`, 7, false},
		"black out":          {`{"at_s": 2, "for_s": 3, "kind": "power_loss", "who": "all"}`, 10, true},
		"black out a handover": {`{"at_s": 4.5, "for_s": 1, "kind": "power_loss", "who": "all"},
			{"at_s": 7, "for_s": 1, "kind": "power_loss", "who": "all"},` + handOver, 10, false},
		"wipe a disk":      {`{"at_s": 3, "for_s": 1, "kind": "wipe_disk", "who": "dealers", "count": 1}`, 1, false},
		"roll back a disk": {`{"at_s": 7, "for_s": 1, "kind": "old_disk", "who": "dealers", "count": 1},` + handOver, 1, false},
		// Its refresh comes while the run is being checked.
		"roll back a disk late": {`{"at_s": 8.5, "for_s": 1, "kind": "old_disk", "who": "dealers", "count": 1},` + handOver, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := attack(t, 8, `"faults": [`+c.faults+`]`)
			f := r.Faults[0]
			if len(f.Victims) != c.victims {
				t.Errorf("the victims are %v, want %d", f.Victims, c.victims)
			}
			if c.stalls && r.LongestGapMs < 2000 {
				t.Errorf("blocks never paused for more than %v ms", r.LongestGapMs)
			}
			if heals := f.Kind == workload.Partition || f.Kind == workload.PowerLoss; heals != (f.ResumeMs != nil) {
				t.Errorf("resume_ms is %v after %s", f.ResumeMs, f.Kind)
			}
			// No seat has two turns in a row, and in eight seconds each has one.
			if row := r.LongestRow; name == "kill a dealer" && (row == nil || row.Turns != 1 || row.Kinds[workload.Kill] != 1) {
				t.Errorf("beside one dead dealer, the longest row is %+v", row)
			}
			if strings.Contains(c.faults, handOver) && len(r.Handovers) == 0 {
				t.Error("the report has no handover")
			}
			if lost := f.Kind == workload.WipeDisk || f.Kind == workload.OldDisk; lost && r.Checked["lost_disks_without_an_alarm"] != c.victims {
				t.Errorf("the log of the node that lost its disk was not checked for an alarm: %v", r.Checked)
			}
		})
	}
}

// A late winner's secrets are a node key, and zeros for the keys that it lacks. The
// searches must look for the first, allow it where it belongs, and ignore the zeros.
func TestTheChecksCoverALateWinner(t *testing.T) {
	r := attack(t, 4, `"faults": [{"at_s": 0.5, "for_s": 16, "kind": "pause", "who": "dealers", "count": 1}, {"at_s": 1, "kind": "handover"}]`)
	if r.Checked["late_winners_keys_searched_for"] == 0 {
		t.Errorf("no late winner's key was searched for: %v", r.Checked)
	}
}

func TestLiars(t *testing.T) {
	lie := func(t *testing.T, nodes int, who workload.Who, name liar.Name) {
		r := attack(t, nodes, fmt.Sprintf(`"faults": [{"at_s": 0, "kind": "lie", "who": %q, "count": 1, "liar": %q}, %s]`, who, name, handOver))
		v := r.Faults[0].Victims[0]
		if v.Liar != string(name) || v.Effect == 0 {
			t.Errorf("the victim is %+v", v)
		}
		if spent := r.Checked["rekeys_spent_by_liars"]; name == "boaster" && spent < ratchet.Allowance {
			t.Errorf("the ledger took only %d of the boaster's rekeys", spent)
		}
		if name == "twins" && (v.DoubleProposals == 0 || v.DoubleProposals == v.Effect) {
			t.Errorf("the twins must both propose and vote two ways: %+v", v)
		}
	}
	for _, name := range liar.Names(liar.Nothing, liar.Seat, liar.Handover, liar.Gang) {
		// With one node to a pool, the liar is both outgoing and incoming.
		t.Run(string(name), func(t *testing.T) { lie(t, 4, workload.Dealers, name) })
	}
	for _, name := range append(liar.Names(liar.Nothing), "hollow") {
		t.Run(string(name)+" standby", func(t *testing.T) { lie(t, 8, workload.Standbys, name) })
	}
	for _, name := range liar.Names(liar.Gateway) {
		t.Run(string(name), func(t *testing.T) { lie(t, 4, workload.Gateways, name) })
	}
}

func TestBadClients(t *testing.T) {
	r := attack(t, 4, `"bad_clients": {"fraction": 0.1, "rate_multiplier": 15, "victims": [1, 2, 4],
		"kinds": ["corrupt_share", "off_polynomial", "withhold_share", "equivocate", "replay", "garbage"]}`)
	if r.HonestRefused > 0 || r.HonestThrottled > 0 {
		t.Errorf("honest trades met with %v", r.Setbacks)
	}
	b := r.BadClients
	if b.Throttled == 0 || len(b.Kinds) != 6 {
		t.Fatalf("bad trades: %+v", b)
	}
	// One victim in four can be spared, and two cannot.
	for kind, tally := range b.Kinds {
		if tally.Saved == 0 || tally.Refused == 0 && kind != workload.Replay {
			t.Errorf("%s: %+v", kind, *tally)
		}
	}
}
