package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater.example/sealed/internal/protocol/batch"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/disk"
	"tidewater.example/sealed/internal/storage/disk/disktest"
)

// A delivery is a batch as a dealer is given it.
type delivery struct {
	id       batch.ID
	manifest *batch.Manifest
	columns  []batch.Column
}

func (r random) delivery(epoch uint64, gateway byte, size int) *delivery {
	m := r.manifest(4, 1, 0, r.Uint32)
	m.Epoch, m.Gateway[0] = epoch, gateway
	return &delivery{id: batch.ID(r.bytes(32)), manifest: m, columns: []batch.Column{{Pieces: r.bytes(size)}}}
}

func (d *delivery) put(s *Store) error { return s.PutPending(d.id, d.manifest, d.columns) }

func (d *delivery) heldBy(s *Store) error {
	m, err := s.Manifest(d.id)
	if err != nil {
		return err
	}
	cols, err := s.Columns(d.id)
	if err != nil {
		return err
	}
	if manifest, columns := s.Has(d.id); !manifest || !columns || !same(m, d.manifest) || !same(&cols[0], &d.columns[0]) {
		return errors.New("it is not listed, or came back changed")
	}
	return nil
}

// order appends a block with some batches.
func order(s *Store, closes bool, batches ...*delivery) error {
	b := &ledger.Block{Header: ledger.Header{Epoch: s.sitting(), Height: s.height() + 1, First: s.nextPosition()}}
	for _, d := range batches {
		b.Body.Entries = append(b.Body.Entries, ledger.Entry{Certificate: batch.Certificate{Batch: d.id, Count: 1}})
	}
	if closes {
		b.Header.Next[0] = 1
	}
	return s.Append(b)
}

func bytesUnder(t *testing.T, fsys disk.FS, dir string) (size int64) {
	names, err := fsys.List(dir)
	must(t, err)
	for _, name := range names {
		info, err := fsys.Stat(fsys.PathJoin(dir, name))
		must(t, err)
		size += info.Size()
	}
	return size
}

// dealing is two epochs in which a batch is ordered at once, in its epoch's last block, or never.
type dealing struct {
	batches []*delivery
	acked   atomic.Int64 // how many of them have been synced
}

func newDealing() *dealing {
	r, d := newRandom(3), new(dealing)
	for i := range 14 {
		d.batches = append(d.batches, r.delivery(uint64(i/7), 0, 300+r.IntN(600)))
	}
	return d
}

func (d *dealing) run(s *Store) error {
	var late []*delivery
	for i, b := range d.batches {
		if err := errors.Join(b.put(s), s.Sync()); err != nil {
			return err
		}
		d.acked.Store(int64(i + 1))
		var err error
		switch i % 7 {
		case 0:
			late = []*delivery{b}
		case 3:
		case 6:
			err = order(s, true, late...)
		default:
			err = order(s, false, b)
		}
		if err := errors.Join(err, s.Tidy()); err != nil {
			return err
		}
	}
	return nil
}

// check demands every acknowledged batch that a disk's blocks have ordered, or that a later block may.
func (d *dealing) check(fsys disk.FS, acked int) error {
	for start := range 2 {
		s, err := open(fsys, "/store", tiny)
		if err != nil {
			return err
		}
		err = s.Tidy()
		for i, b := range d.batches[:acked] {
			if s.FirstOrdered(b.id) == 0 && b.manifest.Epoch < s.sitting() {
				continue
			}
			if lost := b.heldBy(s); lost != nil {
				err = fmt.Errorf("at start %d, batch %d: %w", start, i, lost)
			}
		}
		if gaps, loss := s.Missing(1), s.Loss(); len(gaps) > 0 || loss.Damaged > 0 {
			err = fmt.Errorf("at start %d there are the gaps %v, and the loss %+v", start, gaps, loss)
		}
		if err := errors.Join(err, s.Close()); err != nil {
			return err
		}
	}
	return nil
}

func TestNoLossOfPowerTakesABatchThatIsOrMayBeOrdered(t *testing.T) {
	t.Parallel()
	type crash struct {
		before string
		disk   *disktest.Mem
		acked  int
	}
	var (
		d, mem  = newDealing(), disktest.NewMem()
		mu      sync.Mutex
		crashes []crash
	)
	s := openTiny(t, disktest.Intercept(mem, func(op, path string, do func() error) error {
		mu.Lock()
		defer mu.Unlock()
		acked, before := int(d.acked.Load()), op+" "+path
		crashes = append(crashes, crash{before, mem.Crash(), acked}, crash{before, mem.Tear(50, uint64(len(crashes))), acked})
		return do()
	}))
	must(t, d.run(s))
	must(t, s.Close())
	if left := bytesUnder(t, mem, "/store/pending"); left > 100 {
		t.Errorf("%d bytes are pending after the last epoch", left)
	}
	sweep(t, len(crashes), func(i int) error {
		if err := d.check(crashes[i].disk, crashes[i].acked); err != nil {
			return fmt.Errorf("crash %d of %d, before %s: %w", i, len(crashes), crashes[i].before, err)
		}
		return nil
	})
}

