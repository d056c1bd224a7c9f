package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewater.example/sealed/internal/base/retry"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/power"
	"tidewater.example/sealed/internal/lab/thief"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// handoverPatience outlasts both of the waits after which a handover lapses.
const handoverPatience = 100 * time.Second

// A Director applies the faults to the processes of one machine.
type Director struct {
	cluster  *devnet.Cluster
	workload *workload.Workload
	local    []devnet.Process
	log      *slog.Logger
	ledger   *watcher
	stop     context.CancelFunc // the watcher
	start    time.Time

	acting    sync.Mutex // held while processes are signalled or given orders
	decreeing sync.Mutex // held while a decree is offered, since two at once would have one number

	mu     sync.Mutex
	faults []*fault // in the workload's order
	liars  int      // named so far
}

// A fault is one of the workload's, as it goes on.
type fault struct {
	history.Fault
	number  int
	victims []devnet.Process // as in Victims
	picked  chan struct{}    // closed once those are known
	done    chan struct{}    // closed once they have been let go, or the fault has failed
	active  bool
	knocks  map[devnet.Process]peer.Addr // of a partition's quiet victims
}

// Prepare readies those of the processes that are down for a run, and clears what
// faults an earlier one left them with.
func Prepare(c *devnet.Cluster, processes []devnet.Process, powerLoss bool) (err error) {
	for _, p := range processes {
		if c.Running(p) {
			continue
		}
		if err = errors.Join(err, give(c, p, orders{})); powerLoss && p.IsNode() || power.Tracked(c.DataDir(p)) {
			err = errors.Join(err, power.Track(c.DataDir(p)))
		}
	}
	return err
}

// New returns a Director once it has caught up with the running cluster's ledger.
func New(ctx context.Context, c *devnet.Cluster, w *workload.Workload, local []devnet.Process, log *slog.Logger) (*Director, error) {
	d := newDirector(c, w, local, log)
	ctx, d.stop = context.WithCancel(ctx)
	d.ledger = watch(ctx, c, d.faulty)
	return d, d.ledger.await(ctx, time.Minute, "a node that has caught up", func(s *sight) bool { return s.current })
}

func newDirector(c *devnet.Cluster, w *workload.Workload, local []devnet.Process, log *slog.Logger) *Director {
	d := &Director{cluster: c, workload: w, local: local, log: log}
	for i, f := range w.Faults {
		d.faults = append(d.faults, &fault{Fault: history.Fault{Fault: f}, number: i, picked: make(chan struct{}), done: make(chan struct{})})
	}
	return d
}

// Run calls load, and applies the faults beneath it from start on. It returns once
// load has, and all victims that are to recover have been let go.
func (d *Director) Run(ctx context.Context, start time.Time, load func()) []history.Fault {
	defer d.stop()
	d.start = start
	over := make(chan struct{})
	var running sync.WaitGroup
	var before *fault
	for _, f := range slices.SortedStableFunc(slices.Values(d.faults), func(a, b *fault) int { return cmp.Compare(a.At, b.At) }) {
		earlier := before
		running.Go(func() {
			if err := d.play(ctx, f, earlier, over); err != nil {
				f.Failure = err.Error()
				d.log.Error("a fault did not take effect", "fault", f.number, "kind", f.Kind, "error", err)
			}
		})
		if f.Who != workload.Incoming && f.Kind != workload.Handover && f.Kind != workload.Roster { // those wait for the ledger
			before = f
		}
	}
	load()
	close(over)
	running.Wait()
	// A node that was started a moment ago is not yet listening. One that never will fails the check.
	_ = d.cluster.WaitStarted(ctx, slices.DeleteFunc(slices.Clone(d.local), d.faulty)...)
	faults := make([]history.Fault, len(d.faults))
	for i, f := range d.faults {
		faults[i] = f.Fault
	}
	return faults
}

