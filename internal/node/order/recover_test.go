package order

// The cluster itself fails a test in which an honest seat votes twice, or the order forks.

import (
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/sealed/internal/protocol/seal"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

func (d *dealer) files() files { return files{d.mem, d.dir, d.c.chain.Epoch} }

func (d *dealer) overwriteRecord(offset, size int) {
	f, err := d.mem.OpenReadWrite(d.files().record(), disk.Category)
	if err == nil {
		_, err = f.WriteAt(make([]byte, size), int64(offset))
	}
	if err != nil || f.Close() != nil {
		d.c.t.Fatal(err)
	}
}

// recordHarms damage the record of a stopped dealer, given the slot that it wrote last.
var recordHarms = map[string]func(d *dealer, newer int){
	"one bit": func(d *dealer, newer int) {
		if err := disktest.Flip(d.mem, d.files().record(), int64(slotAt(newer)+20)); err != nil {
			d.c.t.Fatal(err)
		}
	},
	"the newer slot": func(d *dealer, newer int) { d.overwriteRecord(slotAt(newer), slotSize) },
	"every page":     func(d *dealer, _ int) { d.overwriteRecord(0, fileSize) },
	"the folder":     func(d *dealer, _ int) { d.loseFolder() },
}

func (d *dealer) loseFolder() {
	d.loseLogs()
	d.mem = disktest.NewMem()
}

// rotLog flips one bit near the start of a stopped dealer's log.
func (d *dealer) rotLog() {
	for _, name := range d.logs() {
		if err := disktest.Flip(disk.OS, name, 100); err != nil {
			d.c.t.Fatal(err)
		}
	}
}

// prevotingAlone returns the one running dealer of a new cluster, once it has prevoted for its own block.
// On a slow disk its wait for that block may end first. It then never leaves the round, and another cluster is made.
func prevotingAlone(t *testing.T) (d *dealer) {
	eventually(t, "a dealer has prevoted for its own block", func() bool {
		c := newCluster(t, 4)
		c.turns = []int{0, 1, 2, 3}
		d = c.dealers[0]
		d.start()
		s := d.engine.Load().signer
		eventually(t, "it has prevoted", func() bool { return s.remembered().votes[0].height == firstHeight })
		return !s.remembered().votes[0].block.IsZero()
	})
	return d
}

// The dealer proposes and prevotes alone. If it forgot that, it would draft another block.
func TestRotOneBitAndADealerSignsTwice(t *testing.T) {
	t.Parallel()
	for name, harm := range recordHarms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := prevotingAlone(t)
			c, s := d.c, d.engine.Load().signer
			d.loseLogs()
			harm(d, s.slot)

			var asked atomic.Int32
			c.setRoute(func(_, _ *dealer, m *message) (time.Duration, bool) {
				if _, ok := m.payload.(*status); ok {
					asked.Add(1)
				}
				return 0, true
			})
			d.start()
			eventually(t, "it has stalled in its first round again", func() bool { return asked.Load() > 6 })
			for _, other := range c.dealers[1:] {
				other.start()
			}
			c.grow(3)
			c.dealers[1].stop() // so that its vote is needed
			c.grow(2)
		})
	}
}

// Seat 0 lies, which is allowed. Seat 1 commits and is cut off. Seat 2 has precommitted,
// and restarts with damage to its record and its log.
func TestRotTwoBitsAndTheOrderForks(t *testing.T) {
	t.Parallel()
	for name, harm := range recordHarms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.turns = []int{0, 1, 3, 2}
			liar, first, victim, other := c.dealers[0], c.dealers[1], c.dealers[2], c.dealers[3]
			liar.liar = true
			var crashed atomic.Bool
			var asked atomic.Int32
			c.setRoute(func(from, to *dealer, m *message) (time.Duration, bool) {
				switch p := m.payload.(type) {
				case *status:
					if from == other {
						asked.Add(1)
					}
				case *verdict:
					return 0, crashed.Load()
				case *votes:
					return 0, crashed.Load() || to == first || p.kind == seal.Prevote || p.block.IsZero()
				}
				return 0, true
			})
			for _, d := range []*dealer{first, victim, liar} {
				d.noCatchUp = true
				d.start()
			}
			c.reach(firstHeight, first)
			s := victim.engine.Load().signer
			for _, d := range c.dealers {
				d.stop()
			}
			for _, d := range c.dealers {
				eventually(t, "what was on its way is dropped", func() bool { return len(d.inbox) == 0 })
			}
			victim.rotLog()
			harm(victim, s.slot)
			liar.loseFolder()
			liar.seated = false
			crashed.Store(true)
			for _, d := range []*dealer{victim, other, liar} {
				d.start()
			}
			// The liar joins whichever round decided the first block.
			lie := c.votesBy(only(liar.seat), seal.Prevote, firstHeight, c.block(firstHeight).Seal.Round, seal.BlockID{})
			other.deliver(liar.seat, encode(c.chain.Epoch, firstHeight, lie))
			eventually(t, "the three have decided or stalled", func() bool { return other.height() >= firstHeight || asked.Load() > 30 })
			first.start()
			c.reach(firstHeight, c.dealers...)
		})
	}
}

// Power fails as every dealer records a signature, and spoils all that was being written.
func TestATornSlotOnEveryDealerStopsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.start()
	for range 4 {
		c.grow(2)
		c.work(1000)
		for _, d := range c.dealers {
			s := d.engine.Load().signer
			d.losePower()
			d.overwriteRecord(slotAt(1-s.slot), slotSize)
			d.overwriteRecord(witnessAt(s.slot), pageSize)
		}
		c.start()
	}
	c.grow(2)
}

