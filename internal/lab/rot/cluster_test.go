package rot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/store/segment"
)

const (
	seats = 4
	// segmentKiB makes a record cold, so that a start no longer reads it, once
	// about 100 KB have been written after it.
	segmentKiB = 96
	// patience bounds the wait for anything that must happen. It is no test of speed.
	patience = 2 * time.Minute
)

// program is the path of the sealed command, which TestMain builds.
var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "sealed-rot-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "sealed")
	out, err := exec.Command("go", "build", "-o", program, "tidewater.example/sealed/cmd/sealed").CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("building sealed: %v\n%s", err, out))
	}
	m.Run()
}

// A cluster is a running devnet and the record of the trades that it confirmed.
// Its lower-case methods fail the test when they cannot do what they are asked.
type cluster struct {
	*devnet.Cluster
	t       *testing.T
	markers map[string]segment.Marker // of each node's history, as it was before any damage

	saving atomic.Bool // in the background

	mu    sync.Mutex
	saved []trade // in the order of their positions
}

// newCluster marks the test as parallel, and returns a cluster that takes trades.
// The cluster is killed when the test ends.
func newCluster(t *testing.T, changes ...func(*devnet.Options)) *cluster {
	t.Helper()
	t.Parallel()
	options := devnet.Options{Dealers: seats, Nodes: 2 * seats, Gateways: 1, Round: 24 * time.Hour, SegmentKiB: segmentKiB}
	for _, change := range changes {
		change(&options)
	}
	layout, err := devnet.Create(t.TempDir(), options)
	if err != nil {
		t.Fatal(err)
	}
	layout.Command = []string{program}
	c := &cluster{Cluster: layout, t: t, markers: make(map[string]segment.Marker)}
	t.Cleanup(c.end)
	c.must(c.Up(c.within(patience)))
	for _, p := range c.Nodes() {
		c.markers[p.Name] = segment.Marker(c.contents(c.file(p, "history/log/*.seg", 0)))
	}
	return c
}

// newWarmCluster is newCluster with the stock size of a segment, so that nothing goes cold.
func newWarmCluster(t *testing.T) *cluster {
	return newCluster(t, func(o *devnet.Options) { o.SegmentKiB = 0 })
}

// end kills the cluster. After a failure it first shows each process's state and complaints.
func (c *cluster) end() {
	if c.t.Failed() {
		for _, p := range c.Processes {
			c.t.Logf("%s (seat %d, running %v): %+v\n%s", p.Name, p.Seat, c.Running(p), c.status(p), strings.Join(c.complaints(p), "\n"))
		}
	}
	if err := errors.Join(c.Kill(c.Processes...), c.Close()); err != nil {
		c.t.Error(err)
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// within returns a context that ends after d, or with the test.
func (c *cluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	c.t.Cleanup(cancel)
	return ctx
}

// eventually calls check until it returns nil, and fails with its last error.
func (c *cluster) eventually(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// dealers returns the sitting dealers, in the order of their seats.
func (c *cluster) dealers() []devnet.Process { return c.inRole(devnet.Dealer) }

// standbys returns the other nodes, in the order of their seats.
func (c *cluster) standbys() []devnet.Process { return c.inRole(devnet.Standby) }

func (c *cluster) inRole(role devnet.Role) []devnet.Process {
	sitting := c.Committee(c.within(patience))
	found := c.Where(func(p devnet.Process) bool { return p.Role(sitting) == role })
	slices.SortFunc(found, func(a, b devnet.Process) int { return a.Seat - b.Seat })
	return found
}

// pool returns both nodes of a seat.
func (c *cluster) pool(seat int) []devnet.Process {
	return c.Where(func(p devnet.Process) bool { return p.Seat == seat })
}

// kill ends processes as a crash would.
func (c *cluster) kill(processes ...devnet.Process) {
	c.t.Helper()
	c.must(c.Kill(processes...))
}

// stop ends processes as a service manager would.
func (c *cluster) stop(processes ...devnet.Process) {
	c.t.Helper()
	c.must(c.Signal(syscall.SIGTERM, processes...))
	c.eventually(func() error {
		if i := slices.IndexFunc(processes, c.Running); i >= 0 {
			return fmt.Errorf("%s has not stopped", processes[i].Name)
		}
		return nil
	})
}

// start starts those of the processes that are down, and waits for nothing.
func (c *cluster) start(processes ...devnet.Process) {
	c.t.Helper()
	c.must(c.Start(processes...))
}

// handover calls the next round, and returns once the new committee has sealed a block.
func (c *cluster) handover() {
	c.t.Helper()
	c.must(c.Handover(c.within(patience)))
}

// status returns a node's own account, or nil if it gives none.
func (c *cluster) status(p devnet.Process) *remote.StatusReply {
	if p.IsGateway() {
		return nil
	}
	return c.Statuses(context.Background(), []devnet.Process{p})[0]
}

// waitFit returns once each node has caught up, holds every confirmed trade and
// lacks no column, and each dealer among them votes and holds a vault share.
func (c *cluster) waitFit(nodes ...devnet.Process) {
	c.t.Helper()
	c.eventually(func() error { return c.unfit(nodes...) })
}

func (c *cluster) unfit(nodes ...devnet.Process) error {
	// While trades come in, a standby's copy may be a second old (internal/node/catchup/doc.go).
	busy, earlier := c.saving.Load(), len(c.trades())
	if busy {
		time.Sleep(time.Second)
	}
	for i, s := range c.Statuses(context.Background(), nodes) {
		due := len(c.trades())
		if busy && s != nil && !s.Dealer {
			due = earlier
		}
		fit := s != nil && s.CaughtUp && s.Trades >= uint64(due) && s.Missing == 0 && (!s.Dealer || s.Voting && s.Vault)
		if !fit {
			return fmt.Errorf("%s is not fit: %+v", nodes[i].Name, s)
		}
	}
	return nil
}

// metric returns the sum of a process's series with this name, such as
// "sealed_node_height". It reports false if the process shows no such series.
func (c *cluster) metric(p devnet.Process, name string) (sum float64, found bool) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 10 * time.Second}
	response, err := client.Get(p.LocalMonitor() + "/metrics")
	if err != nil {
		return 0, false
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			fields := strings.Fields(line)
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum, found = sum+value, true
		}
	}
	return sum, found
}

// complaints returns the last few lines of a process's log that are not routine.
func (c *cluster) complaints(p devnet.Process) []string {
	const most = 12
	log, _ := os.ReadFile(c.LogPath(p))
	lines := slices.DeleteFunc(strings.Split(string(log), "\n"), func(line string) bool {
		return line == "" || strings.Contains(line, `"level":"INFO"`)
	})
	return lines[max(0, len(lines)-most):]
}

// run runs the sealed command. If that fails, the error holds what it said.
func (c *cluster) run(args ...string) (stdout []byte, err error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(c.within(patience), program, args...)
	cmd.Stderr = &stderr
	stdout, err = cmd.Output()
	if err != nil {
		err = fmt.Errorf("sealed %s: %w: %s", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout, err
}
