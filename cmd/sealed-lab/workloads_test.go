package main

import (
	"bytes"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/lab/meter"
)

// -workloads checks safety at the real size of committee. Each cluster takes 16 cores and 30 GiB, so a plain `go
// test` leaves it out, and `make test` sets it. See docs/testing.md.
var fullSize = flag.Bool("workloads", false, "play the fault workloads against 64 dealers and 64 standbys, which takes minutes")

// -archives also puts packing, dropping and old reads under the faults. It is off because a second pass would not fit
// in CI. Turn it on, with `make test-workloads ARGS=-archives`, after changing those. See journal/archives-under-faults.md.
var archives = flag.Bool("archives", false, "with -workloads, have nodes move small volumes to archives")

// What each cluster of 128 nodes is given, so that it has slack.
const (
	clusterCores  = 16
	clusterMemory = 30 << 30
)

// TestWorkloads holds the fault workloads, as they are written, against every
// promise. Their limits on waits are for a benchmark to check.
func TestWorkloads(t *testing.T) {
	if !*fullSize {
		t.Skip("run `make test-workloads`")
	}
	fit := min(runtime.NumCPU()/clusterCores, int(meter.Memory()/clusterMemory))
	if fit == 0 {
		t.Skipf("NOT RUN: none of the five fault workloads was played against 64 dealers. That needs %d cores and %d GiB, and here there are %d and %d. "+
			"TestFaults and TestLiars still play every fault against 4 dealers.",
			clusterCores, clusterMemory>>30, runtime.NumCPU(), meter.Memory()>>30)
	}
	var running errgroup.Group
	running.SetLimit(fit)
	// The longest come first. Each is scaled to 200 trades a second.
	for _, w := range []struct{ name, scale string }{
		{"blackout", "0.04"}, {"handover", "0.01"}, {"complaint_storm", "0.01"}, {"slow_dealer", "0.01"},
	} {
		running.Go(func() error {
			t.Run(w.name, func(t *testing.T) { play(t, w.name, w.scale) })
			return nil
		})
	}
	running.Wait()
	// It has the disk to itself. Syncs that queue behind another cluster's are bug 258, which has tests of its own.
	t.Run("siege", func(t *testing.T) { play(t, "siege", "0.01") })
}

// verdicts matches the lines of a report and a log that say why a run failed.
var verdicts = regexp.MustCompile(`(?m)^(VIOLATION|UNMET|sealed-lab:).*\n`)

func play(t *testing.T, name, scale string) {
	var log bytes.Buffer
	run := exec.Command("sealed-lab", "run", "--workload", "../../workloads/"+name+".json", "--scale", scale,
		"--dealers=64", "--nodes=128", "--safety-only", "--dir", filepath.Join(t.TempDir(), "run"))
	if *archives {
		run.Args = append(run.Args, "--archive", t.TempDir(), "--volume-trades=512", "--hot-volumes=2")
	}
	run.Stderr = &log
	report, err := run.Output()
	if t.Logf("\n%s", report); err != nil {
		t.Logf("\n%s", &log)
		t.Errorf("%v\n%s", err, bytes.Join(verdicts.FindAll(append(report, log.Bytes()...), -1), nil))
	}
	if *archives && !regexp.MustCompile(`(?m)^\s*archives\s`).Match(report) {
		t.Error("no volume reached an archive")
	}
}
