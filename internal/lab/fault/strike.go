package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/liar"
	"tidewater.example/sealed/internal/lab/power"
	"tidewater.example/sealed/internal/lab/puppet"
	"tidewater.example/sealed/internal/lab/workload"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/ops/devnet"
)

// obeyPatience is how long a process may take to show that it has obeyed.
const obeyPatience = 10 * time.Second

type orders = puppet.Orders

// A state is what all the active faults together want of a process.
type state struct {
	down, paused bool
	orders
}

func (d *Director) wanted(p devnet.Process) (s state) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.faults {
		i := slices.Index(f.victims, p)
		switch {
		case !f.active:
		case f.Kind == workload.Partition:
			all := d.cluster.All()
			everyone := len(f.victims) == len(all) // there is no rest, so each is alone
			for _, q := range all {
				if f.Befell(q.Name) != (i >= 0) || everyone && q != p {
					s.Unreachable = append(s.Unreachable, q.Address)
				}
			}
			s.Deaf = s.Deaf || i >= 0 && !p.IsNode()
			s.Knock = cmp.Or(s.Knock, f.knocks[p])
		case i < 0:
		case f.Kind.Stops():
			s.down = true
		case f.Kind == workload.Pause:
			s.paused = true
		case f.Kind == workload.Slow:
			s.Delay += time.Duration(f.DelayMs * float64(time.Millisecond))
		case f.Kind == workload.Lie:
			s.Liar = liar.Name(f.Victims[i].Liar)
		}
	}
	return s
}

// faulty reports whether a fault is upon p now.
func (d *Director) faulty(p devnet.Process) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.faults, func(f *fault) bool { return f.active && f.Befell(p.Name) })
}

func (d *Director) setActive(f *fault, active bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f.active = active
}

// strike begins a fault. Verify is for when it is about to end.
func (d *Director) strike(ctx context.Context, f *fault) (verify func() error, err error) {
	d.acting.Lock()
	defer d.acting.Unlock()
	c := d.cluster
	victims := slices.DeleteFunc(slices.Clone(f.victims), func(p devnet.Process) bool { return !d.isLocal(p) })
	up := slices.DeleteFunc(slices.Clone(victims), func(p devnet.Process) bool { return d.wanted(p).down })
	if err := c.Exited(up...); err != nil {
		return nil, fmt.Errorf("a victim had ended by itself: %w", err)
	}
	// One that is down at both ends of the fault was picked for want of anyone alive.
	absent := func(p devnet.Process) bool { return !slices.Contains(up, p) && d.wanted(p).down }
	d.setActive(f, true)
	each := func(do func(devnet.Process) (effect uint64, err error)) error {
		var all errgroup.Group
		for _, p := range victims {
			all.Go(func() error {
				effect, err := do(p)
				if err != nil {
					return fmt.Errorf("%s: %w", p.Name, err)
				}
				d.note(f, p, effect, !slices.Contains(up, p))
				return nil
			})
		}
		return all.Wait()
	}

	switch {
	case f.Kind.Stops():
		if err := c.Kill(victims...); err != nil {
			return nil, err
		}
		return func() error { return nil }, each(func(p devnet.Process) (uint64, error) { return d.damage(f, p) })
	case f.Kind == workload.Pause:
		err := c.Signal(syscall.SIGSTOP, victims...)
		for _, p := range up { // now, since another fault may kill it before the end
			err = errors.Join(err, d.awaitStop(ctx, p))
		}
		return func() error {
			d.acting.Lock() // or another fault may be half way through reviving a victim
			defer d.acting.Unlock()
			return each(func(p devnet.Process) (uint64, error) {
				switch {
				case absent(p):
					return 0, nil
				case !d.wanted(p).down && !stopped(c.PID(p)):
					return 0, errors.New("it is not paused")
				}
				return 1, nil
			})
		}, err
	}
	before := make(map[devnet.Process]puppet.Effect)
	for _, p := range victims {
		before[p] = puppet.Strings(c.ConfigPath(p)).Effect()
	}
	return func() error {
		if err := d.obeyed(ctx); err != nil {
			return err
		}
		feels := func(p devnet.Process) (uint64, error) {
			return felt(f.Kind, before[p], puppet.Strings(c.ConfigPath(p)).Effect())
		}
		enough := f.Kind == workload.Lie && d.workload.Expect.SafetyOnly &&
			slices.ContainsFunc(victims, func(p devnet.Process) bool { _, err := feels(p); return err == nil })
		return each(func(p devnet.Process) (uint64, error) {
			effect, err := feels(p)
			if enough && d.wanted(p).Liar.NeedsLuck() || absent(p) {
				err = nil
			}
			if err != nil && f.Kind == workload.Partition && (f.Who == workload.All || f.Who == workload.Site) {
				return 0, d.knock(ctx, f, p, func() error { _, err := feels(p); return err })
			}
			return effect, err
		})
	}, d.giveAll()
}

