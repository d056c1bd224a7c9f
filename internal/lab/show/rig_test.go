//go:build show

// The build tag show adds the demonstrations on real processes, of which one showed saving collapse under overload.
// They need a whole machine for minutes, so the tag is off by default. Run `make show` to renew the figures in
// journal/reports/shown.md. See journal/admission.md.

package show

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab"
	"tidewater.example/sealed/internal/lab/fault"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/report"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/ops/devnet"
)

var (
	dealers = flag.Int("dealers", 64, "seats on the committee; there are twice as many nodes")

	// -keep leaves logs with which to trace a failure. By default clusters are deleted, because they fill the disk.
	keep = flag.String("keep", "", "a folder in which to leave each cluster, with its logs")

	programs string // the folder that holds sealed and sealed-lab
)

const (
	controllers = 40_000
	patience    = 2 * time.Minute  // with anything that is not being timed
	grace       = 15 * time.Second // by when an ended round's secrets are gone
)

func TestMain(m *testing.M) {
	var err error
	if programs, err = os.MkdirTemp("", "sealed-show-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(programs)
	if out, err := exec.Command("go", "build", "-o", programs, "tidewater.example/sealed/cmd/...").CombinedOutput(); err != nil {
		log.Panicf("%v\n%s", err, out)
	}
	m.Run()
}

// A rig is one test's cluster, and every trade that has been saved on it.
type rig struct {
	*devnet.Cluster
	t     *testing.T
	size  quorum.Size
	seed  devnet.Seed
	saved map[client.ID]trade
}

type trade struct {
	position uint64
	to       int // a controller
	body     history.Sum
}

func layOut(t *testing.T, nodes int) *rig { return layOutWith(t, nodes, devnet.Archiving{}) }

func layOutWith(t *testing.T, nodes int, archiving devnet.Archiving) *rig {
	dir := filepath.Join(cmp.Or(*keep, t.TempDir()), t.Name())
	c, err := devnet.Create(dir, devnet.Options{Dealers: *dealers, Nodes: nodes, Members: controllers, Archiving: archiving})
	r := &rig{Cluster: c, t: t, size: quorum.Size(*dealers), saved: make(map[client.ID]trade)}
	r.must(err)
	c.Command = []string{filepath.Join(programs, "sealed-lab"), fmt.Sprint("--parent=", os.Getpid())}
	r.seed, err = c.Seed()
	r.must(err)
	r.logLoadAverage()
	t.Cleanup(func() {
		r.logLoadAverage()
		c.Down()
		c.Close()
	})
	return r
}

func start(t *testing.T, nodes int) *rig { return layOut(t, nodes).up() }

func (r *rig) up() *rig {
	r.must(fault.Prepare(r.Cluster, r.Processes, false))
	r.must(r.Up(r.within(patience)))
	return r
}

func (r *rig) logLoadAverage() {
	text, _ := os.ReadFile("/proc/loadavg")
	minute, _, _ := strings.Cut(string(text), " ")
	r.t.Log("load average:", minute)
}

func (r *rig) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), d)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for ctx := r.within(patience); !done(); {
		if !retry.Sleep(ctx, 2*time.Millisecond) {
			r.t.Fatalf("after %v, still waiting until %s", patience, what)
		}
	}
}

// steady is a load of 2 KB trades, all of which must be saved.
func steady(rate float64, seconds workload.Seconds, faults ...workload.Fault) *workload.Workload {
	return &workload.Workload{
		Name: "steady", Seed: 1, Controllers: controllers, Sizes: []workload.Size{{Bytes: 2048, Weight: 1}},
		Phases: []workload.Phase{{Seconds: seconds, Rate: rate}}, Faults: faults,
	}
}

func (r *rig) experiment(w *workload.Workload) *lab.Experiment {
	return &lab.Experiment{Workload: w, Scale: 1, Cluster: r.Cluster, Log: slog.New(slog.DiscardHandler)}
}

// load plays a workload, of which every trade must be saved.
func (r *rig) load(w *workload.Workload) *lab.Record {
	r.t.Helper()
	record, err := r.experiment(w).Load(r.t.Context(), lab.Part{Of: 1, Settles: true, Watches: r.Processes, Strikes: r.Processes})
	r.must(err)
	h, unsaved := record.History, 0
	for _, t := range h.Trades {
		if t.Outcome != history.OK {
			unsaved++
			continue
		}
		r.saved[t.ID] = trade{t.Position, int(t.To), history.SumOf(h.Bodies.Body(t.Index, int(t.Bytes)))}
	}
	if unsaved > 0 {
		r.t.Errorf("%d of %d trades were not saved: %v", unsaved, len(h.Trades), h.Failures)
	}
	return record
}