// play takes a fault from its start to its end. Its victims are picked after those of earlier.
func (d *Director) play(ctx context.Context, f, earlier *fault, over <-chan struct{}) error {
	picked := sync.OnceFunc(func() { close(f.picked) })
	defer picked()
	defer close(f.done)
	if f.Kind == workload.OldDisk {
		d.sleep(ctx, f.At.Duration()/2)
		if err := d.rememberDisks(f); err != nil {
			return err
		}
		defer d.forgetDisks(f)
	}
	d.sleep(ctx, f.At.Duration())
	if !f.Kind.HasVictims() {
		return d.playRounds(ctx, f)
	}
	if earlier != nil {
		<-earlier.picked
	}
	if err := d.pick(ctx, f); err != nil {
		return err
	}
	picked()
	d.keepApart(ctx, f)

	f.Began = time.Since(d.start)
	d.log.Info("fault", "at", f.Began.Round(time.Millisecond), "kind", f.Kind, "victims", f.roll())
	verify, err := d.strike(ctx, f)
	if f.For > 0 {
		d.sleep(ctx, f.Began+f.For.Duration())
	} else {
		select {
		case <-over:
		case <-ctx.Done():
		}
	}
	if err == nil {
		err = verify()
	}
	if f.For > 0 && ctx.Err() == nil {
		f.Ended = time.Since(d.start)
		d.log.Info("fault over", "at", f.Ended.Round(time.Millisecond), "kind", f.Kind)
		err = errors.Join(err, d.release(ctx, f))
	}
	return err
}

// keepApart waits for any fault that should have let go of one of f's victims by now, and has overrun
// on a busy machine. The victim then gets the time between the two that the workload gives it.
func (d *Director) keepApart(ctx context.Context, f *fault) {
	for _, other := range d.faults {
		gap := (f.At - other.At - other.For).Duration()
		// A fault on the incoming dealers goes by the ledger, and not by the schedule.
		if other.For == 0 || gap < 0 || other.Who == workload.Incoming || !d.shareAVictim(f, other) {
			continue
		}
		select {
		case <-other.done:
		default:
			<-other.done
			retry.Sleep(ctx, gap)
		}
	}
}

func (d *Director) shareAVictim(f, other *fault) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(f.victims, func(p devnet.Process) bool { return slices.Contains(other.victims, p) })
}

func (d *Director) sleep(ctx context.Context, until time.Duration) {
	retry.Sleep(ctx, until-time.Since(d.start))
}

// roll names the victims for the log.
func (f *fault) roll() (names []string) {
	for _, v := range f.Victims {
		if v.Liar != "" {
			v.Name += ":" + v.Liar
		}
		names = append(names, v.Name)
	}
	return names
}

// playRounds plays a fault that has no victims of the Director's choosing: one handover, a theft, or a change of members.
func (d *Director) playRounds(ctx context.Context, f *fault) (err error) {
	f.Began = time.Since(d.start)
	d.log.Info("fault", "at", f.Began.Round(time.Millisecond), "kind", f.Kind)
	switch f.Kind {
	case workload.Theft:
		f.Theft, err = d.steal(ctx, f)
	case workload.Roster:
		err = d.changeMembers(ctx)
	default:
		err = d.playHandover(ctx, f)
	}
	if err == nil {
		f.Ended = time.Since(d.start)
	}
	return err
}

// steal spreads a thief's rounds evenly over the rest of the load.
func (d *Director) steal(ctx context.Context, f *fault) (*history.Theft, error) {
	if len(d.local) < len(d.cluster.All()) {
		return nil, errors.New("the thief reads the nodes' files, so all must be on one machine")
	}
	c := thief.Config{Cluster: d.cluster, Log: d.log, Handover: d.handOver, State: func() *ledger.State { return d.ledger.sight().State }}
	length := (d.workload.Duration() - f.At.Duration()) / time.Duration(f.Rounds)
	for round := range f.Rounds {
		c.Rounds = append(c.Rounds, d.start.Add(f.At.Duration()+time.Duration(round)*length))
	}
	return thief.Run(ctx, c)
}

