//go:build show

package show

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/base/testkit/knownbug"
	"tidewater.example/sealed/internal/lab"
	"tidewater.example/sealed/internal/lab/report"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/ops/devnet"
)

var (
	clusterCores = flag.String("cluster-cores", "0-7", "for the nodes and gateways of TestOverload")
	loadCores    = flag.String("load-cores", "8-23", "for its load, which could not press hard if it shared them")

	// -gateway-cores had an overloaded cluster save 72% of its best, against 42%, in one pair of runs on a busy
	// machine. It is off because the test is of a cluster that shares its cores. Set it to tell the gateways'
	// limit from the nodes'. The journal has no entry on it; see journal/reports/shown.md.
	gatewayCores = flag.String("gateway-cores", "", "moves its gateways to cores of their own")
	tooMuch      = flag.Float64("too-much", 4000, "a rate that those cores cannot hold")
)

// TestOverload raises the rate until the cluster falls behind, and then offers
// five times the best that it did. Both loads have the peak's reads and settlement.
func TestOverload(t *testing.T) {
	// The symptom takes in every line between the two reports and the end, so that it excuses no other failure.
	knownbug.SometimesFails(t, 232, `peak memory.*\n(.*level=INFO.*\n)+.*peak memory.*\n.* or (7.|80)% of its best.*\n.*want 80%.*\n.*load average`, overload)
}

func overload(t *testing.T) {
	const offer = 60 // seconds
	r := layOut(t, 2**dealers)
	r.pinned(*clusterCores, "start", "--host", r.Processes[0].Host)
	r.must(r.WaitReady(r.within(patience)))
	if *gatewayCores != "" {
		for _, g := range r.Where(devnet.Process.IsGateway) {
			r.must(exec.Command("taskset", "-apc", *gatewayCores, fmt.Sprint(r.PID(g))).Run())
		}
	}

	ramp := r.press(workload.Phase{Seconds: 30, Rate: *tooMuch / 10, RampTo: tooMuch})
	holds := float64(ramp.BestWindowSavedPerS)
	if ramp.WorstWindowP99Ms <= 2000 {
		t.Fatalf("the cluster held %v a second: raise -too-much", *tooMuch)
	}
	flood := r.press(workload.Phase{Seconds: offer, Rate: 5 * holds})

	var tens []float64
	total := 0.0
	for seconds := range slices.Chunk(flood.Seconds[:offer], 10) {
		saved := 0.0
		for _, s := range seconds {
			saved += float64(s.Saved)
		}
		tens, total = append(tens, saved/10), total+saved
	}
	best := max(holds, float64(flood.BestWindowSavedPerS))
	t.Logf("offered %.0f a second, it saved %.0f, or %.0f%% of its best; in each 10 s: %.0f", 5*holds, total/offer, 100*total/offer/best, tens)
	if total/offer < 0.8*best {
		t.Error("want 80% of the best over the whole offer")
	}
	if slices.Min(tens) < 0.5*best {
		t.Error("want half of the best in every 10 s")
	}
	if rss := flood.PeakRSSMB; rss.Gateway > 1024 || rss.Dealer > 1024 || rss.Standby > 300 {
		t.Error("want gateways and dealers under 1 GB, and standbys under 300 MB")
	}
	others := 0
	for c, n := range flood.Setbacks {
		if c != code.Overloaded {
			others += n
		}
	}
	if flood.HonestRefused+flood.HonestThrottled > 0 || 100*others > flood.Setbacks[code.Overloaded] {
		t.Error(`want no trade blamed, and 99% of failed attempts told to "try again after"`)
	}
	r.must(r.Exited(r.Processes...))
}

// press plays one phase of the peak's traffic from the load's cores, and checks the record.
func (r *rig) press(phase workload.Phase) *report.Report {
	w, err := workload.Load("../../../workloads/peak.json")
	r.must(err)
	w.Phases, w.Expect = []workload.Phase{phase}, workload.Expect{}
	text, err := json.Marshal(w)
	r.must(err)
	path := filepath.Join(r.t.TempDir(), "workload")
	r.must(os.WriteFile(path, text, 0o600))

	e, begin := r.experiment(w), time.Unix(time.Now().Unix()+5, 0)
	metered := make(chan *lab.Record, 1)
	go func() {
		record, _ := e.Meter(r.t.Context(), begin, r.Processes)
		metered <- record
	}()
	r.must(os.WriteFile(path, r.pinned(*loadCores, "load", "--workload", path, "--start", fmt.Sprint(begin.Unix())), 0o600))
	record, err := lab.ReadRecord(path)
	r.must(err)
	figures, err := e.Check(r.t.Context(), record, <-metered)
	r.must(err)
	r.t.Logf("%d of %d saved, best 10 s %v a second; setbacks %v; %d of %d reads served; settlement at most %v ms behind; peak memory in MB %+v",
		figures.Saved, figures.Due, figures.BestWindowSavedPerS, figures.Setbacks,
		figures.Reads-figures.FailedReads, figures.Reads, figures.SettlementLagMs, figures.PeakRSSMB)
	if len(figures.Violations) > 0 {
		r.t.Errorf("violations: %q", figures.Violations)
	}
	return figures
}

// pinned runs a command of sealed-lab on some cores, and returns what it printed.
func (r *rig) pinned(cores string, command ...string) []byte {
	cmd := exec.Command("taskset", slices.Concat([]string{"-c", cores, r.Command[0]}, command, []string{"--dir", r.Dir})...)
	cmd.Stderr = r.t.Output()
	out, err := cmd.Output()
	r.must(err)
	return out
}