func TestNoFailedWriteTakesABatchThatIsOrMayBeOrdered(t *testing.T) {
	t.Parallel()
	sweep(t, 260, func(victim int) error {
		var count atomic.Int64
		d, mem := newDealing(), disktest.NewMem()
		s, err := open(disktest.Intercept(mem, func(_, _ string, do func() error) error {
			if count.Add(1) == int64(victim) {
				return syscall.ENOSPC
			}
			return do()
		}), "/store", tiny)
		if err == nil {
			_ = d.run(s) // what counts is what was acknowledged
			s.Close()
		}
		if err := d.check(mem.Crash(), int(d.acked.Load())); err != nil {
			return fmt.Errorf("after change %d failed: %w", victim, err)
		}
		return nil
	})
}

// An epoch may last a year. The liar's batches are spread among an honest gateway's.
func TestOneGatewayTakesBoundedRoomWithinAnEpoch(t *testing.T) {
	const room = 20 * leastCharge
	mem, r, limits := disktest.NewMem(), newRandom(4), tiny
	limits.pendingBytes, limits.segmentBytes = room, 256<<10
	s, err := open(mem, "/store", limits)
	must(t, err)
	var hoard []*delivery
	for i := range 200 {
		if i == 150 { // a restart forgives nothing
			must(t, s.Close())
			s, err = open(mem, "/store", limits)
			must(t, err)
		}
		honest, junk := r.delivery(0, 1, 30_000), r.delivery(0, 2, 100)
		must(t, errors.Join(honest.put(s), order(s, false, honest), s.Tidy()))
		if err := junk.put(s); err == nil {
			hoard = append(hoard, junk)
		} else if !errors.Is(err, ErrTooMuchPending) {
			t.Fatal(err)
		}
	}
	defer s.Close()
	if taken := bytesUnder(t, mem, "/store/pending"); len(hoard) != 10 || taken > room {
		t.Errorf("%d of the liar's batches are kept, and the pending log has %d bytes", len(hoard), taken)
	}
	for _, junk := range hoard {
		must(t, junk.heldBy(s))
	}
	must(t, errors.Join(order(s, true, hoard[0]), s.Tidy(), hoard[0].heldBy(s), r.delivery(1, 2, 100).put(s)))
	if err := hoard[1].heldBy(s); !errors.Is(err, ErrNotFound) {
		t.Errorf("after its epoch, a batch that was never ordered gives: %v", err)
	}
}

func TestAPassingReadErrorLosesNoPendingBatch(t *testing.T) {
	for name, atStart := range map[string]bool{"at a start": true, "as the batch is ordered": false} {
		t.Run(name, func(t *testing.T) {
			var failing atomic.Bool
			fsys := disktest.FailReads(disktest.NewMem(), func(path string, _ int64, _ int) error {
				if failing.Load() && strings.Contains(path, "pending") {
					return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
				}
				return nil
			})
			s, d := openTiny(t, fsys), newRandom(5).delivery(0, 0, 500)
			must(t, errors.Join(d.put(s), s.PutManifest(d.id, d.manifest), s.Close()))
			failing.Store(atStart)
			s = openTiny(t, fsys)
			defer s.Close()
			failing.Store(true)
			must(t, errors.Join(order(s, true, d), s.Tidy(), s.Tidy()))
			if left, err := s.Retry(); left == 0 || err != nil || len(s.Missing(1)) == 0 {
				t.Fatalf("%d reads fail (%v), and the gaps are %v", left, err, s.Missing(1))
			}
			failing.Store(false)
			if left, err := s.Retry(); left > 0 || err != nil || len(s.Missing(1)) > 0 {
				t.Fatalf("%d reads still fail (%v), and the gaps are %v", left, err, s.Missing(1))
			}
			must(t, errors.Join(s.Tidy(), d.heldBy(s)))
		})
	}
}

