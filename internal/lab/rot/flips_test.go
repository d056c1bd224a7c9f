package rot

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/sealed/internal/ops/devnet"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/keyring"
	"tidewater.example/sealed/internal/storage/watermark"
)

var (
	// -matrix tries each of 16 kinds of file alone. Its 102 trials take about three minutes, so it is off by default.
	// Use it after changing what a node keeps on disk. See journal/bit-flips.md.
	fullMatrix = flag.Bool("matrix", false, "also flip each kind of file by itself, in a cluster of its own")
	flipSeed   = flag.Uint64("flip-seed", 1, "chooses the bits to flip")
)

// A moment is the state of the victims when their bits are flipped.
type moment string

const (
	stopped moment = "stopped"          // killed while the ledger is idle
	crashed moment = "crashed mid-vote" // killed under load, while a block is being decided
	running moment = "running"          // under load; they run on, and are killed later
)

// A trial says on which nodes bits are flipped, and when.
type trial struct {
	allNodes bool // or else one dealer
	moment   moment
}

// eachTrial runs a test as a subtest for each trial.
func eachTrial(t *testing.T, moments []moment, test func(*testing.T, trial)) {
	t.Parallel()
	for _, m := range moments {
		t.Run("one node "+string(m), func(t *testing.T) { test(t, trial{false, m}) })
		t.Run("all nodes "+string(m), func(t *testing.T) { test(t, trial{true, m}) })
	}
}

// Each victim gets a bit flipped in every file at once, except that it keeps one good copy of its secrets.
func TestABitInEveryFile(t *testing.T) {
	eachTrial(t, []moment{stopped, crashed, running}, func(t *testing.T, tr trial) {
		tr.run(t, func(victim int, k fileKind) bool {
			twinned := strings.Contains(k.pattern, "secrets")
			return !twinned || k.spare == (victim%2 == 1)
		})
	})
}

// Damage to one file can hide damage to another, as when it has the whole index rebuilt.
func TestABitInEachKindOfFile(t *testing.T) {
	if !*fullMatrix {
		t.Skip("run `make test-disks-matrix`")
	}
	t.Parallel()
	for _, kind := range flippableKinds() {
		moments := []moment{crashed, running, stopped}
		t.Run(kind.name, func(t *testing.T) {
			eachTrial(t, moments, func(t *testing.T, tr trial) {
				tr.run(t, func(_ int, k fileKind) bool { return k == kind })
			})
		})
	}
}

// run flips a bit in each file of the chosen kinds on each victim. Enough good copies of
// everything remain, so with no operator the cluster must mend it all and go on.
func (tr trial) run(t *testing.T, chosen func(victim int, k fileKind) bool) {
	c := newAgedCluster(t)
	victims, epoch := tr.victims(c), c.Committee(c.within(patience)).Epoch
	stopSaving := func() {}
	if tr.moment != stopped {
		stopSaving = c.keepSaving()
		c.freezeMidVote(victims)
	}
	if tr.moment != running {
		c.crash(victims)
	}
	c.watchSigningRecords(victims, epoch)
	damage := c.flipBits(victims, chosen)
	c.must(c.Signal(syscall.SIGCONT, victims...))

	stopRestarting := c.keepRestarting()
	c.waitWhole()
	if tr.moment == running { // some files are read only at a start
		c.waitSaved(len(c.trades()) + 3)
		damage.expectRecordsMended()
		stopRestarting()
		c.crash(victims)
		c.keepRestarting()
		c.waitWhole()
	}
	if tr.moment == stopped {
		c.save(1, 2000)
	} else {
		c.waitSaved(len(c.trades()) + 3)
	}
	c.waitFit(c.Nodes()...)
	damage.expectRecordsMended()
	damage.expectNothingErased()
	if now := c.Committee(c.within(patience)).Epoch; now != epoch {
		t.Errorf("a dealer gave up good keys: a refresh took the epoch from %d to %d", epoch, now)
	}

	c.handover()
	stopSaving()
	damage.expectRekeys()
	c.expectSound()
}

// newAgedCluster returns a cluster whose history has a handover and trades in cold
// segments, and more trades in a warm one. It scrubs all of that every second.
func newAgedCluster(t *testing.T) *cluster {
	c := newCluster(t, func(o *devnet.Options) { o.ScrubEverySeconds = 1 })
	c.save(2, 2000)
	c.handover()
	c.chill()
	c.save(2, 2000)
	c.waitFit(c.Nodes()...)
	// The last epoch's secrets go in the background, and the scrub must have left its cursor.
	sitting := c.Committee(c.within(patience)).Epoch
	c.eventually(func() error {
		for _, p := range c.Nodes() {
			old := slices.Concat(c.files(p, fmt.Sprintf("secrets-%d*", sitting-1)), c.files(p, fmt.Sprintf("../key.secrets-%d.*", sitting-1)),
				c.files(p, fmt.Sprintf("keyshares/epoch-%d", sitting-1)))
			if len(old) > 0 || len(c.files(p, "scrub")) == 0 {
				return fmt.Errorf("%s still has %v, or has not scrubbed", p.Name, old)
			}
			if len(c.files(p, "deposit-1")) == 0 {
				return fmt.Errorf("%s has no deposit yet", p.Name)
			}
		}
		return nil
	})
	return c
}

