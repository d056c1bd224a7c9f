//go:build !race

package sim

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A falseAlarms is a log that fails the test if a node takes its files for old or lost.
type falseAlarms struct{ t *testing.T }

func (l falseAlarms) Write(line []byte) (int, error) {
	for _, alarm := range []string{"lacks blocks that this node has held", "the watermark", "abstains"} {
		if strings.Contains(string(line), alarm) {
			l.t.Errorf("a false alarm: %s", line)
		}
	}
	return len(line), nil
}

// Every node loses power after so many writes, from its first start on, and later while a block is
// decided. No disk goes back, so no node may think that its own has, and saving must resume unaided.
func TestABlackoutAtAnyWriteIsNotTakenForARollback(t *testing.T) {
	log := func(*Process) *slog.Logger { return slog.New(slog.NewTextHandler(falseAlarms{t}, nil)) }
	Run(t, Options{Seats: 4, Gateways: 1, Log: log}, func(t *testing.T, c *Cluster) {
		blackout := func(writes int, first func(*Process)) {
			var all sync.WaitGroup
			for _, p := range c.Nodes() {
				all.Go(func() {
					first(p)
					p.CrashAmidWrites(writes, time.Second, writes%3*50)
				})
			}
			all.Wait()
		}
		for writes := 1; writes <= 90; writes++ {
			blackout(writes, (*Process).Start)
		}
		for _, p := range slices.Concat(c.Nodes(), c.Gateways) {
			p.Start()
		}
		seed, err := c.Seed()
		must(t, err)
		member := c.Client().Member(seed.Members(1)[0])
		trade := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := member.Submit(ctx, member.Address(), []byte("trade")); err != nil {
				t.Error(err)
			}
		}
		for writes := 1; writes <= 30 && !t.Failed(); writes++ {
			trade()
			var saving sync.WaitGroup
			saving.Go(trade)
			blackout(writes, func(*Process) {})
			for _, p := range c.Nodes() {
				p.Start()
			}
			saving.Wait()
		}
	})
}