func (d *Director) playHandover(ctx context.Context, f *fault) error {
	if !f.NewAuditKey || !d.isLocal(d.cluster.Processes[0]) {
		return d.handOver(ctx)
	}
	key, err := d.cluster.NewAuditKey()
	if err != nil {
		return err
	}
	return d.handOverBy(ctx, ledger.Decree{Act: ledger.SetAuditKey, AuditKey: key})
}

// handOver calls the next round, and waits until its committee has signed a block.
func (d *Director) handOver(ctx context.Context) error {
	return d.handOverBy(ctx, ledger.Decree{Act: ledger.CallRound})
}

// handOverBy is handOver with any decree that calls a round.
func (d *Director) handOverBy(ctx context.Context, call ledger.Decree) error {
	began := time.Now()
	before := d.ledger.sight().State
	calling, stop := context.WithCancel(ctx)
	defer stop()
	if d.isLocal(d.cluster.Processes[0]) { // one machine speaks for the authority
		go func() {
			d.decreeing.Lock()
			defer d.decreeing.Unlock()
			for decrees := d.ledger.sight().Decrees; d.ledger.sight().Decrees == decrees && calling.Err() == nil; {
				call.Number = decrees + 1
				_ = d.cluster.Decree(calling, call) // or else again
				retry.Sleep(calling, time.Second)
			}
		}()
	}
	drawn := before.Handover.Status().Round
	if err := d.ledger.await(ctx, handoverPatience, "a new committee's first block", func(s *sight) bool {
		return s.Committee.Round > drawn && s.Tip.Epoch == s.Committee.Epoch
	}); err != nil {
		s := d.ledger.sight().Handover.Status()
		return fmt.Errorf("%w (%v: %s%s)", err, s.Phase, s.Waiting, s.Lapse)
	}
	d.log.Info("handed over", "took", time.Since(began).Round(time.Millisecond))
	return nil
}

func (d *Director) isLocal(p devnet.Process) bool { return slices.Contains(d.local, p) }

// Merge joins what the Directors of all machines returned.
func Merge(w *workload.Workload, machines [][]history.Fault) []history.Fault {
	merged := make([]history.Fault, len(w.Faults))
	for i := range merged {
		all := &merged[i]
		all.Fault, all.Failure = w.Faults[i], "no record shows it; run `sealed-lab fault` on every machine"
		first := true
		for _, faults := range machines {
			switch {
			case i >= len(faults) || faults[i].Fault != all.Fault:
			case first:
				*all, first = faults[i], false
				all.Victims = slices.Clone(all.Victims)
			default:
				join(all, &faults[i])
			}
		}
		if i := slices.IndexFunc(all.Victims, func(v history.Victim) bool { return !v.Struck }); i >= 0 && all.Failure == "" {
			all.Failure = fmt.Sprintf("no record shows that it befell %s", all.Victims[i].Name)
		}
		// A disk that is wiped or rolled back has changed, or the fault has failed already.
		felt := slices.ContainsFunc(all.Victims, func(v history.Victim) bool {
			return v.Effect > 0 || all.Kind.Stops() && !v.WasDown || all.Kind == workload.WipeDisk || all.Kind == workload.OldDisk
		})
		if !felt && all.Kind.HasVictims() {
			all.Failure = cmp.Or(all.Failure, "all its victims were down")
		}
	}
	return merged
}

func join(all, part *history.Fault) {
	all.Began, all.Ended, all.Failure = min(all.Began, part.Began), max(all.Ended, part.Ended), cmp.Or(all.Failure, part.Failure)
	if !slices.EqualFunc(all.Victims, part.Victims, func(a, b history.Victim) bool { return a.Name == b.Name && a.Liar == b.Liar }) {
		all.Failure = cmp.Or(all.Failure, "the machines picked different victims; keep it clear of a change of committee")
		return
	}
	for i, v := range part.Victims {
		if v.Struck {
			all.Victims[i] = v
		}
	}
}
