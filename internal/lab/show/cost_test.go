//go:build show

package show

import (
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/ops/devnet"
)

var many = flag.Int("many", 600, "nodes in TestManyNodes")

func TestIdle(t *testing.T) {
	const watch = 20 * time.Second
	r := start(t, 2**dealers)
	r.load(steady(200, 2))
	time.Sleep(3 * time.Second)
	nodes := r.Nodes()
	percent := make([]float64, len(nodes))
	for i, p := range nodes {
		percent[i] = r.stat(p).CPUTime()
	}
	time.Sleep(watch)
	for i, p := range nodes {
		percent[i] = 100 * (r.stat(p).CPUTime() - percent[i]) / watch.Seconds()
	}
	t.Logf("of a core, the median node took %.2f%% and the busiest %.2f%%", median(percent), slices.Max(percent))
	if slices.Max(percent) >= 5 {
		t.Error("that is not under 5%")
	}
}

func TestManyNodes(t *testing.T) {
	r := start(t, *many)
	w, err := workload.Load("../../../workloads/two_handovers.json")
	r.must(err)
	w, err = w.Scaled(0.01)
	r.must(err)
	w.Expect = workload.Expect{} // its limit on waits is for many machines
	_, figures := r.play(w)
	r.logsAgree()
	// The report's standbys include dealers from the moment that they hand over.
	var peaks, now []uint64
	for _, p := range r.nodesBut(r.sitting()) {
		proc, err := procfs.NewProc(r.PID(p))
		r.must(err)
		status, err := proc.NewStatus()
		r.must(err)
		peaks, now = append(peaks, status.VmHWM>>20), append(now, status.VmRSS>>20)
	}
	t.Logf("the median standby peaked at %d MB; at the end it has %d, and the largest %d", median(peaks), median(now), slices.Max(now))
	t.Logf("handovers %+v; peak memory in MB %+v", figures.Handovers, figures.PeakRSSMB)
	if len(figures.Handovers) < 2 || figures.PeakRSSMB.Standby >= 100 {
		t.Error("want two handovers, and a standby under 100 MB")
	}
}

// costs are medians, of three handovers and of nine nodes' starts.
type costs struct{ pauseMs, bytes, startMs, memoryMB float64 }

func TestHundredfoldHistory(t *testing.T) {
	r := start(t, 2**dealers)
	short := r.costs()
	r.load(steady(4000, workload.Seconds(99*len(r.saved)/4000)))
	long := r.costs()
	for name, ratio := range map[string]float64{
		"the pause": long.pauseMs / short.pauseMs, "a handover's bytes": long.bytes / short.bytes,
		"start-up time": long.startMs / short.startMs, "memory": long.memoryMB / short.memoryMB,
	} {
		if ratio > 1.2 {
			t.Errorf("%s grew %.2f times", name, ratio)
		}
	}
}

func (r *rig) costs() costs {
	handover := func(at workload.Seconds) workload.Fault { return workload.Fault{At: at, Kind: workload.Handover} }
	_, figures := r.play(steady(50, 24, handover(2), handover(10), handover(18)))
	var pauses, bytes, starts, memory []float64
	for _, h := range figures.Handovers[max(0, len(figures.Handovers)-3):] {
		pauses, bytes = append(pauses, float64(h.PauseMs)), append(bytes, float64(h.Bytes))
	}
	if slices.Max(pauses) > 1000 {
		r.t.Error("ordering paused for over a second")
	}

	standbys := r.nodesBut(r.sitting())
	standbys = standbys[:min(9, len(standbys))]
	for _, p := range standbys {
		r.must(r.Signal(syscall.SIGTERM, p))
		r.await("it has stopped", func() bool { return !r.Running(p) })
		began := time.Now()
		r.must(r.Start(p))
		r.await("it has caught up", func() bool {
			s := r.Statuses(r.t.Context(), []devnet.Process{p})[0]
			return s != nil && s.CaughtUp
		})
		starts = append(starts, float64(time.Since(began).Milliseconds()))
	}
	r.load(steady(50, 3))
	for _, p := range standbys {
		memory = append(memory, float64(r.stat(p).ResidentMemory()>>20))
	}
	r.t.Logf("after %d trades: pauses %.0f ms, handovers %.0f bytes, starts %.0f ms, memory %.0f MB", len(r.saved), pauses, bytes, starts, memory)
	return costs{median(pauses), median(bytes), median(starts), median(memory)}
}

// TestKeptBytes charges trades with the growth of a node's history while they
// were saved, and with all else that it still holds once their round is over. The
// handover's own blocks are left out: a real round is fifty times as long.
func TestKeptBytes(t *testing.T) {
	for _, rate := range []float64{200, 1000, 5000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			r := start(t, *dealers)
			all, histories := r.sizes(""), r.sizes(node.HistoryDir)
			r.load(steady(rate, 18))
			kept := r.sizes(node.HistoryDir)
			r.must(r.Handover(r.within(patience)))
			time.Sleep(grace)
			allAfter, historiesAfter := r.sizes(""), r.sizes(node.HistoryDir)
			for i := range kept {
				rest := (allAfter[i] - historiesAfter[i]) - (all[i] - histories[i])
				kept[i] = (kept[i] - histories[i] + max(rest, 0)) / int64(len(r.saved))
			}
			t.Logf("for each of %d trades, the median node keeps %d bytes, and none over %d", len(r.saved), median(kept), slices.Max(kept))
			if slices.Max(kept) > 300 {
				t.Error("that is over 300")
			}
		})
	}
}

// sizes returns the bytes in a folder of each node.
func (r *rig) sizes(folder string) (sizes []int64) {
	for _, p := range r.Nodes() {
		var size int64
		// Files come and go meanwhile, so an error only skips one.
		filepath.WalkDir(filepath.Join(r.DataDir(p), folder), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				if info, err := entry.Info(); err == nil {
					size += info.Size()
				}
			}
			return nil
		})
		sizes = append(sizes, size)
	}
	return sizes
}
