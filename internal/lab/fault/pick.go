package fault

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/liar"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/protocol/committee"
)

// Check returns an error if w asks for more than the cluster has. Nothing is
// ever scaled down to fit.
func Check(w *workload.Workload, c *devnet.Cluster) error {
	dealers, nodes := int(c.Genesis.Size()), len(c.Nodes())
	if b := w.BadClients; b != nil && len(b.Victims) > 0 && slices.Max(b.Victims) > dealers {
		return code.BadConfig.Errorf("bad_clients.victims has %d, but there are %d dealers; scale it in a copy of the workload", slices.Max(b.Victims), dealers)
	}
	sizes := map[workload.Who]int{workload.Standbys: nodes - dealers, workload.Gateways: len(c.Processes) - nodes, workload.All: len(c.All()), workload.Site: w.SiteLayout().Count}
	for i, f := range w.Faults {
		size, listed := sizes[f.Who]
		if !listed {
			size = dealers
		}
		liars := liar.Names(liar.Nothing, liar.Seat, liar.Handover, liar.Gang)
		if f.Who == workload.Gateways {
			liars = liar.Names(liar.Gateway)
		}
		switch {
		case size < max(1, f.Count):
			return code.BadConfig.Errorf("faults[%d] needs %d %s, but there are %d; start more, or scale it in a copy of the workload", i, max(1, f.Count), f.Who, size)
		case f.Who == workload.Gateways && (f.Kind == workload.WipeDisk || f.Kind == workload.OldDisk):
			return code.BadConfig.Errorf("faults[%d] is %s, but gateways have no disk", i, f.Kind)
		case f.Kind == workload.Theft && c.Genesis.Size().Faulty() == 0:
			return code.BadConfig.Errorf("faults[%d] is %s, but %d dealers tolerate no thief; start at least 4", i, f.Kind, dealers)
		case f.Liar != "" && (!slices.Contains(liars, liar.Name(f.Liar)) || f.Who == workload.All || f.Who == workload.Site):
			return code.BadConfig.Errorf("faults[%d].liar is %q; it must be one of %q, and who must not be all or site", i, f.Liar, liars)
		}
	}
	return nil
}

// pick fixes a fault's victims: those that no fault has touched, then those that
// have recovered, and only then the faulty.
func (d *Director) pick(ctx context.Context, f *fault) error {
	group, err := d.group(ctx, f)
	if err != nil {
		return err
	}
	if f.Kind == workload.Lie {
		group = slices.DeleteFunc(group, devnet.Process.IsOffice) // no liar plays an office
	}
	targets := targetsAmong(group, f.Who)
	count := f.Count
	if f.Who == workload.Proposer || f.Who == workload.Site {
		count = max(1, count)
	}
	if f.Who != workload.Proposer {
		rand.New(rand.NewPCG(d.workload.Seed, uint64(f.number))).Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	}
	sitting := d.ledger.sight().Committee

	d.mu.Lock()
	defer d.mu.Unlock()
	// This goes by the schedule, on which all machines agree.
	wear := func(t target) (wear int) {
		for _, other := range d.faults {
			if !slices.ContainsFunc(t, func(p devnet.Process) bool { return !other.Befell(p.Name) }) {
				if wear = max(wear, 1); other.For == 0 || other.At+other.For > f.At {
					return 2
				}
			}
		}
		return wear
	}
	slices.SortStableFunc(targets, func(a, b target) int { return wear(a) - wear(b) })
	f.victims = slices.Concat(targets[:min(cmp.Or(count, len(targets)), len(targets))]...)
	for _, p := range f.victims {
		v := history.Victim{Name: p.Name, Liar: f.Liar}
		if f.Kind == workload.Lie && v.Liar == "" {
			v.Liar = string(d.nextLiar(f, p.Role(sitting)))
		}
		f.Victims = append(f.Victims, v)
	}
	return nil
}

// A target is what a fault's count counts: one process, or all those of a site.
type target []devnet.Process

func targetsAmong(group []devnet.Process, who workload.Who) (targets []target) {
	for i, p := range group {
		if who == workload.Site {
			i = p.Site
		}
		for len(targets) <= i {
			targets = append(targets, nil)
		}
		targets[i] = append(targets[i], p)
	}
	return targets
}

// nextLiar deals out in turn the liars that will have occasion to lie.
func (d *Director) nextLiar(f *fault, role devnet.Role) liar.Name {
	needs := []liar.Need{liar.Nothing}
	switch role {
	case devnet.Gateway:
		needs = []liar.Need{liar.Gateway}
	case devnet.Dealer:
		needs = append(needs, liar.Seat)
		if slices.ContainsFunc(d.workload.Faults, func(h workload.Fault) bool {
			return h.Kind == workload.Handover && h.At > f.At && (f.For == 0 || h.At < f.At+f.For)
		}) {
			needs = append(needs, liar.Handover)
		}
	}
	names := liar.Names(needs...)
	d.liars++
	return names[(d.workload.Seed+uint64(d.liars))%uint64(len(names))]
}

// group returns all whom a fault's Who names.
func (d *Director) group(ctx context.Context, f *fault) ([]devnet.Process, error) {
	c, due := d.cluster, d.start.Add(f.At.Duration())
	var nodes []committee.Node
	switch f.Who {
	case workload.All, workload.Site:
		return c.All(), nil
	case workload.Gateways:
		return c.Where(devnet.Process.IsGateway), nil
	case workload.Standbys:
		sitting := d.ledger.sight().Committee
		return c.Where(func(p devnet.Process) bool { return p.Role(sitting) == devnet.Standby }), nil
	case workload.Dealers:
		nodes = dealers(d.ledger.sight().Committee)
	case workload.Proposer:
		// A block that is just out leaves the most time before the next. An idle ledger has none.
		d.ledger.awaitBlockAfter(ctx, due)
		nodes = d.ledger.sight().proposersAfter(due)
	case workload.Outgoing:
		s := d.ledger.sight()
		if nodes = dealers(s.Committee); s.drawSince(d.nearestHandover(f)) != nil {
			nodes = s.drawSince(d.nearestHandover(f)).outgoing
		}
	case workload.Incoming:
		called := d.nearestHandover(f)
		if err := d.ledger.await(ctx, time.Until(called)+handoverPatience, "a draw", func(s *sight) bool { return s.drawSince(called) != nil }); err != nil {
			return nil, fmt.Errorf("nobody is incoming: %w", err)
		}
		nodes = d.ledger.sight().drawSince(called).incoming
	}
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return c.Named(names...)
}

// nearestHandover returns when the handover is called that makes dealers outgoing
// or incoming for f. If the workload has none, it is the next on the schedule.
func (d *Director) nearestHandover(f *fault) time.Time {
	at, distance := f.At.Duration(), time.Duration(1<<63-1)
	for _, h := range d.workload.Faults {
		if gap := (h.At - f.At).Duration().Abs(); h.Kind == workload.Handover && gap <= distance {
			at, distance = h.At.Duration(), gap
		}
	}
	return d.start.Add(at)
}
