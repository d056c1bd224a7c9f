package demo

import (
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/sealed/internal/ops/console"
)

// The pace of a demo that stays. Trades go in bursts, since every node keeps
// some kilobytes for each batch, however small, and all share one disk.
const (
	burstTrades   = 50
	burstEvery    = 500 * time.Millisecond
	handoverEvery = time.Minute
	leaveFree     = 2 << 30 // bytes of disk
)

// watch starts the console.
func (d *demo) watch() (err error) {
	c := d.cluster
	if d.console, err = console.Start(console.Config{Genesis: c.GenesisPath(), Profile: c.ProfileDir("m2")}); err != nil {
		return err
	}
	if d.say("Watch it at %s", d.console.URL); !d.Stay {
		d.say("The console ends with the demo; `sealed demo --stay` keeps both going.")
	}
	if d.Browser {
		d.console.Show()
	}
	return nil
}

// stay revives the cluster, and keeps it at work until ctx ends.
func (d *demo) stay(ctx context.Context) error {
	c := d.cluster
	if err := c.Start(c.Processes...); err != nil {
		return err
	}
	if err := c.WaitReady(ctx, c.Processes...); err != nil {
		return err
	}
	d.say("The dead are back. %d trades a second and a new round every minute follow, until Ctrl-C.", burstTrades*time.Second/burstEvery)
	d.say("The first trade's receipt is at %s#%v", d.console.URL, d.first.ID())

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return every(ctx, handoverEvery, func() error { return c.Handover(ctx) }) })
	group.Go(func() error {
		return every(ctx, burstEvery, func() error {
			var disk syscall.Statfs_t
			if syscall.Statfs(c.Dir, &disk) == nil && uint64(disk.Bavail)*uint64(disk.Bsize) < leaveFree {
				return errors.New("stopping before the disk is full; set TMPDIR to a folder with more room")
			}
			clear(d.saved)
			return d.save(ctx, burstTrades)
		})
	})
	return group.Wait()
}

func every(ctx context.Context, period time.Duration, do func() error) error {
	for ticks := time.Tick(period); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			if err := do(); err != nil {
				return err
			}
		}
	}
}
