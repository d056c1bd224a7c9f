package order

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func TestProposersFollowTheTurns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.start()
	c.grow(20)
	next := uint64(0)
	for h := uint64(firstHeight); h <= c.height(); h++ {
		// A block first proposed in an earlier round keeps its author and its turn.
		b := c.block(h)
		number := c.dealers[0].Turn(b.Header).Number
		if number < next || number > next+uint64(b.Seal.Round) || author(b) != c.turns[number%7] {
			t.Errorf("block %d of round %d is by seat %d in turn %d, and round 0 was turn %d", h, b.Seal.Round, author(b), number, next)
		}
		next = number + 1
	}
}

func TestBodySizes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 512 << 10, MaxBody} {
		c := newCluster(t, 4)
		c.bodySize = size
		c.start()
		c.grow(2)
	}
}

func TestIdleMakesOnlyTheFirstBlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.start()
	c.reach(firstHeight, c.dealers...)
	time.Sleep(300 * time.Millisecond)
	before, start := c.sent.Load(), time.Now()
	time.Sleep(1500 * time.Millisecond)
	if sent, most := c.sent.Load()-before, 4*int64(time.Since(start)/idleAsk+1); sent > most || c.height() != firstHeight {
		t.Errorf("idle: %d messages, want at most %d; height %d", sent, most, c.height())
	}
	c.grow(1)
}

func TestWorkAtOneDealerGetsOrdered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	var pending atomic.Bool
	lone := c.dealers[c.turns[5]]
	lone.hasWork = pending.Load
	c.start()
	c.reach(firstHeight, c.dealers...)
	c.dealers[c.turns[1]].stop() // the next proposer
	pending.Store(true)
	lone.engine.Load().Wake()
	eventually(t, "the dealer with work has had a turn", func() bool { return author(c.block(c.height())) == lone.seat })
}

func TestIntervalSpacesBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.interval = 100 * time.Millisecond
	start := time.Now()
	c.start()
	c.grow(11)
	// A proposer that never saw the last proposal does not wait, so allow for a few.
	if took := time.Since(start); took < 7*c.interval {
		t.Errorf("11 blocks in %v", took)
	}
}

func TestBareQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	for _, seat := range c.turns[3:] {
		c.dealers[seat].start()
	}
	goal := c.work(10)
	time.Sleep(500 * time.Millisecond)
	if c.height() >= firstHeight {
		t.Fatal("4 of 7 made a block")
	}
	c.dealers[c.turns[2]].start()
	c.reach(goal, c.dealers...)
}

func TestSixtyFourWithTwentyOneDead(t *testing.T) {
	c := newCluster(t, 64)
	for _, d := range c.dealers[21:] {
		d.start()
	}
	c.grow(3)
	if last := c.block(c.height()); last.Seal.Signers().Len() != 43 {
		t.Errorf("%d signers", last.Seal.Signers().Len())
	}
}

func TestLossAndReordering(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.setRoute(lossy(30, 10*time.Millisecond))
	for _, d := range c.dealers[2:] {
		d.start()
	}
	c.grow(8)
}

func TestDelaysBeyondEveryTimeout(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.setRoute(func(_, _ *dealer, _ *message) (time.Duration, bool) { return 450 * time.Millisecond, true })
	c.start()
	c.grow(1)
}

func TestPartitionStallsAndHeals(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.start()
	c.grow(3)
	c.setRoute(func(from, to *dealer, _ *message) (time.Duration, bool) { return 0, from.seat < 4 == (to.seat < 4) })
	goal := c.work(3)
	time.Sleep(time.Second)
	if c.height() != goal-3 {
		t.Fatal("a block without a quorum")
	}
	c.setRoute(nil)
	c.reach(goal, c.dealers...)
}

func TestIdleLaggardsCatchUp(t *testing.T) {
	t.Parallel()
	for _, missed := range []int{1, 6} {
		c := newCluster(t, 4)
		c.dealers[0].noCatchUp = missed == 1 // the engine alone must do it
		c.start()
		c.grow(1)
		c.setRoute(func(from, to *dealer, _ *message) (time.Duration, bool) { return 0, from.seat != 0 && to.seat != 0 })
		c.dealers[0].stop()
		c.grow(missed)
		c.goal.Store(0)
		c.dealers[0].start()
		c.setRoute(nil)
		c.reach(c.height(), c.dealers...)
		c.dealers[1].stop() // its vote is needed now
		c.grow(3)
	}
}

func TestProposersThatWasteTheirTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.dealers[0].propose = func(context.Context) error { return errors.New("no") }
	c.dealers[1].propose = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	c.start()
	c.grow(15)
}

func TestCrashesUnderLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.setRoute(lossy(5, 4*time.Millisecond))
	c.start()
	for range 30 {
		c.work(1000)
		time.Sleep(rand.N(60 * time.Millisecond))
		victims := rand.Perm(4)[:1+rand.IntN(4)]
		for _, seat := range victims {
			c.dealers[seat].losePower()
		}
		for _, seat := range victims {
			c.dealers[seat].start()
		}
	}
	c.grow(3)
}

