package aging

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/node"
	"tidewater.example/sealed/internal/node/recovery"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/store"
)

var handovers = flag.Int("handovers", 8, "how many real handovers to run; `make test-flat` uses 1,000")

// warm is the number of handovers by which every bounded cache is full, and memory should stop growing.
const warm = 250

// A figure is a cost that must not grow with the ledger's age.
type figure struct {
	name string
	// slack is added to the allowed growth of a tenth. It is for counts that vary by a few.
	slack float64
	// warmsUp says that the figure rises at first, so only a long run can judge it.
	warmsUp bool
}

var (
	nodeHeap       = figure{name: "node's heap, KB", warmsUp: true}
	nodeGoroutines = figure{name: "node's goroutines", warmsUp: true}
	nodeOpen       = figure{name: "node's open files and sockets", warmsUp: true}
	nodeOpenFiles  = figure{name: "node's open files", slack: 3}
	nodeFiles      = figure{name: "node's files, history aside", slack: 3}
	// A start reads between one and two intervals of the store's checkpoints.
	restartReads = figure{name: "node's reading at a restart, KB", slack: 256, warmsUp: true}
	gatewayHeap  = figure{name: "gateway's heap, KB", warmsUp: true}
	gatewayOpen  = figure{name: "gateway's open files and sockets", slack: 3, warmsUp: true}
	memberHeap   = figure{name: "member's heap, KB", warmsUp: true}
	checkpoint   = figure{name: "member's checkpoint, bytes"}
)

// The member's heap and the restart's reading are those of this process, so a long run needs -run.
func TestNothingGrowsWithHandovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 24*time.Hour)
	must(t, c.Up(within(t)))
	m := connect(t, c)
	first := save(t, m)

	var base, last map[figure]float64
	step := min(warm, *handovers/4)
	for done := 1; done <= *handovers; done++ {
		tradeThroughHandover(t, c, m)
		if done != step && done != *handovers && done%warm != 0 {
			continue
		}
		readBack(t, m, first)
		save(t, m) // so that the member knows the sitting committee
		last = measure(t, c)
		read, took := restart(t, c, c.Nodes()[1])
		last[restartReads] = float64(read >> 10)
		t.Logf("after %d handovers, a restart takes %v", done, took)
		for _, f := range slices.SortedFunc(maps.Keys(last), func(a, b figure) int { return strings.Compare(a.name, b.name) }) {
			t.Logf("%10.0f  %s", last[f], f.name)
		}
		if base == nil {
			base = last
		}
	}
	for f, was := range base {
		if judged := !f.warmsUp || step == warm; judged && last[f] > 1.1*was+f.slack {
			t.Errorf("%s: %.0f after %d handovers, and %.0f after %d", f.name, was, step, last[f], *handovers)
		}
	}
}

func tradeThroughHandover(t *testing.T, c *devnet.Cluster, m *client.Member) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	handedOver := make(chan error, 1)
	go func() { handedOver <- c.Handover(ctx) }()
	readBack(t, m, save(t, m))
	must(t, <-handedOver)
}

// Without a checkpoint for every few epochs, the second reading is six times the first.
func TestAStartReadsNoMoreOfAnOlderLedger(t *testing.T) {
	c := newCluster(t, 0)
	must(t, Age(c, 24))
	young := loadingReads(t, c, c.Nodes()[0])
	must(t, Age(c, 144))
	if old := loadingReads(t, c, c.Nodes()[0]); old > 3*young {
		t.Errorf("a start reads %d bytes in epoch 24, and %d in epoch 144", young, old)
	}
}