func TestADealerThatLostItsRecordGetsItsVoteBackWithNoWork(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.start()
	c.grow(2)
	d := c.dealers[0]
	d.loseFolder()
	tip := d.height()
	d.start()
	if locked := d.engine.Load().Locked(); locked != tip+2 {
		t.Errorf("at tip %d, it would deny trades after block %d", tip, locked)
	}
	eventually(t, "it votes again", func() bool { return !d.engine.Load().Abstaining() })
	c.dealers[1].stop()
	c.grow(2)
}

// Two dealers of four may have helped to seal the next block in secret, so only their
// operators can take the risk of voting on it again.
func TestTooManyLostRecordsNeedAnOperatorsConsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.start()
	c.grow(2)
	for _, d := range c.dealers {
		d.stop()
	}
	next := c.height() + 1
	consent := func(d *dealer, height uint64) {
		check(t, disk.MakeDir(d.mem, d.dir))
		f, err := d.mem.Create(d.files().consent(height), disk.Category)
		check(t, err)
		check(t, f.Close())
	}
	for _, d := range c.dealers[:2] {
		d.loseFolder()
		consent(d, next+1)
		d.start()
		if !d.engine.Load().Abstaining() {
			t.Fatal("consent for another height was enough")
		}
		d.stop()
	}
	consent(c.dealers[0], c.dealers[0].height()+1)
	c.start()
	if _, err := c.dealers[0].mem.Stat(c.dealers[0].files().consent(next)); !os.IsNotExist(err) {
		t.Errorf("the consent can be used again (%v)", err)
	}
	c.grow(3)
}

// lockWithoutDeciding makes the first seats of four lock on a block, and lets no precommit for it
// through. It holds back a round's prevotes until all are cast. If one is for no block, as when a
// proposal came late, nobody is shown a polka, so that all leave the round together.
func lockWithoutDeciding(c *cluster, locking int) route {
	var mu sync.Mutex
	rounds := make(map[int]map[int]*votes) // the prevotes by round and seat
	release := func(prevotes map[int]*votes, to *dealer) {
		most := 2 // prevotes for the block that the dealer may see
		if to.seat < locking && !slices.ContainsFunc(slices.Collect(maps.Values(prevotes)), func(v *votes) bool { return v.block.IsZero() }) {
			most = 4
		}
		for i := range 4 {
			seat := (to.seat + i) % 4 // its own first
			v := prevotes[seat]
			if !v.block.IsZero() {
				most--
			}
			if most >= 0 || v.block.IsZero() {
				to.deliver(seat, encode(c.chain.Epoch, firstHeight, v))
			}
		}
	}
	return func(from, _ *dealer, m *message) (time.Duration, bool) {
		v, ok := m.payload.(*votes)
		if !ok || v.kind == seal.Precommit {
			return 0, !ok || v.block.IsZero()
		}
		mu.Lock()
		defer mu.Unlock()
		if rounds[v.round] == nil {
			rounds[v.round] = make(map[int]*votes)
		}
		if prevotes := rounds[v.round]; v.seats == only(from.seat) && prevotes[from.seat] == nil {
			prevotes[from.seat] = v
			if len(prevotes) == 4 {
				for _, to := range c.dealers {
					release(prevotes, to)
				}
			}
		}
		return 0, false
	}
}

// All are locked on a block and none has committed it, when damage takes it from every log.
func TestALockedBlockOutlivesEveryLog(t *testing.T) {
	t.Parallel()
	for name, locking := range map[string]int{"all are locked": 4, "half are locked": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.setRoute(lockWithoutDeciding(c, locking))
			c.start()
			for _, d := range c.dealers[:locking] {
				eventually(t, "it is locked", func() bool { return d.engine.Load().Locked() == firstHeight })
			}
			for _, d := range c.dealers {
				d.stop()
			}
			for _, d := range c.dealers {
				d.rotLog()
			}
			c.setRoute(nil)
			c.start()
			c.grow(2)
		})
	}
}

// In the test above, the dealers repeat their last prevotes from their signing records, which
// restores the polka. Here all have prevoted again since, so the polka is lost with the logs, and only
// the spare copies have it.
func TestALockedBlockIsProposedAgainWithoutItsPolka(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.setRoute(lockWithoutDeciding(c, 2))
	c.start()
	remembered := func(d *dealer) record { return d.engine.Load().signer.remembered() }
	for _, d := range c.dealers[:2] {
		eventually(t, "it is locked", func() bool { return d.engine.Load().Locked() == firstHeight })
	}
	lockRound := remembered(c.dealers[0]).lock.round
	c.setRoute(func(_, _ *dealer, _ *message) (time.Duration, bool) { return 0, false })
	for _, d := range c.dealers {
		// Votes of two other seats draw a dealer into their round. They are lost with its log.
		for _, seat := range []int{(d.seat + 1) % 4, (d.seat + 2) % 4} {
			d.deliver(seat, encode(c.chain.Epoch, firstHeight, c.votesBy(only(seat), seal.Precommit, firstHeight, lockRound+1, seal.BlockID{})))
		}
		eventually(t, "it has prevoted in a later round", func() bool { return remembered(d).votes[0].round > lockRound })
	}
	for _, d := range c.dealers {
		d.stop()
	}
	for _, d := range c.dealers {
		eventually(t, "what was on its way is dropped", func() bool { return len(d.inbox) == 0 })
		d.rotLog()
	}
	c.setRoute(nil)
	c.start()
	c.grow(2)
}
