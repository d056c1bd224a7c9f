// Package lab runs experiments: it starts a cluster, applies a load, checks the
// record and reports. Run does all of that on one machine. Load, Meter, Strike and
// Check are its steps, for a cluster that is spread over many.
package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"tidewater.example/sealed/client"
	"tidewater.example/sealed/internal/code"
	"tidewater.example/sealed/internal/devnet"
	"tidewater.example/sealed/internal/follow"
	"tidewater.example/sealed/internal/lab/check"
	"tidewater.example/sealed/internal/lab/fault"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/load"
	"tidewater.example/sealed/internal/lab/meter"
	"tidewater.example/sealed/internal/lab/report"
	"tidewater.example/sealed/internal/lab/workload"
)

const (
	readyTimeout = 5 * time.Minute
	// warmUp is left between choosing a start time and that time.
	warmUp = time.Second
	// drainPoll is how long the ledger must stand still to count as drained.
	drainPoll = 2 * time.Second
)

// An Experiment is a workload on a cluster.
type Experiment struct {
	Workload *workload.Workload // scaled
	Scale    float64
	Cluster  *devnet.Cluster
	Log      *slog.Logger

	// SettleOnce skips rebuilding every trade again after the faults, which at the
	// grid's peak takes longer than the run. The report then counts none.
	SettleOnce bool

	Outside []history.ID // trades that another tool saved beside the load

	Profiles string // if set, the folder for CPU profiles of the load's second half
}

// Run starts the cluster, which must be new and all on this machine, and stops
// it when the experiment is over.
func (e *Experiment) Run(ctx context.Context) (_ *report.Report, err error) {
	c, began := e.Cluster, time.Now()
	if err := errors.Join(fault.Check(e.Workload, c), fault.Prepare(c, c.Processes, e.Workload.Has(workload.PowerLoss))); err != nil {
		return nil, err
	}
	starting, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := c.Up(starting); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Down()) }()
	e.Log.Info("the cluster is ready", "nodes", len(c.Nodes()), "after", time.Since(began).Round(time.Millisecond))

	record, err := e.Load(ctx, Part{Of: 1, Settles: true, Watches: c.Processes, Strikes: c.Processes})
	if err != nil {
		return nil, err
	}
	r, err := e.Check(ctx, record)
	if err != nil {
		return nil, err
	}
	if err := c.Exited(c.Where(func(p devnet.Process) bool { return record.History.Alive(p.Name) })...); err != nil {
		r.Violations = append(r.Violations, fmt.Sprint("a process ended by itself: ", err))
	}
	return r, nil
}

// A Part is one process's share of an experiment.
type Part struct {
	Number, Of int              // it sends every Of-th trade, or none if Number is Of
	Settles    bool             // it follows settlement, if the workload has that
	Watches    []devnet.Process // it measures these, which are on its machine
	Strikes    []devnet.Process // it applies the faults to these, likewise
	Start      time.Time        // common to all parts; zero for as soon as it is ready
}

// Load applies one part of the load.
func (e *Experiment) Load(ctx context.Context, p Part) (*Record, error) {
	relaxCollector()
	seed, err := e.Cluster.Seed()
	if err != nil {
		return nil, err
	}
	if e.Workload.Controllers > e.Cluster.Members {
		return nil, code.BadConfig.Errorf("the workload has %d controllers, but the cluster only %d members; lay it out for this workload",
			e.Workload.Controllers, e.Cluster.Members)
	}
	strike, err := e.direct(ctx, p.Strikes)
	if err != nil {
		return nil, err
	}
	badLedger, err := client.Connect(e.Cluster.Genesis, client.Options{})
	if err != nil {
		return nil, err
	}
	defer badLedger.Close()
	ledger, err := client.Connect(e.Cluster.Genesis, client.Options{})
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	c := load.Config{
		Workload: e.Workload, Ledger: ledger, BadLedger: badLedger, Members: seed.Members(max(3, e.Workload.Controllers)),
		Part: p.Number, Parts: p.Of, Log: e.Log,
	}
	if p.Settles && e.Workload.Reads.Settlement {
		c.Settlement, c.SettleFrom = seed.Keys(devnet.Settlement), e.nextPosition(ctx)
	}
	// A controller that is running already knows the committee.
	warming, cancel := context.WithTimeout(ctx, load.Drain)
	defer cancel()
	if _, err := ledger.Member(c.Members[0]).Splitter(warming); err != nil {
		return nil, err
	}
	if c.Start, err = startAt(p.Start); err != nil {
		return nil, err
	}
	c.Bodies = seed.Derive(fmt.Sprint("bodies ", c.Start.UnixNano()))

	l, record := load.New(c), new(Record)
	record.Faults = strike(c.Start, func() {
		record.Usage = new(e.watch(ctx, c.Start, p.Watches, true, func() { record.History = l.Run(ctx) }))
	})
	return record, ctx.Err()
}

// Strike applies the faults to the processes of this machine while others apply the load.
func (e *Experiment) Strike(ctx context.Context, start time.Time, processes []devnet.Process) (*Record, error) {
	strike, err := e.direct(ctx, processes)
	if err != nil {
		return nil, err
	}
	if start, err = startAt(start); err != nil {
		return nil, err
	}
	return &Record{Faults: strike(start, func() { follow.Sleep(ctx, time.Until(start)+e.Workload.Duration()) })}, ctx.Err()
}

