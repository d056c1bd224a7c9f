package search

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/ledger"
)

// Bound is how long each step may take on a timely network, beside the liars. It is what
// the ledger promises after a blackout.
const Bound = 60 * time.Second

// An Outcome is what one trial showed.
type Outcome struct {
	Broken string `json:",omitempty"` // the check that failed, if one did
	Detail string `json:",omitempty"`
	Plan   Plan   // with every rule that was drawn

	// Known holds the broken promises that open bugs explain. The trial went on after each.
	Known []Symptom `json:",omitempty"`

	Slowest     string  // the step that took longest on a timely network
	WaitSeconds float64 // and how long that was

	Seconds                        float64 // simulated
	Blocks, Epochs, Receipts, Lies uint64
	Outages                        uint64 // counted only in storms
}

// A Symptom is a broken promise that has the marks of an open bug in journal/bugs.
type Symptom struct {
	Bug    int
	Detail string
}

// Hooks connect a trial to the process that runs it.
type Hooks struct {
	// Done takes the outcome and must end the process, because a cluster
	// that has broken a promise cannot be relied on to stop.
	Done func(Outcome)
	// Heartbeat is called whenever some simulated time has passed.
	Heartbeat func()
	// Story takes a line for each thing that happens, and the logs of the processes that Logged names.
	Story  io.Writer
	Logged []string
}

// An attack is what differs between the two kinds of trial.
type attack interface {
	// configure adds the attack's hooks to a cluster that is yet to be laid out.
	configure(*sim.Options)
	// run starts the processes, attacks them and checks the promises. It returns only if all held.
	run()
	// describe says how the nodes stand, for a failure's report.
	describe() string
	// complete adds what only the attack knows to an outcome. The rig's lock is held.
	complete(*Outcome)
}

// A rig holds what every trial has: the cluster, the saved trades and the outcome.
type rig struct {
	*sim.Cluster
	plan   Plan
	hooks  Hooks
	attack attack
	began  time.Time
	seed   devnet.Seed

	lies      atomic.Uint64
	drafts    atomic.Uint64
	decreeing chan struct{} // held while a decree is on its way, since each names the last

	mu      sync.Mutex
	saved   []saved
	outcome Outcome
}

// Try carries out a plan. It does not return: see [Hooks].
func Try(t *testing.T, p Plan, h Hooks) {
	cryptotest.SetGlobalRandom(t, p.Seed)
	r := &rig{plan: p, hooks: h}
	if p.Storms > 0 {
		r.attack = newStormTrial(r)
	} else {
		r.attack = newTrial(r)
	}
	options := sim.Options{
		Seats: p.Seats, Pool: p.Pool, Gateways: 2, Archives: p.Archives,
		Collects: func(node *sim.Process) bool { return p.collects(node.Name) },
		Latency: func(from, to netip.Addr) time.Duration {
			return time.Duration(1+generator(p.Seed, from.String()+to.String()).Int64N(int64(ms(p.HopMs)/time.Microsecond))) * time.Microsecond
		},
	}
	r.attack.configure(&options)
	sim.Run(t, options, func(t *testing.T, c *sim.Cluster) {
		r.Cluster, r.began, r.decreeing = c, time.Now(), make(chan struct{}, 1)
		var err error
		r.seed, err = c.Seed()
		if err != nil {
			t.Fatal(err)
		}
		r.attack.run()
		r.end("", "")
	})
}

func (t *rig) honestGateway() *sim.Process { return t.Gateways[0] }
func (t *rig) lyingGateway() *sim.Process  { return t.Gateways[1] }

func (t *rig) post(d *ledger.Decree) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	t.Post(ctx, d, t.honestGateway()) // only a block counts
}

// timed fails a check if its step fails, and notes the slowest step.
func (t *rig) timed(check string, step func() error) {
	began := time.Now()
	t.say("checking: %s", check)
	if err := step(); err != nil {
		t.fail(check, "after %v: %v", time.Since(began), err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if took := time.Since(began).Seconds(); took > t.outcome.WaitSeconds {
		t.outcome.Slowest, t.outcome.WaitSeconds = check, took
	}
}

// fail ends the trial. The rig's lock must not be held.
func (t *rig) fail(check, format string, args ...any) {
	t.end(check, fmt.Sprintf(format, args...)+"\n"+t.attack.describe())
}

func (t *rig) end(broken, detail string) {
	t.mu.Lock() // for good, so that there is one outcome
	o := t.outcome
	o.Broken, o.Detail, o.Plan = broken, detail, t.plan
	o.Seconds, o.Receipts, o.Lies = time.Since(t.began).Seconds(), uint64(len(t.saved)), t.lies.Load()
	t.attack.complete(&o)
	t.hooks.Done(o)
}

func (t *rig) say(format string, args ...any) {
	fmt.Fprintf(cmp.Or(t.hooks.Story, io.Discard), "%8.3f %s\n", time.Since(t.began).Seconds(), fmt.Sprintf(format, args...))
}

// logs reports whether the story takes a process's log.
func (t *rig) logs(p *sim.Process) bool {
	return slices.Contains(t.hooks.Logged, p.Name) || slices.Contains(t.hooks.Logged, "all")
}
