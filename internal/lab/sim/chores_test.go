//go:build !race

package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/archive"
)

// choreSeeds gains more series of chores, at about three seconds each. Raise it after a change to what
// makes a node ready. See journal/what-a-node-holds.md.
var choreSeeds = flag.Uint64("chore-seeds", 4, "how many series of the runbook's chores to play")

// An operator does the runbook's chores, and waits only for the signals that the runbook names.
type operator struct {
	*pendingRig
	random *rand.Rand
	nodes  []*Process // those in service
	moves  int
}

// Batches wait for their certificates through each series of chores. At the end all but a threshold of the dealers stop.
func TestTheRunbooksChoresLoseNoTradeWithAReceipt(t *testing.T) {
	t.Parallel()
	for seed := range *choreSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			withPendingBatches(t, Options{Seats: 4, Pool: 1 + int(seed%2), Archives: true}, func(r *pendingRig) {
				o := &operator{pendingRig: r, random: rand.New(rand.NewPCG(seed, 0)), nodes: slices.Clone(r.Nodes())}
				for range 3 {
					o.doChores()
				}
				r.readAll()
				r.require("everyone's columns", func() bool { return !slices.ContainsFunc(o.nodes, lacksColumns) })
				for _, p := range slices.Concat(o.dealers()[2:], r.standbys()) {
					p.Crash()
				}
				r.readAll()
			})
		})
	}
}

func lacksColumns(p *Process) bool { return !isReady(p) || p.Status().Missing > 0 }

func (o *operator) doChores() {
	if !o.submitLarge(time.Minute)() {
		o.t.Fatalf("no trade is saved\n%s", o.describe())
	}
	o.uncertified.Store(true)
	var outcomes []func() bool
	for _, p := range slices.Concat(o.dealers(), o.standbys())[:len(o.nodes)/4+3] {
		outcomes = append(outcomes, o.submitLarge(3*time.Minute))
		time.Sleep(time.Duration(o.random.IntN(500)) * time.Millisecond)
		chores := []func(*Process){o.wipe, o.wipe, o.wipe, o.changeDisk, o.changeDisk, o.replace, o.moveArchive}
		chores[o.random.IntN(len(chores))](p)
	}
	o.uncertified.Store(false)
	for _, saved := range outcomes {
		saved()
	}
}

// dealers returns those that sit, in a random order.
func (o *operator) dealers() []*Process {
	dealers := slices.DeleteFunc(slices.Clone(o.nodes), func(p *Process) bool { return !p.Status().Dealer })
	o.random.Shuffle(len(dealers), func(i, j int) { dealers[i], dealers[j] = dealers[j], dealers[i] })
	return dealers
}

// gaugeIs reports whether a node has a gauge, and all its series have a value.
func gaugeIs(p *Process, name string, want float64) (is bool) {
	families, _ := p.running.Load().metrics.Gather()
	for _, family := range families {
		for _, series := range family.Metric {
			if family.GetName() != name {
				break
			}
			if is = series.Gauge.GetValue() == want; !is {
				return false
			}
		}
	}
	return is
}

// seed names the nodes in service to one that starts empty, since those of genesis may all be gone.
func (o *operator) seed(p *Process) {
	p.Seeds = nil
	for _, other := range o.nodes {
		p.Seeds = append(p.Seeds, other.Address)
	}
}

func (o *operator) wipe(p *Process) {
	p.Wipe()
	o.seed(p)
	o.restart(p)
}

// changeDisk moves a node's files, and forgets one folder.
func (o *operator) changeDisk(p *Process) {
	o.losePending(p)
	o.restart(p)
}

func (o *operator) replace(old *Process) {
	if _, _, founding := o.Genesis.Node(old.Key); !founding {
		o.wipe(old)
		return
	}
	heir, entry := o.Successor(old)
	heir.Archives = old.Archives
	o.seed(heir)
	o.decree(ledger.Decree{Act: ledger.ReplaceNode, Old: old.Key, Node: entry})
	heir.Start()
	o.require("the heir's columns", func() bool { return gaugeIs(heir, "sealed_node_stocked", 1) })
	o.nodes[slices.Index(o.nodes, old)] = heir
	if old.Status().Dealer {
		o.draw(heir)
		epoch := heir.Status().Epoch
		o.require("the new dealers", func() bool {
			return !slices.ContainsFunc(o.nodes, func(p *Process) bool { s := p.Status(); return s.Epoch < epoch || s.Voting != s.Dealer || !isReady(p) })
		})
	}
	old.Wipe()
}

// moveArchive moves all the nodes that share one's archive to a new one, and destroys the old.
func (o *operator) moveArchive(of *Process) {
	o.moves++
	from, to := of.Archives[0], fmt.Sprint("/moved-", o.moves)
	_, err := archive.CreateFolder(o.shelf, to)
	must(o.t, err)
	sharing := slices.DeleteFunc(slices.Clone(o.nodes), func(p *Process) bool { return p.Archives[0] != from })
	configure := func(archives ...string) {
		for _, p := range sharing {
			p.Crash()
			p.Archives = archives
			o.restart(p)
		}
	}
	configure(from, to)
	o.require("the new archive", func() bool {
		return !slices.ContainsFunc(sharing, func(p *Process) bool {
			return !gaugeIs(p, "sealed_archive_unlisted_volumes", 0) || !gaugeIs(p, "sealed_archive_lost_volumes", 0)
		})
	})
	configure(to)
	must(o.t, o.shelf.RemoveAll(from))
}
