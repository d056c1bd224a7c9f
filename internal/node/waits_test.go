//go:build !race

package node_test

import (
	"context"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/sim"
	"tidewater.example/sealed/internal/net/peer"
	"tidewater.example/sealed/internal/net/remote"
	"tidewater.example/sealed/internal/ops/devnet"
)

type sharedLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *sharedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *sharedLog) take() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.text.Reset()
	return l.text.String()
}

// Two dealers of four fail in ways that keep their links up, and then go away.
func TestEachProcessLogsWhatItWaitsForAndFromWhom(t *testing.T) {
	t.Parallel()
	var log sharedLog
	faulty := map[string]*meshEnd{"n2": {mesh: &mesh{gateway: new(meshEnd)}}, "n3": {mesh: &mesh{gateway: new(meshEnd)}}}
	options := sim.Options{
		Seats: 4,
		Log:   func(p *sim.Process) *slog.Logger { return slog.New(slog.NewTextHandler(&log, nil)).With("by", p.Name) },
		Wrap: func(_ context.Context, p *sim.Process, links peer.Network) peer.Network {
			if end := faulty[p.Name]; end != nil {
				end.Network = links
				return end
			}
			return links
		},
	}
	sim.Run(t, options, func(t *testing.T, c *sim.Cluster) {
		for _, p := range append(c.Nodes(), c.Gateways...) {
			p.Start()
		}
		seed, err := c.Seed()
		ok(t, err)
		author := c.Client().Member(seed.Keys(devnet.MemberName(0)))
		tradeFor := func(patience time.Duration) error {
			ctx, cancel := context.WithTimeout(c.Context(), patience)
			defer cancel()
			_, err := author.Submit(ctx, author.Address(), []byte("trade"))
			return err
		}
		expect := func(when string, lines ...string) {
			t.Helper()
			got := log.take()
			for _, line := range lines {
				if !regexp.MustCompile(`level=WARN msg=waiting ` + line).MatchString(got) {
					t.Errorf("%s, nobody logged %s in:\n%s", when, line, got)
				}
			}
		}
		ok(t, tradeFor(time.Minute))
		time.Sleep(time.Minute)
		if got := log.take(); strings.Contains(got, "msg=waiting") {
			t.Errorf("a healthy ledger logged:\n%s", got)
		}

		for _, end := range faulty {
			end.stall(remote.Deliver)
		}
		_ = tradeFor(15 * time.Second)
		expect("with no acks", `by=g0 for=acks from="\[n2 n3\]"`, `by=n0 for=certificate from=\[g0\]`)

		for _, end := range faulty {
			end.stall()
			end.abstains.Store(true)
		}
		_ = tradeFor(45 * time.Second)
		expect("with no votes", `by=g0 for=block`, `by=n0 for=block from="\[n2 n3\]"`, `by=n1 for=block from="\[n2 n3\]"`)

		for _, p := range c.Nodes()[1:] {
			p.Crash()
		}
		c.Nodes()[1].Start()
		time.Sleep(30 * time.Second)
		expect("with two dealers down", `by=g0 for=links from="\[n2 n3\]"`, `by=n1 for=heights from="\[n2 n3\]"`)
	})
}