// play is load, and then the lab's own checks.
func (r *rig) play(w *workload.Workload) (*history.History, *report.Report) {
	r.t.Helper()
	record := r.load(w)
	figures, err := r.experiment(w).Check(r.t.Context(), record)
	r.must(err)
	r.t.Logf("%d of %d trades saved, p99 %v ms, longest gap %v ms", figures.Saved, figures.Due, figures.P99Ms, figures.LongestGapMs)
	if !figures.Passed() {
		r.t.Errorf("violations %q, unmet %q", figures.Violations, figures.Unmet)
	}
	return record.History, figures
}

// sitting returns the dealers, by seat.
func (r *rig) sitting() []devnet.Process {
	var names []string
	for _, seat := range r.Committee(r.t.Context()).Seats {
		names = append(names, seat.Name)
	}
	processes, err := r.Named(names...)
	r.must(err)
	return processes
}

func (r *rig) nodesBut(these []devnet.Process) []devnet.Process {
	return r.Where(func(p devnet.Process) bool { return !p.IsGateway() && !slices.Contains(these, p) })
}

func (r *rig) stat(p devnet.Process) procfs.ProcStat {
	proc, err := procfs.NewProc(r.PID(p))
	r.must(err)
	stat, err := proc.Stat()
	r.must(err)
	return stat
}

// connect returns a client that knows only genesis.
func (r *rig) connect() *client.Ledger {
	ledger, err := client.Connect(r.Genesis, client.Options{})
	r.must(err)
	r.t.Cleanup(ledger.Close)
	return ledger
}

func (r *rig) controller(l *client.Ledger, i int) *client.Member {
	return l.Member(r.seed.Keys(devnet.MemberName(i)))
}

// logsAgree runs `sealed log` against every node. All must print the same, with
// each receipt's trade at the receipt's position.
func (r *rig) logsAgree() {
	r.t.Helper()
	nodes := r.Nodes()
	r.await("all nodes are level", func() bool {
		time.Sleep(time.Second)
		trades := make(map[uint64]bool)
		for _, s := range r.Statuses(r.t.Context(), nodes) {
			if s == nil || !s.CaughtUp {
				return false
			}
			trades[s.Trades] = true
		}
		return len(trades) == 1
	})
	logOf := func(p devnet.Process) ([]byte, error) {
		return exec.Command(filepath.Join(programs, "sealed"), "log", "--genesis", r.GenesisPath(), "--node", p.Address).Output()
	}
	first, err := logOf(nodes[0])
	r.must(err)
	var others errgroup.Group
	others.SetLimit(8)
	for _, p := range nodes[1:] {
		others.Go(func() error {
			if text, err := logOf(p); err != nil || !bytes.Equal(text, first) {
				return fmt.Errorf("the log of %s is not that of %s (%v)", p.Name, nodes[0].Name, err)
			}
			return nil
		})
	}
	r.must(others.Wait())
	lines := strings.Split(strings.TrimSpace(string(first)), "\n")
	for id, t := range r.saved {
		if want := fmt.Sprint(t.position, " ", id); t.position > uint64(len(lines)) || lines[t.position-1] != want {
			r.t.Fatalf("the log lacks %q", want)
		}
	}
	r.t.Logf("%d nodes print the same %d lines, which hold all %d receipts", len(nodes), len(lines), len(r.saved))
}

// rebuildsAll has settlement rebuild every saved trade, and counterparties some,
// through gateways that remember nothing.
func (r *rig) rebuildsAll(first ...client.ID) {
	r.t.Helper()
	gateways, began := r.Where(devnet.Process.IsGateway), time.Now()
	r.must(r.Kill(gateways...))
	r.must(r.Start(gateways...))
	ledger, ctx, settled := r.connect(), r.within(patience), 0
	right := func(got *client.Trade) bool {
		want := r.saved[got.ID]
		return got.Position == want.position && history.SumOf(got.Body) == want.body
	}
	for got, err := range ledger.Member(r.seed.Keys(devnet.Settlement)).Settle(ctx, 1, false) {
		if r.must(err); right(got) {
			settled++
		}
	}
	if settled != len(r.saved) {
		r.t.Fatalf("settlement rebuilt %d of %d trades", settled, len(r.saved))
	}
	for id := range r.saved {
		if len(first) < 50 {
			first = append(first, id)
		}
	}
	for _, id := range first {
		got, err := r.controller(ledger, r.saved[id].to).Read(ctx, id)
		if r.must(err); got.ID != id || !right(got) {
			r.t.Fatalf("trade %v was rebuilt wrongly", id)
		}
	}
	r.t.Logf("settlement rebuilt all %d trades and counterparties %d, in %v", settled, len(first), time.Since(began).Round(time.Second/10))
}

func median[T cmp.Ordered](values []T) T { return slices.Sorted(slices.Values(values))[len(values)/2] }
