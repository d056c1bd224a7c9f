package consensus

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/testkit/bubble"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/ibft"
	"tidewater.example/sealed/internal/protocol/turn"
)

// A hooked App runs a function before each call that may block or fail.
type hooked struct {
	App
	before func(call string) error
}

func (h hooked) Propose(ctx context.Context, height uint64, t turn.Turn) (header, body []byte, err error) {
	if err := h.before("propose"); err != nil {
		return nil, nil, err
	}
	return h.App.Propose(ctx, height, t)
}

func (h hooked) Check(context.Context, uint64, int, []byte, []byte) error { return h.before("check") }
func (h hooked) Locking(uint64, []byte) error                             { return h.before("lock") }

func (h hooked) Commit(d Decided, proposer int) error {
	if err := h.before("commit"); err != nil {
		return err
	}
	return h.App.Commit(d, proposer)
}

// at has a dealer's App do something in place of one kind of call.
func at(call string, do func() error) func(*Config) {
	return func(cfg *Config) {
		cfg.App = hooked{cfg.App, func(called string) error {
			if called != call {
				return nil
			}
			return do()
		}}
	}
}

// A sizedApp proposes bodies of one size.
type sizedApp struct {
	App
	size int
}

func (s sizedApp) Propose(_ context.Context, _ uint64, t turn.Turn) (header, body []byte, err error) {
	return wire.Marshal(&t), make([]byte, s.size), nil
}

func (c *cluster) made() (blocks []Decided) {
	c.locked(func() { blocks = c.blocks })
	return blocks
}

func TestBodiesOfAnyAllowedSizeAreOrdered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, sizes := newCluster(t, 4), []int{0, 1, ibft.MaxBody, ibft.MaxBody + 1}
		for seat, d := range c.dealers {
			d.startWith(func(cfg *Config) { cfg.App = sizedApp{d, sizes[seat]} })
		}
		c.reach(8, 5*time.Second)
		for _, size := range sizes {
			if slices.ContainsFunc(c.made(), func(b Decided) bool { return len(b.Body) == size }) != (size <= ibft.MaxBody) {
				t.Errorf("a body of %d bytes was wrongly ordered, or wrongly left out", size)
			}
		}
	})
}

func TestBlocksAreMadeOnlyForWorkAndAnIntervalApart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		start(c.dealers...)
		time.Sleep(time.Minute)
		if len(c.made()) != 1 {
			t.Fatalf("an idle epoch has %d blocks", len(c.made()))
		}
		began := time.Now()
		c.reach(12, time.Second)
		if took := time.Since(began); took < 10*60*time.Millisecond {
			t.Errorf("11 blocks took %v", took)
		}
		first, last := c.made()[1], c.made()[11]
		if turns := c.dealers[0].Turn(last.Header).Number - c.dealers[0].Turn(first.Header).Number; turns != 10 {
			t.Errorf("10 blocks took %d turns", turns)
		}
	})
}

func TestAStalledEngineSaysWhomItWaitsForAndResumes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		start(c.dealers...)
		c.reach(1, 5*time.Second)
		c.locked(func() { c.passes = func(from, to int, _ []byte) bool { return from/2 == to/2 } })
		c.want(5)
		time.Sleep(10 * time.Minute)
		if w := c.dealers[0].running().Waiting(); w.Height != 2 || w.Step != ForNextRound || w.From != 0b1100 || w.Level != 0 {
			t.Errorf("half of the committee says %+v", w)
		}
		c.locked(func() { c.passes = nil })
		c.reach(5, 2*time.Second)
	})
}

func TestAFailureOfTheAppStopsTheEngine(t *testing.T) {
	for _, call := range []string{"lock", "commit"} {
		bubble.Test(t, func(t *testing.T) {
			c, broken := newCluster(t, 4), errors.New("broken")
			c.dealers[0].startWith(at(call, func() error { return broken }))
			start(c.dealers[1:3]...)
			select {
			case err := <-c.dealers[0].running().Failed():
				if !errors.Is(err, broken) {
					t.Errorf("%s: %v", call, err)
				}
			case <-time.After(time.Minute):
				t.Errorf("a failure to %s went unnoticed", call)
			}
		})
	}
}

// Simulated time also fails the test if Stop hangs, or leaves a goroutine behind.
func TestStopDoesNotWaitForTheApp(t *testing.T) {
	for _, call := range []string{"propose", "check", "commit"} {
		bubble.Test(t, func(t *testing.T) {
			c, entered, release := newCluster(t, 4), make(chan struct{}), make(chan error)
			defer close(release)
			c.dealers[0].startWith(at(call, func() error {
				close(entered)
				return <-release
			}))
			start(c.dealers[1:]...)
			c.want(10)
			<-entered
			c.dealers[0].losePower()
		})
	}
}

func TestAProposerIsNotBlamedWhenTheLedgerHasMovedOn(t *testing.T) {
	for refusal, blamed := range map[error]bool{ErrMovedOn: false, errors.New("bad"): true} {
		var log bytes.Buffer
		bubble.Test(t, func(t *testing.T) {
			c := newCluster(t, 4)
			c.dealers[0].judge = refusal
			c.dealers[0].startWith(func(cfg *Config) { cfg.Log = slog.New(slog.NewTextHandler(&log, nil)) })
			start(c.dealers[1:]...)
			c.reach(4, 5*time.Second)
		})
		if strings.Contains(log.String(), "refused a proposed block") != blamed {
			t.Errorf("after %q the log has: %s", refusal, &log)
		}
	}
}