// direct gets ready to apply the faults to some processes, beneath a load.
func (e *Experiment) direct(ctx context.Context, processes []devnet.Process) (func(start time.Time, load func()) []history.Fault, error) {
	if err := fault.Check(e.Workload, e.Cluster); err != nil || len(processes) == 0 || len(e.Workload.Faults) == 0 {
		return func(_ time.Time, load func()) []history.Fault { load(); return nil }, err
	}
	d, err := fault.New(ctx, e.Cluster, e.Workload, processes, e.Log)
	return func(start time.Time, load func()) []history.Fault { return d.Run(ctx, start, load) }, err
}

// Meter measures the processes of this machine while others apply the load.
func (e *Experiment) Meter(ctx context.Context, start time.Time, processes []devnet.Process) (*Record, error) {
	start, err := startAt(start)
	if err != nil {
		return nil, err
	}
	usage := e.watch(ctx, start, processes, false, func() {
		// The drain's work counts too, so go on while trades are still being saved.
		end := start.Add(e.Workload.Duration())
		follow.Sleep(ctx, time.Until(end))
		for seen := uint64(0); time.Since(end) < load.Drain; {
			next := e.nextPosition(ctx)
			if next == seen || !follow.Sleep(ctx, drainPoll) {
				return
			}
			seen = next
		}
	})
	return &Record{Usage: &usage}, ctx.Err()
}

// watch measures from start until run returns.
func (e *Experiment) watch(ctx context.Context, start time.Time, processes []devnet.Process, clients bool, run func()) (usage meter.Usage) {
	follow.Sleep(ctx, time.Until(start)-warmUp/2)
	watching, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() { usage = meter.Watch(watching, e.Cluster, processes, clients) })
	if e.Profiles != "" {
		wg.Go(func() { e.profile(watching, start, processes, clients) })
	}
	run()
	stop()
	wg.Wait()
	return usage
}

// startAt returns the given time on the monotonic clock, or a time just ahead.
func startAt(t time.Time) (time.Time, error) {
	now := time.Now()
	switch {
	case t.IsZero():
		return now.Add(warmUp), nil
	case t.Before(now):
		return t, code.BadConfig.Errorf("the start time passed %v ago; give a later one", now.Sub(t).Round(time.Millisecond))
	}
	return now.Add(t.Sub(now)), nil
}

// nextPosition returns the first position that the ledger has not given out.
func (e *Experiment) nextPosition(ctx context.Context) uint64 {
	var trades uint64
	for _, s := range e.Cluster.Statuses(ctx, e.Cluster.Nodes()[:e.Cluster.Genesis.Size()]) {
		if s != nil {
			trades = max(trades, s.Trades)
		}
	}
	return trades + 1
}

// relaxCollector trades memory for CPU in a process that makes a load: nearly all
// that it allocates is dead within a second.
func relaxCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if memory := meter.Memory(); memory > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(memory / 2))
	}
}

// Check merges the records of all parts, holds them against the running
// cluster's ledger, and works out the figures.
func (e *Experiment) Check(ctx context.Context, records ...*Record) (*report.Report, error) {
	c := e.Cluster
	run := report.Run{
		Workload: e.Workload, Scale: e.Scale,
		Nodes: len(c.Nodes()), Dealers: int(c.Genesis.Size()), Gateways: len(c.Genesis.Gateways),
	}
	var faults [][]history.Fault
	for _, r := range records {
		if faults = append(faults, r.Faults); r.Usage != nil {
			run.Usage = append(run.Usage, *r.Usage)
		}
		if run.History == nil {
			run.History = r.History
		} else if r.History != nil {
			if err := run.History.Merge(r.History); err != nil {
				return nil, err
			}
		}
	}
	if !covers(run.History, e.Workload) {
		return nil, code.BadConfig.Errorf("the records do not hold each trade of the workload once; give every part's, and the same workload, scale and seed")
	}

	run.History.Faults, run.History.Outside = fault.Merge(e.Workload, faults), e.Outside

	var findings check.Findings
	if err := e.judge(ctx, &run, &findings); err != nil {
		return nil, err
	}
	for _, f := range run.History.Failures {
		e.Log.Info("clients got an error", "code", f.Code, "example", f.Example)
	}
	run.Violations, run.Checked, run.NotChecked = findings.List(), findings.Counts(), findings.Skipped()
	return report.New(run), nil
}

// covers reports whether h holds exactly the trades that w schedules.
func covers(h *history.History, w *workload.Workload) bool {
	if h == nil {
		return false
	}
	due := make([]time.Duration, len(h.Trades))
	for _, t := range h.Trades {
		if t.Index >= uint64(len(due)) {
			return false
		}
		due[t.Index] = t.Due
	}
	scheduled := 0
	for t := range w.Trades() {
		if scheduled++; scheduled > len(due) || (due[t.Index]-t.Due).Abs() > time.Microsecond {
			return false
		}
	}
	return scheduled == len(due)
}