// knock has a victim call across a cut that it has not met, until it does. A site, or a random
// part of all, may hold the few nodes that it talks to. What the knock meets shows that
// the cut is real, and does not count as an effect: some other victim must have felt one.
func (d *Director) knock(ctx context.Context, f *fault, p devnet.Process, met func() error) error {
	rest := d.cluster.Where(func(q devnet.Process) bool { return !q.IsGateway() && !slices.Contains(f.victims, q) })
	if s := d.wanted(p); len(rest) == 0 || s.down || s.paused {
		return met()
	}
	d.acting.Lock()
	d.mu.Lock()
	if f.knocks == nil {
		f.knocks = make(map[devnet.Process]peer.Addr)
	}
	f.knocks[p] = d.cluster.Remote(rest[0]).Addr
	d.mu.Unlock()
	err := give(d.cluster, p, d.wanted(p).orders)
	d.acting.Unlock()
	if err != nil {
		return err
	}
	return until(ctx, obeyPatience, "its call to "+rest[0].Name+" to be blocked", func() bool { return met() == nil })
}

func (d *Director) awaitStop(ctx context.Context, p devnet.Process) error {
	return until(ctx, obeyPatience, p.Name+" to stop", func() bool { return stopped(d.cluster.PID(p)) })
}

func (d *Director) note(f *fault, p devnet.Process, effect uint64, wasDown bool) {
	doubled := puppet.Strings(d.cluster.ConfigPath(p)).Effect().DoubleProposals
	d.mu.Lock()
	defer d.mu.Unlock()
	v := &f.Victims[slices.Index(f.victims, p)]
	*v = history.Victim{Name: v.Name, Liar: v.Liar, Struck: true, WasDown: wasDown, Effect: effect, DoubleProposals: doubled}
}

// felt returns by how much the count of a fault's effects has grown, which it must have.
func felt(kind workload.FaultKind, before, after puppet.Effect) (uint64, error) {
	grown, otherwise := after.Lies-before.Lies, "it told no lie"
	switch kind {
	case workload.Slow:
		grown, otherwise = after.Delayed-before.Delayed, "it sent nothing late"
	case workload.Partition:
		grown, otherwise = after.Blocked-before.Blocked, "nothing of its traffic was blocked"
	}
	if grown == 0 {
		return 0, errors.New(otherwise)
	}
	return grown, nil
}

// damage does to a dead victim's disk what the fault does, and returns the bytes lost.
func (d *Director) damage(f *fault, p devnet.Process) (uint64, error) {
	dir := d.cluster.DataDir(p)
	untracked := f.Kind == workload.PowerLoss && p.IsOffice() // its database writes past the lab's wrapper
	if f.Kind == workload.Kill || p.IsGateway() || untracked {
		return 0, nil
	}
	if f.Kind == workload.PowerLoss {
		if !power.Tracked(dir) {
			return 0, errors.New("its writes were not tracked; start it with --power-loss")
		}
		loss, err := power.Cut(dir)
		return uint64(loss.Bytes), err
	}
	before := size(dir)
	err := os.RemoveAll(dir)
	if err == nil && f.Kind == workload.OldDisk {
		err = restore(oldDisk(dir, f), dir)
	}
	if err == nil && power.Tracked(dir) {
		err = power.Track(dir)
	}
	if err == nil && size(dir) == before {
		err = errors.New("its disk is as it was")
	}
	return uint64(max(0, before-size(dir))), err
}

// release ends a fault, for those victims that no other holds.
func (d *Director) release(ctx context.Context, f *fault) error {
	d.acting.Lock()
	defer d.acting.Unlock()
	d.setActive(f, false)
	err := d.giveAll()
	for _, p := range f.victims {
		if f.Kind == workload.Lie && d.isLocal(p) && !p.IsGateway() {
			err = errors.Join(err, d.reform(ctx, p))
		}
		switch s := d.wanted(p); {
		case !d.isLocal(p) || s.down:
		case f.Kind.Stops():
			if err = errors.Join(err, d.cluster.Start(p)); s.paused {
				err = errors.Join(err, d.cluster.Signal(syscall.SIGSTOP, p), d.awaitStop(ctx, p))
			}
		case !s.paused:
			err = errors.Join(err, d.cluster.Signal(syscall.SIGCONT, p))
		}
	}
	return err
}

// reform has the operator of a former liar reset it, if its rekeys have locked it out.
func (d *Director) reform(ctx context.Context, p devnet.Process) error {
	if status := d.cluster.Statuses(ctx, []devnet.Process{p})[0]; status != nil && status.LockedOut {
		return d.cluster.Reset(p)
	}
	return nil
}

func (d *Director) giveAll() (err error) {
	for _, p := range d.local {
		err = errors.Join(err, give(d.cluster, p, d.wanted(p).orders))
	}
	return err
}

// give leaves orders alone that say the same.
func give(c *devnet.Cluster, p devnet.Process, o orders) error {
	strings := puppet.Strings(c.ConfigPath(p))
	last := strings.Orders()
	if o.Liar == last.Liar && o.Delay == last.Delay && o.Deaf == last.Deaf && o.Knock == last.Knock && slices.Equal(o.Unreachable, last.Unreachable) {
		return nil
	}
	o.Serial = last.Serial + 1
	return strings.Give(o)
}

// obeyed checks that every process that can has taken its orders: a partition
// needs those on both sides.
func (d *Director) obeyed(ctx context.Context) error {
	for _, p := range d.local {
		strings := puppet.Strings(d.cluster.ConfigPath(p))
		if err := until(ctx, obeyPatience, p.Name+" to take its orders", func() bool {
			s := d.wanted(p)
			return s.down || s.paused || strings.Effect().Serial == strings.Orders().Serial
		}); err != nil {
			return err
		}
	}
	return nil
}