// victims returns the nodes to damage, with the dealers first.
func (tr trial) victims(c *cluster) []devnet.Process {
	if tr.allNodes {
		return slices.Concat(c.dealers(), c.standbys())
	}
	return c.dealers()[:1]
}

// crash kills the victims. If that is every node, the gateway goes too, so that it
// cannot answer from what it remembers.
func (c *cluster) crash(victims []devnet.Process) {
	c.t.Helper()
	if len(victims) == len(c.Nodes()) {
		victims = c.Processes
	}
	c.kill(victims...)
}

// freezeMidVote pauses the victims at a moment when the first of them has written its signing
// record for a block that it has not stored. Trades must be coming in.
func (c *cluster) freezeMidVote(victims []devnet.Process) {
	c.t.Helper()
	voting := func() bool {
		const heldAt = 2*pageSize + 4 + 2 + 1 + 2*8 // see "The watermark" in docs/spec/storage.md
		signed := lastPosition(c.contents(c.file(victims[0], "engine/record-*[0-9]", -1)))[:8]
		return bytes.Compare(signed, c.contents(c.KeyPath(victims[0]) + watermark.Suffix)[heldAt:][:8]) > 0
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(200 * time.Microsecond) {
		if !voting() {
			continue
		}
		c.must(c.Signal(syscall.SIGSTOP, victims...))
		c.waitPaused(victims)
		if voting() {
			return
		}
		c.must(c.Signal(syscall.SIGCONT, victims...))
	}
	c.t.Fatalf("%s was never caught in the middle of a vote", victims[0].Name)
}

// waitPaused returns once every thread of the processes has stopped, which a signal does not wait for.
func (c *cluster) waitPaused(processes []devnet.Process) {
	c.t.Helper()
	c.eventually(func() error {
		for _, p := range processes {
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", c.PID(p)))
			for _, thread := range threads {
				if status, err := os.ReadFile(thread); err == nil && !bytes.Contains(status, []byte("(stopped)")) {
					return fmt.Errorf("%s has not paused", p.Name)
				}
			}
		}
		return nil
	})
}

// keepRestarting starts every process that is down, now and whenever one exits, as
// deploy/sealed@.service does. That is all the help that the cluster gets.
func (c *cluster) keepRestarting() (stop func()) {
	c.start(c.Processes...)
	done := make(chan struct{})
	var restarter sync.WaitGroup
	restarter.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Second):
			}
			if err := c.Start(c.Processes...); err != nil {
				c.t.Error(err)
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(done)
		restarter.Wait()
	})
	c.t.Cleanup(stop)
	return stop
}

// expectSound is the end of every trial: saving goes on, all nodes are fit, every trade
// reads back, and no node has seen a dealer sign twice.
func (c *cluster) expectSound() {
	c.t.Helper()
	c.save(1, 2000)
	c.waitFit(c.Nodes()...)
	c.waitWhole()
	for _, p := range c.Nodes() {
		c.inventory(p)
		c.eventually(func() error {
			proofs, found := c.metric(p, "sealed_node_double_vote_proofs")
			if proofs > 0 {
				c.t.Fatalf("SIGNED TWICE: %s holds %v proofs", p.Name, proofs)
			}
			if !found {
				return fmt.Errorf("%s does not say whether it has seen a double vote", p.Name)
			}
			return nil
		})
	}
}

// A place is one bit of a file.
type place struct{ offset, bit int }

// placeFor returns a bit in a file for the i-th of n victims. Each victim gets its
// own stretch of the file, so no two get the same place.
func placeFor(rng *rand.Rand, size, i, n int) place {
	from, to := 8*size*i/n, 8*size*(i+1)/n
	bit := from + rng.IntN(max(1, to-from))
	return place{bit / 8, bit % 8}
}

// newRandom returns a source that depends on the seed and on the test's name.
func newRandom(t *testing.T) *rand.Rand {
	var seed [32]byte
	for i, b := range fmt.Append(nil, *flipSeed, t.Name()) {
		seed[i%len(seed)] += b
	}
	return rand.New(rand.NewChaCha8(seed))
}

// A damage is what the nodes had just before some of their bits were flipped.
type damage struct {
	c       *cluster
	files   []keptFile                    // of all nodes; one that is only appended to shows its flipped bit
	records map[string]map[recordKey]bool // of each victim's history
	rekeys  map[string]uint64             // how often each node had replaced its key
}