func TestAPendingBatchIsReadWhileItMoves(t *testing.T) {
	s, r := openTiny(t, disktest.NewMem()), newRandom(6)
	defer s.Close()
	waiting := r.delivery(0, 0, 100)
	must(t, waiting.put(s))
	var done atomic.Bool
	var reading sync.WaitGroup
	defer reading.Wait()
	defer done.Store(true)
	reading.Go(func() {
		for !done.Load() {
			if err := waiting.heldBy(s); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for range 100 {
		d := r.delivery(0, 0, 20_000) // which empties the cache too
		must(t, errors.Join(d.put(s), order(s, false, d), s.Tidy()))
	}
	must(t, errors.Join(order(s, true, waiting), s.Tidy()))
}

// A gap that stayed open would keep the dealer from the next committee's first vote, and no fetch would close it.
func TestAReadThatSucceedsClosesTheGapOfAPendingBatch(t *testing.T) {
	var failing atomic.Bool
	fsys := disktest.FailReads(disktest.NewMem(), func(path string, _ int64, _ int) error {
		if failing.Load() && strings.Contains(path, "pending") {
			return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
		}
		return nil
	})
	s, d := openTiny(t, fsys), newRandom(7).delivery(0, 0, 500)
	must(t, errors.Join(d.put(s), s.PutManifest(d.id, d.manifest), s.Close()))
	s = openTiny(t, fsys)
	defer s.Close()
	failing.Store(true)
	must(t, errors.Join(order(s, true, d), s.Tidy()))
	failing.Store(false)
	must(t, errors.Join(d.heldBy(s), s.Tidy()))
	if left, err := s.Retry(); left > 0 || err != nil || len(s.Missing(1)) > 0 {
		t.Errorf("the batch has been read, yet %d reads fail (%v), and the gaps are %v", left, err, s.Missing(1))
	}
}

func TestAGatewayHasRoomAsSoonAsTheEpochEnds(t *testing.T) {
	r, limits := newRandom(8), tiny
	limits.pendingBytes = leastCharge
	s, err := open(disktest.NewMem(), "/store", limits)
	must(t, err)
	defer s.Close()
	must(t, r.delivery(0, 0, 100).put(s))
	if err := r.delivery(0, 0, 100).put(s); !errors.Is(err, ErrTooMuchPending) {
		t.Fatalf("a batch beyond the bound gives: %v", err)
	}
	must(t, errors.Join(order(s, true), r.delivery(1, 0, 100).put(s)))
}

// Batches are ordered twice, delivered after their block, or left out. Power fails again and again
// on the same disk, which may also lose its index, and the lost blocks come again with only their manifests.
func TestRepeatedLossesOfPowerTakeNoAcknowledgedBatch(t *testing.T) {
	t.Parallel()
	sweep(t, 12, func(seed int) error {
		r, mem := newRandom(uint64(seed)), disktest.NewMem()
		var chain [][]*delivery // by height; a nil batch closes the epoch
		var waiting, acked []*delivery
		var epoch uint64
		listed := make(map[*delivery]bool)
		follow := func(s *Store) error {
			for _, entries := range chain[s.height():] {
				closes := len(entries) > 0 && entries[0] == nil
				if closes {
					entries = entries[1:]
				}
				for _, d := range entries {
					if held, _ := s.Has(d.id); !held {
						if err := s.PutManifest(d.id, d.manifest); err != nil {
							return err
						}
					}
				}
				if err := errors.Join(order(s, closes, entries...), s.Tidy()); err != nil {
					return err
				}
			}
			return nil
		}
		for life := range 12 {
			var mu sync.Mutex
			var left *disktest.Mem
			changes, percent, running := 1+r.IntN(150), 50*r.IntN(3), mem
			cut := func() bool { mu.Lock(); defer mu.Unlock(); return left != nil }
			s, err := open(disktest.Intercept(running, func(_, _ string, do func() error) error {
				mu.Lock()
				defer mu.Unlock()
				if changes--; changes == 0 {
					left = running.Tear(percent, uint64(life))
				}
				return do()
			}), "/store", tiny)
			if err != nil {
				return err
			}
			err = follow(s)
			for _, d := range acked {
				if listed[d] || d.manifest.Epoch == epoch {
					err = errors.Join(err, d.heldBy(s))
				}
			}
			for _, gap := range s.Missing(1000) {
				if slices.ContainsFunc(acked, func(d *delivery) bool { return d.id == gap.Batch }) {
					err = errors.Join(err, fmt.Errorf("block %d has a gap", gap.Height))
				}
			}
			for err == nil && !cut() {
				if len(waiting) == 0 || r.IntN(3) == 0 {
					waiting = append(waiting, r.delivery(epoch, 0, 100+r.IntN(900)))
				}
				d := waiting[r.IntN(len(waiting))]
				switch step := r.IntN(12); {
				case step < 7:
					if err = errors.Join(d.put(s), s.Sync()); !cut() {
						acked = append(acked, d)
					}
				case step < 11:
					chain, listed[d] = append(chain, []*delivery{d}), true
				default:
					chain, listed[d] = append(chain, []*delivery{nil, d}), true
					waiting, epoch = nil, epoch+1
				}
				err = errors.Join(err, follow(s))
			}
			if err := errors.Join(err, s.Close()); err != nil {
				return fmt.Errorf("seed %d, life %d: %w", seed, life, err)
			}
			if mem = left; r.IntN(3) == 0 {
				if err := mem.RemoveAll("/store/index"); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// The second run acknowledges again each batch that it finds, and tidies away what the first had copied.
func TestAPendingBatchThatIsFoundAfterAKillSurvivesALossOfPower(t *testing.T) {
	t.Parallel()
	sweep(t, 260, func(step int) error {
		d, mem := newDealing(), disktest.NewMem()
		doomed, _ := disktest.KillAfter(mem, step)
		if s, err := open(doomed, "/store", tiny); err == nil {
			_ = d.run(s)
			s.Close()
		}
		s, err := open(mem, "/store", tiny)
		if err != nil {
			return err
		}
		defer s.Close()
		acked := int(d.acked.Load())
		if acked < len(d.batches) && d.batches[acked].heldBy(s) == nil {
			acked++
		}
		if err := errors.Join(d.check(mem.Crash(), acked), s.Tidy(), d.check(mem.Crash(), acked)); err != nil {
			return fmt.Errorf("after a kill at step %d: %w", step, err)
		}
		return nil
	})
}