// measure takes the figures of a node that always sits, the gateway and this process, at rest.
func measure(t *testing.T, c *devnet.Cluster) map[figure]float64 {
	dealer, gateway := c.Nodes()[2], c.Where(devnet.Process.IsGateway)[0]
	ctx := within(t)
	for ; ; time.Sleep(100 * time.Millisecond) {
		must(t, ctx.Err())
		if terms, _ := os.ReadDir(filepath.Join(c.DataDir(dealer), node.KeySharesDir)); len(terms) <= 1 {
			break // the grace of the last epoch is over
		}
	}
	ofDealer, ofGateway := numbers(get(t, dealer, "/metrics"), " "), numbers(get(t, gateway, "/metrics"), " ")
	var own runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&own)
	kept, err := os.Stat(filepath.Join(c.ProfileDir("m0"), "checkpoint"))
	must(t, err)
	return map[figure]float64{
		nodeHeap: liveHeapKB(t, dealer), nodeGoroutines: ofDealer["go_goroutines"], nodeOpen: ofDealer["process_open_fds"],
		nodeOpenFiles: openFiles(t, c, dealer), nodeFiles: files(t, c.DataDir(dealer)),
		gatewayHeap: liveHeapKB(t, gateway), gatewayOpen: ofGateway["process_open_fds"],
		memberHeap: float64(own.HeapAlloc) / 1024, checkpoint: float64(kept.Size()),
	}
}

func get(t *testing.T, p devnet.Process, path string) string {
	response, err := http.Get(p.LocalMonitor() + path)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return string(text)
}

// liveHeapKB returns a process's heap after two collections, of which the second empties its pools.
// The metrics would not do: by then the heap also holds the garbage of writing the profile.
func liveHeapKB(t *testing.T, p devnet.Process) float64 {
	const path = "/debug/pprof/heap?gc=1&debug=1"
	get(t, p, path)
	live := numbers(get(t, p, path), " = ")["# HeapAlloc"]
	if live == 0 {
		t.Fatal("the heap's profile does not give its size")
	}
	return live / 1024
}

// numbers parses the lines that are a name, a separator and a number.
func numbers(text, separator string) map[string]float64 {
	found := make(map[string]float64)
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), separator)
		found[name], _ = strconv.ParseFloat(value, 64)
	}
	return found
}

func openFiles(t *testing.T, c *devnet.Cluster, p devnet.Process) (count float64) {
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", c.PID(p)))
	must(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, "/") {
			count++
		}
	}
	return count
}

func files(t *testing.T, dir string) (count float64) {
	must(t, filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == node.HistoryDir {
			return fs.SkipDir
		}
		count++
		return nil
	}))
	return count
}

// restart kills a node and starts it again. It returns the bytes that loading its history
// reads, and the time by its own log until it served.
func restart(t *testing.T, c *devnet.Cluster, p devnet.Process) (read int, took time.Duration) {
	must(t, c.Kill(p))
	read = loadingReads(t, c, p)
	must(t, c.Start(p))
	must(t, c.WaitReady(within(t), c.Processes...))

	log, err := os.Open(c.LogPath(p))
	must(t, err)
	defer log.Close()
	at := make(map[string]time.Time)
	for lines := bufio.NewScanner(log); lines.Scan(); {
		var line struct {
			Time time.Time
			Msg  string
		}
		if json.Unmarshal(lines.Bytes(), &line) == nil {
			at[line.Msg] = line.Time
		}
	}
	return read, at["started"].Sub(at["starting"]).Round(time.Millisecond)
}

// loadingReads loads a copy of a stopped node's history as the node would, and returns the bytes that it reads.
func loadingReads(t *testing.T, c *devnet.Cluster, p devnet.Process) int {
	readSoFar := func() float64 {
		text, err := os.ReadFile("/proc/self/io")
		must(t, err)
		return numbers(string(text), ": ")["rchar"]
	}
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(filepath.Join(c.DataDir(p), node.HistoryDir))))
	before := readSoFar()
	history, err := store.Open(disk.OS, dir)
	must(t, err)
	defer history.Close()
	_, err = recovery.Load(history, c.Genesis)
	must(t, err)
	return int(readSoFar() - before)
}