// flipBits flips one bit in each chosen file of each victim. It fails the test if a
// chosen kind is on none of them.
func (c *cluster) flipBits(victims []devnet.Process, chosen func(victim int, k fileKind) bool) *damage {
	c.t.Helper()
	// With three copies gone, a block has five left, and a batch has three of its four columns.
	const mostCopiesLost = 3
	d, rng := &damage{c: c, records: make(map[string]map[recordKey]bool), rekeys: make(map[string]uint64)}, newRandom(c.t)
	copiesLost, flipped := make(map[recordKey]int), make(map[fileKind]bool)
	for _, p := range c.Nodes() {
		key, _, err := keyring.ReadKeyFile(disk.OS, c.KeyPath(p))
		c.must(err)
		d.rekeys[p.Name] = key.Count
		files, records := c.inventory(p), c.records(p)
		if i := slices.Index(victims, p); i >= 0 {
			d.records[p.Name] = c.held(p)
			for _, f := range files {
				if !chosen(i, f.kind) || len(f.data) == 0 {
					continue
				}
				at := placeFor(rng, len(f.data), i, len(victims))
				if key, hit := recordAt(records, f.path, at.offset); hit {
					copiesLost[key]++
					if copiesLost[key] > mostCopiesLost {
						continue
					}
				}
				c.must(flipBit(f.path, at.offset, at.bit))
				c.t.Logf("flipped bit %d of byte %d of %d in %s", at.bit, at.offset, len(f.data), strings.TrimPrefix(f.path, c.Dir))
				flipped[f.kind] = true
				if f.kind.fate == appendOnly {
					f.data[at.offset] ^= 1 << at.bit
				}
			}
		}
		d.files = append(d.files, files...)
	}
	for _, k := range flippableKinds() {
		if chosen(0, k) && !flipped[k] {
			c.t.Fatalf("no victim has a %s, so none was damaged", k.name)
		}
	}
	return d
}

func recordAt(records []record, path string, offset int) (key recordKey, hit bool) {
	for _, r := range records {
		if r.path == path && r.offset <= offset && offset < r.offset+r.size {
			return r.recordKey, true
		}
	}
	return recordKey{}, false
}

// expectRecordsMended waits until each victim again has an intact copy of every record that it
// had, and every node says that it knows of no damage. Only the latest snapshot counts:
// internal/node/recovery/doc.go lets a node drop an earlier one, since the blocks give the same state.
func (d *damage) expectRecordsMended() {
	d.c.t.Helper()
	for _, p := range d.c.Nodes() {
		keys := slices.Collect(maps.Keys(d.records[p.Name]))
		superseded := func(old recordKey) bool {
			return old.kind == snapshotRecord && slices.ContainsFunc(keys, func(k recordKey) bool {
				return k.kind == snapshotRecord && k.height > old.height
			})
		}
		d.c.waitHeld(p, slices.DeleteFunc(slices.Clone(keys), superseded)...)
		d.c.eventually(func() error {
			if s := d.c.status(p); s == nil || s.Damaged > 0 {
				return fmt.Errorf("%s still has damaged records: %+v", p.Name, s)
			}
			return nil
		})
	}
}

// expectNothingErased holds each file of each node to the fate of its kind.
func (d *damage) expectNothingErased() {
	d.c.t.Helper()
	for _, f := range d.files {
		switch f.kind.fate {
		case appendOnly:
			if now, err := os.ReadFile(f.path); err != nil || !bytes.HasPrefix(now, f.data) {
				d.c.t.Errorf("ERASED: %s had %d bytes, and has %d that do not start with those (%v)", f.path, len(f.data), len(now), err)
			}
		case ratcheted:
			d.c.eventually(func() error {
				if _, whole, err := keyring.ReadKeyFile(disk.OS, f.path); !whole {
					return fmt.Errorf("%s is still damaged (%v)", f.path, err)
				}
				return nil
			})
		case fixed:
			d.c.eventually(func() error {
				now, err := os.ReadFile(f.path)
				if errors.Is(err, fs.ErrNotExist) {
					d.c.t.Fatalf("ERASED: %s", f.path)
				}
				if !bytes.Equal(now, f.data) {
					return fmt.Errorf("%s is not as it was (%v)", f.path, err)
				}
				return nil
			})
		}
	}
}

// expectRekeys waits until the ledger has taken a new key from every node, as it does
// after each draw. A node that had lost its key could not give one.
func (d *damage) expectRekeys() {
	d.c.t.Helper()
	for _, p := range d.c.Nodes() {
		d.c.eventually(func() error {
			key, _, err := keyring.ReadKeyFile(disk.OS, d.c.KeyPath(p))
			if err == nil && key.Count <= d.rekeys[p.Name] {
				err = fmt.Errorf("%s has not replaced its key since the damage", p.Name)
			}
			return err
		})
	}
}