// One dealer sees a quorum of precommits and commits. The others crash before they
// do, and must arrive at the same block without it.
func TestLockSurvivesACrash(t *testing.T) {
	t.Parallel()
	for name, crash := range map[string]func(*cluster){
		"power lost": func(c *cluster) {
			for _, d := range c.dealers[1:] {
				d.losePower()
			}
		},
		"two of three logs lost": func(c *cluster) {
			c.dealers[1].loseLogs()
			c.dealers[2].loseLogs()
			c.dealers[3].losePower()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.turns = []int{0, 1, 2, 3}
			var (
				crashed  atomic.Bool
				decisive int // the round in which seat 0 commits: 0, unless a proposal was late
				locked   seal.BlockID
				lockedBy quorum.Seats
			)
			c.setRoute(func(from, to *dealer, m *message) (time.Duration, bool) {
				switch p := m.payload.(type) {
				case *verdict:
					return 0, crashed.Load()
				case *votes:
					bound := p.kind == seal.Prevote || !p.block.IsZero() // a lock allows a precommit for no block
					later := crashed.Load() && p.round > decisive
					if later && bound && p.block != locked && lockedBy.Has(from.seat) && p.seats == only(from.seat) {
						t.Errorf("seat %d voted against its lock in round %d", from.seat, p.round)
					}
					// Nobody else ever sees the precommits that decide the block.
					return 0, to.seat == 0 || p.kind == seal.Prevote || p.block.IsZero() || later
				}
				return 0, true
			})
			for _, d := range c.dealers {
				d.noCatchUp = true
			}
			c.start()
			c.reach(firstHeight, c.dealers[0])
			first := c.block(firstHeight)
			decisive, locked = first.Seal.Round, first.Seal.BlockID(first.Header)
			precommit := position{firstHeight, decisive, step(seal.Precommit)}
			for _, d := range c.dealers[1:] {
				eventually(t, "all have precommitted", func() bool { return d.engine.Load().signer.remembered().votes[1].position == precommit })
			}
			for _, d := range c.dealers {
				if d.engine.Load().signer.remembered().lock.position == precommit {
					lockedBy.Add(d.seat)
				}
			}
			if (lockedBy &^ only(0)).Len() < 2 {
				t.Fatalf("a quorum precommitted, but only seats %04b are locked", lockedBy)
			}
			c.dealers[0].stop()
			crash(c)
			crashed.Store(true)
			for _, d := range c.dealers[1:] {
				d.start()
				// Seat 0 lies that it is in the next round, and so does one more link.
				for _, from := range []int{0, 1 + d.seat%3} {
					d.deliver(from, encode(c.chain.Epoch, firstHeight, &status{active: true, round: decisive + 1, polka: -1}))
				}
			}
			c.reach(firstHeight, c.dealers...)
		})
	}
}

// Two seats of seven run twice with one key, and each twin talks to its own part
// of the network, which changes with every round.
func TestTwins(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	for seat := range 2 {
		c.dealers[seat].liar, c.add(seat).liar = true, true
	}
	side := func(d *dealer, m *message) bool {
		if d.liar {
			return d == c.dealers[d.seat]
		}
		round := 0
		if v, ok := m.payload.(*votes); ok {
			round = v.round
		}
		return rand.New(rand.NewPCG(m.height, uint64(round<<8|d.seat))).IntN(2) == 0
	}
	c.setRoute(func(from, to *dealer, m *message) (time.Duration, bool) {
		return rand.N(3 * time.Millisecond), !from.liar && !to.liar || side(from, m) == side(to, m)
	})
	c.start()
	c.grow(25)
}

func TestAStalledEngineSaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.turns = []int{6, 5, 4, 3, 2, 1, 0}
	for _, d := range c.dealers[:4] {
		d.start()
	}
	e := c.dealers[0].engine.Load()
	eventually(t, "it names the seats that are down", func() bool {
		w := e.Waiting()
		return w.Height == firstHeight && w.Round == 0 && w.Proposer == 6 && w.Step == ForPrevotes && w.From == 0b1110000
	})
	c.dealers[4].start()
	eventually(t, "it is idle", func() bool { w := e.Waiting(); return w.Height == firstHeight+1 && w.Step == ForWork })
}

func TestFailuresSurface(t *testing.T) {
	t.Parallel()
	broken := errors.New("broken")
	for name, arm := range map[string]func(*dealer){
		"commit": func(d *dealer) { d.commit = func() error { return broken } },
		"sync of the record": func(d *dealer) {
			d.wrap = func(fs disk.FS) disk.FS {
				var written atomic.Bool
				return disktest.Intercept(fs, func(op, path string, do func() error) error {
					if path == (files{fs, d.dir, d.c.chain.Epoch}).record() {
						if op == "sync" && written.Load() {
							return broken
						}
						written.Store(op == "write")
					}
					return do()
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			arm(c.dealers[0])
			c.start()
			c.work(1000)
			if err := <-c.dealers[0].engine.Load().Failed(); !errors.Is(err, broken) {
				t.Errorf("failed with %v", err)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			for at := range c.signed {
				if at.seat == 0 && name != "commit" {
					t.Errorf("a vote left without its record: %+v", at)
				}
			}
		})
	}
}

func TestStopWhileTheAppBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	entered, release := make(chan struct{}, 64), make(chan struct{})
	block := func() error { entered <- struct{}{}; <-release; return nil }
	c.dealers[0].commit = block
	c.dealers[1].check = func(context.Context) error { return block() }
	c.start()
	c.work(1000)
	<-entered
	<-entered
	for _, d := range c.dealers[:2] {
		e := d.engine.Load()
		e.Stop()
		e.Stop()
		e.Wake()
		e.Advance(Decided{Height: 5000})
		e.Receive(3, encode(c.chain.Epoch, 5001, &status{active: true, polka: -1}))
	}
	close(release)
}

func TestNothingLeaks(t *testing.T) {
	c := newCluster(t, 4)
	open := func() int { files, _ := os.ReadDir("/proc/self/fd"); return len(files) }
	goroutines, files := runtime.NumGoroutine(), open()
	for range 4 {
		c.start()
		c.grow(10)
		for _, d := range c.dealers {
			if d.stop(); len(d.logs()) > 1 {
				t.Errorf("logs are left: %v", d.logs())
			}
		}
	}
	eventually(t, "goroutines and files are as before", func() bool { return runtime.NumGoroutine() <= goroutines && open() <= files })
}
